//! The Parquet footer: the id and vector columns, and the positions of all column chunks.

use std::collections::BTreeSet;
use std::ops::Range;

use parquet::file::metadata::{
    ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader,
    ParquetStatisticsPolicy,
};
use vlake_catalog::TableSettings;
use vlake_core::{Error, IdType, Result};

use super::InputRules;
use super::annotations::decode_applicable_schema;
use super::column::ColumnInspector;
use super::rows::{RowChecker, add_row_context, create_null_vector_error};
use crate::errors::{create_decoder_error, create_limit_error, format_column_names};
use crate::layout::{Extent, ExtentContent};
use crate::page::{ByteReader, Codec, ColumnType, MaxLevels, ValueType, visit_integers};
use crate::schema::{FileSchema, Leaf, LeafType, Node, RangeIndex, Shape};

const SPARK_VECTOR_FIELDS: [&str; 4] = ["type", "size", "indices", "values"];
const ID_COLUMN_ADVICE: &str = "`vlake create-table --id-column` names the id column, and \
                                `vlake ingest --first-id` numbers the rows of a file without one";
const VECTOR_COLUMN_ADVICE: &str = "`vlake create-table --vector-column` names the vector column";
/// The memory of a decoded footer, for each of its bytes.
pub(crate) const FOOTER_EXPANSION_FACTOR: usize = 8;
/// The footer's length and the magic bytes.
const TAIL_SIZE_BYTES: usize = 8;
const MAGIC_SIZE_BYTES: u64 = 4;
const MAX_FOOTER_SIZE_BYTES: u64 = 32 << 20;
const MAX_SCHEMA_DEPTH: usize = 64;

/// One column of one row group.
#[derive(Clone)]
pub(crate) struct ColumnChunk {
    pub leaf_index: usize,
    pub rows: Range<u32>,
    pub range: Range<u64>,
    pub codec: Codec,
}

/// Returns the position of the `FileMetaData`, given any suffix of the file.
pub(crate) fn locate_footer(suffix: &[u8], file_size_bytes: u64) -> Result<Range<u64>> {
    let Some(&[a, b, c, d, b'P', b'A', b'R', b'1']) = suffix.last_chunk() else {
        return Err(Error::corrupt(match suffix {
            [] => "the file is empty, and so is not Parquet",
            [.., b'P', b'A', b'R', b'E'] => "the file is encrypted Parquet, which is not supported",
            _ => "not a Parquet file, or truncated: it does not end with \"PAR1\"",
        }));
    };
    let size_bytes = u64::from(u32::from_le_bytes([a, b, c, d]));
    let end = file_size_bytes - TAIL_SIZE_BYTES as u64;
    if size_bytes > end {
        return Err(Error::corrupt(format!(
            "Parquet footer size {size_bytes} is above the file size"
        )));
    }
    if size_bytes > MAX_FOOTER_SIZE_BYTES {
        return Err(create_limit_error("the footer", size_bytes, MAX_FOOTER_SIZE_BYTES));
    }
    Ok(end - size_bytes..end)
}

#[expect(clippy::disallowed_methods, reason = "this is the bounded decoder")]
pub(crate) fn decode_footer(footer: &[u8]) -> Result<ParquetMetaData> {
    check_schema_depth(footer)?;
    let options = ParquetMetaDataOptions::new()
        .with_column_stats_policy(ParquetStatisticsPolicy::SkipAll)
        .with_encoding_stats_policy(ParquetStatisticsPolicy::SkipAll)
        .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll);
    let decode =
        |options| ParquetMetaDataReader::decode_metadata_with_options(footer, Some(&options));
    decode(options.clone())
        .or_else(|error| {
            decode(options.with_schema(decode_applicable_schema(footer).ok_or(error)?))
        })
        .map_err(|error| create_decoder_error("footer is malformed", error))
}

/// The library builds the schema tree recursively, so a deep one would overflow the stack.
fn check_schema_depth(footer: &[u8]) -> Result<()> {
    // The schema is a preorder list. For each open group, this holds its unvisited children.
    let mut child_counts: Vec<i64> = Vec::new();
    let mut max_depth = 0;
    visit_integers(&mut ByteReader(footer), &mut |path, value| match path {
        // The physical type, which only a leaf has.
        [2, 1] => {
            child_counts.last_mut().into_iter().for_each(|count| *count -= 1);
            while child_counts.pop_if(|count| *count <= 0).is_some() {}
        }
        [2, 5] if value > 0 && max_depth <= MAX_SCHEMA_DEPTH => {
            child_counts.last_mut().into_iter().for_each(|count| *count -= 1);
            child_counts.push(value);
            max_depth = max_depth.max(child_counts.len());
        }
        _ => {}
    })
    .map_err(|error| error.with_context("footer is malformed"))?;
    if max_depth > MAX_SCHEMA_DEPTH {
        return Err(Error::corrupt(format!("schema is nested more than {MAX_SCHEMA_DEPTH} deep")));
    }
    Ok(())
}

/// Lists the column chunks that have rows in file order, and counts the rows.
pub(crate) fn list_column_chunks(
    metadata: &ParquetMetaData,
    footer_offset: u64,
) -> Result<(Vec<ColumnChunk>, u32)> {
    let mut chunks = Vec::new();
    let mut row_count = 0u32;
    for row_group in metadata.row_groups().iter().filter(|row_group| row_group.num_rows() != 0) {
        let start = row_count;
        row_count = u32::try_from(row_group.num_rows())
            .ok()
            .and_then(|count| start.checked_add(count))
            .ok_or_else(|| Error::corrupt("row count is not between 0 and 2^32"))?;
        for (leaf_index, column) in row_group.columns().iter().enumerate() {
            chunks.push(ColumnChunk {
                leaf_index,
                rows: start..row_count,
                range: get_chunk_range(column),
                codec: Codec::from_parquet(column.compression_codec())?,
            });
        }
    }
    chunks.sort_by_key(|chunk| chunk.range.start);
    // Ids and vectors are numbered in the order of their pages.
    let mut row_ends = vec![0; metadata.file_metadata().schema_descr().num_columns()];
    if chunks.iter().any(|chunk| {
        std::mem::replace(&mut row_ends[chunk.leaf_index], chunk.rows.end) != chunk.rows.start
    }) {
        return Err(Error::corrupt("row groups are not stored in their order"));
    }
    let limits = chunks.iter().skip(1).map(|chunk| chunk.range.start).chain([footer_offset]);
    if chunks.iter().zip(limits).any(|(chunk, limit)| chunk.range.end > limit) {
        return Err(Error::corrupt("column chunks overlap or lie outside the file"));
    }
    Ok((chunks, row_count))
}

/// In a concatenation of files, the offsets of the last footer point into the first file. If both have
/// the same layout, its pages decode, and the rows of the other files would be lost. The bytes
/// between those pages and the footer then hold a footer and a second copy of that layout.
pub(crate) fn reject_concatenation(metadata: &ParquetMetaData, footer: &Range<u64>) -> Result<()> {
    let mut content_end = MAGIC_SIZE_BYTES;
    for column in metadata.row_groups().iter().flat_map(|row_group| row_group.columns()) {
        content_end = content_end.max(get_chunk_range(column).end);
        for (offset, length) in [
            (column.column_index_offset(), column.column_index_length()),
            (column.offset_index_offset(), column.offset_index_length()),
            (column.bloom_filter_offset(), column.bloom_filter_length()),
        ] {
            match (offset.filter(|offset| *offset > 0), length) {
                (None, _) => {}
                (Some(offset), Some(length)) => {
                    content_end = content_end.max((offset as u64).saturating_add(length as u64))
                }
                // Old writers do not record the length of a Bloom filter.
                (Some(_), None) => return Ok(()),
            }
        }
    }
    let unused_size_bytes = footer.start.saturating_sub(content_end);
    // The footer of the first file may be shorter than the last one.
    if unused_size_bytes >= content_end.saturating_add((footer.end - footer.start) / 2) {
        return Err(Error::invalid_argument(format!(
            "the footer does not describe the {unused_size_bytes} bytes before it, as in a \
             concatenation of Parquet files: pass each file separately"
        )));
    }
    Ok(())
}

pub(crate) fn get_chunk_range(column: &ColumnChunkMetaData) -> Range<u64> {
    // Some writers record offset 0 for a chunk without a dictionary.
    let dictionary_offset = column.dictionary_page_offset().filter(|&offset| offset > 0);
    let start = dictionary_offset.unwrap_or(column.data_page_offset()) as u64;
    start..start.saturating_add(column.compressed_size() as u64)
}

/// Checks the schema, and returns the inspectors of the ids and of the vectors.
pub(super) fn create_column_inspectors(
    schema: &FileSchema,
    rules: &InputRules,
    position_count: u32,
    min_extent_memory_bytes: usize,
) -> Result<[ColumnInspector; 2]> {
    let InputRules { settings, first_row, .. } = rules;
    let create_inspector = |leaf_index: Option<usize>, value_type, values_per_row, checker| {
        let levels = leaf_index.map_or(MaxLevels::default(), |index| schema.leaves[index].levels);
        let column_type = ColumnType { value_type, levels, has_nulls: false };
        ColumnInspector::new(
            leaf_index,
            column_type,
            values_per_row,
            checker,
            rules.get_excluded_positions(),
            min_extent_memory_bytes,
        )
    };
    let create_ids = |leaf_index, value_type| {
        let checker = RowChecker::Ids { id_type: settings.id_type, first_row: *first_row };
        create_inspector(leaf_index, value_type, 1, checker)
    };
    let create_vectors = |leaf_index, value_type, list_levels| {
        let checker = RowChecker::for_vectors(rules, list_levels);
        create_inspector(leaf_index, value_type, settings.dimension, checker)
    };
    if position_count == 0 {
        // Writers give the columns of an empty data frame arbitrary types.
        let vectors = create_vectors(None, ValueType::Float32, MaxLevels::default());
        return Ok([create_ids(None, ValueType::Int64), vectors]);
    }
    let mut names = BTreeSet::new();
    if let Some((name, _)) = schema.columns.iter().find(|(name, _)| !names.insert(name))
        && !rules.is_copy
    {
        return Err(Error::invalid_argument(format!("column {name:?} occurs twice")));
    }
    let ids = match schema.find_range_index(&settings.id_column) {
        Some(&RangeIndex { start, step, .. }) if settings.id_type == IdType::Int64 => {
            let mut ids = create_ids(None, ValueType::Int64);
            let content = ExtentContent::Sequence { start, step };
            ids.layout.extents.push(Extent { values: 0..position_count.into(), content });
            ids
        }
        Some(_) => return Err(create_id_type_error(settings, "a pandas RangeIndex")),
        None => {
            let node = find_column(schema, &settings.id_column, ID_COLUMN_ADVICE)?;
            let value_type = convert_id_type(schema, node, settings.id_type);
            let value_type = value_type.ok_or_else(|| create_id_type_error(settings, node))?;
            create_ids(Some(node.leaves.start), value_type)
        }
    };
    let is_declared = rules.lake_file.as_ref().is_some_and(|file| file.has_declared_vectors);
    // Arrow gives a column without any value the type null.
    let has_null_type =
        |node| get_leaf(schema, node).is_some_and(|it| matches!(it.leaf_type, LeafType::Null));
    if schema.find_column(&settings.vector_column).map_or(is_declared, has_null_type) {
        let is_excluded = |row| rules.get_excluded_positions().is_some_and(|it| it.contains(row));
        return match (0..position_count).find(|row| !rules.skips_null_vectors && !is_excluded(*row))
        {
            Some(row) => {
                Err(add_row_context(create_null_vector_error(), first_row + u64::from(row)))
            }
            None => Ok([ids, create_vectors(None, ValueType::Float32, MaxLevels::default())]),
        };
    }
    let node =
        select_vector_list(find_column(schema, &settings.vector_column, VECTOR_COLUMN_ADVICE)?);
    let value_type = match &node.shape {
        Shape::List(element) => get_leaf(schema, element).and_then(convert_number_type),
        _ => None,
    };
    let value_type = value_type.ok_or_else(|| {
        let name = &settings.vector_column;
        Error::invalid_argument(format!(
            "column {name:?} is {node}, but must be a list of floats or integers. {VECTOR_COLUMN_ADVICE}"
        ))
    })?;
    Ok([ids, create_vectors(Some(node.leaves.start), value_type, node.levels)])
}

/// Spark ML stores a vector as a struct. The `values` of a sparse one are too few, so its row is refused.
fn select_vector_list(node: &Node) -> &Node {
    match &node.shape {
        Shape::Struct(fields) if fields.iter().map(|(name, _)| name).eq(SPARK_VECTOR_FIELDS) => {
            &fields[3].1
        }
        _ => node,
    }
}

fn find_column<'a>(schema: &'a FileSchema, name: &str, advice: &str) -> Result<&'a Node> {
    schema.find_column(name).ok_or_else(|| {
        let names = format_column_names(schema.list_names().into_iter());
        Error::invalid_argument(format!(
            "column {name:?} is missing; the columns are {names}. {advice}"
        ))
    })
}

fn get_leaf<'a>(schema: &'a FileSchema, node: &Node) -> Option<&'a Leaf> {
    matches!(node.shape, Shape::Leaf(_)).then(|| &schema.leaves[node.leaves.start])
}

fn convert_number_type(leaf: &Leaf) -> Option<ValueType> {
    Some(match (leaf.leaf_type, leaf.format.size_bytes?) {
        (LeafType::Float16, _) => ValueType::Float16,
        (LeafType::Float32, _) => ValueType::Float32,
        (LeafType::Float64, _) => ValueType::Float64,
        (LeafType::Integer { is_signed: true }, 4) => ValueType::Int32,
        (LeafType::Integer { is_signed: false }, 4) => ValueType::UInt32,
        (LeafType::Integer { is_signed: true }, 8) => ValueType::Int64,
        (LeafType::Integer { is_signed: false }, 8) => ValueType::UInt64,
        _ => return None,
    })
}

fn convert_id_type(schema: &FileSchema, node: &Node, id_type: IdType) -> Option<ValueType> {
    let leaf = get_leaf(schema, node)?;
    match (id_type, leaf.leaf_type, leaf.format.size_bytes) {
        (IdType::Int64, LeafType::Integer { .. }, _) => convert_number_type(leaf),
        (IdType::String, LeafType::String | LeafType::Binary, None) => Some(ValueType::String),
        (IdType::String, LeafType::Uuid, _) => Some(ValueType::Uuid),
        _ => None,
    }
}

fn create_id_type_error(settings: &TableSettings, actual_type: impl std::fmt::Display) -> Error {
    let expected_type = match settings.id_type {
        IdType::Int64 => "an integer of at most 64 bits, as the table's id_type is int64",
        IdType::String => "a string or a UUID, as the table's id_type is string",
    };
    let name = &settings.id_column;
    Error::invalid_argument(format!(
        "column {name:?} is {actual_type}, but must be {expected_type}. \
         `vlake create-table` sets that with --id-type, and the column with --id-column"
    ))
}
