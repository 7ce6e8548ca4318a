//! Iceberg identifies a column by its field id, and vlake by its name. The two agree unless a column was
//! renamed, or dropped and added again, after a file was written. Such a file is refused, because its
//! values would be returned under the wrong name. A name that its writer has escaped is mapped back.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use parquet::basic::Repetition;
use parquet::schema::types::{Type as StoredType, TypePtr};
use vlake_core::{Error, Result};
use vlake_table::FieldNames;

use super::escaped_names::{is_stored_name, list_escaped_names};
use super::schema::{Field, MappedField, Schema, StructType, Type};
use super::table_metadata::TableMetadata;
use crate::listing::SourceFile;
use crate::parquet_file::ParquetFile;
use crate::reader::{CONCURRENT_READ_COUNT, LakeReader, convert_damage};

/// The memory of one name of [`FieldNames`] beside its text, and the copies that a sync holds.
const NAME_OVERHEAD_BYTES: usize = 48;
const NAME_COPY_COUNT: usize = 3;

pub(crate) struct ColumnNames {
    /// As in [`TableMetadata`].
    schemas: Vec<Arc<Schema>>,
    /// Gives the ids of the columns in files that were imported without ids.
    name_mapping: Option<Vec<MappedField>>,
    /// Whether the files that the table already has passed the check against this schema and mapping.
    pub has_checked_table_files: bool,
}

/// The struct whose fields are being matched.
#[derive(Clone, Default)]
struct Parent<'a> {
    /// As in [`FieldNames`].
    stored_path: Vec<String>,
    /// Its name in the schema and a dot, or nothing at the top level.
    prefix: String,
    mapped_fields: &'a [MappedField],
}

impl<'a> Parent<'a> {
    fn find_mapped_field(&self, name: &str) -> Option<&'a MappedField> {
        self.mapped_fields.iter().find(|it| it.names.iter().any(|other| other == name))
    }

    /// For the field that the schema calls `name`, and the name mapping `mapped_name`.
    fn create_child(&self, name: &str, mapped_name: &str) -> Self {
        let fields = self.find_mapped_field(mapped_name).and_then(|it| it.fields.as_deref());
        Self {
            stored_path: self.stored_path.clone(),
            prefix: format!("{}{name}.", self.prefix),
            mapped_fields: fields.unwrap_or_default(),
        }
    }
}

impl ColumnNames {
    pub(super) fn new(metadata: &TableMetadata, has_checked_table_files: bool) -> Result<Self> {
        let mut fields = metadata.get_current_schema().fields_by_id.values();
        if let Some(field) = fields.find(|field| field.initial_default.is_some()) {
            return Err(Error::invalid_argument(format!(
                "Iceberg column {:?} has an initial-default, which vlake does not support",
                field.name
            )));
        }
        let name_mapping = metadata.name_mapping.as_deref().map(serde_json::from_str);
        let name_mapping = name_mapping.transpose().map_err(|error| {
            Error::invalid_argument("the Iceberg table's name mapping is invalid")
                .with_source(error)
        })?;
        Ok(Self { schemas: metadata.schemas.clone(), name_mapping, has_checked_table_files })
    }

    fn get_columns(&self) -> &StructType {
        &self.schemas[0].columns
    }

    /// Reads the footer of each of `files`, which are by path, and sets its `field_names`.
    pub async fn check_files(
        &self,
        reader: &LakeReader,
        files: &mut BTreeMap<String, SourceFile>,
    ) -> Result<()> {
        let checks = stream::iter(files).map(|(path, file)| self.check_file(reader, path, file));
        checks.buffered(CONCURRENT_READ_COUNT).boxed().try_collect().await
    }

    async fn check_file(
        &self,
        reader: &LakeReader,
        path: &str,
        file: &mut SourceFile,
    ) -> Result<()> {
        let (metadata, _) = (ParquetFile::new(reader, path, file.size_bytes).open().await)
            .map_err(|error| {
                convert_damage(reader.convert_error(&format!("file {path:?}"), error))
            })?;
        let mapped_fields = self.name_mapping.as_deref().unwrap_or_default();
        let (root, mut names) = (Parent { mapped_fields, ..Parent::default() }, FieldNames::new());
        let columns = metadata.parquet_schema().root_schema().get_fields();
        self.match_struct(columns, self.get_columns(), &root, &mut names).map_err(|mismatch| {
            Error::invalid_argument(format!(
                "{mismatch} after file {path:?} was written. vlake reads columns by name and does not \
                 support that; rewrite the table's files (rewrite_data_files with rewrite-all)"
            ))
        })?;
        names.extend(self.list_escaped_aliases(columns, &names));
        let texts = names.iter().flat_map(|(path, name)| path.iter().chain([name]));
        let size_bytes: usize = texts.map(|text| NAME_OVERHEAD_BYTES + text.len()).sum();
        file.field_names = Some(names);
        reader.keep_memory(NAME_COPY_COUNT * size_bytes)
    }

    /// The escaped names of each top-level column that the file does not use, as an imported file does
    /// not. The table has those names through the files of other writers.
    fn list_escaped_aliases(&self, columns: &[TypePtr], names: &FieldNames) -> FieldNames {
        let fields = self.get_columns();
        let is_unused =
            |alias: &str| !fields.has_field(alias) && columns.iter().all(|it| it.name() != alias);
        let source_names: BTreeMap<_, _> = (names.iter().filter(|(path, _)| path.len() == 1))
            .map(|(path, name)| (&*path[0], &**name))
            .collect();
        (columns.iter().map(|it| source_names.get(it.name()).copied().unwrap_or(it.name())))
            .filter(|name| fields.has_field(name))
            .flat_map(|name| list_escaped_names(name).map(|alias| (vec![alias], name.to_owned())))
            .filter(|(path, _)| is_unused(&path[0]))
            .collect()
    }

    /// Adds the escaped names of `columns` to `names`, or describes the first mismatch.
    fn match_struct(
        &self,
        columns: &[TypePtr],
        fields: &StructType,
        parent: &Parent<'_>,
        names: &mut FieldNames,
    ) -> Result<(), String> {
        for column in columns {
            let stored_name = column.name();
            let full_name = format!("{}{stored_name}", parent.prefix);
            let id = self.find_field_id(column, parent, &full_name);
            let Some(field) = id.and_then(|id| fields.find_field(id)) else {
                if fields.fields.iter().any(|field| is_stored_name(&field.name, stored_name)) {
                    return Err(match id {
                        Some(_) => {
                            format!("Iceberg column {full_name:?} was dropped and added again")
                        }
                        None => {
                            format!("Iceberg column {full_name:?} was added without a name mapping")
                        }
                    });
                }
                // A dropped column stays readable under its last name.
                let field = self.schemas.iter().find_map(|schema| schema.fields_by_id.get(&id?));
                if let Some(field) = field.filter(|it| is_stored_name(&it.name, stored_name)) {
                    self.match_field(column, field, parent, names).ok();
                }
                continue;
            };
            if !is_stored_name(&field.name, stored_name) {
                return Err(format!(
                    "Iceberg column {full_name:?} was renamed to {:?}",
                    field.name
                ));
            }
            self.match_field(column, field, parent, names)?;
        }
        Ok(())
    }

    fn match_field(
        &self,
        column: &StoredType,
        field: &Field,
        parent: &Parent<'_>,
        names: &mut FieldNames,
    ) -> Result<(), String> {
        let mut child = parent.create_child(&field.name, column.name());
        child.stored_path.push(column.name().to_owned());
        if field.name != column.name() {
            names.push((child.stored_path.clone(), field.name.clone()));
        }
        self.match_value(column, &field.field_type, &child, names)
    }

    /// Parquet writers name the levels of a list or a map as they like, so those match by position.
    fn match_value(
        &self,
        column: &StoredType,
        value_type: &Type,
        parent: &Parent<'_>,
        names: &mut FieldNames,
    ) -> Result<(), String> {
        let (children, fields) = match (value_type, get_children(column)) {
            (Type::Struct(fields), children) => {
                return self.match_struct(children, fields, parent, names);
            }
            (Type::List(element), _) => (vec![find_element(column)], std::slice::from_ref(element)),
            (Type::Map(fields), [entry]) => {
                let children = get_children(entry).iter().map(|child| &**child).collect();
                (children, &fields[..])
            }
            _ => return Ok(()),
        };
        children.into_iter().zip(fields).try_for_each(|(child, field)| {
            let parent = parent.create_child(&field.name, &field.name);
            self.match_value(child, &field.field_type, &parent, names)
        })
    }

    /// Without a field id and a name mapping, a column is the last one that had its name.
    fn find_field_id(
        &self,
        column: &StoredType,
        parent: &Parent<'_>,
        full_name: &str,
    ) -> Option<i32> {
        let information = column.get_basic_info();
        match &self.name_mapping {
            _ if information.has_id() => Some(information.id()),
            Some(_) => parent.find_mapped_field(column.name())?.field_id,
            None => self
                .schemas
                .iter()
                .find_map(|schema| schema.ids_by_full_name.get(full_name).copied()),
        }
    }
}

fn get_children(column: &StoredType) -> &[TypePtr] {
    if column.is_group() { column.get_fields() } else { &[] }
}

/// Follows the rules for lists in Parquet's LogicalTypes.md, also those for old writers.
fn find_element(list: &StoredType) -> &StoredType {
    let is_repeated = |column: &StoredType| {
        let information = column.get_basic_info();
        information.has_repetition() && information.repetition() == Repetition::REPEATED
    };
    let [repeated] = get_children(list) else { return list };
    let is_element = ["array", &format!("{}_tuple", list.name())].contains(&repeated.name());
    match get_children(repeated) {
        _ if !is_repeated(repeated) => list,
        [element] if !is_element && !is_repeated(element) => element,
        _ => repeated,
    }
}
