//! Recognizes the rows of a scan, a get or a search in the input of a write. Their fields `file` and `row` are
//! a position, and would overwrite the columns with those names.

use arrow_array::RecordBatch;
use arrow_array::cast::AsArray;
use vlake_catalog::is_managed_path;
use vlake_core::{Error, Result};

use crate::schema::FileSchema;

/// Whether the members `file`, `row` and `columns` of a JSON object, which `find_text` returns, are those of a
/// response. Without `columns`, only the path of a table's own data file tells, if `is_path_decisive`.
pub fn is_result_row<'a>(
    find_text: impl Fn(&str) -> Option<&'a [u8]>,
    is_path_decisive: bool,
) -> bool {
    let has_row = find_text("row").is_some_and(|text| text.iter().all(u8::is_ascii_digit));
    let path = find_text("file").filter(|_| has_row);
    let path = path.and_then(|text| serde_json::from_slice::<String>(text).ok());
    path.is_some_and(|path| {
        find_text("columns").is_some_and(|text| text.starts_with(b"{")) && is_parquet_name(&path)
            || is_path_decisive && is_managed_path(&path)
    })
}

/// Hive and Athena write Parquet files without an extension. A path with another format's is a user's value.
fn is_parquet_name(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path).to_ascii_lowercase();
    let is_parquet_extension = |extension| matches!(extension, "parquet" | "parq" | "pq" | "pqt");
    !name.contains('.') || name.split('.').skip(1).any(is_parquet_extension)
}

/// A result prefixes the name of a row's own column if a field has that name.
pub(crate) fn reject_prefixed_columns(schema: &FileSchema) -> Result<()> {
    let has_column = |name: &str| schema.find_column(name).is_some();
    let has_position = has_column("file") && has_column("row");
    match ["columns.file", "columns.row"].into_iter().find(|it| has_position && has_column(it)) {
        None => Ok(()),
        Some(name) => Err(Error::invalid_argument(format!(
            "the rows have the columns \"file\", \"row\" and {name:?}, as those of a scan, a get or a \
             search do, in which the first two are a position. Drop those two, and remove the prefix \
             from {name:?}"
        ))),
    }
}

/// Fails if `batch` begins with the fields of an Arrow scan, and has a row of a table's own data file.
pub(super) fn reject_scanned_batch(batch: &RecordBatch) -> Result<()> {
    let names = batch.schema_ref().fields().iter().map(|field| field.name().as_str());
    if !names.take(4).eq(["id", "file", "row", "vector"]) {
        return Ok(());
    }
    let paths = batch.column(1).as_string_opt::<i32>();
    if !paths.into_iter().flatten().flatten().any(is_managed_path) {
        return Ok(());
    }
    Err(Error::invalid_argument(
        "the rows are those of a scan, so the table would get the columns \"file\" and \"row\". \
         Drop those two, and remove the prefix \"columns.\" from any other name",
    ))
}
