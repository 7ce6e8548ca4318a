//! The Arrow extension types of a file's columns, such as a pandas period. Parquet has only their storage.

use std::sync::Arc;

use arrow_ipc::Field;
use arrow_schema::extension::{EXTENSION_TYPE_METADATA_KEY, EXTENSION_TYPE_NAME_KEY};

use super::{Node, Shape};

/// Its values are returned as text, and not as their storage.
pub(super) const UUID_EXTENSION_NAME: &str = "arrow.uuid";

/// Marks the string column in which the copy of a row has the text of its Hive partition.
pub(crate) const PARTITION_EXTENSION_NAME: &str = "vlake.hive_partition";

/// The parameters of these types are units, shapes and reference systems.
const KNOWN_NAME_PREFIXES: [&str; 4] = ["arrow.", "geoarrow.", "pandas.interval", "pandas.period"];

pub(crate) struct Extension {
    pub name: String,
    /// The serialized parameters.
    pub metadata: String,
    /// If the storage is a list of a fixed size, which Parquet does not record.
    pub list_size: Option<i32>,
}

impl Extension {
    /// Whether the parameters may hold values of rows.
    pub fn has_opaque_parameters(&self) -> bool {
        !matches!(&*self.metadata, "" | "{}")
            && !KNOWN_NAME_PREFIXES.iter().any(|prefix| self.name.starts_with(prefix))
    }
}

impl Node {
    /// At any depth.
    pub fn has_extension(&self) -> bool {
        self.find_extension(|_| true).is_some()
    }

    /// At any depth.
    pub fn find_extension(&self, is_match: fn(&Extension) -> bool) -> Option<&Extension> {
        self.extension.as_deref().filter(|it| is_match(it)).or_else(|| match &self.shape {
            Shape::List(element) => element.find_extension(is_match),
            Shape::Map(entry) => entry.iter().find_map(|node| node.find_extension(is_match)),
            Shape::Struct(fields) => fields.iter().find_map(|it| it.1.find_extension(is_match)),
            _ => None,
        })
    }
}

/// The extensions of an Arrow field and of its descendants.
pub(super) struct ExtensionTree {
    extension: Option<Arc<Extension>>,
    children: Vec<Self>,
}

impl ExtensionTree {
    pub fn new(field: Field<'_>) -> Self {
        let name = find_extension_name(field)
            .filter(|name| ![UUID_EXTENSION_NAME, PARTITION_EXTENSION_NAME].contains(name));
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
