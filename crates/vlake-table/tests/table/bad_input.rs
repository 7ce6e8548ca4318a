//! Bad input gets an error that names the file, the row and the cause, and commits nothing.

use std::sync::Arc;

use arrow_array::builder::StringViewBuilder;
use arrow_array::types::Float32Type;
use arrow_array::*;
use arrow_ipc::CompressionType;
use bytes::Bytes;
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterVersion};
use rand::RngExt;
use vlake_catalog::TableSettings;
use vlake_core::{Error, ErrorKind, IdType};
use vlake_table::{InputRules, MAX_ID_SIZE_BYTES, RowFormat, TableOptions, validate_rows};

use crate::fixture::*;

#[track_caller]
fn assert_error(error: Error, kind: ErrorKind, expected_text: &str) {
    assert_eq!(error.kind(), kind, "{error}");
    assert!(error.to_string().contains(expected_text), "{error} lacks {expected_text}");
}

async fn assert_rejected(settings: TableSettings, batch: &RecordBatch, expected_text: &str) {
    let fixture = Fixture::new(settings).await;
    let parquet = encode_parquet(batch, create_small_page_properties());
    let error = fixture.register(parquet.clone()).await.unwrap_err();
    assert!(error.to_string().starts_with("file \"import/0.parquet\": "), "{error}");
    for error in [
        error,
        fixture.append(RowFormat::Parquet, parquet).await.unwrap_err(),
        fixture.append(RowFormat::ArrowStream, encode_arrow(batch, None)).await.unwrap_err(),
    ] {
        assert_error(error, ErrorKind::InvalidArgument, expected_text);
    }
    assert_eq!(fixture.count_files().await, 0);
}

fn create_batch_with_vector(bad_row: usize, vector: Option<Vec<Option<f32>>>) -> RecordBatch {
    let mut vectors = vec![Some(vec![Some(1.0); 3]); 600];
    vectors[bad_row] = vector;
    let vectors = ListArray::from_iter_primitive::<Float32Type, _, _>(vectors);
    create_batch(Arc::new(Int64Array::from_iter_values(0..600)), Arc::new(vectors))
}

#[tokio::test]
async fn bad_vector_is_named_by_row_and_cause() {
    let create_vector = |values: &[f32]| Some(values.iter().copied().map(Some).collect());
    let cases = [
        (None, "vector is null"),
        (create_vector(&[]), "vector has 0 values, but the table's dimension is 3"),
        (create_vector(&[1.0; 2]), "vector has 2 values, but the table's dimension is 3"),
        (create_vector(&[1.0; 6]), "vector has 6 values, but the table's dimension is 3"),
        (Some(vec![Some(1.0), None, Some(1.0)]), "vector value 1 is null"),
        (create_vector(&[1.0, 1.0, f32::NAN]), "vector value 2 is NaN"),
        (create_vector(&[f32::NEG_INFINITY, 1.0, 1.0]), "vector value 0 is infinite"),
        (create_vector(&[0.0, -0.0, 0.0]), "vector is zero"),
    ];
    for (vector, cause) in cases {
        // The first and last rows of the file and of a row group.
        for row in [0, 249, 250, 333, 599] {
            let batch = create_batch_with_vector(row, vector.clone());
            assert_rejected(TableSettings::new(3), &batch, &format!("row {row}: {cause}")).await;
        }
    }
}

#[tokio::test]
async fn bad_id_or_column_is_named() {
    let vectors = create_list(Arc::new(Float32Array::from(vec![1.0; 2])), 1);
    let ids: ArrayRef = Arc::new(Int64Array::from(vec![1, 2]));
    let replace_ids = |ids: ArrayRef| create_batch(ids, vectors.clone());
    let replace_values = |values: ArrayRef| create_batch(ids.clone(), create_list(values, 1));
    let cases = [
        (replace_ids(Arc::new(Int64Array::from(vec![Some(1), None]))), "row 1: id is null"),
        (
            replace_ids(Arc::new(UInt64Array::from(vec![1, 1 << 63]))),
            "row 1: id 9223372036854775808",
        ),
        (
            replace_ids(Arc::new(StringArray::from(vec!["1", "2"]))),
            "\"id\" is string, but must be an integer",
        ),
        (replace_ids(Arc::new(Float64Array::from(vec![1.0, 2.0]))), "\"id\" is double"),
        (replace_ids(Arc::new(TimestampNanosecondArray::from(vec![1, 2]))), "\"id\" is timestamp"),
        (
            replace_values(Arc::new(Float64Array::from(vec![1.0, 1e300]))),
            "row 1: vector value 0 is infinite or outside",
        ),
        (
            replace_values(Arc::new(StringArray::from(vec!["1", "2"]))),
            "\"vector\" is a list of string",
        ),
        (
            create_batch(ids.clone(), Arc::new(Float32Array::from(vec![1.0; 2]))),
            "\"vector\" is float, but must be a list",
        ),
        (
            RecordBatch::try_from_iter([("id", ids.clone()), ("embedding", vectors.clone())])
                .unwrap(),
            "column \"vector\" is missing; the columns are [\"id\", \"embedding\"]",
        ),
    ];
    for (batch, expected_text) in cases {
        assert_rejected(TableSettings::new(1), &batch, expected_text).await;
    }
    let settings = TableSettings { id_type: IdType::String, ..TableSettings::new(1) };
    let long_ids = StringArray::from(vec![String::new(), "x".repeat(MAX_ID_SIZE_BYTES + 1)]);
    assert_rejected(
        settings.clone(),
        &replace_ids(Arc::new(long_ids)),
        "row 1: id has 16385 bytes",
    )
    .await;
    let binary_ids = BinaryArray::from(vec![&b"a"[..], b"\xff"]);
    assert_rejected(settings, &replace_ids(Arc::new(binary_ids)), "row 1: id is not valid UTF-8")
        .await;
}

#[tokio::test]
async fn bad_json_is_named() {
    let fixture = Fixture::new(TableSettings::new(2)).await;
    let row_cases = [
        (r#"{"id": 2, "vector": [1, 2, 3]}"#, "row 1: vector has 3 values"),
        (r#"{"id": 2, "vector": [1, null]}"#, "row 1: vector value 1 is null"),
        (r#"{"id": 2, "vector": [1, 1e39]}"#, "row 1: vector value 1 is infinite"),
        (r#"{"id": 2, "vector": [0, 0]}"#, "row 1: vector is zero"),
        (r#"{"id": 2, "vector": null}"#, "row 1: vector is null"),
        (r#"{"id": 2}"#, "row 1: column \"vector\" is missing"),
        (r#"{"id": null, "vector": [1, 2]}"#, "row 1: column \"id\" is null or missing"),
        (r#"{"id": "02", "vector": [1, 2]}"#, "row 1: id \"02\" is not an int64"),
        (r#"{"id": 2.5, "vector": [1, 2]}"#, "row 1: id 2.5 is not an int64"),
        (r#"{"id": 2, "id": 3, "vector": [1, 2]}"#, "row 1: column \"id\" occurs twice"),
        (
            r#"{"id": 2, "vector": [1, 2], "vector": [1, 2]}"#,
            "row 1: column \"vector\" occurs twice",
        ),
        ("[]", "row 1: invalid type: sequence, expected a row"),
    ];
    let create_body = |row| format!(r#"{{"rows": [{{"id": 1, "vector": [1, 2]}}, {row}]}}"#);
    let body_cases = [
        ("{}", "missing field `rows`"),
        (r#"{"rows": [], "row": 1}"#, "unknown field `row`"),
        (r#"{"rows": []} {}"#, "trailing characters"),
        ("", "JSON body is malformed"),
    ];
    let cases = row_cases.map(|(row, text)| (create_body(row), text));
    for (body, expected_text) in
        cases.into_iter().chain(body_cases.map(|(body, text)| (body.into(), text)))
    {
        let error = fixture.append(RowFormat::Json, body).await.unwrap_err();
        assert_error(error, ErrorKind::InvalidArgument, expected_text);
    }
    assert_eq!(fixture.count_files().await, 0);
}

#[test]
fn validate_rows_numbers_rows_from_first_row() {
    let rules = InputRules { first_row: 1000, ..InputRules::new(TableSettings::new(3)) };
    let batch = create_batch_with_vector(5, None);
    let inputs = [
        (RowFormat::ArrowStream, encode_arrow(&batch, None)),
        (RowFormat::Parquet, encode_parquet(&batch, WriterProperties::builder())),
        (
            RowFormat::Json,
            format!(r#"{{"rows": [{}{{}}]}}"#, r#"{"id":1,"vector":[1,2,3]},"#.repeat(5)).into(),
        ),
    ];
    for (format, content) in inputs {
        let error = validate_rows(&rules, format, content).unwrap_err();
        assert_error(error, ErrorKind::InvalidArgument, "row 1005: ");
    }
    let content = encode_arrow(&batch.slice(6, 50), None);
    assert_eq!(validate_rows(&rules, RowFormat::ArrowStream, content).unwrap().0.accepted, 50);
}

#[tokio::test]
async fn compressed_input_past_a_limit_is_refused() {
    let options = TableOptions {
        max_decoded_size_bytes: 1 << 20,
        max_page_size_bytes: 2 << 20,
        ..TableOptions::default()
    };
    let fixture = Fixture::with_options(TableSettings::new(1000), options, 1 << 30).await;
    let batch = create_float32_batch(&vec![1.0; 1_000_000], 1000);
    let encode_pages = |batch, page_size_bytes, has_dictionary| {
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(Default::default()))
            .set_data_page_size_limit(page_size_bytes)
            .set_dictionary_enabled(has_dictionary);
        encode_parquet(batch, properties)
    };
    let add_text = |text: ArrayRef| {
        let columns =
            [("id", batch["id"].slice(0, 100)), ("vector", batch["vector"].slice(0, 100))];
        RecordBatch::try_from_iter(columns.into_iter().chain([("text", text)])).unwrap()
    };
    let long_text = "x".repeat(20_000);
    let texts = add_text(Arc::new(StringArray::from(vec![long_text.as_str(); 100])));
    let dictionary = add_text(Arc::new(Int32DictionaryArray::from_iter([long_text.as_str(); 100])));
    let mut views = StringViewBuilder::new().with_deduplicate_strings();
    views.extend([Some(&long_text); 100]);
    let zstd = Some(CompressionType::ZSTD);
    for (format, content) in [
        (RowFormat::ArrowStream, encode_arrow(&batch, zstd)),
        (RowFormat::ArrowStream, encode_arrow(&dictionary, zstd)),
        (RowFormat::ArrowStream, encode_arrow(&add_text(Arc::new(views.finish())), zstd)),
        (RowFormat::Parquet, encode_pages(&batch, 1 << 16, false)),
        (RowFormat::Parquet, encode_pages(&texts, 1 << 16, false)),
    ] {
        assert!(content.len() < 50_000);
        let error = fixture.append(format, content).await.unwrap_err();
        assert_error(error, ErrorKind::TooLarge, "the decoded data takes");
    }
    for (has_dictionary, expected_text) in [(false, "a page takes"), (true, "page decodes to more")]
    {
        let error =
            fixture.register(encode_pages(&batch, 1 << 30, has_dictionary)).await.unwrap_err();
        assert_error(error, ErrorKind::TooLarge, expected_text);
    }
    assert_eq!(
        fixture.register(encode_pages(&batch, 1 << 16, false)).await.unwrap().row_count,
        1000
    );

    let fixture =
        Fixture::with_options(TableSettings::new(1000), TableOptions::default(), 1 << 20).await;
    for batch in [&batch, &dictionary] {
        let error =
            fixture.append(RowFormat::ArrowStream, encode_arrow(batch, None)).await.unwrap_err();
        assert_error(error, ErrorKind::TooLarge, "memory limit");
    }
}

#[tokio::test]
async fn small_body_that_takes_much_memory_to_encode_is_refused_before_that() {
    let fixture =
        Fixture::with_options(TableSettings::new(1), TableOptions::default(), 4 << 20).await;
    let row = create_float32_batch(&[1.0], 1);
    let add_columns = |arrays: Vec<ArrayRef>| {
        let columns =
            arrays.into_iter().enumerate().map(|(index, array)| (index.to_string(), array));
        let own_columns = ["id", "vector"].map(|name| (name.to_owned(), row[name].clone()));
        encode_arrow(&RecordBatch::try_from_iter(columns.chain(own_columns)).unwrap(), None)
    };
    let digits = "1".repeat(1 << 20);
    for (format, content) in [
        (RowFormat::ArrowStream, add_columns(vec![Arc::new(StringArray::from(vec![&*digits]))])),
        (
            RowFormat::ArrowStream,
            add_columns(vec![create_list(
                Arc::new(BooleanArray::from(vec![true; 1 << 18])),
                1 << 18,
            )]),
        ),
        (RowFormat::ArrowStream, add_columns(vec![row["id"].clone(); 1000])),
        (
            RowFormat::Json,
            format!(r#"{{"rows": [{{"id": 1, "vector": [1], "x": "{digits}"}}]}}"#).into(),
        ),
    ] {
        assert_error(
            fixture.append(format, content).await.unwrap_err(),
            ErrorKind::TooLarge,
            "memory limit",
        );
    }
    fixture
        .append(RowFormat::ArrowStream, add_columns(vec![row["id"].clone(); 100]))
        .await
        .unwrap();
}

#[test]
fn batch_without_columns_is_refused_for_its_row_count() {
    let options = RecordBatchOptions::new().with_row_count(Some(1 << 34));
    let schema = Arc::new(arrow_schema::Schema::empty());
    let batch = RecordBatch::try_new_with_options(schema, Vec::new(), &options).unwrap();
    let mut writer =
        arrow_ipc::writer::StreamWriter::try_new(Vec::new(), batch.schema_ref()).unwrap();
    writer.write(&batch).unwrap();
    let content = writer.into_inner().unwrap().into();
    let error =
        validate_rows(&InputRules::new(TableSettings::new(3)), RowFormat::ArrowStream, content)
            .unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TooLarge, "{error}");
}

#[tokio::test]
async fn deeply_nested_schema_is_refused_before_it_is_built() {
    // Thrift: version 1, then a schema of 100,000 groups that each have one child.
    let mut footer = vec![0x15, 2, 0x19, 0xfc, 0xa0, 0x8d, 0x06];
    footer.extend([0x35, 0, 0x18, 1, b'a', 0x15, 2, 0].repeat(100_000));
    footer.push(0);
    let content = [b"PAR1", &footer[..], &(footer.len() as u32).to_le_bytes(), b"PAR1"].concat();
    let error = Fixture::new(TableSettings::new(1)).await.append(RowFormat::Parquet, content).await;
    assert_error(error.unwrap_err(), ErrorKind::InvalidArgument, "nested more than 64 deep");
}

/// Whatever is accepted must be readable, and whatever is refused is the client's error.
#[tokio::test]
async fn mutated_input_is_refused_or_readable() {
    let settings = TableSettings { id_type: IdType::String, ..TableSettings::new(3) };
    let ids = StringArray::from_iter_values((0..40).map(|row| format!("row {row}")));
    let tags = (0..40).map(|row| (row % 5 > 0).then(|| vec![Some(row); row as usize % 3]));
    let batch = RecordBatch::try_from_iter([
        ("id", Arc::new(ids.clone()) as ArrayRef),
        ("vector", create_list(Arc::new(Float32Array::from(generate_values(120, 1))), 3)),
        ("title", Arc::new(ids)),
        ("tags", Arc::new(ListArray::from_iter_primitive::<types::Date32Type, _, _>(tags))),
    ])
    .unwrap();
    let version_2 = WriterProperties::builder().set_writer_version(WriterVersion::PARQUET_2_0);
    let inputs = [
        (RowFormat::Parquet, encode_parquet(&batch, WriterProperties::builder())),
        (RowFormat::Parquet, encode_parquet(&batch, version_2.set_dictionary_enabled(false))),
        (
            RowFormat::Parquet,
            encode_parquet(
                &batch,
                create_small_page_properties().set_compression(Compression::SNAPPY),
            ),
        ),
        (RowFormat::ArrowStream, encode_arrow(&batch, None)),
        (RowFormat::ArrowStream, encode_arrow(&batch, Some(CompressionType::ZSTD))),
        (
            RowFormat::Json,
            Bytes::from(r#"{"rows": [{"id": "a", "vector": [1, 2, 3], "x": [{}]}]}"#),
        ),
    ];
    let mut rng = create_rng(7);
    for (format, original) in inputs {
        let fixture = Fixture::new(settings.clone()).await;
        let mut refused_count = 0;
        for _ in 0..1500 {
            let mut content = original.to_vec();
            for _ in 0..rng.random_range(1..4) {
                let index = rng.random_range(0..content.len());
                content[index] =
                    [rng.random(), 0, 0xff, content[index] ^ 1][rng.random_range(0..4)];
            }
            if rng.random_bool(0.05) {
                content.truncate(rng.random_range(0..content.len()));
            }
            match fixture.append(format, content).await {
                Ok(file) => {
                    let (ids, values) = fixture.read_rows(&file, 0..file.row_count).await.unwrap();
                    assert_eq!((ids.len(), values.len()), (file.row_count as usize, 3 * ids.len()));
                    assert!(values.iter().all(|value| value.is_finite()));
                    let columns = fixture.reader.list_columns(&file).await.unwrap();
                    let names: Vec<&str> = columns.iter().map(|column| &*column.name).collect();
                    let rows: Vec<u32> = (0..file.row_count).collect();
                    fixture.read_columns(&file, &rows, &names).await.unwrap();
                }
                Err(error) => {
                    assert!(
                        matches!(error.kind(), ErrorKind::InvalidArgument | ErrorKind::TooLarge),
                        "{error}"
                    );
                    // What the libraries print of their data structures, and their panics.
                    let debug_texts = [" { ", "::", "\n", "unwrap()", "Some("];
                    assert!(
                        format == RowFormat::Json
                            || !debug_texts.iter().any(|text| error.to_string().contains(text)),
                        "{error}"
                    );
                    refused_count += 1;
                }
            }
        }
        assert!(refused_count > 300, "{format:?}: {refused_count}");
    }
}
