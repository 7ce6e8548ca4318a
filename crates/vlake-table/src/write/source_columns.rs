//! The summaries of columns that a sync replaces, because they have the types of files that are gone.

use std::collections::BTreeSet;

use serde_json::json;
use vlake_catalog::{ArrowType, Column, ColumnSet, Snapshot, SourceChange};
use vlake_filter::{AttributeType, TypeSet};

use super::file_change::AddedFile;
use crate::{DeclaredSchema, DeclaredType};

/// `added_columns` summarizes `added_files`. `is_complete` tells that no other file stays in the table.
pub(super) fn select_replaced_columns(
    head: &Snapshot,
    change: &SourceChange,
    added_files: &[AddedFile],
    added_columns: &ColumnSet,
    is_complete: bool,
) -> Vec<Column> {
    let Some(version) = &change.new else { return Vec::new() };
    let values = added_files.iter().flat_map(|file| file.partition_values.iter().flatten());
    let partition_names: BTreeSet<&str> = values.map(|(name, _)| &**name).collect();
    let has_other_type = |column: &Column| {
        let recorded = head.get_columns().get_column(&column.name);
        matches!(column.arrow_type, ArrowType::Described(_))
            && recorded.is_some_and(|it| it.has_values() && it.arrow_type != column.arrow_type)
    };
    let is_replaced = |column: &&Column| {
        is_complete
            && change.expected.is_some()
            && (partition_names.contains(&*column.name) || has_other_type(column))
            && head
                .find_attribute(&column.name)
                .is_none_or(|it| head.is_attribute_type_inferred(&it))
    };
    let columns = added_columns.iterate_names().filter_map(|name| added_columns.get_column(name));
    let mut columns = Vec::from_iter(columns.filter(is_replaced).cloned());

    // The summary of floats gives the attribute its width, so the schema must decide and not the files.
    let source_types = DeclaredSchema::parse_other_columns(version);
    for attribute in head.get_attributes().iter() {
        let other_type = match attribute.value_type {
            Some(AttributeType::Float32) => AttributeType::Float64,
            Some(AttributeType::Float64) => AttributeType::Float32,
            _ => continue,
        };
        let natural_types = TypeSet::from_iter([other_type]);
        let description = json!(other_type.to_string());
        let is_retyped = head.is_attribute_type_inferred(attribute)
            && source_types.get(&*attribute.name) == Some(&DeclaredType::Leaf(description));
        columns.retain(|column| {
            column.name != attribute.name || !(is_retyped || column.natural_types == natural_types)
        });
        if is_retyped {
            columns.push(create_float_column(&attribute.name, other_type, other_type));
        }
    }
    // An attribute that is inferred later must get 64 bits too, while no file of a promoted column has them.
    let float32_only = TypeSet::from_iter([AttributeType::Float32]);
    for (name, source_type) in &source_types {
        let summaries = match columns.iter().find(|column| *column.name == **name) {
            Some(replaced) => [Some(replaced), None],
            None => [head.get_columns(), added_columns].map(|set| set.get_column(name)),
        };
        let natural_types = summaries.into_iter().flatten().map(|column| column.natural_types);
        if *source_type == DeclaredType::Leaf(json!("float64"))
            && natural_types.fold(TypeSet::NONE, TypeSet::unite) == float32_only
            && head.find_attribute(name).is_none_or(|attribute| attribute.value_type.is_none())
        {
            columns.retain(|column| *column.name != **name);
            columns.push(create_float_column(name, AttributeType::Float64, AttributeType::Float32));
        }
    }
    columns
}

/// An attribute infers `natural_type` from it, and a search describes its values as `described_type`.
fn create_float_column(
    name: &str,
    natural_type: AttributeType,
    described_type: AttributeType,
) -> Column {
    Column {
        natural_types: TypeSet::from_iter([natural_type]),
        convertible_types: TypeSet::from_iter([AttributeType::Float32, AttributeType::Float64]),
        arrow_type: ArrowType::Described(json!(described_type.to_string()).to_string().into()),
        ..Column::new(name.into())
    }
}
