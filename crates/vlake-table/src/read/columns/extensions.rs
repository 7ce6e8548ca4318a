//! The extension types that a read finds in its files. The catalog has none for a column whose files
//! disagree, whose files an earlier release has recorded, or whose parameters are opaque.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use parquet::schema::types::SchemaDescriptor;
use vlake_catalog::ArrowType;

use crate::attributes::describe_column;
use crate::schema::Node;

/// By column index, the description of each type that has an extension, and `None` for all other types.
#[derive(Default)]
pub(super) struct ExtensionTypes(Mutex<BTreeMap<usize, BTreeSet<Option<String>>>>);

/// The description of `node`, if it has an extension at any depth.
pub(super) fn describe_extension(node: &Node, descriptor: &SchemaDescriptor) -> Option<String> {
    match node.has_extension().then(|| describe_column(node, descriptor))? {
        ArrowType::Described(text) => Some(text.to_string()),
        _ => None,
    }
}

impl ExtensionTypes {
    /// For a file that has given the column a value other than null.
    pub fn record_type(&self, column_index: usize, description: Option<String>) {
        self.0.lock().entry(column_index).or_default().insert(description);
    }

    /// Returns `None` if no value of the column has an extension.
    pub fn describe_type(&self, column_index: usize) -> Option<String> {
        match &Vec::from_iter(self.0.lock().get(&column_index)?)[..] {
            [description] => (*description).clone(),
            descriptions => {
                let texts = descriptions.iter().map(|it| it.as_deref().unwrap_or("null"));
                Some(format!(r#"{{"mixed":[{}]}}"#, Vec::from_iter(texts).join(",")))
            }
        }
    }
}
