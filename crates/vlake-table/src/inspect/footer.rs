//! The Parquet footer: the id and vector columns, and the positions of all column chunks.

use std::ops::Range;

use parquet::basic::{ConvertedType, LogicalType, Type as PhysicalType};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader};
use parquet::schema::types::{ColumnDescriptor, SchemaDescriptor};
use vlake_catalog::TableSettings;
use vlake_core::{Error, IdType, Result};

use crate::errors::{create_limit_error, create_missing_column_error};
use crate::page::{ByteReader, Codec, ColumnType, ValueType, visit_integers};

/// The footer's length and the magic bytes.
const TAIL_SIZE_BYTES: usize = 8;
const MAX_FOOTER_SIZE_BYTES: u64 = 32 << 20;
const MAX_SCHEMA_DEPTH: usize = 64;

/// One column of one row group.
pub(super) struct ColumnChunk {
    pub column_index: usize,
    pub rows: Range<u32>,
    pub range: Range<u64>,
    pub codec: Codec,
}

/// Returns the position of the `FileMetaData`, given any suffix of the file.
pub(crate) fn locate_footer(suffix: &[u8], file_size_bytes: u64) -> Result<Range<u64>> {
    let Some(&[a, b, c, d, b'P', b'A', b'R', b'1']) = suffix.last_chunk() else {
        return Err(Error::corrupt(
            "not a Parquet file, or truncated or encrypted: it does not end with \"PAR1\"",
        ));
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

pub(super) fn decode_footer(footer: &[u8]) -> Result<ParquetMetaData> {
    check_schema_depth(footer)?;
    ParquetMetaDataReader::decode_metadata(footer)
        .map_err(|error| Error::corrupt("footer is malformed").with_source(error))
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
pub(super) fn list_column_chunks(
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
        for (column_index, column) in row_group.columns().iter().enumerate() {
            chunks.push(ColumnChunk {
                column_index,
                rows: start..row_count,
                range: get_chunk_range(column),
                codec: Codec::from_parquet(column.compression_codec())?,
            });
        }
    }
    chunks.sort_by_key(|chunk| chunk.range.start);
    let limits = chunks.iter().skip(1).map(|chunk| chunk.range.start).chain([footer_offset]);
    if chunks.iter().zip(limits).any(|(chunk, limit)| chunk.range.end > limit) {
        return Err(Error::corrupt("column chunks overlap or lie outside the file"));
    }
    Ok((chunks, row_count))
}

pub(crate) fn get_chunk_range(column: &ColumnChunkMetaData) -> Range<u64> {
    // Some writers record offset 0 for a chunk without a dictionary.
    let dictionary_offset = column.dictionary_page_offset().filter(|&offset| offset > 0);
    let start = dictionary_offset.unwrap_or(column.data_page_offset()) as u64;
    start..start.saturating_add(column.compressed_size() as u64)
}

/// Returns the index of the id column among the leaves, and its type.
pub(super) fn find_id_column(
    schema: &SchemaDescriptor,
    settings: &TableSettings,
) -> Result<(usize, ColumnType)> {
    let expected_type = match settings.id_type {
        IdType::Int64 => "an integer, as the table's id_type is int64",
        IdType::String => "a string, as the table's id_type is string",
    };
    find_column(schema, &settings.id_column, expected_type, |column| {
        use ConvertedType::{INT_8, INT_16, INT_32, INT_64, NONE, UTF8};
        use ConvertedType::{UINT_8, UINT_16, UINT_32, UINT_64};
        let is_annotated = column.logical_type_ref().is_some();
        let value_type = match (column.physical_type(), column.converted_type()) {
            _ if column.path().parts().len() > 1 || column.max_rep_level() > 0 => return None,
            (_, NONE) if is_annotated => return None,
            (PhysicalType::INT32, NONE | INT_8 | INT_16 | INT_32) => ValueType::Int32,
            (PhysicalType::INT32, UINT_8 | UINT_16 | UINT_32) => ValueType::UInt32,
            (PhysicalType::INT64, NONE | INT_64) => ValueType::Int64,
            (PhysicalType::INT64, UINT_64) => ValueType::UInt64,
            (PhysicalType::BYTE_ARRAY, NONE | UTF8) => ValueType::String,
            _ => return None,
        };
        let is_expected = (value_type == ValueType::String) == (settings.id_type == IdType::String);
        is_expected.then_some(value_type)
    })
}

/// Returns the index of the vector column among the leaves, and its type.
pub(super) fn find_vector_column(
    schema: &SchemaDescriptor,
    settings: &TableSettings,
) -> Result<(usize, ColumnType)> {
    let expected_type = "a list of float16, float32 or float64";
    find_column(schema, &settings.vector_column, expected_type, |column| {
        match (column.physical_type(), column.logical_type_ref()) {
            _ if column.max_rep_level() != 1 || column.path().parts().len() > 3 => None,
            (PhysicalType::FLOAT, _) => Some(ValueType::Float32),
            (PhysicalType::DOUBLE, _) => Some(ValueType::Float64),
            (_, Some(LogicalType::Float16)) => Some(ValueType::Float16),
            _ => None,
        }
    })
}

fn find_column(
    schema: &SchemaDescriptor,
    name: &str,
    expected_type: &str,
    get_value_type: impl Fn(&ColumnDescriptor) -> Option<ValueType>,
) -> Result<(usize, ColumnType)> {
    let has_name = |&index: &usize| schema.get_column_root(index).name() == name;
    let leaf_indexes: Vec<usize> = (0..schema.num_columns()).filter(has_name).collect();
    let actual_type = match leaf_indexes[..] {
        [] => {
            let names = schema.root_schema().get_fields().iter().map(|field| field.name());
            return Err(create_missing_column_error(name, names));
        }
        [index] => {
            let column = schema.column(index);
            if let Some(value_type) = get_value_type(&column) {
                return Ok((index, ColumnType { value_type, levels: column.as_ref().into() }));
            }
            describe_type(&column)
        }
        _ => "a struct, or occurs twice".to_owned(),
    };
    Err(Error::invalid_argument(format!(
        "column {name:?} is {actual_type}, but must be {expected_type}"
    )))
}

fn describe_type(column: &ColumnDescriptor) -> String {
    let leaf_type = match column.logical_type_ref() {
        Some(LogicalType::Integer(_)) | None => column.physical_type().to_string(),
        Some(logical_type) => format!("{logical_type:?}"),
    };
    "a list of ".repeat(column.max_rep_level() as usize) + &leaf_type.to_lowercase()
}
