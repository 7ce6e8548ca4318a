//! The values of attributes in data files.
//!
//! `convert` defines which attribute values a Parquet value stands for. With it, `survey` finds for
//! every column of a new file to which types all its values convert, and the catalog admits only files
//! that fit the table's attributes. So `source` can read any committed file. `json` writes values
//! into results.

mod arrow_type;
mod constant;
mod convert;
mod json;
mod sizes;
mod source;
mod survey;

pub(crate) use arrow_type::{describe_attribute, describe_column, summarize_type};
pub(crate) use constant::list_constants;
pub use constant::{ConstantColumn, create_constant_columns};
pub(crate) use convert::{convert_json, find_natural_type};
pub(crate) use json::AttributeWriter;
pub(crate) use sizes::{AttributeSizes, ColumnSizes};
pub(crate) use source::AttributeSource;
pub(crate) use survey::FileSurvey;
