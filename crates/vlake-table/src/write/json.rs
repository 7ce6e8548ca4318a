//! `{"rows": [{"id": 1, "vector": [0.5, 1], "title": "a"}, ...]}` as an Arrow batch.
//!
//! An attribute gets its own type. Another column whose values are all booleans, all integers, all numbers
//! or all strings gets that type. Any other column is stored as JSON text, so that a search returns
//! each value as it was sent.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BooleanArray, FixedSizeListArray, Float32Array, Float64Array, Int64Array, ListArray,
    RecordBatch, StringArray,
};
use arrow_buffer::{NullBufferBuilder, OffsetBuffer};
use arrow_schema::extension::Json;
use arrow_schema::{DataType, Field, Schema};
use bytes::Bytes;
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use vlake_catalog::TableSettings;
use vlake_core::{Error, ErrorKind, IdType, Result};

use super::attribute_columns::build_flat_array;
use super::input::ValueSizes;
use super::parquet::count_vector_entries;
use super::result_rows::is_result_row;
use crate::InputRules;
use crate::inspect::{
    add_row_context, create_length_error, create_null_value_error, create_null_vector_error,
};
use crate::json_arrays::MAX_EXACT_INTEGER;

const MAX_COLUMN_COUNT: usize = 1000;
/// Of a string in an error message.
const MAX_QUOTED_SIZE_BYTES: usize = 256;
/// The memory of a sparse column's cell and of its parsed value.
const CELL_SIZE_BYTES: u16 = 48;

/// The text of a column's values that are not null, each with its row.
pub(super) type Cells<'a> = [(usize, &'a str)];

/// The memory of [`JsonRows`]. Each number of a vector follows a comma, and each other
/// value follows a colon.
pub(super) fn estimate_memory_bytes(content: &[u8]) -> usize {
    let estimate_byte = |byte: u8| {
        let number_bytes = if byte == b',' { size_of::<f32>() as u16 } else { 0 };
        number_bytes + if byte == b':' { CELL_SIZE_BYTES } else { 0 }
    };
    // Narrow sums vectorize.
    let estimate_chunk =
        |chunk: &[u8]| usize::from(chunk.iter().map(|&byte| estimate_byte(byte)).sum::<u16>());
    content.chunks(1024).map(estimate_chunk).sum()
}

/// Parsed vectors, and the location of every other value.
pub(super) struct JsonRows {
    content: Bytes,
    row_count: usize,
    /// Of the rows that have a vector.
    vectors: Vec<f32>,
    has_vector: NullBufferBuilder,
    /// For all columns but the vectors: the row and the range in `content` of each value.
    columns: BTreeMap<String, Vec<(usize, Range<usize>)>>,
}

/// The state of the parsers.
struct Rows<'a> {
    rules: &'a InputRules,
    parsed: JsonRows,
    is_inside_row: bool,
}

impl JsonRows {
    pub fn parse(rules: &InputRules, content: Bytes) -> Result<Self> {
        let parsed = Self {
            content: content.clone(),
            row_count: 0,
            vectors: Vec::new(),
            has_vector: NullBufferBuilder::new(0),
            columns: BTreeMap::from([(rules.settings.id_column.clone(), Vec::new())]),
        };
        let mut rows = Rows { rules, parsed, is_inside_row: false };
        let text = content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&content);
        let mut deserializer = serde_json::Deserializer::from_slice(text);
        let result =
            Body(&mut rows).deserialize(&mut deserializer).and_then(|()| deserializer.end());
        let (row_count, column_count) = (rows.parsed.row_count, rows.parsed.columns.len());
        result.map_err(|error| {
            let error = Error::invalid_argument(error.to_string());
            match rows.is_inside_row {
                true => add_row_context(error, rules.first_row + row_count as u64),
                false => error.with_context("JSON body is malformed"),
            }
        })?;
        // A column takes a slot in every row, also where the body has no value.
        if row_count * column_count > content.len().max(1 << 24) {
            return Err(Error::new(
                ErrorKind::TooLarge,
                format!(
                    "{row_count} rows with {column_count} mostly absent columns are too many for one call"
                ),
            ));
        }
        rows.parsed.reject_results(&rules.settings)?;
        Ok(rows.parsed)
    }

    /// The rows of a response have their values in the object `columns`, beside their position in a data file.
    fn reject_results(&self, settings: &TableSettings) -> Result<()> {
        let fields = [&*settings.id_column, "id", "vector", "distance", "file", "row", "columns"];
        let find_text = |name: &str, row: usize| {
            let cells = self.columns.get(name)?;
            let index = cells.binary_search_by_key(&row, |(row, _)| *row).ok()?;
            Some(&self.content[cells[index].1.clone()])
        };
        let has_only_fields = |row| {
            let is_field = |name: &String| fields.contains(&name.as_str());
            self.columns.keys().all(|name| is_field(name) || find_text(name, row).is_none())
        };
        let mut rows = self.columns.get("row").into_iter().flatten().map(|(row, _)| *row);
        if rows.any(|row| is_result_row(|name| find_text(name, row), true) && has_only_fields(row))
        {
            let [id_name, vector_name] = [&settings.id_column, &settings.vector_column]
                .map(|name| serde_json::Value::from(&**name));
            return Err(Error::invalid_argument(format!(
                "the rows are those of a scan, a get or a search, so the table would get the columns \
                 \"file\", \"row\" and \"columns\". Convert each line with: python3 -c 'import json, \
                 sys; [print(json.dumps({{**row.get(\"columns\", {{}}), {id_name}: row[\"id\"], {vector_name}: \
                 row[\"vector\"]}})) for row in map(json.loads, sys.stdin)]'"
            )));
        }
        Ok(())
    }

    pub fn measure_values(&self, rules: &InputRules) -> ValueSizes {
        let lists = self.columns.iter().filter(|(name, _)| rules.attribute_columns.is_list(name));
        let list_bytes =
            lists.flat_map(|(_, cells)| cells).flat_map(|it| &self.content[it.1.clone()]);
        // Each element of a list but its first follows a comma.
        let element_count = list_bytes.filter(|byte| **byte == b',').count();
        let value_sizes = self.columns.values().flatten().map(|(_, range)| range.len());
        let sizes = value_sizes.chain(self.columns.keys().map(String::len));
        let slot_bytes = (self.row_count * self.columns.len() + element_count) * size_of::<u64>();
        let has_nulls = self.has_vector.as_slice().is_some();
        let vector_entry_count =
            if has_nulls { count_vector_entries(self.vectors.len()) } else { 0 };
        ValueSizes {
            vector_bytes: size_of_val(self.vectors.as_slice()) as u64,
            other_bytes: (sizes.clone().sum::<usize>() + slot_bytes) as u64,
            max_value_bytes: sizes.max().unwrap_or(0) as u64,
            max_entry_count: vector_entry_count.max((self.row_count + element_count) as u64),
            field_count: self.columns.len() as u64,
        }
    }

    pub fn build_batch(mut self, rules: &InputRules) -> Result<RecordBatch> {
        let TableSettings { id_column, vector_column, dimension, id_type, .. } = &rules.settings;
        let get_cells = |ranges: Vec<(usize, Range<usize>)>| -> Vec<(usize, &str)> {
            let get_text = |range| {
                str::from_utf8(&self.content[range]).expect("the parser has checked the text")
            };
            ranges.into_iter().map(|(row, range)| (row, get_text(range))).collect()
        };
        let id_cells = get_cells(self.columns.remove(id_column).unwrap_or_default());
        let (ids, expected_type) = match id_type {
            IdType::Int64 => (
                parse_cells::<_, Int64Array>(&id_cells, self.row_count, |text| {
                    text.parse().ok().or_else(|| crate::ids::parse_decimal_id(&parse_string(text)?))
                })
                .map(|ids| Arc::new(ids) as ArrayRef),
                "an int64",
            ),
            IdType::String => (
                parse_cells::<_, StringArray>(&id_cells, self.row_count, parse_string)
                    .map(|ids| Arc::new(ids) as ArrayRef),
                "a string",
            ),
        };
        let ids = ids.map_err(|(row, text)| {
            let message = format!("id {text:.100} is not {expected_type}, the table's id_type");
            add_row_context(Error::invalid_argument(message), rules.first_row + row as u64)
        })?;
        let element = Arc::new(Field::new("element", DataType::Float32, false));
        let values = Arc::new(Float32Array::from(self.vectors));
        let vectors: ArrayRef = match self.has_vector.finish() {
            None => Arc::new(FixedSizeListArray::new(element, *dimension as i32, values, None)),
            // A null in a fixed-size list would take the space of a vector.
            Some(nulls) => {
                let offsets = OffsetBuffer::from_lengths(
                    nulls.iter().map(|is_valid| usize::from(is_valid) * dimension),
                );
                Arc::new(ListArray::new(element, offsets, values, Some(nulls)))
            }
        };
        let mut fields = vec![
            Field::new(id_column, ids.data_type().clone(), false),
            Field::new(vector_column, vectors.data_type().clone(), vectors.is_nullable()),
        ];
        let mut arrays = vec![ids, vectors];
        for (name, cells) in self.columns {
            let (field, array) = build_column(rules, &name, &get_cells(cells), self.row_count);
            fields.push(field);
            arrays.push(array);
        }
        Ok(RecordBatch::try_new(Arc::new(Schema::new(fields)), arrays)
            .expect("every column has all rows"))
    }
}

pub(super) fn build_column(
    rules: &InputRules,
    name: &str,
    cells: &Cells<'_>,
    row_count: usize,
) -> (Field, ArrayRef) {
    let is_inexact_integer = |(_, cell): &(usize, &str)| {
        let digits = cell.trim_start_matches('-');
        digits.bytes().all(|byte| byte.is_ascii_digit())
            && !digits.parse::<u64>().is_ok_and(|value| value <= MAX_EXACT_INTEGER)
    };
    let parse_float = |text: &str| text.parse::<f64>().ok().filter(|value| value.is_finite());
    let array = (rules.attribute_columns.build_array(name, cells, row_count))
        .or_else(|| build_flat_array::<_, StringArray>(cells, row_count, parse_string))
        .or_else(|| build_flat_array::<bool, BooleanArray>(cells, row_count, |it| it.parse().ok()))
        .or_else(|| build_flat_array::<i64, Int64Array>(cells, row_count, |it| it.parse().ok()))
        .or_else(|| match cells.iter().any(is_inexact_integer) {
            true => None,
            false => build_flat_array::<_, Float64Array>(cells, row_count, parse_float),
        });
    if let Some(array) = array {
        return (Field::new(name, array.data_type().clone(), true), array);
    }
    let mut texts = vec![None; row_count];
    cells.iter().for_each(|&(row, cell)| texts[row] = Some(cell));
    let field = Field::new(name, DataType::Utf8, true).with_extension_type(Json::default());
    (field, Arc::new(StringArray::from(texts)))
}

/// Fails with the row and the text of the first cell that is not a `T`.
pub(super) fn parse_cells<'a, T: Clone, A: From<Vec<Option<T>>>>(
    cells: &Cells<'a>,
    row_count: usize,
    parse: impl Fn(&str) -> Option<T>,
) -> Result<A, (usize, &'a str)> {
    let mut values = vec![None; row_count];
    for &(row, cell) in cells {
        values[row] = Some(parse(cell).ok_or((row, cell))?);
    }
    Ok(A::from(values))
}

pub(super) fn parse_string(text: &str) -> Option<String> {
    serde_json::from_str(text).ok()
}

/// The parsers of the body, of its list of rows, of one row and of one vector.
struct Body<'r, 'a>(&'r mut Rows<'a>);
struct RowList<'r, 'a>(&'r mut Rows<'a>);
struct Row<'r, 'a>(&'r mut Rows<'a>);
struct Vector<'r, 'a>(&'r mut Rows<'a>);

macro_rules! implement_seed {
    ($($parser:ident),*) => {$(
        impl<'de> DeserializeSeed<'de> for $parser<'_, '_> {
            type Value = ();

            fn deserialize<D: de::Deserializer<'de>>(self, input: D) -> Result<(), D::Error> {
                input.deserialize_any(self)
            }
        }
    )*};
}
implement_seed!(Body, RowList, Row, Vector);

/// The default error quotes the whole string, with up to six bytes for each of its bytes.
macro_rules! reject_strings {
    () => {
        fn visit_str<E: de::Error>(self, text: &str) -> Result<Self::Value, E> {
            Err(E::invalid_type(de::Unexpected::Str(truncate_text(text)), &self))
        }
    };
}

fn truncate_text(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_QUOTED_SIZE_BYTES)]
}

/// The parser of one value of a vector, which may be null.
struct VectorValue;

impl<'de> DeserializeSeed<'de> for VectorValue {
    type Value = Option<f64>;

    fn deserialize<D: de::Deserializer<'de>>(self, input: D) -> Result<Self::Value, D::Error> {
        input.deserialize_any(self)
    }
}

impl Visitor<'_> for VectorValue {
    type Value = Option<f64>;

    reject_strings!();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("f64")
    }

    fn visit_unit<E: de::Error>(self) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<Self::Value, E> {
        Ok(Some(value))
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<Self::Value, E> {
        Ok(Some(value as f64))
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Self::Value, E> {
        Ok(Some(value as f64))
    }
}

impl<'de> Visitor<'de> for Body<'_, '_> {
    type Value = ();

    reject_strings!();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object with the field `rows`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let mut has_rows = false;
        while let Some(name) = map.next_key::<String>()? {
            if name != "rows" {
                return Err(de::Error::unknown_field(truncate_text(&name), &["rows"]));
            }
            if std::mem::replace(&mut has_rows, true) {
                return Err(de::Error::duplicate_field("rows"));
            }
            map.next_value_seed(RowList(self.0))?;
        }
        if has_rows { Ok(()) } else { Err(de::Error::missing_field("rows")) }
    }
}

impl<'de> Visitor<'de> for RowList<'_, '_> {
    type Value = ();

    reject_strings!();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("`rows` to be a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        self.0.is_inside_row = true;
        while list.next_element_seed(Row(self.0))?.is_some() {
            self.0.parsed.row_count += 1;
        }
        self.0.is_inside_row = false;
        Ok(())
    }
}

impl<'de> Visitor<'de> for Row<'_, '_> {
    type Value = ();

    reject_strings!();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a row, which is an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let rows = self.0;
        let TableSettings { id_column, vector_column, .. } = &rows.rules.settings;
        let row = rows.parsed.row_count;
        let has_row =
            |cells: &[(usize, Range<usize>)]| cells.last().is_some_and(|(last, _)| *last == row);
        let create_duplicate_error = |name: String| {
            de::Error::custom(format!("column {:?} occurs twice", truncate_text(&name)))
        };
        while let Some(name) = map.next_key::<String>()? {
            if name == *vector_column {
                if rows.parsed.has_vector.len() > row {
                    return Err(create_duplicate_error(name));
                }
                map.next_value_seed(Vector(rows))?;
                continue;
            }
            let JsonRows { content, columns, .. } = &mut rows.parsed;
            let text = map.next_value::<&RawValue>()?.get();
            let start = text.as_ptr().addr() - content.as_ptr().addr();
            // A column that is null in every row is still a column.
            let cell = (text != "null").then_some((row, start..start + text.len()));
            match columns.get_mut(&name) {
                Some(cells) if has_row(cells) => return Err(create_duplicate_error(name)),
                Some(cells) => cells.extend(cell),
                None => drop(columns.insert(name, cell.into_iter().collect())),
            }
            if columns.len() >= MAX_COLUMN_COUNT {
                return Err(de::Error::custom(format!(
                    "there are more than {MAX_COLUMN_COUNT} columns"
                )));
            }
        }
        if !has_row(&rows.parsed.columns[id_column]) {
            return Err(de::Error::custom(format!("column {id_column:?} is null or missing")));
        }
        match rows.parsed.has_vector.len() > row {
            true => Ok(()),
            // Spark leaves a null field out of its object.
            false if rows.rules.skips_null_vectors => Vector(rows).visit_unit(),
            false => Err(de::Error::custom(format!("column {vector_column:?} is missing"))),
        }
    }
}

impl<'de> Visitor<'de> for Vector<'_, '_> {
    type Value = ();

    reject_strings!();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "column {:?} to be a list of numbers",
            self.0.rules.settings.vector_column
        )
    }

    fn visit_unit<E: de::Error>(self) -> Result<(), E> {
        self.0.parsed.has_vector.append_null();
        if self.0.rules.skips_null_vectors {
            Ok(())
        } else {
            Err(E::custom(create_null_vector_error()))
        }
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        self.0.parsed.has_vector.append_non_null();
        let dimension = self.0.rules.settings.dimension;
        let mut length = 0;
        let add_position =
            |index, error| de::Error::custom(format!("vector value {index}: {error}"));
        while let Some(value) =
            list.next_element_seed(VectorValue).map_err(|error| add_position(length, error))?
        {
            let value = value.ok_or_else(|| de::Error::custom(create_null_value_error(length)))?;
            if length < dimension as u64 {
                self.0.parsed.vectors.push(value as f32);
            }
            length += 1;
        }
        if length != dimension as u64 {
            return Err(de::Error::custom(create_length_error(length, dimension)));
        }
        Ok(())
    }
}
