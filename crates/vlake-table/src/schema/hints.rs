//! What Arrow and pandas record in a file's key-value metadata because Parquet has no type for it.

use std::collections::BTreeMap;

use arrow_ipc::{Field, Type};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::file::metadata::FileMetaData;
use serde::Deserialize;
use serde_json::value::RawValue;
use vlake_core::{Error, Result};

use super::LeafType;
use super::extension::{
    ExtensionTree, PARTITION_EXTENSION_NAME, UUID_EXTENSION_NAME, find_extension_name,
};
use super::temporal::{TimeUnit, parse_zone};

pub(crate) const PANDAS_KEY: &str = "pandas";

#[derive(Default)]
pub(super) struct Hints {
    /// By column name, the Arrow type of each leaf that Parquet's own type may not tell.
    pub(super) leaves: BTreeMap<String, Vec<Option<LeafType>>>,
    /// By column name.
    pub(super) extensions: BTreeMap<String, ExtensionTree>,
    pub(super) range_indexes: Vec<RangeIndex>,
}

/// A `pandas.RangeIndex`: the value at position `n` is `start + n * step`.
#[derive(Clone, Deserialize)]
pub(crate) struct RangeIndex {
    pub name: String,
    pub start: i64,
    stop: i64,
    pub step: i64,
}

impl Hints {
    pub fn parse(metadata: &FileMetaData) -> Result<Self> {
        let list_column_hints = |schema: arrow_ipc::Schema<'_>| {
            let list_hints = |field: Field<'_>| {
                let mut hints = Vec::new();
                add_leaf_hints(field, &mut hints);
                let name = field.name().unwrap_or_default();
                ((name.to_owned(), hints), (name.to_owned(), ExtensionTree::new(field)))
            };
            schema.fields().into_iter().flatten().map(list_hints).collect()
        };
        let (leaves, extensions) =
            visit_arrow_schema(metadata, list_column_hints)?.unwrap_or_default();
        let mut range_indexes =
            find_value(metadata, PANDAS_KEY).map_or_else(Vec::new, parse_indexes);
        // A program that filters a table may keep its metadata. pandas then ignores the index too.
        range_indexes.retain(|index| index.count_values() == Some(metadata.num_rows().into()));
        Ok(Self { leaves, extensions, range_indexes })
    }
}

impl RangeIndex {
    pub fn get_value(&self, position: u64) -> i64 {
        self.start.wrapping_add(self.step.wrapping_mul(position as i64))
    }

    fn count_values(&self) -> Option<i128> {
        let (distance, step) =
            (i128::from(self.stop) - i128::from(self.start), i128::from(self.step));
        (distance + step - step.signum()).checked_div(step)
    }
}

/// Returns `None` if the file has no Arrow schema.
pub(super) fn visit_arrow_schema<T>(
    metadata: &FileMetaData,
    visit: impl FnOnce(arrow_ipc::Schema<'_>) -> T,
) -> Result<Option<T>> {
    let Some(text) = find_value(metadata, ARROW_SCHEMA_META_KEY) else { return Ok(None) };
    let create_error =
        || Error::corrupt(format!("metadata {ARROW_SCHEMA_META_KEY:?} is malformed"));
    let bytes = BASE64_STANDARD.decode(text).map_err(|_| create_error())?;
    parse_arrow_schema(&bytes).map(|schema| Some(visit(schema))).ok_or_else(create_error)
}

pub(super) fn parse_arrow_schema(bytes: &[u8]) -> Option<arrow_ipc::Schema<'_>> {
    // A continuation marker and a length may precede the message.
    let message = bytes.strip_prefix(&[0xff; 4]).and_then(|rest| rest.get(4..)).unwrap_or(bytes);
    arrow_ipc::root_as_message(message).ok()?.header_as_schema()
}

pub(super) fn find_value<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    metadata.key_value_metadata()?.iter().find(|entry| entry.key == key)?.value.as_deref()
}

/// An index of any other kind is an ordinary column, and one without a name only numbers the rows.
fn parse_indexes(text: &str) -> Vec<RangeIndex> {
    #[derive(Deserialize)]
    struct PandasMetadata<'a> {
        #[serde(borrow)]
        index_columns: Vec<&'a RawValue>,
    }
    let indexes = serde_json::from_str::<PandasMetadata>(text).map(|it| it.index_columns);
    indexes.iter().flatten().filter_map(|index| serde_json::from_str(index.get()).ok()).collect()
}

fn add_leaf_hints(field: Field<'_>, hints: &mut Vec<Option<LeafType>>) {
    match field.children().filter(|children| !children.is_empty()) {
        Some(children) => children.iter().for_each(|child| add_leaf_hints(child, hints)),
        None => hints.push(convert_type(field)),
    }
}

fn convert_type(field: Field<'_>) -> Option<LeafType> {
    let convert_unit = |unit: arrow_ipc::TimeUnit| {
        [TimeUnit::SECOND, TimeUnit::MILLISECOND, TimeUnit::MICROSECOND, TimeUnit::NANOSECOND]
            .get(unit.0 as usize)
            .copied()
    };
    match find_extension_name(field) {
        Some(UUID_EXTENSION_NAME) => return Some(LeafType::Uuid),
        Some(PARTITION_EXTENSION_NAME) => return Some(LeafType::Partition { is_text: true }),
        _ => {}
    }
    Some(match field.type_type() {
        Type::Utf8 | Type::LargeUtf8 | Type::Utf8View => LeafType::String,
        Type::Int => LeafType::Integer { is_signed: field.type_as_int()?.is_signed() },
        Type::Time => LeafType::Time(convert_unit(field.type_as_time()?.unit())?),
        Type::Duration => LeafType::Duration(convert_unit(field.type_as_duration()?.unit())?),
        Type::Date => LeafType::Timestamp { unit: TimeUnit::MILLISECOND, zone: None },
        Type::Timestamp => {
            let timestamp = field.type_as_timestamp()?;
            let zone = timestamp.timezone().filter(|name| !name.is_empty()).map(parse_zone);
            LeafType::Timestamp { unit: convert_unit(timestamp.unit())?, zone }
        }
        _ => return None,
    })
}
