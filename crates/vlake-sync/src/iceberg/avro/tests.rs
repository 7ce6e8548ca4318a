use std::sync::Arc;

use apache_avro::{Codec, Schema, Writer, to_avro_datum};
use serde_json::{Value as Json, json};
use vlake_core::MemoryBudget;
use vlake_storage::MemoryStore;

use super::*;
use crate::StoreLocation;

const BUDGET_BYTES: usize = 32 << 20;

fn decode_file(content: Vec<u8>) -> Result<Vec<Value>> {
    let (location, budget) = (StoreLocation::new("s3://lake")?, MemoryBudget::new(BUDGET_BYTES));
    let reader = LakeReader::new(Arc::new(MemoryStore::new()), location, budget);
    let mut records = Vec::new();
    visit_avro_records(&reader, &content.into(), "the file", |fields| {
        records.push(Value::Record(fields.to_vec()));
        Ok(())
    })?;
    Ok(records)
}

fn create_record_type(name: &str, field_types: &[Json]) -> Json {
    let create_field = |(index, it)| json!({"name": format!("f{index}"), "type": it});
    let fields = Vec::from_iter(field_types.iter().enumerate().map(create_field));
    json!({"type": "record", "name": name, "fields": fields})
}

fn create_record(values: impl IntoIterator<Item = Value>) -> Value {
    Value::Record((0..).map(|index| format!("f{index}")).zip(values).collect())
}

/// A file with one record, whose encoding is `block`.
fn encode_file(field_types: &[Json], codec: Codec, mut block: Vec<u8>) -> Vec<u8> {
    codec.compress(&mut block).unwrap();
    let schema = create_record_type("root", field_types).to_string();
    let encode_bytes = |bytes: &[u8]| to_avro_datum(&Schema::Bytes, bytes).unwrap();
    let metadata = ["avro.schema", &schema, "avro.codec", codec.into()];
    let metadata = metadata.map(|text| encode_bytes(text.as_bytes())).concat();
    let marker = &[7; SYNC_MARKER_SIZE_BYTES];
    [MAGIC, &[4], &metadata, &[0], marker, &[2], &encode_bytes(&block), marker].concat()
}

fn list_codecs() -> [Codec; 4] {
    let (deflate, zstandard) = Default::default();
    [Codec::Null, Codec::Deflate(deflate), Codec::Snappy, Codec::Zstandard(zstandard)]
}

#[tokio::test]
async fn values_of_the_reference_writer_are_decoded_and_damage_causes_no_panic() {
    let field_types = [
        json!({"type": "array", "items": {"type": "map", "values": "string"}}),
        json!(["null", "long"]),
        json!({"type": "fixed", "name": "pair", "namespace": "a.b", "size": 2}),
        json!("a.b.pair"),
        json!("string"),
        json!("double"),
    ];
    let schema = Schema::parse(&create_record_type("root", &field_types)).unwrap();
    let (pair, text, number) = (vec![1, 2], Value::from("é"), Value::Double(0.1));
    let written = create_record([
        Value::Array(vec![Value::Map([("key".to_owned(), text.clone())].into())]),
        Value::Union(1, Value::Long(i64::MIN).into()),
        Value::Fixed(2, pair.clone()),
        Value::Fixed(2, pair.clone()),
        text.clone(),
        number.clone(),
    ]);
    let pair = Value::Bytes(pair);
    let expected =
        create_record([Value::Null, Value::Long(i64::MIN), pair.clone(), pair, text, number]);
    for codec in list_codecs() {
        let mut writer = Writer::with_codec(&schema, Vec::new(), codec);
        for _ in 0..2 {
            writer.extend([written.clone(), written.clone()]).unwrap();
        }
        let content = writer.into_inner().unwrap();
        assert_eq!(decode_file(content.clone()).unwrap(), vec![expected.clone(); 4]);
        assert!(decode_file(content[..content.len() - 1].to_vec()).is_err());
        for (index, mask) in itertools::iproduct!(0..content.len(), [0x01, 0x80, 0xff]) {
            let mut damaged = content.clone();
            damaged[index] ^= mask;
            let kind = decode_file(damaged).err().map(|error| error.kind());
            assert!(matches!(kind, None | Some(ErrorKind::InvalidArgument | ErrorKind::TooLarge)));
        }
    }
}

#[tokio::test]
async fn deep_or_expanding_record_is_refused() {
    let chain_types = |count, fan_out| {
        let first = create_record_type("t0", &[json!("null")]);
        let create_link = |index: usize| {
            create_record_type(
                &format!("t{}", index + 1),
                &vec![json!(format!("t{index}")); fan_out],
            )
        };
        Vec::from_iter([first].into_iter().chain((0..count).map(create_link)))
    };
    let nulls = json!({"type": "array", "items": "null"});
    let cases = [
        (vec![json!(["null", "root"])], vec![2; 20_000], "recursive"),
        (chain_types(1000, 1), vec![], "nested more than"),
        (chain_types(20, 10), vec![], "a record takes more than"),
        (vec![nulls], to_avro_datum(&Schema::Long, i64::MAX).unwrap(), "values and bytes"),
        (vec![json!({"type": "fixed", "name": "f", "size": 1u64 << 50})], vec![], "ends"),
    ];
    for (field_types, block, expected) in cases {
        let error = decode_file(encode_file(&field_types, Codec::Null, block)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn block_above_the_memory_budget_is_refused() {
    for codec in &list_codecs()[1..] {
        let content = encode_file(&[json!("int")], *codec, vec![0; BUDGET_BYTES]);
        assert_eq!(decode_file(content).unwrap_err().kind(), ErrorKind::TooLarge);
    }
}
