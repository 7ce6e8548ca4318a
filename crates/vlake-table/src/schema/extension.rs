//! The Arrow extension types of a file's columns, such as a pandas period. Parquet has only their storage.

use std::sync::Arc;

use arrow_ipc::Field;
use arrow_schema::extension::{EXTENSION_TYPE_METADATA_KEY, EXTENSION_TYPE_NAME_KEY};

use super::{Node, Shape};

/// Its values are returned as text, and not as their storage.
pub(super) const UUID_EXTENSION_NAME: &str = "arrow.uuid";

pub(crate) struct Extension {
    pub name: String,
    /// The serialized parameters.
    pub metadata: String,
    /// If the storage is a list of a fixed size, which Parquet does not record.
    pub list_size: Option<i32>,
}

impl Node {
    /// At any depth.
    pub fn has_extension(&self) -> bool {
        self.extension.is_some()
            || match &self.shape {
                Shape::List(element) => element.has_extension(),
                Shape::Map(entry) => entry.iter().any(Self::has_extension),
                Shape::Struct(fields) => fields.iter().any(|(_, field)| field.has_extension()),
                _ => false,
            }
    }
}

/// The extensions of an Arrow field and of its descendants.
pub(super) struct ExtensionTree {
    extension: Option<Arc<Extension>>,
    children: Vec<Self>,
}

impl ExtensionTree {
    pub fn new(field: Field<'_>) -> Self {
        let name = find_extension_name(field).filter(|name| *name != UUID_EXTENSION_NAME);
        let extension = name.map(|name| Extension {
            name: name.to_owned(),
            metadata: find_value(field, EXTENSION_TYPE_METADATA_KEY).unwrap_or_default().to_owned(),
            list_size: field.type_as_fixed_size_list().map(|list| list.listSize()),
        });
        let children = field.children().into_iter().flatten().map(Self::new).collect();
        Self { extension: extension.map(Arc::new), children }
    }

    /// Ignores the descendants that do not have the shape of `node`.
    pub fn attach(&self, node: &mut Node) {
        node.extension.clone_from(&self.extension);
        match (&mut node.shape, &self.children[..]) {
            (Shape::List(element), [child]) => child.attach(element),
            (Shape::Map(entry), [Self { children, .. }]) => {
                children.iter().zip(entry.iter_mut()).for_each(|(child, node)| child.attach(node));
            }
            (Shape::Struct(fields), children) if fields.len() == children.len() => {
                children.iter().zip(fields).for_each(|(child, (_, node))| child.attach(node));
            }
            _ => {}
        }
    }
}

pub(super) fn find_extension_name(field: Field<'_>) -> Option<&str> {
    find_value(field, EXTENSION_TYPE_NAME_KEY)
}

fn find_value<'a>(field: Field<'a>, key: &str) -> Option<&'a str> {
    field.custom_metadata()?.iter().find(|entry| entry.key() == Some(key))?.value()
}
