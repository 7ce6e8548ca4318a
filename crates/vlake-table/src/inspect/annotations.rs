//! Ignores the annotations that do not apply to their column's physical type, as the Parquet specification
//! requires. The `parquet` crate refuses the whole schema.

use parquet::file::metadata::ParquetMetaDataReader;
use parquet::schema::types::SchemaDescPtr;
use vlake_core::Result;

use crate::page::{
    ByteReader, convert_structs, has_top_level_field, locate_list_field, remove_fields,
    visit_integers,
};

/// A field of `FileMetaData`, and the header that it has as the first field.
const SCHEMA_FIELD_ID: i16 = 2;
const SCHEMA_FIELD_HEADER: u8 = 0x29;
/// A list of two structs, and the first one: a root named `r` with one child.
const SINGLE_COLUMN_PREFIX: [u8; 8] = [SCHEMA_FIELD_HEADER, 0x2c, 0x48, 1, b'r', 0x15, 2, 0];
/// Fields of `SchemaElement`.
const PHYSICAL_TYPE_ID: i16 = 1;
const CHILD_COUNT_ID: i16 = 5;
const CONVERTED_TYPE_ID: i16 = 6;
const LOGICAL_TYPE_ID: i16 = 10;
/// Its number is the same among the converted types and the logical ones.
const DECIMAL_ID: i16 = 5;
/// `INT32`, `INT64`, `BYTE_ARRAY` and `FIXED_LEN_BYTE_ARRAY`.
const DECIMAL_PHYSICAL_TYPES: [i64; 4] = [1, 2, 6, 7];

/// The schema of `footer`, whose depth is checked. Returns `None` if it is malformed in another way.
pub(super) fn decode_applicable_schema(footer: &[u8]) -> Option<SchemaDescPtr> {
    let elements = &footer[locate_list_field(footer, SCHEMA_FIELD_ID).ok()??];
    let mut content = vec![SCHEMA_FIELD_HEADER];
    let convert_element = |element: &[u8], output: &mut Vec<u8>| {
        if has_inapplicable_annotation(element)? {
            return remove_fields(element, &[CONVERTED_TYPE_ID, LOGICAL_TYPE_ID], output);
        }
        output.extend_from_slice(element);
        Ok(())
    };
    convert_structs(elements, &mut content, convert_element).ok()?;
    ParquetMetaDataReader::decode_schema(&content).ok()
}

/// A decimal with invalid parameters, or two annotations that disagree, are malformed: without them, the
/// column would have other values than its writer meant.
fn has_inapplicable_annotation(element: &[u8]) -> Result<bool> {
    let (mut physical_type, mut is_group, mut is_decimal) = (None, false, false);
    visit_integers(&mut ByteReader(element), &mut |path, value| match path {
        [PHYSICAL_TYPE_ID] => physical_type = Some(value),
        [CHILD_COUNT_ID] => is_group = value != 0,
        [CONVERTED_TYPE_ID] => is_decimal |= value == i64::from(DECIMAL_ID),
        [LOGICAL_TYPE_ID, DECIMAL_ID, ..] => is_decimal = true,
        _ => {}
    })?;
    if is_group || physical_type.is_none_or(|it| is_decimal && DECIMAL_PHYSICAL_TYPES.contains(&it))
    {
        return Ok(false);
    }
    let is_valid_without = |removed_ids: &[i16]| {
        let mut content = SINGLE_COLUMN_PREFIX.to_vec();
        remove_fields(element, removed_ids, &mut content)?;
        Result::<_>::Ok(ParquetMetaDataReader::decode_schema(&content).is_ok())
    };
    // The logical type decides if there is one.
    let has_logical_type = has_top_level_field(element, LOGICAL_TYPE_ID)?;
    Ok(!is_valid_without(if has_logical_type { &[CONVERTED_TYPE_ID] } else { &[] })?)
}
