//! The types of a lake table's schema. A file has the fields of the schema that it was written with,
//! and a read gives it those of the synced version.
//!
//! They are in that version's fingerprint, which the catalog does not interpret. Its second line has the
//! columns that contain a struct, which every read needs. Its third has the others.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use vlake_catalog::SourceVersion;

use super::{LeafType, Node, Shape};

/// Its JSON is a description of `column_types`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DeclaredType {
    Struct(Vec<(String, Self)>),
    List(Box<Self>),
    Map(Box<[Self; 2]>),
    /// Null if the type has no description.
    #[serde(untagged)]
    Leaf(Value),
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeclaredSchema {
    /// Only those that contain a struct.
    pub(crate) columns: BTreeMap<String, DeclaredType>,
    /// Whether a file may spell the name of a field in another case, as in Delta.
    pub(crate) ignores_case: bool,
    #[serde(skip)]
    other_columns: BTreeMap<String, DeclaredType>,
}

impl DeclaredSchema {
    pub fn new(columns: impl Iterator<Item = (String, DeclaredType)>, ignores_case: bool) -> Self {
        let (columns, other_columns) = columns.partition(|(_, it)| it.has_struct());
        Self { columns, ignores_case, other_columns }
    }

    /// Has only the columns that contain a struct, and none if format version 2 has synced `version`.
    pub fn from_version(version: &SourceVersion) -> Self {
        let text = version.fingerprint.lines().nth(1);
        text.and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default()
    }

    /// The columns without a struct. There are none if format version 3 or an earlier one has synced `version`.
    pub(crate) fn parse_other_columns(version: &SourceVersion) -> BTreeMap<String, DeclaredType> {
        let text = version.fingerprint.lines().nth(2);
        text.and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default()
    }

    /// The top-level columns of strings or of bytes. Parquet stores both alike, so a source may change one
    /// into the other without a rewrite.
    pub(crate) fn list_byte_types(version: &SourceVersion) -> BTreeMap<String, LeafType> {
        let select = |(name, declared_type)| match declared_type {
            DeclaredType::Leaf(it) if it == "string" => Some((name, LeafType::String)),
            DeclaredType::Leaf(it) if it == "binary" => Some((name, LeafType::Binary)),
            _ => None,
        };
        Self::parse_other_columns(version).into_iter().filter_map(select).collect()
    }

    pub fn extend_fingerprint(&self, fingerprint: String) -> String {
        format!("{fingerprint}\n{}\n{}", json!(self), json!(self.other_columns))
    }
}

impl DeclaredType {
    fn has_struct(&self) -> bool {
        match self {
            Self::Struct(_) => true,
            Self::List(element) => element.has_struct(),
            Self::Map(entry) => entry.iter().any(Self::has_struct),
            Self::Leaf(_) => false,
        }
    }

    /// Takes each leaf from `stored`, the type on which all files agree, if that has it. It is the more
    /// exact one, with its time zone. Returns `None` if a leaf has no description.
    pub(crate) fn merge_leaves(&self, stored: Option<&Self>) -> Option<Self> {
        Some(match (self, stored) {
            (Self::Leaf(_), Some(leaf @ Self::Leaf(_))) => leaf.clone(),
            (Self::Leaf(Value::Null), _) => return None,
            (Self::Leaf(_), _) => self.clone(),
            (Self::Struct(fields), Some(Self::Struct(stored))) => {
                let merge_field = |(name, field): &(String, Self)| {
                    let stored = stored.iter().find(|it| it.0 == *name).map(|it| &it.1);
                    Some((name.clone(), field.merge_leaves(stored)?))
                };
                Self::Struct(fields.iter().map(merge_field).collect::<Option<_>>()?)
            }
            (Self::List(element), Some(Self::List(stored))) => {
                Self::List(element.merge_leaves(Some(stored))?.into())
            }
            (Self::Map(entry), Some(Self::Map(stored))) => {
                let [key, value] =
                    [0, 1].map(|index| entry[index].merge_leaves(Some(&stored[index])));
                Self::Map([key?, value?].into())
            }
            _ => self.merge_leaves(Some(self))?,
        })
    }

    /// Gives each struct in `node` the fields that this type has for it.
    pub(crate) fn project_node(&self, node: &mut Node, ignores_case: bool) {
        match (self, &mut node.shape) {
            (Self::List(declared), Shape::List(element)) => {
                declared.project_node(element, ignores_case)
            }
            (Self::Map(declared), Shape::Map(entry)) => {
                for (declared, node) in declared.iter().zip(entry.iter_mut()) {
                    declared.project_node(node, ignores_case);
                }
            }
            (Self::Struct(declared), Shape::Struct(stored)) => {
                let mut fields = Vec::with_capacity(declared.len());
                for (name, field_type) in declared {
                    let index = stored.iter().position(|(other, _)| {
                        other == name || (ignores_case && other.eq_ignore_ascii_case(name))
                    });
                    let mut field = match index {
                        Some(index) => stored.remove(index).1,
                        None => Node {
                            levels: node.levels,
                            leaves: 0..0,
                            shape: Shape::Leaf(LeafType::Null),
                            extension: None,
                        },
                    };
                    field_type.project_node(&mut field, ignores_case);
                    fields.push((name.clone(), field));
                }
                let dropped_fields = stored.drain(..).map(|(_, field)| field).collect();
                node.shape = Shape::ProjectedStruct { fields, dropped_fields };
            }
            _ => {}
        }
    }
}
