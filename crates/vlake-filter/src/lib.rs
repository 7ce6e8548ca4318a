//! Attributes, which are the columns that an index stores beside its rows, and filters on them. No I/O.
//!
//! - [`Attribute`] gives a column its id and type. Only this layer knows types: a [`Value`] is a
//!   number, a string or a list of strings, and ordering numbers orders what they stand for.
//! - [`AttributeBatch`] holds the values of consecutive rows as encoded [`Column`]s.
//! - [`Filter`] is parsed SQL. Binding it to a table's attributes gives a [`Predicate`], which selects
//!   rows of a batch.
//!
//! docs/format/table.md specifies the encoding.

mod attribute;
mod batch;
mod predicate;
mod sql;

pub use attribute::{
    Attribute, AttributeId, AttributeType, ID_ATTRIBUTE, NANOS_PER_DAY, TypeSet, Value,
    decode_float, encode_float, parse_timestamp, round_to_float32,
};
pub use batch::{
    AttributeBatch, BatchBuilder, Column, ColumnBuilder, List, ScatteredRows, encode_row,
    measure_omitted_row, omit_long_values, read_row,
};
pub use predicate::{
    Comparison, ExcludedIds, ExcludedRows, Exclusions, Predicate, RangeSet, RowMask, Test,
    TextPattern,
};
pub use sql::{Filter, MAX_FILTER_SIZE_BYTES};
