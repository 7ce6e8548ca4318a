//! `columns` returns each value as it was written, reads only its pages, and stays within its budget.

use std::sync::Arc;

use arrow_array::*;
use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::{
    ByteArrayType, DataType, FixedLenByteArrayType, FloatType, Int32Type, Int64Type, Int96,
    Int96Type,
};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::properties::{WriterProperties, WriterVersion};
use parquet::file::writer::{
    SerializedFileWriter, SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite,
};
use parquet::schema::parser::parse_message_type;
use serde_json::{Value, json};
use vlake_catalog::TableSettings;
use vlake_core::ErrorKind;
use vlake_storage::{RequestKind, Store};
use vlake_table::{ColumnBudgets, InputRules, ParquetSplitter, RowFormat, TableOptions, Write};

use crate::fixture::*;

type RowGroup<'a> = SerializedRowGroupWriter<'a, Vec<u8>>;

/// Writes two rows, whose other columns are `fields`.
fn write_file(fields: &str, write_fields: impl FnOnce(&mut RowGroup<'_>)) -> Bytes {
    let schema = parse_message_type(&format!(
        "message m {{ required int64 id; repeated float vector; {fields} }}"
    ));
    let mut file =
        SerializedFileWriter::new(Vec::new(), schema.unwrap().into(), Arc::default()).unwrap();
    let mut row_group = file.next_row_group().unwrap();
    write_leaf::<Int64Type>(&mut row_group, &[0, 1], &[], &[]);
    write_leaf::<FloatType>(&mut row_group, &[1.0, 2.0], &[1, 1], &[0, 0]);
    write_fields(&mut row_group);
    row_group.close().unwrap();
    file.into_inner().unwrap().into()
}

fn write_leaf<T: DataType>(
    row_group: &mut RowGroup<'_>,
    values: &[T::T],
    definitions: &[i16],
    repetitions: &[i16],
) {
    let mut column = row_group.next_column().unwrap().unwrap();
    let [definitions, repetitions] =
        [definitions, repetitions].map(|levels| (!levels.is_empty()).then_some(levels));
    column.typed::<T>().write_batch(values, definitions, repetitions).unwrap();
    column.close().unwrap();
}

fn create_int96(day_since_1970: i32, nanos: u64) -> Int96 {
    vec![nanos as u32, (nanos >> 32) as u32, (day_since_1970 + 2_440_588) as u32].into()
}

/// Checks `content` as it is registered, and as it is split into one file for each row.
async fn assert_values(content: Bytes, expected: Value) {
    let settings = TableSettings::new(1);
    let fixture = Fixture::new(settings.clone()).await;
    let names: Vec<&str> = expected[0].as_object().unwrap().keys().map(String::as_str).collect();
    let file = fixture.register(content.clone()).await.unwrap();
    assert_eq!(fixture.read_columns(&file, &[0, 1], &names).await.unwrap(), expected);
    let mut split_rows = Vec::new();
    for piece in ParquetSplitter::new(&InputRules::new(settings), content, &[], 1).unwrap() {
        let file = fixture.append(RowFormat::Parquet, piece.unwrap().1).await.unwrap();
        split_rows.push(fixture.read_columns(&file, &[0], &names).await.unwrap()[0].take());
    }
    assert_eq!(Value::from(split_rows), expected);
}

#[tokio::test]
async fn types_that_arrow_would_change_keep_their_values() {
    let fields = "required int96 int96; required fixed_len_byte_array(12) interval (INTERVAL);
        required binary mood (ENUM); required fixed_len_byte_array(16) uuid (UUID);
        required binary price (DECIMAL(50, 3)); required int32 day (DATE);
        required int64 instant (TIMESTAMP(MICROS, true)); required int64 time (TIME(MICROS, false));
        required float score; required binary document (JSON);";
    let content = write_file(fields, |group| {
        let times = [create_int96(2_932_896, 86_399_999_999_999), create_int96(-719_162, 0)];
        write_leaf::<Int96Type>(group, &times, &[], &[]);
        let intervals =
            [[14u32, 3, 1500], [0, 0, 0]].map(|parts| parts.map(u32::to_le_bytes).concat().into());
        write_leaf::<FixedLenByteArrayType>(group, &intervals, &[], &[]);
        write_leaf::<ByteArrayType>(group, &["calm".into(), "\"\n".into()], &[], &[]);
        let uuids = [(0..16).collect::<Vec<u8>>().into(), vec![0xff; 16].into()];
        write_leaf::<FixedLenByteArrayType>(group, &uuids, &[], &[]);
        write_leaf::<ByteArrayType>(
            group,
            &[vec![0xfb].into(), [vec![1], vec![0; 16]].concat().into()],
            &[],
            &[],
        );
        write_leaf::<Int32Type>(group, &[-1, i32::MAX], &[], &[]);
        write_leaf::<Int64Type>(group, &[-1, i64::MAX], &[], &[]);
        write_leaf::<Int64Type>(group, &[1_500_000, 86_400_000_000], &[], &[]);
        write_leaf::<FloatType>(group, &[f32::NEG_INFINITY, f32::NAN], &[], &[]);
        write_leaf::<ByteArrayType>(group, &["{\"a\":\n[1]}".into(), "[1e999]".into()], &[], &[]);
    });
    let expected = json!([
        {"int96": "9999-12-31T23:59:59.999999999", "interval": "P14M3DT1.5S", "mood": "calm",
         "uuid": "00010203-0405-0607-0809-0a0b0c0d0e0f", "price": "-0.005", "day": "1969-12-31",
         "instant": "1969-12-31T23:59:59.999999Z", "time": "00:00:01.500", "score": "-Infinity",
         "document": {"a": [1]}},
        {"int96": "0001-01-01T00:00:00", "interval": "P0M0DT0S", "mood": "\"\n",
         "uuid": "ffffffff-ffff-ffff-ffff-ffffffffffff",
         "price": "340282366920938463463374607431768211.456", "day": "+5881580-07-11",
         "instant": "+294247-01-10T04:00:54.775807Z", "time": "24:00:00", "score": null,
         "document": "[1e999]"},
    ]);
    assert_values(content, expected).await;
}

#[tokio::test]
async fn nested_values_of_new_and_old_writers_are_assembled() {
    let fields = "optional group counts (MAP) { repeated group key_value {
            required int32 key; optional group value (LIST) { repeated int32 array; } } }
        optional group points (LIST) { repeated group list { optional group element {
            optional int32 x; repeated int32 tags; } } }
        required group pairs (LIST) { repeated group array { required int32 first; } }";
    let content = write_file(fields, |group| {
        write_leaf::<Int32Type>(group, &[7, 8, 9], &[2, 2, 2, 1], &[0, 1, 1, 0]);
        write_leaf::<Int32Type>(group, &[1, 2], &[4, 4, 2, 3, 1], &[0, 2, 1, 1, 0]);
        write_leaf::<Int32Type>(group, &[5], &[0, 4, 2, 3], &[0, 0, 1, 1]);
        write_leaf::<Int32Type>(group, &[3, 4], &[0, 4, 4, 2, 3], &[0, 0, 2, 1, 1]);
        write_leaf::<Int32Type>(group, &[6], &[0, 1], &[0, 0]);
    });
    let expected = json!([
        {"counts": {"7": [1, 2], "8": null, "9": []}, "points": null, "pairs": []},
        {"counts": {}, "points": [{"x": 5, "tags": [3, 4]}, null, {"x": null, "tags": []}],
         "pairs": [{"first": 6}]},
    ]);
    assert_values(content, expected).await;
}

#[tokio::test]
async fn variant_joins_its_typed_and_binary_parts() {
    let fields = "required group payload (VARIANT) { required binary metadata; optional binary value;
        optional group typed_value { required group count { optional binary value; optional int32 typed_value; } } }";
    let content = write_file(fields, |group| {
        let metadata = b"\x01\x01\x00\x04tags".to_vec();
        write_leaf::<ByteArrayType>(group, &[metadata.clone().into(), metadata.into()], &[], &[]);
        // An object whose field 0 is an array of a short string and an int8; a truncated array.
        let object = [2, 1, 0, 0, 9, 3, 2, 0, 2, 4, 5, b'a', 12, 0xfe];
        write_leaf::<ByteArrayType>(
            group,
            &[object.to_vec().into(), vec![3, 9].into()],
            &[1, 1],
            &[],
        );
        write_leaf::<ByteArrayType>(group, &[], &[1, 0], &[]);
        write_leaf::<Int32Type>(group, &[7], &[2, 0], &[]);
    });
    assert_values(
        content,
        json!([{"payload": {"tags": ["a", -2], "count": 7}}, {"payload": "0309"}]),
    )
    .await;
}

#[tokio::test]
async fn row_that_spans_pages_is_read_whole() {
    // Row 0 has the values 0..250, in three pages of 100 values each.
    let write_pages = |group: &mut RowGroup<'_>| {
        let mut chunk = TrackedWrite::new(Vec::new());
        let page_repetitions: [&[u8]; 3] =
            [&[2, 0, 0xc6, 1, 1], &[0xc8, 1, 1], &[100, 1, 2, 0, 98, 1]];
        for (start, repetitions) in (0..).step_by(100).zip(page_repetitions) {
            let sections = [repetitions, &[0xc8, 1, 1]]
                .map(|runs| [&(runs.len() as u32).to_le_bytes(), runs].concat());
            let body =
                [sections.concat(), (start..start + 100).flat_map(i32::to_le_bytes).collect()]
                    .concat();
            let size_bytes = body.len();
            let page = Page::DataPage {
                buf: body.into(),
                num_values: 100,
                encoding: Encoding::PLAIN,
                def_level_encoding: Encoding::RLE,
                rep_level_encoding: Encoding::RLE,
                statistics: None,
            };
            SerializedPageWriter::new(&mut chunk)
                .write_page(CompressedPage::new(page, size_bytes))
                .unwrap();
        }
        let chunk = Bytes::from(chunk.into_inner().unwrap());
        let schema = parse_message_type("message m { repeated int32 values; }").unwrap();
        let column = parquet::schema::types::SchemaDescriptor::new(schema.into()).column(0);
        let metadata = ColumnChunkMetaData::builder(column)
            .set_num_values(300)
            .set_total_compressed_size(chunk.len() as i64);
        let description = ColumnCloseResult {
            bytes_written: chunk.len() as u64,
            rows_written: 2,
            metadata: metadata.build().unwrap(),
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        group.append_column(&chunk, description).unwrap();
    };
    let content = write_file("repeated int32 values;", write_pages);
    let expected = [0..250, 250..300].map(|values| json!({"values": values.collect::<Vec<_>>()}));
    let fixture = Fixture::new(TableSettings::new(1)).await;
    let file = fixture.register(content.clone()).await.unwrap();
    for row in [0, 1] {
        assert_eq!(
            fixture.read_columns(&file, &[row], &["values"]).await.unwrap()[0],
            expected[row as usize]
        );
    }
    assert_values(content, expected.to_vec().into()).await;
}

#[tokio::test]
async fn file_with_an_unreadable_value_or_schema_is_refused() {
    let write_text = |group: &mut RowGroup<'_>| {
        write_leaf::<ByteArrayType>(group, &["a".into(), vec![b'b', 0xff].into()], &[], &[])
    };
    let write_ids = |group: &mut RowGroup<'_>| write_leaf::<Int64Type>(group, &[0, 1], &[], &[]);
    let mut bad_hints =
        encode_parquet(&create_float32_batch(&[1.0], 1), WriterProperties::builder()).to_vec();
    let key_offset = bad_hints.windows(12).position(|bytes| bytes == b"ARROW:schema").unwrap();
    bad_hints[key_offset + 40] = 0;
    let fixture = Fixture::new(TableSettings::new(1)).await;
    for (content, expected_text) in [
        (
            write_file("required binary title (STRING);", write_text),
            r#"column "title": a string is not valid UTF-8, at "b\xff""#,
        ),
        (write_file("required int64 id;", write_ids), r#"column "id" occurs twice"#),
        (bad_hints.into(), r#"metadata "ARROW:schema" is malformed"#),
    ] {
        let error = fixture.append(RowFormat::Parquet, content).await.unwrap_err();
        assert_eq!(
            (error.kind(), &*error.to_string()),
            (ErrorKind::InvalidArgument, expected_text)
        );
    }
}

#[tokio::test]
async fn partition_columns_have_the_values_of_their_paths() {
    let fixture = Fixture::new(TableSettings::new(1)).await;
    let content = write_file("", |_| {});
    let mut files = Vec::new();
    for directory in [
        "id=9/tenant=a%2Fb%3D/year=2020/month=10",
        "tenant=7/year=__HIVE_DEFAULT_PARTITION__/month=06",
    ] {
        let path = format!("export/{directory}/shard=1.parquet");
        fixture.store.put(&path, content.clone()).await.unwrap();
        fixture.write(Write::add_files(vec![path])).await.unwrap();
        files.push(fixture.get_last_file().await);
    }
    let expected = [
        json!([{"id": 1, "tenant": "a/b=", "year": 2020, "month": "10"}]),
        json!([{"id": 1, "tenant": "7", "year": null, "month": "06"}]),
    ];
    for (file, expected) in files.iter().zip(expected) {
        assert_eq!(
            fixture.read_columns(file, &[1], &["id", "tenant", "year", "month"]).await.unwrap(),
            expected
        );
    }
    let error = fixture.read_columns(&files[0], &[0], &["shard"]).await.unwrap_err();
    assert_eq!(
        error.to_string(),
        r#"columns has "shard", which no file of table media has; its columns are ["id", "month", "tenant", "vector", "year"]"#
    );
    let error = fixture.read_columns(&files[0], &[0], &["*", "year"]).await.unwrap_err();
    assert!(error.to_string().contains(r#"send only ["*"]"#), "{error}");
    // Only a column that changes the table's set takes space in a file's record.
    let names = files[1].new_columns.iter().flatten().map(|column| &*column.name);
    assert_eq!(names.collect::<Vec<_>>(), ["tenant", "month"]);
}

fn create_text_batch(
    row_count: usize,
    dimension: usize,
    create_text: impl Fn(usize) -> String,
) -> RecordBatch {
    let rows = create_float32_batch(&generate_values(row_count * dimension, 1), dimension);
    let texts: ArrayRef = Arc::new(StringArray::from_iter_values((0..row_count).map(create_text)));
    RecordBatch::try_from_iter([
        ("id", rows["id"].clone()),
        ("text", texts),
        ("vector", rows["vector"].clone()),
    ])
    .unwrap()
}

#[tokio::test]
async fn read_of_a_text_takes_its_page_and_the_footer() {
    let fixture =
        Fixture::with_options(TableSettings::new(384), TableOptions::default(), 1 << 30).await;
    let create_text = |row| format!("{:?}", generate_values(20, row as u64));
    let batch = create_text_batch(5000, 384, create_text);
    let file = fixture.append(RowFormat::ArrowStream, encode_arrow(&batch, None)).await.unwrap();
    let before = fixture.store.get_totals(RequestKind::Get);
    let actual = fixture.read_columns(&file, &[4321], &["text"]).await.unwrap();
    assert_eq!(actual, json!([{"text": create_text(4321)}]));
    let after = fixture.store.get_totals(RequestKind::Get);
    assert_eq!(after.request_count - before.request_count, 2);
    assert!(after.size_bytes - before.size_bytes < 70 << 10, "{after:?}");
}

#[tokio::test]
async fn every_string_encoding_gives_the_same_values() {
    let fixture = Fixture::new(TableSettings::new(1)).await;
    let create_text = |row| format!("text {}", row / 2);
    let batch = create_text_batch(600, 1, create_text);
    let rows: Vec<u32> = (0..600).rev().step_by(7).chain([4, 4]).collect();
    let expected: Value =
        rows.iter().map(|&row| json!({"text": create_text(row as usize)})).collect();
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        for encoding in
            [Encoding::PLAIN, Encoding::DELTA_BYTE_ARRAY, Encoding::DELTA_LENGTH_BYTE_ARRAY]
        {
            // The dictionary overflows, so each chunk has pages with and without it.
            let properties = create_small_page_properties()
                .set_dictionary_page_size_limit(400)
                .set_data_page_row_count_limit(20)
                .set_writer_version(version)
                .set_column_encoding("text".into(), encoding);
            let file = fixture.register(encode_parquet(&batch, properties)).await.unwrap();
            assert_eq!(
                fixture.read_columns(&file, &rows, &["text", "text"]).await.unwrap(),
                expected
            );
        }
    }
}

#[tokio::test]
async fn values_are_reserved_until_they_are_dropped_and_refused_above_the_budget() {
    const MIB: usize = 1 << 20;
    let fixture = Fixture::new(TableSettings::new(1)).await;
    let batch = create_text_batch(100, 1, |_| "x".repeat(MIB));
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_dictionary_page_size_limit(2 * MIB);
    let file = fixture.register(encode_parquet(&batch, properties)).await.unwrap();
    assert!(file.size_bytes < MIB as u64);
    let budgets = ColumnBudgets::new(MIB, 32 * MIB);
    let read_rows = async |row_count: u32| {
        let rows: Vec<u32> = (0..row_count).collect();
        fixture.read_column_texts(&file, &rows, &["text"], &budgets).await
    };
    let values = read_rows(8).await.unwrap();
    assert!(values.iter().all(|value| value.get_text().len() == MIB + r#"{"text":""}"#.len()));
    // The response is a second copy of the values.
    assert!(budgets.overflow.try_reserve(18 * MIB).is_none());

    // Another read waits for that memory, and does not fail.
    let mut waiting_read = std::pin::pin!(read_rows(8));
    let timeout = std::time::Duration::from_millis(200);
    assert!(tokio::time::timeout(timeout, &mut waiting_read).await.is_err());
    drop(values);
    assert_eq!(waiting_read.await.unwrap().len(), 8);

    let error = read_rows(100).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TooLarge, "{error}");
    assert!(
        budgets.overflow.try_reserve(32 * MIB).is_some()
            && budgets.results.try_reserve(MIB).is_some()
    );
}

#[tokio::test]
async fn page_of_another_column_is_limited_only_by_memory() {
    let options = TableOptions { max_page_size_bytes: 1 << 20, ..TableOptions::default() };
    let batch = create_text_batch(1, 1, |_| "x".repeat(4 << 20));
    let content =
        encode_parquet(&batch, WriterProperties::builder().set_compression(Compression::SNAPPY));
    let fixture = Fixture::with_options(TableSettings::new(1), options.clone(), 16 << 20).await;
    let file = fixture.register(content.clone()).await.unwrap();
    assert_eq!(
        fixture.read_columns(&file, &[0], &["text"]).await.unwrap()[0]["text"]
            .as_str()
            .unwrap()
            .len(),
        4 << 20
    );
    let fixture = Fixture::with_options(TableSettings::new(1), options, 2 << 20).await;
    let error = fixture.register(content).await.unwrap_err();
    assert!(error.to_string().contains(r#"column "text": a page: decoding needs"#), "{error}");
}
