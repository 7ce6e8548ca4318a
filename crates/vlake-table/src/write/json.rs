//! `{"rows": [{"id": 1, "vector": [0.5, 1], "title": "a"}, ...]}` as an Arrow batch.
//!
//! A column whose values are all booleans, all integers, all numbers or all strings gets that type.
//! Any other column is stored as JSON text, so that a search returns each value as it was sent.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BooleanArray, FixedSizeListArray, Float32Array, Float64Array, Int64Array,
    RecordBatch, StringArray,
};
use arrow_schema::extension::Json;
use arrow_schema::{DataType, Field, Schema};
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use vlake_catalog::TableSettings;
use vlake_core::{Error, ErrorKind, IdType, Result};

use crate::inspect::{add_row_context, create_length_error, create_null_value_error};

const MAX_COLUMN_COUNT: usize = 1000;
/// The memory of a sparse column's cell and of its parsed value.
const CELL_SIZE_BYTES: u16 = 48;
/// Integers up to this magnitude are exact in a float64.
const MAX_EXACT_INTEGER: u64 = 1 << f64::MANTISSA_DIGITS;

/// The values of one column that are not null, each with its row.
type Cells<'a> = Vec<(usize, &'a RawValue)>;

/// The memory of the parsed rows and of their data file. Each number of a vector follows a comma,
/// each other value follows a colon, and text is stored twice.
pub(super) fn estimate_memory_bytes(content: &[u8]) -> usize {
    let estimate_byte = |byte: u8| {
        let is_numeric = matches!(byte, b'0'..=b'9' | b'.' | b'-' | b' ');
        let number_bytes = if byte == b',' { 2 * size_of::<f32>() as u16 } else { 0 };
        let cell_bytes = if byte == b':' { CELL_SIZE_BYTES } else { 0 };
        let text_bytes = if is_numeric || byte == b',' { 0 } else { 2 };
        number_bytes + cell_bytes + text_bytes
    };
    // Narrow sums vectorize.
    let estimate_chunk =
        |chunk: &[u8]| usize::from(chunk.iter().map(|&byte| estimate_byte(byte)).sum::<u16>());
    content.chunks(1024).map(estimate_chunk).sum()
}

/// Messages number the rows from `first_row`.
pub(super) fn decode_rows(
    settings: &TableSettings,
    content: &[u8],
    first_row: u64,
) -> Result<RecordBatch> {
    let content = content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(content);
    let mut rows = Rows {
        settings,
        row_count: 0,
        is_inside_row: false,
        vectors: Vec::new(),
        columns: BTreeMap::from([(settings.id_column.clone(), Vec::new())]),
    };
    let mut deserializer = serde_json::Deserializer::from_slice(content);
    Body(&mut rows).deserialize(&mut deserializer).and_then(|()| deserializer.end()).map_err(
        |error| {
            let error = Error::invalid_argument(error.to_string());
            if rows.is_inside_row {
                add_row_context(error, first_row + rows.row_count as u64)
            } else {
                error.with_context("JSON body is malformed")
            }
        },
    )?;
    // A column takes a slot in every row, also where the body has no value.
    let slot_count = rows.row_count * rows.columns.len();
    if slot_count > content.len().max(1 << 24) {
        return Err(Error::new(
            ErrorKind::TooLarge,
            format!(
                "{} rows with {} mostly absent columns are too many for one call",
                rows.row_count,
                rows.columns.len()
            ),
        ));
    }
    rows.build_batch(first_row)
}

struct Rows<'a, 'de> {
    settings: &'a TableSettings,
    /// The complete rows.
    row_count: usize,
    is_inside_row: bool,
    vectors: Vec<f32>,
    /// All columns but the vectors.
    columns: BTreeMap<String, Cells<'de>>,
}

impl Rows<'_, '_> {
    fn build_batch(mut self, first_row: u64) -> Result<RecordBatch> {
        let TableSettings { id_column, vector_column, dimension, id_type, .. } = self.settings;
        let id_cells = self.columns.remove(id_column).unwrap_or_default();
        let (ids, expected_type) = match id_type {
            IdType::Int64 => (
                parse_cells::<_, Int64Array>(&id_cells, self.row_count, |text| {
                    text.parse::<i64>().ok()
                }),
                "an int64",
            ),
            IdType::String => {
                (parse_cells::<_, StringArray>(&id_cells, self.row_count, parse_string), "a string")
            }
        };
        let ids = ids.map_err(|(row, text)| {
            let message = format!("id {text:.100} is not {expected_type}, the table's id_type");
            add_row_context(Error::invalid_argument(message), first_row + row as u64)
        })?;
        let element = Arc::new(Field::new("element", DataType::Float32, false));
        let values = Arc::new(Float32Array::from(self.vectors));
        let vectors: ArrayRef =
            Arc::new(FixedSizeListArray::new(element, *dimension as i32, values, None));
        let mut fields = vec![
            Field::new(id_column, ids.data_type().clone(), false),
            Field::new(vector_column, vectors.data_type().clone(), false),
        ];
        let mut arrays = vec![ids, vectors];
        for (name, cells) in &self.columns {
            let (field, array) = build_column(name, cells, self.row_count);
            fields.push(field);
            arrays.push(array);
        }
        Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), arrays)
            .expect("every column has all rows"))
    }
}

fn build_column(name: &str, cells: &Cells<'_>, row_count: usize) -> (Field, ArrayRef) {
    let is_inexact_integer = |(_, cell): &(usize, &RawValue)| {
        cell.get()
            .parse::<i128>()
            .is_ok_and(|value| value.unsigned_abs() > MAX_EXACT_INTEGER.into())
    };
    let array = parse_cells::<_, StringArray>(cells, row_count, parse_string)
        .or_else(|_| {
            parse_cells::<_, BooleanArray>(cells, row_count, |text| text.parse::<bool>().ok())
        })
        .or_else(|_| {
            parse_cells::<_, Int64Array>(cells, row_count, |text| text.parse::<i64>().ok())
        })
        .or_else(|error| match cells.iter().any(is_inexact_integer) {
            true => Err(error),
            false => parse_cells::<_, Float64Array>(cells, row_count, |text| {
                text.parse::<f64>().ok().filter(|value| value.is_finite())
            }),
        });
    if let Ok(array) = array {
        return (Field::new(name, array.data_type().clone(), true), array);
    }
    let mut texts = vec![None; row_count];
    cells.iter().for_each(|&(row, cell)| texts[row] = Some(cell.get()));
    let field = Field::new(name, DataType::Utf8, true).with_extension_type(Json::default());
    (field, Arc::new(StringArray::from(texts)))
}

/// Fails with the row and the text of the first cell that is not a `T`.
fn parse_cells<'a, T: Clone, A: arrow_array::Array + From<Vec<Option<T>>> + 'static>(
    cells: &Cells<'a>,
    row_count: usize,
    parse: fn(&str) -> Option<T>,
) -> Result<ArrayRef, (usize, &'a str)> {
    let mut values = vec![None; row_count];
    for &(row, cell) in cells {
        values[row] = Some(parse(cell.get()).ok_or((row, cell.get()))?);
    }
    Ok(Arc::new(A::from(values)))
}

fn parse_string(text: &str) -> Option<String> {
    serde_json::from_str(text).ok()
}

/// The parsers of the body, of its list of rows, of one row and of one vector.
struct Body<'r, 'a, 'de>(&'r mut Rows<'a, 'de>);
struct RowList<'r, 'a, 'de>(&'r mut Rows<'a, 'de>);
struct Row<'r, 'a, 'de>(&'r mut Rows<'a, 'de>);
struct Vector<'r, 'a, 'de>(&'r mut Rows<'a, 'de>);

macro_rules! implement_seed {
    ($($parser:ident),*) => {$(
        impl<'de> DeserializeSeed<'de> for $parser<'_, '_, 'de> {
            type Value = ();

            fn deserialize<D: de::Deserializer<'de>>(self, input: D) -> Result<(), D::Error> {
                input.deserialize_any(self)
            }
        }
    )*};
}
implement_seed!(Body, RowList, Row, Vector);

impl<'de> Visitor<'de> for Body<'_, '_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object with the field `rows`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let mut has_rows = false;
        while let Some(name) = map.next_key::<String>()? {
            if name != "rows" {
                return Err(de::Error::unknown_field(&name, &["rows"]));
            }
            if std::mem::replace(&mut has_rows, true) {
                return Err(de::Error::duplicate_field("rows"));
            }
            map.next_value_seed(RowList(self.0))?;
        }
        if has_rows { Ok(()) } else { Err(de::Error::missing_field("rows")) }
    }
}

impl<'de> Visitor<'de> for RowList<'_, '_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("`rows` to be a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        self.0.is_inside_row = true;
        while list.next_element_seed(Row(self.0))?.is_some() {
            self.0.row_count += 1;
        }
        self.0.is_inside_row = false;
        Ok(())
    }
}

impl<'de> Visitor<'de> for Row<'_, '_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a row, which is an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let rows = self.0;
        let TableSettings { id_column, vector_column, dimension, .. } = rows.settings;
        let row = rows.row_count;
        let has_row = |cells: &Cells<'_>| cells.last().is_some_and(|&(last, _)| last == row);
        let create_duplicate_error =
            |name| de::Error::custom(format!("column {name:?} occurs twice"));
        while let Some(name) = map.next_key::<String>()? {
            if name == *vector_column {
                if rows.vectors.len() > row * dimension {
                    return Err(create_duplicate_error(name));
                }
                map.next_value_seed(Vector(rows))?;
                continue;
            }
            let cell: &RawValue = map.next_value()?;
            if cell.get() == "null" {
                continue;
            }
            match rows.columns.get_mut(&name) {
                Some(cells) if has_row(cells) => return Err(create_duplicate_error(name)),
                Some(cells) => cells.push((row, cell)),
                None => drop(rows.columns.insert(name, vec![(row, cell)])),
            }
            if rows.columns.len() >= MAX_COLUMN_COUNT {
                return Err(de::Error::custom(format!(
                    "there are more than {MAX_COLUMN_COUNT} columns"
                )));
            }
        }
        if !has_row(&rows.columns[id_column]) {
            return Err(de::Error::custom(format!("column {id_column:?} is null or missing")));
        }
        if rows.vectors.len() == row * dimension {
            return Err(de::Error::custom(format!("column {vector_column:?} is missing")));
        }
        Ok(())
    }
}

impl<'de> Visitor<'de> for Vector<'_, '_, 'de> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "column {:?} to be a list of numbers", self.0.settings.vector_column)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        let dimension = self.0.settings.dimension;
        let mut length = 0;
        let add_position =
            |index, error| de::Error::custom(format!("vector value {index}: {error}"));
        while let Some(value) =
            list.next_element::<Option<f64>>().map_err(|error| add_position(length, error))?
        {
            let value = value.ok_or_else(|| de::Error::custom(create_null_value_error(length)))?;
            if length < dimension as u64 {
                self.0.vectors.push(value as f32);
            }
            length += 1;
        }
        if length != dimension as u64 {
            return Err(de::Error::custom(create_length_error(length, dimension)));
        }
        Ok(())
    }
}
