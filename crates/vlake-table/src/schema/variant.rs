//! The structure of a variant column.

use super::{Leaf, LeafType, Node, Shape};

/// A variant value, of which typed columns may hold any part (Parquet's VariantShredding.md).
#[derive(Clone)]
pub(crate) struct Shredded {
    /// What `typed` does not hold, in the binary encoding.
    pub remainder: Option<Node>,
    pub typed: Option<(Node, TypedValue)>,
}

#[derive(Clone)]
pub(crate) enum TypedValue {
    Scalar,
    Array(Box<Shredded>),
    Object(Vec<(String, Shredded)>),
}

/// Returns `None` unless `fields` are those of a variant, and otherwise marks its binary leaves.
pub(super) fn build_variant(fields: &[(String, Node)], leaves: &mut [Leaf]) -> Option<Shape> {
    let (_, metadata) = fields.iter().find(|(name, node)| name == "metadata" && is_binary(node))?;
    let mut binary_leaves = vec![metadata.leaves.start];
    let value =
        build_shredded(fields.iter().filter(|(name, _)| name != "metadata"), &mut binary_leaves)?;
    binary_leaves.into_iter().for_each(|index| leaves[index].leaf_type = LeafType::PlainBytes);
    Some(Shape::Variant(metadata.clone().into(), value.into()))
}

fn build_shredded<'a>(
    fields: impl Iterator<Item = &'a (String, Node)>,
    binary_leaves: &mut Vec<usize>,
) -> Option<Shredded> {
    let mut shredded = Shredded { remainder: None, typed: None };
    for (name, node) in fields {
        let mut build_group = |group: &Node| match &group.shape {
            Shape::Struct(fields) if !group.leaves.is_empty() => {
                build_shredded(fields.iter(), binary_leaves)
            }
            _ => None,
        };
        let typed_value = match (&**name, &node.shape) {
            ("value", _) if is_binary(node) && shredded.remainder.is_none() => {
                binary_leaves.push(node.leaves.start);
                shredded.remainder = Some(node.clone());
                continue;
            }
            ("typed_value", Shape::Leaf(_)) => TypedValue::Scalar,
            ("typed_value", Shape::List(element)) => {
                TypedValue::Array(build_group(element)?.into())
            }
            ("typed_value", Shape::Struct(fields)) => {
                let fields =
                    fields.iter().map(|(name, field)| Some((name.clone(), build_group(field)?)));
                TypedValue::Object(fields.collect::<Option<_>>()?)
            }
            _ => return None,
        };
        if shredded.typed.replace((node.clone(), typed_value)).is_some() {
            return None;
        }
    }
    Some(shredded)
}

fn is_binary(node: &Node) -> bool {
    matches!(node.shape, Shape::Leaf(LeafType::Binary))
}
