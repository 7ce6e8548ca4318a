//! Files as other programs export them: with null vectors, with other types of ids and vectors, or
//! inside a lake table.

use std::sync::Arc;

use arrow_array::types::Float32Type;
use arrow_array::*;
use arrow_schema::extension::Uuid;
use arrow_schema::{Field, Schema};
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use serde_json::{Value, json};
use vlake_catalog::TableSettings;
use vlake_core::{ErrorKind, IdType, RowId};
use vlake_storage::Store;
use vlake_table::{
    InputRules, ParquetSplitter, RowFormat, RowPositions, Write, WriteOptions, validate_rows,
};

use crate::fixture::*;

#[tokio::test]
async fn rows_with_null_vectors_are_skipped_on_request() {
    // The nulls include the first and the last row, and whole pages.
    let is_null = |position: &u32| {
        position.is_multiple_of(7) || (200..420).contains(position) || *position == 599
    };
    let create_vector =
        |position: u32| (!is_null(&position)).then(|| vec![Some(position as f32); 3]);
    let vectors = ListArray::from_iter_primitive::<Float32Type, _, _>((0..600).map(create_vector));
    let batch = create_batch(Arc::new(Int64Array::from_iter_values(1000..1600)), Arc::new(vectors));
    let json_rows: Value =
        (0..600).map(|row| json!({"id": 1000 + row, "vector": create_vector(row)})).collect();
    let plain =
        encode_parquet(&batch, create_small_page_properties().set_dictionary_enabled(false));
    let snappy =
        encode_parquet(&batch, create_small_page_properties().set_compression(Compression::SNAPPY));
    let fixture = Fixture::new(TableSettings::new(3)).await;
    fixture.store.put("export.parquet", plain).await.unwrap();
    let (skipped, kept): (Vec<u32>, Vec<u32>) = (0..600).partition(is_null);
    for write in [
        Write::add_files(vec!["export.parquet".into()]),
        Write::Append { format: RowFormat::Parquet, content: snappy },
        Write::Upsert { format: RowFormat::ArrowStream, content: encode_arrow(&batch, None) },
        Write::Append {
            format: RowFormat::Json,
            content: json!({"rows": json_rows}).to_string().into(),
        },
    ] {
        let error = fixture.write(write.clone()).await.unwrap_err();
        assert!(
            error.to_string().contains("row 0: vector is null; the option skip_null"),
            "{error}"
        );
        let options = WriteOptions { skips_null_vectors: true, ..Default::default() };
        let outcome = fixture.writer.write(&fixture.table, write, options).await.unwrap();
        assert_eq!(outcome.row_count, kept.len() as u64);

        let file = fixture.get_last_file().await;
        for rows in [0..kept.len(), 160..190] {
            let (ids, values) =
                fixture.read_rows(&file, rows.start as u32..rows.end as u32).await.unwrap();
            let positions = kept[rows].iter();
            assert_eq!(
                ids,
                positions
                    .clone()
                    .map(|&position| RowId::Int64(1000 + i64::from(position)))
                    .collect::<Vec<_>>()
            );
            assert_eq!(
                values,
                positions.flat_map(|&position| [position as f32; 3]).collect::<Vec<_>>()
            );
        }
        assert_eq!(
            fixture.reader.read_vectors(&file, &[200]).await.unwrap(),
            [[kept[200] as f32; 3]]
        );
        assert_eq!(
            fixture.read_columns(&file, &[200], &["id"]).await.unwrap(),
            json!([{"id": 1000 + kept[200]}])
        );
        let positions = RowPositions::from_file(&file).unwrap();
        assert_eq!(
            (0..file.row_count).map(|row| positions.locate_row(row)).collect::<Vec<_>>(),
            kept
        );
        assert_eq!(positions.list_hidden_positions(&Default::default()), skipped);
    }
    // The upsert has not replaced the ids of its skipped rows.
    assert_eq!(fixture.table.get_fresh_head().await.unwrap().get_tombstone_count(), kept.len());
}

#[test]
fn error_after_skipped_rows_names_the_position_in_the_file() {
    let rules = InputRules { skips_null_vectors: true, ..InputRules::new(TableSettings::new(1)) };
    let content = r#"{"rows": [{"id": 0}, {"id": 1, "vector": null}, {"id": 2, "vector": [0]}]}"#;
    let error = validate_rows(&rules, RowFormat::Json, content.into()).unwrap_err();
    assert!(error.to_string().contains("row 2: vector is zero"), "{error}");
}

#[tokio::test]
async fn uuid_ids_are_their_text_and_integer_vectors_their_values() {
    let fixture =
        Fixture::new(TableSettings { id_type: IdType::String, ..TableSettings::new(2) }).await;
    let ids = FixedSizeBinaryArray::try_from_iter([[0xab; 16]].into_iter()).unwrap();
    let cases: [(ArrayRef, [f32; 2]); 4] = [
        (Arc::new(Int8Array::from(vec![-128, 127])), [-128.0, 127.0]),
        (Arc::new(UInt8Array::from(vec![255, 0])), [255.0, 0.0]),
        (Arc::new(UInt32Array::from(vec![1 << 31, 1])), [2_147_483_648.0, 1.0]),
        (Arc::new(Int64Array::from(vec![-3, 4])), [-3.0, 4.0]),
    ];
    for (values, expected) in cases {
        let vectors = create_list(values, 2);
        let schema = Schema::new(vec![
            Field::new("id", ids.data_type().clone(), true).with_extension_type(Uuid),
            Field::new("vector", vectors.data_type().clone(), true),
        ]);
        let batch =
            RecordBatch::try_new(schema.into(), vec![Arc::new(ids.clone()), vectors]).unwrap();
        for file in [
            fixture.register(encode_parquet(&batch, create_small_page_properties())).await,
            fixture.append(RowFormat::ArrowStream, encode_arrow(&batch, None)).await,
        ] {
            let expected_id = RowId::String("abababab-abab-abab-abab-abababababab".into());
            assert_eq!(
                fixture.read_rows(&file.unwrap(), 0..1).await.unwrap(),
                (vec![expected_id], expected.to_vec())
            );
        }
    }
}

#[tokio::test]
async fn pandas_range_index_is_the_id_unless_its_length_is_stale() {
    let settings = TableSettings::new(1);
    let fixture = Fixture::new(settings.clone()).await;
    let batch = create_float32_batch(&[1.0, 2.0, 3.0], 1).project(&[1]).unwrap();
    let encode_with_stop = |stop: i64| {
        let index = json!({"kind": "range", "name": "id", "start": 10, "stop": stop, "step": -4});
        let entry = KeyValue::new("pandas".into(), json!({"index_columns": [index]}).to_string());
        encode_parquet(
            &batch,
            create_small_page_properties().set_key_value_metadata(Some(vec![entry])),
        )
    };
    let file = fixture.register(encode_with_stop(0)).await.unwrap();
    assert_eq!(fixture.read_rows(&file, 1..3).await.unwrap().0, [6, 2].map(RowId::Int64));
    assert_eq!(fixture.read_columns(&file, &[2], &["id"]).await.unwrap(), json!([{"id": 2}]));
    let pieces =
        ParquetSplitter::new(&InputRules::new(settings), encode_with_stop(0), &[], 1).unwrap();
    let file = fixture.append(RowFormat::Parquet, pieces.last().unwrap().unwrap().1).await.unwrap();
    assert_eq!(fixture.read_rows(&file, 0..1).await.unwrap(), (vec![RowId::Int64(2)], vec![3.0]));
    let error = fixture.register(encode_with_stop(-10)).await.unwrap_err();
    assert!(error.to_string().contains(r#"column "id" is missing"#), "{error}");
}

#[tokio::test]
async fn file_of_a_lake_table_is_refused_at_any_depth() {
    let content = encode_parquet(&create_float32_batch(&[1.0], 1), create_small_page_properties());
    for (metadata_path, path, expected_text) in [
        (
            "a/_delta_log/00000000000000000000.json",
            "a/x=1/y=2/0.parquet",
            Some(r#""a" is a Delta Lake table"#),
        ),
        ("_delta_log/_last_checkpoint", "0.parquet", Some(r#""." is a Delta Lake table"#)),
        (
            "a/b/metadata/00001-9c12.gz.metadata.json",
            "a/b/data/0.parquet",
            Some(r#""a/b" is an Iceberg table"#),
        ),
        ("a/metadata/9c12-m0.avro", "a/data/x=1/0.parquet", Some(r#""a" is an Iceberg table"#)),
        ("a/.hoodie/hoodie.properties", "a/2020/0.parquet", Some(r#""a" is a Hudi table"#)),
        ("a/metadata/captions.json", "a/metadata/0.parquet", None),
        ("a/_delta_log/00000000000000000000.json", "ab/0.parquet", None),
    ] {
        let fixture = Fixture::new(TableSettings::new(1)).await;
        fixture.store.put(metadata_path, "{}".into()).await.unwrap();
        fixture.store.put(path, content.clone()).await.unwrap();
        let error = fixture.write(Write::add_files(vec![path.into()])).await.err();
        assert_eq!(
            error.as_ref().map(|error| error.kind()),
            expected_text.and(Some(ErrorKind::InvalidArgument)),
            "{path}"
        );
        if let Some((error, expected_text)) = error.zip(expected_text) {
            assert!(error.to_string().contains(expected_text), "{error}");
        }
    }
}

#[tokio::test]
async fn iceberg_table_is_recognized_behind_its_checksum_files() {
    let fixture = Fixture::new(TableSettings::new(1)).await;
    let checksum_names = (0..200).map(|index| format!(".{index}-m0.avro.crc"));
    for name in checksum_names.chain(["v1.metadata.json".into()]) {
        fixture.store.put(&format!("a/metadata/{name}"), "{}".into()).await.unwrap();
    }
    let error = fixture.write(Write::add_files(vec!["a/data/0.parquet".into()])).await.unwrap_err();
    assert!(error.to_string().contains(r#""a" is an Iceberg table"#), "{error}");
}
