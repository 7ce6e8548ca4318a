//! Iceberg identifies a column by its field id, and vlake by its name. The two agree unless a column was
//! renamed, or dropped and added again, after a file was written. Such a file is refused, because its
//! values would be returned under the wrong name.

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{NameMapping, Schema, SchemaRef, TableMetadata};
use parquet::schema::types::Type;
use vlake_core::{Error, Result};

use crate::parquet_file::ParquetFile;
use crate::reader::{CONCURRENT_READ_COUNT, LakeReader};

/// The fields of lists and maps, which Parquet writers name as they like.
const CONTAINER_FIELD_NAMES: [&str; 3] = ["element", "key", "value"];

pub(crate) struct ColumnNames {
    schema: SchemaRef,
    /// Gives the ids of the columns in files that were imported without ids.
    name_mapping: Option<NameMapping>,
    /// Whether the files that the table already has passed the check against an equivalent schema.
    pub has_checked_table_files: bool,
}

impl ColumnNames {
    /// `checked_schema` is the schema of the version that the table has.
    pub(super) fn new(metadata: &TableMetadata, checked_schema: Option<&Schema>) -> Result<Self> {
        let schema = metadata.current_schema().clone();
        let mut fields = schema.field_id_to_fields().values();
        if let Some(field) = fields.find(|field| field.initial_default.is_some()) {
            return Err(Error::invalid_argument(format!(
                "Iceberg column {:?} has an initial-default, which vlake does not support",
                field.name
            )));
        }
        // A dropped column stays in the files, so any added column could have its name.
        let has_checked_table_files = checked_schema.is_some_and(|checked| {
            let checked_names = checked.field_id_to_name_map();
            let old_schemas: Vec<_> = metadata.schemas_iter().collect();
            schema.field_id_to_name_map().iter().all(|(id, name)| match checked_names.get(id) {
                Some(checked_name) => checked_name == name,
                None => old_schemas.iter().all(|old| {
                    old.field_id_by_name(name).is_none_or(|old_id| old_id == *id)
                        && old.name_by_field_id(*id).is_none_or(|old_name| old_name == name)
                }),
            })
        });
        let name_mapping = metadata.table_properties().default_name_mapping().map_err(|error| {
            Error::invalid_argument("the Iceberg table's name mapping is invalid")
                .with_source(error)
        })?;
        Ok(Self { schema, name_mapping, has_checked_table_files })
    }

    /// Reads the footer of each of `files`, which are paths with their sizes.
    pub async fn check_files(&self, reader: &LakeReader, files: Vec<(String, u64)>) -> Result<()> {
        let check_file = async |(path, size_bytes): (String, u64)| {
            let file = ParquetFile::new(reader, &path, size_bytes).open().await;
            let (metadata, _) =
                file.map_err(|error| reader.convert_error(&format!("file {path:?}"), error))?;
            let mut columns = metadata.parquet_schema().root_schema().get_fields().iter();
            match columns.find_map(|column| self.find_mismatch(column, Some(""))) {
                None => Ok(()),
                Some(mismatch) => Err(Error::invalid_argument(format!(
                    "{mismatch} after file {path:?} was written. vlake reads columns by name and does not \
                     support that; rewrite the table's files (rewrite_data_files with rewrite-all)"
                ))),
            }
        };
        stream::iter(files).map(check_file).buffered(CONCURRENT_READ_COUNT).try_collect().await
    }

    /// `prefix` is the current name of the column's parent and a dot, unless the parent was dropped.
    fn find_mismatch(&self, column: &Type, prefix: Option<&str>) -> Option<String> {
        let (information, stored_name) = (column.get_basic_info(), column.name());
        let id = match information.has_id() {
            true => Some(information.id()),
            false if prefix == Some("") => self.find_mapped_id(stored_name),
            false => None,
        };
        let mut child_prefix = prefix.filter(|prefix| !prefix.is_empty()).map(String::from);
        if let Some(id) = id {
            child_prefix = self.schema.name_by_field_id(id).map(|name| format!("{name}."));
            let full_name = format!("{}{stored_name}", prefix?);
            match self.schema.field_by_id(id) {
                Some(field) if !is_stored_name(&field.name, stored_name) => {
                    let name = &field.name;
                    return Some(format!("Iceberg column {full_name:?} was renamed to {name:?}"));
                }
                None if self.schema.field_by_name(&full_name).is_some() => {
                    return Some(format!(
                        "Iceberg column {full_name:?} was dropped and added again"
                    ));
                }
                _ => {}
            }
        }
        let children = if column.is_group() { column.get_fields() } else { &[] };
        children.iter().find_map(|child| self.find_mismatch(child, child_prefix.as_deref()))
    }

    fn find_mapped_id(&self, name: &str) -> Option<i32> {
        let mut fields = self.name_mapping.as_ref()?.fields().iter();
        fields.find(|field| field.names().iter().any(|it| it == name))?.field_id()
    }
}

/// Writers escape a name that is not an identifier, as `a_x20b` for `a b`.
fn is_stored_name(name: &str, stored_name: &str) -> bool {
    let escape = |(index, character): (usize, char)| match character {
        '0'..='9' if index == 0 => format!("_{character}"),
        _ if character.is_alphanumeric() || character == '_' => character.to_string(),
        _ => format!("_x{:X}", u32::from(character)),
    };
    name == stored_name
        || CONTAINER_FIELD_NAMES.contains(&name)
        || name.chars().enumerate().map(escape).collect::<String>() == stored_name
}
