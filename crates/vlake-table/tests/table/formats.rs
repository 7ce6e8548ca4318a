//! Every accepted type, encoding and codec gives the same rows.

use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::types::Int32Type;
use arrow_array::*;
use arrow_buffer::OffsetBuffer;
use arrow_ipc::CompressionType;
use arrow_schema::{DataType, Field};
use half::f16;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{WriterProperties, WriterVersion};
use serde_json::{Value, json};
use vlake_catalog::{DataFile, TableSettings};
use vlake_core::{IdType, Metric, RowId};
use vlake_storage::{RequestKind, Store};
use vlake_table::{RowFormat, TableOptions};

use crate::fixture::*;

const DIMENSION: usize = 7;
const ROW_COUNT: usize = 600;

fn create_settings(id_type: IdType) -> TableSettings {
    TableSettings { id_type, metric: Metric::Dot, ..TableSettings::new(DIMENSION) }
}

fn create_vector_columns(values: &[f32]) -> Vec<ArrayRef> {
    let value_arrays: [ArrayRef; 3] = [
        Arc::new(Float16Array::from_iter_values(values.iter().copied().map(f16::from_f32))),
        Arc::new(Float32Array::from(values.to_vec())),
        Arc::new(Float64Array::from_iter_values(values.iter().copied().map(f64::from))),
    ];
    let create_lists = |values: ArrayRef| -> [ArrayRef; 3] {
        let create_field =
            |is_nullable| Arc::new(Field::new("item", values.data_type().clone(), is_nullable));
        let lengths = [DIMENSION; ROW_COUNT];
        [
            Arc::new(ListArray::new(
                create_field(true),
                OffsetBuffer::from_lengths(lengths),
                values.clone(),
                None,
            )),
            Arc::new(LargeListArray::new(
                create_field(false),
                OffsetBuffer::from_lengths(lengths),
                values.clone(),
                None,
            )),
            create_list(values.clone(), DIMENSION),
        ]
    };
    value_arrays.into_iter().flat_map(create_lists).collect()
}

fn create_id_columns(id_type: IdType) -> Vec<(ArrayRef, Vec<RowId>)> {
    if id_type == IdType::String {
        let ids: Vec<_> =
            (0..ROW_COUNT).map(|row| "é/".repeat(row % 5) + &(row / 3).to_string()).collect();
        let expected: Vec<_> = ids.iter().map(|id| RowId::String(id.as_str().into())).collect();
        let dictionary: DictionaryArray<Int32Type> = ids.iter().map(String::as_str).collect();
        let arrays: [ArrayRef; 4] = [
            Arc::new(StringArray::from(ids.clone())),
            Arc::new(LargeStringArray::from(ids.clone())),
            Arc::new(StringViewArray::from(ids.clone())),
            Arc::new(dictionary),
        ];
        return arrays.map(|array| (array, expected.clone())).into();
    }
    let rows = || 0..ROW_COUNT as i64;
    let expect = |first: i64| rows().map(|row| RowId::Int64(first + row)).collect();
    vec![
        (
            Arc::new(Int64Array::from_iter_values(rows().map(|row| i64::MIN + row))),
            expect(i64::MIN),
        ),
        (Arc::new(Int32Array::from_iter_values(rows().map(|row| row as i32 - 9))), expect(-9)),
        (
            Arc::new(UInt32Array::from_iter_values(rows().map(|row| row as u32 + (1 << 31)))),
            expect(1 << 31),
        ),
        (
            Arc::new(UInt64Array::from_iter_values(rows().map(|row| row as u64 + (1 << 62)))),
            expect(1 << 62),
        ),
    ]
}

/// Checks a full read, a partial read and point reads.
async fn assert_rows(fixture: &Fixture, file: &DataFile, ids: &[RowId], values: &[f32]) {
    for rows in [0..ROW_COUNT, 249..503, 17..17] {
        let actual = fixture.read_rows(file, rows.start as u32..rows.end as u32).await.unwrap();
        assert_eq!(actual.0, ids[rows.clone()]);
        assert_eq!(actual.1, values[rows.start * DIMENSION..rows.end * DIMENSION]);
    }
    let rows = [599, 0, 250, 251, 0];
    let expected = rows.map(|row| &values[row as usize * DIMENSION..][..DIMENSION]);
    assert_eq!(fixture.reader.read_vectors(file, &rows).await.unwrap(), expected);
}

#[tokio::test]
async fn every_list_value_and_id_type_gives_the_same_rows() {
    let values = generate_values(ROW_COUNT * DIMENSION, 1);
    for id_type in [IdType::Int64, IdType::String] {
        let fixture = Fixture::new(create_settings(id_type)).await;
        let id_columns = create_id_columns(id_type);
        for (vectors, (ids, expected_ids)) in
            create_vector_columns(&values).into_iter().zip(id_columns.iter().cycle())
        {
            let batch = create_batch(ids.clone(), vectors);
            let parquet = encode_parquet(&batch, create_small_page_properties());
            let files = [
                fixture.register(parquet.clone()).await,
                fixture.append(RowFormat::Parquet, parquet).await,
                fixture.append(RowFormat::ArrowStream, encode_arrow(&batch, None)).await,
                fixture
                    .append(
                        RowFormat::ArrowStream,
                        encode_arrow(&batch, Some(CompressionType::ZSTD)),
                    )
                    .await,
                fixture
                    .append(
                        RowFormat::ArrowStream,
                        encode_arrow(&batch, Some(CompressionType::LZ4_FRAME)),
                    )
                    .await,
            ];
            for file in files {
                assert_rows(&fixture, &file.unwrap(), expected_ids, &values).await;
            }
        }
    }
}

#[tokio::test]
async fn every_codec_page_version_and_encoding_gives_the_same_rows() {
    let values = generate_values(ROW_COUNT * DIMENSION, 2);
    let codecs = [
        Compression::UNCOMPRESSED,
        Compression::SNAPPY,
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
        Compression::ZSTD(Default::default()),
        Compression::LZ4,
        Compression::LZ4_RAW,
    ];
    for id_type in [IdType::Int64, IdType::String] {
        let fixture = Fixture::new(create_settings(id_type)).await;
        let (ids, expected_ids) = create_id_columns(id_type).remove(0);
        let id_encoding = match id_type {
            IdType::Int64 => Encoding::BYTE_STREAM_SPLIT,
            IdType::String => Encoding::DELTA_LENGTH_BYTE_ARRAY,
        };
        for vectors in create_vector_columns(&values).into_iter().step_by(3) {
            let batch = create_batch(ids.clone(), vectors);
            for (codec, version) in codecs.into_iter().flat_map(|codec| {
                [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0]
                    .map(|version| (codec, version))
            }) {
                let create_properties = || {
                    create_small_page_properties()
                        .set_compression(codec)
                        .set_writer_version(version)
                };
                for properties in [
                    create_properties(),
                    create_properties().set_dictionary_enabled(false),
                    create_properties()
                        .set_dictionary_enabled(false)
                        .set_encoding(Encoding::BYTE_STREAM_SPLIT)
                        .set_column_encoding("id".into(), id_encoding),
                ] {
                    let file = fixture.register(encode_parquet(&batch, properties)).await.unwrap();
                    assert_rows(&fixture, &file, &expected_ids, &values).await;
                }
            }
        }
    }
}

#[tokio::test]
async fn float16_stays_float16_in_a_file_that_other_programs_read() {
    let fixture = Fixture::new(create_settings(IdType::Int64)).await;
    let vectors = create_vector_columns(&generate_values(ROW_COUNT * DIMENSION, 3)).remove(2);
    let batch = create_batch(create_id_columns(IdType::Int64).remove(0).0, vectors);
    let file = fixture.append(RowFormat::ArrowStream, encode_arrow(&batch, None)).await.unwrap();
    assert!(file.path.starts_with("media/data/") && file.path.ends_with(".parquet"));
    let content = fixture.store.get(&file.path).await.unwrap();
    #[expect(clippy::disallowed_methods, reason = "the library is the independent reader")]
    let stored = ParquetRecordBatchReaderBuilder::try_new(content)
        .unwrap()
        .build()
        .unwrap()
        .next()
        .unwrap()
        .unwrap();
    let [expected, actual] =
        [&batch, &stored].map(|batch| batch["vector"].as_fixed_size_list().values().clone());
    assert_eq!(actual.data_type(), &DataType::Float16);
    assert_eq!(&actual, &expected);
}

#[tokio::test]
async fn json_columns_are_returned_as_they_were_sent() {
    let fixture = Fixture::new(TableSettings::new(2)).await;
    let rows = json!([
        {"id": i64::MAX, "vector": [1.0, 0.5], "title": "a \"b\"", "year": 1999, "score": 0.9860830730196171, "public": true,
         "tags": ["x", 1, 0.9860830730196171, 1.9449895434347155e-7], "mixed": "7", "big": u64::MAX},
        {"vector": [0.0, -2.0], "id": -1, "title": null, "year": 2001, "score": 1e300, "tags": {"a": null}, "mixed": 7, "note": null},
    ]);
    let file = fixture.append(RowFormat::Json, json!({"rows": rows}).to_string()).await.unwrap();
    let names =
        ["id", "vector", "title", "year", "score", "public", "tags", "mixed", "big", "note"];
    let actual = fixture.read_columns(&file, &[1, 0], &names).await.unwrap();
    let rows: Value = serde_json::from_str(&rows.to_string()).unwrap();
    for (actual, expected) in actual.as_array().unwrap().iter().zip([&rows[1], &rows[0]]) {
        assert_eq!(actual.as_object().unwrap().len(), names.len());
        names.iter().for_each(|name| assert_eq!(actual[name], expected[name], "{name}"));
    }
    // The test's JSON parser may round the last digit, so this compares the text.
    let budgets = vlake_table::ColumnBudgets::new(1 << 20, 1 << 20);
    let texts = fixture.read_column_texts(&file, &[0], &["score"], &budgets).await.unwrap();
    assert_eq!(texts[0].get_text(), r#"{"score":0.9860830730196171}"#);
    fixture
        .append(RowFormat::Json, r#"{"rows": [{"id": 3, "vector": [1, 1], "later": 1}]}"#)
        .await
        .unwrap();
    assert_eq!(
        fixture.read_columns(&file, &[1], &["later"]).await.unwrap(),
        json!([{"later": null}])
    );
}

#[tokio::test]
async fn columns_are_read_from_any_row_group_and_column_order() {
    let fixture = Fixture::new(create_settings(IdType::Int64)).await;
    let rows = create_float32_batch(&generate_values(ROW_COUNT * DIMENSION, 4), DIMENSION);
    let titles = (0..ROW_COUNT).map(|row| (row % 7 != 0).then(|| format!("title {row}")));
    let times = TimestampSecondArray::from_iter_values(0..ROW_COUNT as i64).with_timezone("UTC");
    let counts =
        (0..ROW_COUNT as i32).map(|row| Some((0..row % 3).map(move |index| Some(row + index))));
    let batch = RecordBatch::try_from_iter([
        ("title", Arc::new(StringArray::from_iter(titles)) as ArrayRef),
        ("vector", rows["vector"].clone()),
        ("time", Arc::new(times)),
        ("counts", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(counts))),
        ("id", rows["id"].clone()),
    ])
    .unwrap();
    let parquet =
        encode_parquet(&batch, create_small_page_properties().set_compression(Compression::SNAPPY));
    for file in [
        fixture.register(parquet).await,
        fixture.append(RowFormat::ArrowStream, encode_arrow(&batch, None)).await,
    ] {
        let names = ["time", "title", "counts"];
        let actual = fixture.read_columns(&file.unwrap(), &[599, 7, 250], &names).await.unwrap();
        let expected = json!([
            {"title": "title 599", "time": "1970-01-01T00:09:59Z", "counts": [599, 600]},
            {"title": null, "time": "1970-01-01T00:00:07Z", "counts": [7]},
            {"title": "title 250", "time": "1970-01-01T00:04:10Z", "counts": [250]},
        ]);
        assert_eq!(actual, expected);
    }
}

#[tokio::test]
async fn empty_input_adds_no_rows() {
    let fixture = Fixture::new(create_settings(IdType::Int64)).await;
    let untyped = create_batch(Arc::new(NullArray::new(0)), Arc::new(NullArray::new(0)));
    for file in [
        fixture.append(RowFormat::Json, r#"{"rows": []}"#).await,
        fixture.append(RowFormat::ArrowStream, encode_arrow(&untyped, None)).await,
        fixture.register(encode_parquet(&untyped, WriterProperties::builder())).await,
    ] {
        let file = file.unwrap();
        assert_eq!(file.row_count, 0);
        assert!(fixture.read_rows(&file, 0..0).await.unwrap().0.is_empty());
        fixture.reader.verify_file(&file).await.unwrap();
    }
}

#[tokio::test]
async fn small_file_takes_one_read_and_large_row_group_takes_bounded_memory() {
    let fixture =
        Fixture::with_options(TableSettings::new(768), TableOptions::default(), 64 << 20).await;
    let values = generate_values(15_000 * 768, 5);
    let small_batch = create_float32_batch(&values[..1000 * 768], 768);
    let snappy = || WriterProperties::builder().set_compression(Compression::SNAPPY);
    for file in [
        fixture.append(RowFormat::ArrowStream, encode_arrow(&small_batch, None)).await.unwrap(),
        fixture.register(encode_parquet(&small_batch, snappy())).await.unwrap(),
    ] {
        let read_count = fixture.count_reads();
        fixture.read_rows(&file, 0..1000).await.unwrap();
        assert_eq!(fixture.count_reads(), read_count + 1);
        assert!(file.layout.len() < 250, "{}", file.layout.len());
    }
    let properties = snappy().set_dictionary_enabled(false).set_offset_index_disabled(true);
    let file = fixture
        .register(encode_parquet(&create_float32_batch(&values, 768), properties))
        .await
        .unwrap();
    for rows in fixture.reader.split_rows(&file, 0..15_000, 1000, 1 << 20).unwrap() {
        let stream = fixture.reader.stream_rows(&file, rows, 1 << 20).unwrap();
        assert!(stream.estimate_memory_bytes() < 20 << 20);
    }
    let read_count = fixture.count_reads();
    assert!(fixture.read_rows(&file, 0..15_000).await.unwrap().1 == values);
    // The pages take about 90 MB as stored and decoded, and no read may cover 20 MiB of that.
    assert!(fixture.count_reads() >= read_count + 5);
}

#[tokio::test]
async fn split_does_not_cut_compressed_pages() {
    let fixture = Fixture::new(TableSettings::new(64)).await;
    let batch = create_float32_batch(&generate_values(600 * 64, 6), 64);
    let split_file = async |codec| {
        let properties = WriterProperties::builder()
            .set_max_row_group_row_count(Some(250))
            .set_dictionary_enabled(false)
            .set_compression(codec);
        let file = fixture.register(encode_parquet(&batch, properties)).await.unwrap();
        fixture.reader.split_rows(&file, 100..580, 140, 1 << 20).unwrap()
    };
    assert_eq!(
        split_file(Compression::UNCOMPRESSED).await,
        [100..220, 220..340, 340..460, 460..580]
    );
    assert_eq!(split_file(Compression::SNAPPY).await, [100..250, 250..500, 500..580]);
}

#[tokio::test]
async fn column_read_fetches_only_the_pages_of_its_rows() {
    let fixture = Fixture::new(TableSettings::new(64)).await;
    let values: Vec<_> = (1..=30_000 * 64).map(|value| value as f32).collect();
    let properties =
        WriterProperties::builder().set_dictionary_enabled(false).set_offset_index_disabled(true);
    let file = fixture
        .register(encode_parquet(&create_float32_batch(&values, 64), properties))
        .await
        .unwrap();
    let assert_columns = async |rows: &[u32]| {
        let names = ["id", "vector"];
        let actual = fixture.read_columns(&file, rows, &names).await.unwrap();
        let create_row =
            |&row: &u32| json!({"id": row, "vector": values[row as usize * 64..][..64]});
        assert_eq!(actual, rows.iter().map(create_row).collect::<Value>());
    };
    let count_bytes = || fixture.store.get_totals(RequestKind::Get).size_bytes;
    let size_bytes = count_bytes();
    assert_columns(&[29_999, 3]).await;
    assert!(count_bytes() - size_bytes < file.size_bytes / 3);
    // More rows than the reader decodes at once.
    assert_columns(&(0..30_000).step_by(301).collect::<Vec<_>>()).await;
}

/// DuckDB writes pages of 100 MB.
#[tokio::test(start_paused = true)]
async fn point_read_of_a_large_snappy_page_takes_a_small_part_of_it() {
    const LARGE_ROW_COUNT: u32 = 100_000;
    let values = generate_values(LARGE_ROW_COUNT as usize * DIMENSION, 1);
    let batch = create_float32_batch(&values, DIMENSION);
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        let fixture = Fixture::new(create_settings(IdType::Int64)).await;
        let properties = WriterProperties::builder()
            .set_writer_version(version)
            .set_compression(Compression::SNAPPY)
            .set_dictionary_enabled(false)
            .set_encoding(Encoding::PLAIN)
            .set_data_page_size_limit(usize::MAX)
            .set_data_page_row_count_limit(usize::MAX);
        let file = fixture.register(encode_parquet(&batch, properties)).await.unwrap();
        let (ids, vectors) = fixture.read_rows(&file, 0..LARGE_ROW_COUNT).await.unwrap();
        assert!(ids.into_iter().eq((0..LARGE_ROW_COUNT.into()).map(RowId::Int64)));
        assert!(vectors == values);
        let rows = Vec::from_iter(0..LARGE_ROW_COUNT);
        assert!(fixture.reader.read_vectors(&file, &rows).await.unwrap().concat() == values);

        let get_read_bytes = || fixture.store.get_totals(RequestKind::Get).size_bytes;
        let initial_bytes = get_read_bytes();
        fixture.reader.read_vectors(&file, &[LARGE_ROW_COUNT / 2]).await.unwrap();
        assert!(get_read_bytes() - initial_bytes < file.size_bytes / 10);
    }
}

#[tokio::test(start_paused = true)]
async fn read_of_all_vectors_fetches_few_blocks_twice() {
    const LARGE_DIMENSION: usize = 300;
    const LARGE_ROW_COUNT: u32 = 20_000;
    let values = generate_values(LARGE_ROW_COUNT as usize * LARGE_DIMENSION, 1);
    let settings = TableSettings { dimension: LARGE_DIMENSION, ..create_settings(IdType::Int64) };
    let fixture = Fixture::new(settings).await;
    let content = encode_arrow(&create_float32_batch(&values, LARGE_DIMENSION), None);
    let file = fixture.append(RowFormat::ArrowStream, content).await.unwrap();

    let get_read_bytes = || fixture.store.get_totals(RequestKind::Get).size_bytes;
    let (initial_bytes, rows) = (get_read_bytes(), Vec::from_iter(0..LARGE_ROW_COUNT));
    assert!(fixture.reader.read_vectors(&file, &rows).await.unwrap().concat() == values);
    let read_bytes = get_read_bytes() - initial_bytes;
    assert!(read_bytes < file.size_bytes * 13 / 10, "read {read_bytes} of {}", file.size_bytes);
}
