//! The attributes of a snapshot.

use std::sync::Arc;

use vlake_core::Result;
use vlake_filter::{Attribute, AttributeId};

use crate::state::attributes::validate_definitions;
use crate::{AttributeDefinition, ColumnSet, Snapshot};

impl Snapshot {
    /// Without the id column.
    pub fn get_attributes(&self) -> &Arc<[Attribute]> {
        &self.get_state().attributes.list
    }

    /// Also finds the id column.
    pub fn find_attribute(&self, name: &str) -> Option<Attribute> {
        let settings = self.get_settings();
        let attribute = self.get_attributes().iter().find(|attribute| *attribute.name == *name);
        attribute
            .cloned()
            .or_else(|| (name == settings.id_column).then(|| settings.create_id_attribute()))
    }

    /// Whether the attribute's values are known for all covered rows.
    pub fn is_attribute_indexed(&self, id: AttributeId) -> bool {
        self.get_generation().is_none()
            || !self.get_state().attributes.missing_in_generation.contains(&id)
    }

    /// Checks the number and the names of `definitions`.
    pub fn validate_definitions(&self, definitions: &[AttributeDefinition]) -> Result<()> {
        validate_definitions(definitions, self.get_settings())
    }

    /// Fails as a commit would whose files make `columns` the table's.
    pub fn check_attribute_types(&self, columns: &ColumnSet) -> Result<()> {
        let attributes = &self.get_state().attributes;
        attributes.clone().update_types(columns, false)?;
        attributes.check_notations(|name| {
            columns.is_text_partition(name) && !self.get_columns().is_text_partition(name)
        })
    }

    /// Whether the attribute has its type from its values, and not from a request.
    pub fn is_attribute_type_inferred(&self, attribute: &Attribute) -> bool {
        attribute.value_type.is_some()
            && self.get_state().attributes.undeclared_ids.contains(&attribute.id)
    }
}
