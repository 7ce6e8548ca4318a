//! Reading the attribute values of data files.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow_array::builder::{ListBuilder, StringBuilder};
use arrow_array::types::Float32Type;
use arrow_array::*;
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterVersion};
use vlake_catalog::TableSettings;
use vlake_core::{ErrorKind, MemoryBudget, RowIdRef};
use vlake_filter::{Attribute, AttributeBatch, AttributeType, Value};
use vlake_storage::Store;
use vlake_table::{
    FileSearch, InputRules, Reader, RowFormat, Selection, SurveyBudget, Write, WriteOptions,
    validate_rows,
};

use crate::fixture::*;

const POSITION_COUNT: i64 = 900;

fn create_attributes(definitions: &[(&str, AttributeType)]) -> Vec<Attribute> {
    let create_attribute = |(id, &(name, value_type)): (u32, &(&str, _))| Attribute {
        id,
        name: name.into(),
        value_type: Some(value_type),
    };
    (0..).zip(definitions).map(create_attribute).collect()
}

fn has_vector(position: i64) -> bool {
    position % 7 != 0 && !(200..420).contains(&position)
}

fn create_rank(position: i64) -> Option<i64> {
    (position % 5 != 0).then_some(-position)
}

/// The first values fit the dictionary page, and the later ones do not.
fn create_title(position: i64) -> Option<String> {
    (position % 11 != 0).then(|| format!("the title of row {}", position * position / 300))
}

fn create_tags(position: i64) -> Option<Vec<Option<String>>> {
    let create_tag = |index| (index != 2).then(|| format!("tag {}", position + index));
    (position % 13 != 0).then(|| (0..position % 6).map(create_tag).collect())
}

fn create_rows() -> RecordBatch {
    let positions = || 0..POSITION_COUNT;
    let vectors = positions().map(|it| has_vector(it).then_some([Some(1.0); 3]));
    let mut tags = ListBuilder::new(StringBuilder::new());
    tags.extend(positions().map(create_tags));
    RecordBatch::try_from_iter([
        ("rank", Arc::new(Int64Array::from_iter(positions().map(create_rank))) as ArrayRef),
        ("id", Arc::new(Int64Array::from_iter_values(positions()))),
        ("vector", Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>(vectors))),
        ("title", Arc::new(StringArray::from_iter(positions().map(create_title)))),
        ("tags", Arc::new(tags.finish())),
    ])
    .unwrap()
}

fn check_row(batch: &AttributeBatch, row: usize, position: i64) {
    let rank = create_rank(position).map_or(Value::Null, |it| Value::Number(it.into()));
    assert_eq!(batch.get_value(0, row), rank);
    let title = create_title(position);
    assert_eq!(batch.get_value(1, row), title.as_deref().map_or(Value::Null, Value::String));
    let tags = match batch.get_value(2, row) {
        Value::List(list) => Some(list.iterate_elements().map(|it| it.map(String::from)).collect()),
        _ => None,
    };
    assert_eq!(tags, create_tags(position));
    assert_eq!(batch.get_value(3, row), Value::Null);
}

#[tokio::test]
async fn attributes_stay_with_their_rows_across_pages_row_groups_and_skipped_rows() {
    let attributes = create_attributes(&[
        ("rank", AttributeType::Integer),
        ("title", AttributeType::String),
        ("tags", AttributeType::StringList),
        ("absent", AttributeType::Date),
    ]);
    let fixture = Fixture::new(TableSettings::new(3)).await;
    let create_reader = || fixture.reader.clone().with_attributes(&attributes);
    let positions: Vec<i64> = (0..POSITION_COUNT).filter(|it| has_vector(*it)).collect();
    for properties in [
        create_small_page_properties().set_dictionary_enabled(false),
        create_small_page_properties().set_compression(Compression::SNAPPY),
        create_small_page_properties().set_writer_version(WriterVersion::PARQUET_2_0),
    ] {
        let content = encode_parquet(&create_rows(), properties);
        let write = Write::Append { format: RowFormat::Parquet, content };
        let options = WriteOptions { skips_null_vectors: true, ..Default::default() };
        fixture.writer.write(&fixture.table, write, options).await.unwrap();
        let file = fixture.get_last_file().await;

        let loaded = create_reader().load_attributes(&file, None).await.unwrap();
        assert_eq!(loaded.get_row_count(), positions.len());
        positions.iter().enumerate().for_each(|(row, it)| check_row(&loaded, row, *it));

        let end = file.row_count;
        for (rows, batch_size_bytes) in [(0..end, 100), (160..330, 1000), (end - 1..end, 1 << 20)] {
            let mut stream =
                create_reader().stream_rows(&file, rows.clone(), batch_size_bytes).unwrap();
            let (mut row_count, read_count) = (0, fixture.count_reads());
            while let Some(batch) = stream.fetch_next().await.unwrap() {
                let batch = batch.decode().unwrap();
                for (index, (row, id, _)) in batch.iter().enumerate() {
                    assert_eq!(id, RowIdRef::Int64(positions[row as usize]));
                    check_row(batch.get_attributes(), index, positions[row as usize]);
                    row_count += 1;
                }
            }
            assert_eq!((row_count, fixture.count_reads()), (rows.len(), read_count + 1));
        }
    }
}

#[tokio::test]
async fn memory_estimate_leaves_out_a_long_column_that_is_no_attribute() {
    let texts = (0..1000).map(|row| format!("{row:010000}"));
    let rows = create_float32_batch(&generate_values(2000, 1), 2);
    let rows = RecordBatch::try_from_iter([
        ("id", rows.column(0).clone()),
        ("vector", rows.column(1).clone()),
        ("rank", rows.column(0).clone()),
        ("text", Arc::new(StringArray::from_iter_values(texts))),
    ]);
    let fixture = Fixture::new(TableSettings::new(2)).await;
    let content = encode_parquet(&rows.unwrap(), create_small_page_properties());
    let file = fixture.register(content).await.unwrap();
    let estimate_bytes = |definition| {
        Reader::estimate_attribute_memory_bytes(&file, &create_attributes(&[definition]), 1000)
    };
    assert!(estimate_bytes(("rank", AttributeType::Integer)) < 1 << 20);
    assert!(estimate_bytes(("text", AttributeType::String)) > 1000 * 10_000);
}

#[tokio::test]
async fn survey_of_a_committed_file_finds_the_types_that_its_validation_has_found() {
    let count = 40_000;
    let days = (0..count).map(|it| format!("2024-05-{:02}", it % 28 + 1));
    // Only the last value, several reads into the column, is too long for an attribute.
    let notes =
        (0..count).map(|it| format!("{it:060}").repeat(if it + 1 < count { 1 } else { 1200 }));
    let prices = Float64Array::from_iter_values((0..count).map(f64::from));
    let rows = create_float32_batch(&generate_values(3 * count as usize, 1), 3);
    let rows = RecordBatch::try_from_iter([
        ("id", rows.column(0).clone()),
        ("vector", rows.column(1).clone()),
        ("day", Arc::new(StringArray::from_iter_values(days))),
        ("note", Arc::new(StringArray::from_iter_values(notes))),
        ("price", Arc::new(prices)),
    ]);
    let fixture = Fixture::new(TableSettings::new(3)).await;
    let content = encode_parquet(&rows.unwrap(), create_small_page_properties());
    let file = fixture.append(RowFormat::Parquet, content).await.unwrap();
    let budget = SurveyBudget::new(MemoryBudget::new(8 << 20), 0);
    let columns =
        fixture.reader.survey_columns(&file, &TableSettings::new(3), &budget).await.unwrap();
    assert_eq!(Some(&columns), file.new_columns.as_ref());
    assert!(columns[2].convertible_types.contains(AttributeType::Date));
    assert!(!columns[3].convertible_types.contains(AttributeType::String));
    assert!(columns[4].convertible_types.contains(AttributeType::Integer));
}

#[tokio::test]
async fn survey_reserves_the_memory_of_a_large_page_or_refuses_the_file() {
    let (settings, page_size_bytes) = (TableSettings::new(3), 10 << 20);
    let rows = create_float32_batch(&generate_values(3 * 1024, 1), 3);
    let texts = (0..1024).map(|it| format!("{it:010}").repeat(1024));
    let rows = RecordBatch::try_from_iter([
        ("id", rows.column(0).clone()),
        ("vector", rows.column(1).clone()),
        ("text", Arc::new(StringArray::from_iter_values(texts))),
    ]);
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_dictionary_enabled(false)
        .set_data_page_size_limit(2 * page_size_bytes);
    let fixture = Fixture::new(settings.clone()).await;
    let file = fixture.register(encode_parquet(&rows.unwrap(), properties)).await.unwrap();

    let budget = SurveyBudget::new(MemoryBudget::new(page_size_bytes), 0);
    let error = fixture.reader.survey_columns(&file, &settings, &budget).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TooLarge, "{error}");
    let budget = SurveyBudget::new(MemoryBudget::new(page_size_bytes), page_size_bytes);
    let columns = fixture.reader.survey_columns(&file, &settings, &budget).await.unwrap();
    assert_eq!(Some(&columns), file.new_columns.as_ref());
}

#[test]
fn copy_keeps_values_and_names_that_new_input_must_not_have() {
    let rows = create_float32_batch(&[1.0; 3], 3);
    let encode_rows = |second_name: &'static str| {
        let text: ArrayRef = Arc::new(StringArray::from(vec!["cafe"]));
        let columns = [
            ("id", rows.column(0)),
            ("vector", rows.column(1)),
            ("text", &text),
            (second_name, &text),
        ];
        let rows = RecordBatch::try_from_iter(columns.map(|(name, it)| (name, it.clone())));
        encode_parquet(&rows.unwrap(), WriterProperties::builder()).to_vec()
    };
    let mut latin1_content = encode_rows("other");
    let start = latin1_content.windows(4).position(|bytes| bytes == b"cafe").unwrap();
    latin1_content[start + 3] = 0xe9;
    for content in [latin1_content, encode_rows("text")] {
        for is_copy in [false, true] {
            let rules = InputRules { is_copy, ..InputRules::new(TableSettings::new(3)) };
            let result = validate_rows(&rules, RowFormat::Parquet, content.clone().into());
            assert_eq!(result.is_ok(), is_copy, "{:?}", result.err());
        }
    }
}

#[tokio::test]
async fn searches_of_one_pass_share_the_attributes_of_a_row() {
    let fixture = Fixture::new(TableSettings::new(3)).await;
    let content = encode_parquet(&create_rows(), WriterProperties::builder());
    let write = Write::Append { format: RowFormat::Parquet, content };
    let options = WriteOptions { skips_null_vectors: true, ..Default::default() };
    fixture.writer.write(&fixture.table, write, options).await.unwrap();
    let attributes = create_attributes(&[("tags", AttributeType::StringList)]);
    let reader = fixture.reader.clone().with_attributes(&attributes);
    let searches = [0, 1].map(|first_row| FileSearch {
        queries: Arc::new(vec![vec![1.0; 3]]),
        k: 5,
        is_hidden: Arc::new(move |_, row| row < first_row),
        selection: Selection::new(None, true),
    });
    let file = fixture.get_last_file().await;
    let neighbors = reader.search_file(0, &file, searches.into()).await.unwrap().concat();
    let values = Vec::from_iter(neighbors.iter().map(|it| it.attributes.as_ref().unwrap()));
    let addresses = BTreeSet::from_iter(values.iter().map(|value| value.as_ptr()));
    assert_eq!((values.len(), BTreeSet::from_iter(&values).len()), (10, 6));
    assert_eq!(addresses.len(), 6, "each search has its own copy of the attributes");
}

#[tokio::test]
async fn limit_of_one_search_omits_no_value_of_another_in_its_pass() {
    let fixture = Fixture::new(TableSettings::new(3)).await;
    let content = encode_parquet(&create_rows(), WriterProperties::builder());
    let write = Write::Append { format: RowFormat::Parquet, content };
    let options = WriteOptions { skips_null_vectors: true, ..Default::default() };
    fixture.writer.write(&fixture.table, write, options).await.unwrap();
    let attributes = create_attributes(&[("tags", AttributeType::StringList)]);
    let reader = fixture.reader.clone().with_attributes(&attributes);
    let create_search = |max_value_bytes| FileSearch {
        queries: Arc::new(vec![vec![1.0; 3]]),
        k: 5,
        is_hidden: Arc::new(|_, _| false),
        selection: Selection::new(None, true).with_max_value_bytes(max_value_bytes),
    };
    let file = fixture.get_last_file().await;
    let read_attributes = async |limits: &[Option<usize>]| {
        let searches = limits.iter().copied().map(create_search).collect();
        let neighbors = reader.search_file(0, &file, searches).await.unwrap().concat();
        Vec::from_iter(neighbors.into_iter().map(|it| it.attributes))
    };
    let (limited, whole) = (read_attributes(&[Some(1)]).await, read_attributes(&[None]).await);
    assert_ne!(limited, whole);
    assert_eq!(read_attributes(&[Some(1), None]).await, [limited, whole].concat());
}

#[tokio::test]
async fn files_with_one_path_have_their_own_attributes() {
    let fixture = Fixture::new(TableSettings::new(3)).await;
    let attributes = create_attributes(&[("rank", AttributeType::Integer)]);
    let reader = fixture.reader.clone().with_attributes(&attributes);
    for rank in [1, 2] {
        let rows = create_rows().slice(1, 1);
        let mut columns = rows.columns().to_vec();
        columns[0] = Arc::new(Int64Array::from(vec![rank]));
        let rows = RecordBatch::try_new(rows.schema(), columns).unwrap();
        let content = encode_parquet(&rows, WriterProperties::builder());
        let write = Write::Append { format: RowFormat::Parquet, content };
        fixture.writer.write(&fixture.table, write, WriteOptions::default()).await.unwrap();
        let mut file = fixture.get_last_file().await;
        let content = fixture.store.get(&file.path).await.unwrap();
        file.path = "rewritten.parquet".into();
        let loaded = reader.load_attributes(&file, Some(content)).await.unwrap();
        assert_eq!(loaded.get_value(0, 0), Value::Number(rank.into()));
    }
}
