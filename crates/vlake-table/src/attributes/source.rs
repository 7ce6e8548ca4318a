//! Where a file has the values of an attribute.

use vlake_core::{Error, Result};
use vlake_filter::{Attribute, AttributeType, List, Value};

use super::constant::Constant;
use super::convert::{convert_value, find_natural_type};
use crate::read::LeafDecoder;
use crate::schema::{FileSchema, Leaf, LeafType, RangeIndex, Shape};

#[derive(Clone)]
pub(crate) struct AttributeSource {
    value_type: AttributeType,
    origin: Origin,
}

#[derive(Clone)]
enum Origin {
    Leaf {
        index: usize,
        leaf: Leaf,
        /// The definition level of an empty list, if the column is a list.
        empty_list_level: Option<u8>,
    },
    Index(RangeIndex),
    Constant(Constant),
}

impl AttributeSource {
    /// Returns `None` if all values of the file are null.
    pub fn find(
        schema: &FileSchema,
        constants: &[(String, Option<Constant>)],
        attribute: &Attribute,
    ) -> Option<Self> {
        let value_type = attribute.value_type?;
        let origin = if let Some(node) = schema.find_column(&attribute.name) {
            let is_list = !matches!(node.shape, Shape::Leaf(_));
            if is_list {
                find_natural_type(node)?;
            }
            let (index, empty_list_level) =
                (node.leaves.start, is_list.then_some(node.levels.definition));
            Origin::Leaf { index, leaf: schema.leaves[index], empty_list_level }
        } else if let Some(index) = schema.find_range_index(&attribute.name) {
            Origin::Index(index.clone())
        } else {
            Origin::Constant(
                constants.iter().find(|(name, _)| **name == *attribute.name)?.1.clone()?,
            )
        };
        Some(Self { value_type, origin })
    }

    /// The leaf that [`Self::visit_values`] needs, as one whose values are kept in PLAIN form.
    pub fn get_leaf(&self) -> Option<(usize, Leaf)> {
        let Origin::Leaf { index, leaf, .. } = self.origin else { return None };
        Some((index, Leaf { leaf_type: LeafType::PlainBytes, ..leaf }))
    }

    /// Calls `visit` with the value at each position of `decoder`, which has finished.
    pub fn visit_values(
        &self,
        decoder: &LeafDecoder,
        mut visit: impl FnMut(Value<'_>),
    ) -> Result<()> {
        let value_type = self.value_type;
        let create_error = || Error::corrupt(format!("a value does not convert to {value_type}"));
        let (index, leaf, empty_list_level) = match &self.origin {
            Origin::Leaf { index, leaf, empty_list_level } => (index, leaf, empty_list_level),
            Origin::Index(index) => {
                let get_value = |&position| index.get_value(u64::from(position)).into();
                decoder.positions.iter().for_each(|it| visit(Value::Number(get_value(it))));
                return Ok(());
            }
            Origin::Constant(constant) => {
                let mut buffer = Vec::new();
                let value = constant.convert(value_type, &mut buffer).ok_or_else(create_error)?;
                decoder.positions.iter().for_each(|_| visit(value));
                return Ok(());
            }
        };
        let (mut buffer, mut elements) = (Vec::new(), Vec::new());
        let element_type = match value_type {
            AttributeType::IntegerList => AttributeType::Integer,
            _ => AttributeType::String,
        };
        let mut entries = decoder.leaves[index].iterate_entries().peekable();
        while let Some((entry, plain)) = entries.next() {
            // A file of format version 1 may have a string above the size limit.
            let is_string = matches!(leaf.leaf_type, LeafType::String);
            let mut convert = |definition, plain, target, visit: &mut dyn FnMut(Value<'_>)| {
                let value = match target {
                    _ if definition < leaf.levels.definition => Some(Value::Null),
                    AttributeType::String if is_string => {
                        str::from_utf8(plain).ok().map(Value::String)
                    }
                    _ => convert_value(leaf.leaf_type, plain, target, &mut buffer),
                };
                value.map(visit).ok_or_else(create_error)
            };
            let Some(empty_list_level) = *empty_list_level else {
                convert(entry.definition, plain, value_type, &mut visit)?;
                continue;
            };
            elements.clear();
            let later_entries = std::iter::from_fn(|| entries.next_if(|(it, _)| it.repetition > 0));
            for (element, plain) in std::iter::once((entry, plain)).chain(later_entries) {
                if element.definition > empty_list_level {
                    convert(element.definition, plain, element_type, &mut |value| match value {
                        Value::String(text) => List::encode_element(Some(text), &mut elements),
                        Value::Number(number) => {
                            List::encode_element(Some(&number.to_string()), &mut elements)
                        }
                        _ => List::encode_element(None, &mut elements),
                    })?;
                }
            }
            let is_null = entry.definition < empty_list_level;
            visit(if is_null { Value::Null } else { Value::List(List::from_encoded(&elements)) });
        }
        Ok(())
    }
}
