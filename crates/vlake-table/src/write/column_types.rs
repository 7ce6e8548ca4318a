//! The `column_types` of an update, and the check of its values before any row is read.

use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use std::sync::Arc;

use arrow_schema::{Field, Schema};
use parquet::arrow::ArrowSchemaConverter;
use roaring::RoaringBitmap;
use serde_json::{Value, json};
use vlake_api::{ColumnValues, MAX_COLUMN_COUNT, UpdateRequest};
use vlake_catalog::Snapshot;
use vlake_core::{Error, ErrorKind, Result};
use vlake_filter::Attribute;

use super::new_column::NewColumn;
use crate::descriptions::{map_leaves, measure_null_bytes, parse_field};
use crate::errors::catch_decoder_panic;
use crate::json_arrays::{estimate_element_bytes, parse_members};

const MAX_SIZE_BYTES: usize = 256 << 10;
/// The parsed form of the descriptions takes up to this many times their size.
const EXPANSION_FACTOR: usize = 90;
/// The parsed form of such a row fits in a chunk.
const MAX_SMALL_ROW_SIZE_BYTES: usize = 8 << 10;
/// Of a row that is null in all requested types.
const MAX_NULL_ROW_SIZE_BYTES: usize = 64 << 20;
/// The values are checked in chunks of about this memory.
const CHUNK_SIZE_BYTES: usize = 1 << 20;

/// The JSON text of each column's values that are not null, each with its row.
type CellsByColumn<'a> = BTreeMap<String, Vec<(usize, &'a str)>>;

/// A description, and the field that it describes.
pub(super) struct RequestedType {
    pub description: Value,
    pub field: Field,
}

/// The types of the values of an update, by column name.
#[derive(Clone, Default)]
pub struct ColumnTypes {
    requested_types: Arc<HashMap<String, RequestedType>>,
    /// By column with a narrow float, the indexes of the request's rows whose value its type does not hold.
    widening_rows: Arc<BTreeMap<String, RoaringBitmap>>,
}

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
        Ok(Self { requested_types: Arc::new(types), ..Self::default() })
    }

    /// The types for the request's rows with `indexes`. The value of another row widens no column.
    pub fn select_rows(&self, indexes: &RoaringBitmap) -> Self {
        let mut widening_rows = BTreeMap::clone(&self.widening_rows);
        widening_rows.retain(|_, rows| !rows.is_disjoint(indexes));
        Self { requested_types: self.requested_types.clone(), widening_rows: widening_rows.into() }
    }

    pub fn has_same_widened_columns(&self, other: &Self) -> bool {
        self.widening_rows.keys().eq(other.widening_rows.keys())
    }

    pub(super) fn create_column<'a>(&'a self, head: &'a Snapshot, name: &'a str) -> NewColumn<'a> {
        let is_widened = self.widening_rows.contains_key(name);
        NewColumn::new(head, name, self.requested_types.get(name), is_widened)
    }

    /// The memory that [`Self::parse`] and [`Self::check_values`] take for `request`, apart from one chunk.
    /// Fails if a row needs more than `max_row_bytes`.
    pub fn estimate_check_bytes(request: &UpdateRequest, max_row_bytes: usize) -> Result<usize> {
        let description_bytes = request.column_types.as_ref().map_or(0, |it| it.get_text().len());
        let mut max_size_bytes = EXPANSION_FACTOR * description_bytes.min(MAX_SIZE_BYTES);
        for (row, text) in iterate_rows(request).filter(|it| it.1.len() > MAX_SMALL_ROW_SIZE_BYTES)
        {
            let size_bytes = estimate_row_bytes(text);
            if size_bytes > max_row_bytes {
                let message = format!(
                    "its values need {size_bytes} bytes of memory, and this node's --memory-limit \
                     leaves {max_row_bytes} for writes"
                );
                return Err(add_row_context(
                    request,
                    row,
                    Error::new(ErrorKind::TooLarge, message),
                ));
            }
            max_size_bytes = max_size_bytes.max(size_bytes);
        }
        Ok(max_size_bytes)
    }

    /// Fails with the row, the column and the value if `request` has a value that its column in `head` cannot
    /// take. Records the columns that it widens. The caller checks the structure of the request.
    pub fn check_values(&mut self, head: &Snapshot, request: &UpdateRequest) -> Result<()> {
        let add_context = |(row, error)| add_row_context(request, row, error);
        let (mut cells_by_column, mut chunk_size_bytes) = (CellsByColumn::new(), 0);
        for (row, object) in iterate_rows(request) {
            for (name, text) in parse_members(object).unwrap_or_default() {
                check_name(head, &name).map_err(|error| add_context((row, error)))?;
                let has_type = head.get_columns().has_column(&name)
                    || self.requested_types.contains_key(&name);
                if name != head.get_settings().id_column && has_type {
                    cells_by_column.entry(name).or_default().extend(text.map(|it| (row, it)));
                }
            }
            chunk_size_bytes += estimate_row_bytes(object);
            if chunk_size_bytes > CHUNK_SIZE_BYTES {
                self.check_cells(head, take(&mut cells_by_column)).map_err(add_context)?;
                chunk_size_bytes = 0;
            }
        }
        self.check_cells(head, cells_by_column).map_err(add_context)
    }

    fn check_cells(
        &mut self,
        head: &Snapshot,
        cells_by_column: CellsByColumn<'_>,
    ) -> Result<(), (usize, Error)> {
        for (name, cells) in cells_by_column {
            let column = self.create_column(head, &name);
            if head.get_columns().has_column(&name) {
                column.check_values(&cells)?;
            }
            let rows = column.find_widening_rows(&cells);
            if !rows.is_empty() {
                let indexes = Arc::make_mut(&mut self.widening_rows).entry(name).or_default();
                indexes.extend(rows.into_iter().map(|row| row as u32));
            }
        }
        Ok(())
    }
}

/// The index and the JSON text of each row of `request`, or of its `values`.
fn iterate_rows(request: &UpdateRequest) -> impl Iterator<Item = (usize, &str)> {
    request.rows.iter().flatten().chain(&request.values).map(ColumnValues::get_text).enumerate()
}

/// The memory that checking or storing the JSON object `text` takes.
fn estimate_row_bytes(text: &str) -> usize {
    text.len() + estimate_element_bytes(text)
}

fn add_row_context(request: &UpdateRequest, row: usize, error: Error) -> Error {
    match request.rows {
        Some(_) => error.with_context(format_args!("row {row}")),
        None => error.with_context("values"),
    }
}

/// A filter ignores the case of a name, so it would not see a new column that differs from an attribute only in that.
fn check_name(head: &Snapshot, name: &str) -> Result<()> {
    let is_new = head.get_columns().is_complete() && !head.get_columns().has_column(name);
    let is_similar = |attribute: &&Attribute| is_new && attribute.name.eq_ignore_ascii_case(name);
    match head.get_attributes().iter().find(is_similar) {
        None => Ok(()),
        Some(attribute) => Err(Error::invalid_argument(format!(
            "column {name:?} does not exist, and differs only in case from the attribute {:?}: use that name",
            attribute.name
        ))),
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
