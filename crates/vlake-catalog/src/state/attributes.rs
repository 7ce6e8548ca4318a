//! The attributes of a table: which columns they are, which types they have, and whether the index
//! has their values.
//!
//! An attribute takes its type from the request, or else from the first commit that has values of it.
//! Every value of every file converts to that type: a write or a change of the attributes that would
//! break this is rejected. A change of the type makes a new attribute, with a new id.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{Error, Result};
use vlake_filter::{Attribute, AttributeId, AttributeType, ID_ATTRIBUTE, TypeSet};

use crate::{Column, ColumnSet, TableSettings};

pub const MAX_ATTRIBUTE_COUNT: usize = 64;
/// Of a string, or of the strings of a list with one byte for each.
pub const MAX_ATTRIBUTE_VALUE_SIZE_BYTES: usize = 64 << 10;
const MAX_NAME_SIZE_BYTES: usize = 256;

/// An attribute as a request names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeDefinition {
    pub name: Arc<str>,
    /// `None` keeps or infers the type.
    pub value_type: Option<AttributeType>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attributes {
    pub list: Arc<[Attribute]>,
    last_id: AttributeId,
    /// The attributes whose values the current generation may lack.
    pub missing_in_generation: Arc<[AttributeId]>,
    /// The same for the registered build.
    missing_in_build: Arc<[AttributeId]>,
    /// The attributes whose types no request has declared.
    pub undeclared_ids: Arc<[AttributeId]>,
}

impl Attributes {
    pub fn is_generation_incomplete(&self) -> bool {
        !self.missing_in_generation.is_empty()
    }

    pub fn is_build_incomplete(&self) -> bool {
        !self.missing_in_build.is_empty()
    }

    pub fn begin_build(&mut self) {
        self.missing_in_build = Arc::default();
    }

    pub fn publish_build(&mut self) {
        self.missing_in_generation = self.missing_in_build.clone();
    }

    /// For a new table, which has no values from which to infer a type in any format version.
    pub fn define(
        &mut self,
        definitions: &[AttributeDefinition],
        settings: &TableSettings,
        columns: &mut ColumnSet,
    ) -> Result<()> {
        self.redefine(definitions, settings, columns, true)
    }

    /// Replaces the attributes. One with an unchanged name and type keeps its id.
    pub fn redefine(
        &mut self,
        definitions: &[AttributeDefinition],
        settings: &TableSettings,
        columns: &mut ColumnSet,
        is_entry_before_v3: bool,
    ) -> Result<()> {
        validate_definitions(definitions, settings)?;
        let (mut list, mut added_ids, mut undeclared_ids) = (Vec::new(), Vec::new(), Vec::new());
        for AttributeDefinition { name, value_type } in definitions {
            let is_kept = |attribute: &&Attribute| {
                attribute.name == *name
                    && value_type.is_none_or(|_| attribute.value_type == *value_type)
            };
            let is_declared = value_type.is_some() || is_entry_before_v3;
            if let Some(attribute) = self.list.iter().find(is_kept) {
                if !is_declared && self.undeclared_ids.contains(&attribute.id) {
                    undeclared_ids.push(attribute.id);
                }
                list.push(attribute.clone());
                continue;
            }
            if !columns.is_complete() {
                return Err(Error::invalid_argument(
                    "attributes cannot be added until an index node has recorded the columns of \
                     all files, and not if their names exceed 1 MiB; retry later",
                ));
            }
            self.last_id = self
                .last_id
                .checked_add(1)
                .ok_or_else(|| Error::invalid_argument("the table has used all attribute ids"))?;
            // From now on the set records the types of the column, even when it is full.
            columns.insert(&Column::new_absent(name.clone()));
            let value_type = select_type(name, *value_type, is_declared, columns)?;
            undeclared_ids.extend((!is_declared).then_some(self.last_id));
            list.push(Attribute { id: self.last_id, name: name.clone(), value_type });
            if columns.get_column(name).is_some_and(|column| column.has_values()) {
                added_ids.push(self.last_id);
            }
        }
        for missing in [&mut self.missing_in_generation, &mut self.missing_in_build] {
            let ids = list.iter().map(|attribute| attribute.id);
            *missing = ids.filter(|id| missing.contains(id) || added_ids.contains(id)).collect();
        }
        (self.list, self.undeclared_ids) = (list.into(), undeclared_ids.into());
        Ok(())
    }

    /// Gives a float attribute the width of `column`, if all its values have one. Both types encode a value
    /// alike, so the attribute keeps its id and needs no rebuild. Format version 3 only narrowed.
    pub fn update_float_type(&mut self, column: &Column, is_entry_before_v4: bool) {
        use AttributeType::{Float32, Float64};
        let (old_type, new_type) = match column.natural_types {
            types if types == TypeSet::from_iter([Float32]) => (Float64, Float32),
            types if types == TypeSet::from_iter([Float64]) && !is_entry_before_v4 => {
                (Float32, Float64)
            }
            _ => return,
        };
        let is_selected = |attribute: &Attribute| {
            attribute.name == column.name && attribute.value_type == Some(old_type)
        };
        if let Some(index) = self.list.iter().position(is_selected) {
            Arc::make_mut(&mut self.list)[index].value_type = Some(new_type);
        }
    }

    pub fn mark_as_inferred(&mut self, ids: &[AttributeId]) {
        let is_inferred = |id: &AttributeId| ids.contains(id) || self.undeclared_ids.contains(id);
        self.undeclared_ids = self.list.iter().map(|it| it.id).filter(is_inferred).collect();
    }

    /// Fails if an inferred integer attribute has a column that satisfies `is_text_partition`. Only an
    /// upgraded table can have one, and it accepts every write that brings no partitions in paths.
    pub fn check_notations(&self, is_text_partition: impl Fn(&str) -> bool) -> Result<()> {
        let ambiguous = self.list.iter().find(|Attribute { id, name, value_type }| {
            *value_type == Some(AttributeType::Integer)
                && self.undeclared_ids.contains(id)
                && is_text_partition(name)
        });
        ambiguous.map_or(Ok(()), |attribute| Err(create_notation_error(&attribute.name)))
    }

    /// Checks the types after `columns` has taken those of new files, and infers the missing ones.
    pub fn update_types(&mut self, columns: &ColumnSet, is_entry_before_v3: bool) -> Result<()> {
        for index in 0..self.list.len() {
            let Attribute { id, name, value_type } = &self.list[index];
            if value_type.is_none() && !is_entry_before_v3 && !self.undeclared_ids.contains(id) {
                self.undeclared_ids = self.undeclared_ids.iter().chain([id]).copied().collect();
            }
            // `check_notations` guards a type that is set.
            let is_declared = value_type.is_some() || !self.undeclared_ids.contains(id);
            let new_type = select_type(name, *value_type, is_declared, columns)?;
            if new_type != *value_type {
                Arc::make_mut(&mut self.list)[index].value_type = new_type;
            }
        }
        Ok(())
    }
}

impl ColumnSet {
    /// The type that the attribute `name`, which has `value_type`, has after a commit of these columns.
    /// Fails as that commit would.
    pub fn select_attribute_type(
        &self,
        name: &str,
        value_type: Option<AttributeType>,
    ) -> Result<Option<AttributeType>> {
        select_type(name, value_type, value_type.is_some(), self)
    }
}

impl TableSettings {
    /// The attribute that stands for the id column in a filter.
    pub fn create_id_attribute(&self) -> Attribute {
        let value_type = match self.id_type {
            vlake_core::IdType::Int64 => AttributeType::Integer,
            vlake_core::IdType::String => AttributeType::String,
        };
        let name = self.id_column.as_str().into();
        Attribute { id: ID_ATTRIBUTE, name, value_type: Some(value_type) }
    }
}

pub(crate) fn validate_definitions(
    definitions: &[AttributeDefinition],
    settings: &TableSettings,
) -> Result<()> {
    if definitions.len() > MAX_ATTRIBUTE_COUNT {
        let message = format!("attributes has more than {MAX_ATTRIBUTE_COUNT} names");
        return Err(Error::invalid_argument(message));
    }
    for (index, AttributeDefinition { name, .. }) in definitions.iter().enumerate() {
        let problem = if !(1..=MAX_NAME_SIZE_BYTES).contains(&name.len()) {
            format!("does not have 1 to {MAX_NAME_SIZE_BYTES} bytes")
        } else if **name == settings.vector_column {
            format!("is the vector column {name:?}")
        } else if **name == settings.id_column {
            format!("is the id column {name:?}, on which filters work without it")
        } else if definitions[..index].iter().any(|other| other.name == *name) {
            format!("repeats {name:?}")
        } else {
            continue;
        };
        return Err(Error::invalid_argument(format!("attributes[{index}] {problem}")));
    }
    Ok(())
}

fn create_notation_error(name: &str) -> Error {
    Error::invalid_argument(format!(
        "attribute {name:?} has type integer from its earlier values, but a partition has another \
         notation, such as leading zeros; set its type with attribute_types: to integer to read 01 \
         as 1, or to string to keep them apart"
    ))
}

/// Returns `required_type` if all values of the column convert to it, and otherwise infers a type.
fn select_type(
    name: &str,
    required_type: Option<AttributeType>,
    is_declared: bool,
    columns: &ColumnSet,
) -> Result<Option<AttributeType>> {
    let Some(column) = columns.get_column(name).filter(|column| column.has_values()) else {
        return Ok(required_type);
    };
    // The partitions `01234` and `1234` are one integer only if a request says so.
    let is_lossy = |value_type| {
        value_type == AttributeType::Integer && column.is_text_partition && !is_declared
    };
    let is_possible = |value_type: &AttributeType| {
        column.convertible_types.contains(*value_type) && !is_lossy(*value_type)
    };
    // The partitions `7` and `2024-01-01` have only their text in common.
    let text_type = column.is_text_partition.then_some(AttributeType::String);
    let inferred_type =
        column.natural_types.iterate_widest_first().chain(text_type).find(is_possible);
    if let Some(value_type) = required_type.or(inferred_type).filter(is_possible) {
        return Ok(Some(value_type));
    }
    let found: Vec<String> = (column.natural_types.iterate_widest_first())
        .filter(|&it| Some(it) != required_type)
        .map(|it| it.to_string())
        .collect();
    let found = match found.is_empty() {
        true => "another type or too large a size".to_owned(),
        false => format!("type {}", found.join(" and ")),
    };
    let limits = format!(
        "an attribute holds booleans, integers, floats, dates, timestamps, strings or lists of \
         strings or integers, of at most {MAX_ATTRIBUTE_VALUE_SIZE_BYTES} bytes"
    );
    Err(Error::invalid_argument(match (required_type, inferred_type) {
        (Some(required), Some(inferred)) => format!(
            "attribute {name:?} has type {required}, but its column has values of {found}; convert \
             them, or set the attribute's type to {inferred} with attribute_types"
        ),
        (Some(required), None) => format!(
            "attribute {name:?} has type {required}, but its column has values of {found}; \
             convert them, or remove the attribute: {limits}"
        ),
        (None, _) => format!(
            "column {name:?} cannot be an attribute, because it has values of {found}: {limits}, \
             all of one type"
        ),
    }))
}

#[cfg(test)]
mod tests {
    use vlake_core::{Environment, RowId};

    use super::*;
    use crate::state::apply::apply;
    use crate::state::command::{Change, Command};
    use crate::state::keys::CommitKey;
    use crate::state::{Identity, State};
    use crate::{ArrowType, DataFile, Operation};

    fn apply_operation(state: &State, operation: Operation) -> Result<State> {
        let key = CommitKey::new(&Environment::for_test(0), None);
        let change = Arc::new(Change::Operation(operation));
        apply(state, &Command { key, change, side_object: None }).map(|(state, _)| state)
    }

    #[tokio::test]
    async fn inferred_integer_with_a_padded_partition_refuses_only_registrations() {
        let declare_type = || {
            let (name, value_type) = ("month".into(), Some(AttributeType::Integer));
            let attributes = Some(vec![AttributeDefinition { name, value_type }]);
            Operation::UpdateSettings { retention_seconds: None, attributes }
        };
        let register = |path: &str| {
            let (is_text_partition, arrow_type) = (true, ArrowType::Unknown);
            let column = Column { is_text_partition, arrow_type, ..Column::new("month".into()) };
            let new_columns = Some(vec![column]);
            let files = vec![DataFile { path: path.into(), new_columns, ..DataFile::default() }];
            Operation::RegisterFiles { files }
        };
        let (name, settings) = ("media".to_owned(), TableSettings::new(8));
        let state = State::new(Identity { name, uuid: 1, created_snapshot: 1, settings });
        let state = apply_operation(&state, declare_type()).unwrap();
        let mut state = apply_operation(&state, register("month=06/a")).unwrap();
        state.attributes.mark_as_inferred(&[1]);

        let error = apply_operation(&state, register("month=6/a")).unwrap_err();
        assert!(error.to_string().contains("another notation"), "{error}");
        let path = state.get_namespace().format_data_path(1, 1);
        let (ids, files) =
            ([RowId::Int64(1)].into(), vec![DataFile { path, ..DataFile::default() }]);
        apply_operation(&state, Operation::Upsert { ids, files }).unwrap();
        let state = apply_operation(&state, declare_type()).unwrap();
        apply_operation(&state, register("month=6/a")).unwrap();
    }
}
