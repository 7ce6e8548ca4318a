//! The `column_types` of an update, and the check of its values before any row is read.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow_schema::{Field, Schema};
use parquet::arrow::ArrowSchemaConverter;
use serde_json::{Value, json};
use vlake_api::{ColumnValues, MAX_COLUMN_COUNT, UpdateRequest};
use vlake_catalog::Snapshot;
use vlake_core::{Error, Result};

use super::new_column::NewColumn;
use crate::descriptions::{map_leaves, measure_null_bytes, parse_field};
use crate::errors::catch_decoder_panic;
use crate::json_arrays::parse_members;

/// The parsed form takes up to 90 times as much.
const MAX_SIZE_BYTES: usize = 256 << 10;
/// Of a row that is null in all requested types.
const MAX_NULL_ROW_SIZE_BYTES: usize = 64 << 20;

/// A description, and the field that it describes.
pub(super) struct RequestedType {
    pub description: Value,
    pub field: Field,
}

/// The types of the values of an update, by column name.
#[derive(Clone, Default)]
pub struct ColumnTypes(Arc<HashMap<String, RequestedType>>);

impl ColumnTypes {
    /// `descriptions` has the form of a response's `column_types`.
    pub fn parse(descriptions: Option<&ColumnValues>) -> Result<Self> {
        let Some(text) = descriptions.map(ColumnValues::get_text) else {
            return Ok(Self::default());
        };
        let members = Some(text).filter(|it| it.len() <= MAX_SIZE_BYTES).and_then(parse_members);
        let members = members.filter(|it| it.len() <= MAX_COLUMN_COUNT).ok_or_else(|| {
            Error::invalid_argument(format!(
                "column_types is not an object with at most {MAX_COLUMN_COUNT} members and \
                 {MAX_SIZE_BYTES} bytes"
            ))
        })?;
        let (mut types, mut null_size_bytes) = (HashMap::new(), 0_usize);
        for (name, text) in members {
            let requested = text.and_then(|text| RequestedType::parse(&name, text));
            let requested = requested.filter(|it| {
                let size_bytes = measure_null_bytes(it.field.data_type());
                null_size_bytes = null_size_bytes.saturating_add(size_bytes);
                null_size_bytes <= MAX_NULL_ROW_SIZE_BYTES
            });
            let message = || format!("column_types has no valid type for column {name:?}");
            types
                .insert(name.clone(), requested.ok_or_else(|| Error::invalid_argument(message()))?);
        }
        Ok(Self(Arc::new(types)))
    }

    pub(super) fn get_type(&self, name: &str) -> Option<&RequestedType> {
        self.0.get(name)
    }

    /// Fails with the row, the column and the value if `request` has a value that its column in `head` cannot
    /// take. The caller checks the structure of the request.
    pub fn check_values(&self, head: &Snapshot, request: &UpdateRequest) -> Result<()> {
        let mut cells_by_column = BTreeMap::<String, Vec<(usize, &str)>>::new();
        for (row, object) in request.rows.iter().flatten().chain(&request.values).enumerate() {
            for (name, text) in parse_members(object.get_text()).unwrap_or_default() {
                if name != head.get_settings().id_column && head.get_columns().has_column(&name) {
                    cells_by_column.entry(name).or_default().extend(text.map(|it| (row, it)));
                }
            }
        }
        for (name, cells) in cells_by_column {
            let column = NewColumn::new(head, &name, self.get_type(&name));
            column.check_values(&cells).map_err(|(row, error)| match request.rows {
                Some(_) => error.with_context(format_args!("row {row}")),
                None => error.with_context("values"),
            })?;
        }
        Ok(())
    }
}

impl RequestedType {
    fn parse(name: &str, text: &str) -> Option<Self> {
        let description = serde_json::from_str(text).ok()?;
        parse_field(name, &description)?;
        // Parquet has no seconds, so an append stores milliseconds too.
        let replace_seconds = |leaf: &Value| {
            let mut leaf = leaf.clone();
            for key in ["timestamp", "time"] {
                if leaf[key] == "s" {
                    leaf[key] = json!("ms");
                }
            }
            leaf
        };
        let description = map_leaves(&description, &replace_seconds);
        let field = parse_field(name, &description)?;
        let schema = Schema::new(vec![field.clone()]);
        let convert = || Ok(ArrowSchemaConverter::new().convert(&schema).is_ok());
        catch_decoder_panic(convert).ok()?.then_some(Self { description, field })
    }
}
