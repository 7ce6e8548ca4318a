//! The partition columns of a file, each of which has one value in all its rows.

use std::collections::BTreeMap;

use vlake_catalog::PartitionValue;
use vlake_filter::{AttributeType, Value};

use super::convert::{
    convert_partition_text, convert_string, convert_value, find_leaf_attribute_type,
};
use crate::dataset::{Partition, parse_partition_integer, parse_partitions};
use crate::schema::{LeafType, encode_partition_leaf, encode_partition_value};

#[derive(Clone)]
pub(crate) enum Constant {
    /// The type that a lake table declares, and the PLAIN value.
    Typed(AttributeType, LeafType, Vec<u8>),
    /// The text of a Hive directory, and whether it is a canonical integer.
    Text(String, bool),
}

/// Each name with its value, which is `None` for null. `values` are the file's `partition_values`.
pub(crate) fn list_constants(
    path: &str,
    values: Option<&[(String, PartitionValue)]>,
) -> Vec<(String, Option<Constant>)> {
    let convert_partition = |partition: Partition| {
        let constant = partition.create_constant();
        (partition.name, constant)
    };
    match values {
        Some(values) => values.iter().map(|(name, it)| (name.clone(), Constant::new(it))).collect(),
        None => parse_partitions(path).into_iter().map(convert_partition).collect(),
    }
}

impl Partition {
    /// The type that an attribute infers from this value alone. `None` for null.
    pub fn find_natural_type(&self) -> Option<AttributeType> {
        Some(self.create_constant()?.find_natural_type())
    }

    fn create_constant(&self) -> Option<Constant> {
        Some(Constant::from_text(self.value.as_ref()?))
    }
}

/// A partition column that a client stores in the copy of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConstantColumn {
    pub(crate) name: String,
    pub(crate) value_type: AttributeType,
    pub(crate) text: Option<String>,
}

impl ConstantColumn {
    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub(crate) fn parse_number(&self) -> Option<i128> {
        match Constant::Text(self.text.clone()?, false).convert(self.value_type, &mut Vec::new())? {
            Value::Number(number) => Some(number),
            _ => None,
        }
    }
}

/// The Hive partition columns of each of `paths`. A column has one type in all files: that of its
/// attribute in `attribute_types`, or else the one that its values suggest, or else string.
pub fn create_constant_columns(
    paths: &[String],
    attribute_types: &BTreeMap<String, AttributeType>,
) -> Vec<Vec<ConstantColumn>> {
    let mut types = BTreeMap::new();
    for (name, constant) in paths.iter().flat_map(|path| list_constants(path, None)) {
        let Some(constant) = constant else { continue };
        let is_possible =
            |value_type: &AttributeType| constant.convert(*value_type, &mut Vec::new()).is_some();
        let declared_type = attribute_types.get(&name).copied().filter(is_possible);
        let value_type = declared_type.unwrap_or_else(|| constant.find_natural_type());
        let common_type = types.entry(name).or_insert(value_type);
        if *common_type != value_type {
            *common_type = AttributeType::String;
        }
    }
    let create_column = |Partition { name, value }| {
        let value_type = types.get(&name).copied().unwrap_or(AttributeType::Integer);
        ConstantColumn { name, value_type, text: value }
    };
    paths
        .iter()
        .map(|path| parse_partitions(path).into_iter().map(create_column).collect())
        .collect()
}

impl Constant {
    fn new(value: &PartitionValue) -> Option<Self> {
        let (leaf_type, plain) = encode_partition_leaf(value)?;
        Some(match find_leaf_attribute_type(leaf_type) {
            Some(value_type) => Self::Typed(value_type, leaf_type, plain),
            // As an attribute, a decimal, a binary value or a time is its text.
            None => {
                let text = encode_partition_value(value.clone());
                Self::Typed(AttributeType::String, LeafType::String, text.trim_matches('"').into())
            }
        })
    }

    pub(super) fn from_text(text: &str) -> Self {
        Self::Text(text.to_owned(), parse_partition_integer(text).is_some())
    }

    pub(super) fn find_natural_type(&self) -> AttributeType {
        match self {
            Self::Typed(value_type, ..) => *value_type,
            Self::Text(_, true) => AttributeType::Integer,
            Self::Text(text, _) if convert_string(text, AttributeType::Date).is_some() => {
                AttributeType::Date
            }
            Self::Text(..) => AttributeType::String,
        }
    }

    pub(super) fn convert<'a>(
        &'a self,
        target: AttributeType,
        buffer: &'a mut Vec<u8>,
    ) -> Option<Value<'a>> {
        match self {
            Self::Typed(_, leaf_type, plain) => convert_value(*leaf_type, plain, target, buffer),
            Self::Text(text, _) => convert_partition_text(text, target),
        }
    }

    pub(super) fn get_size_bytes(&self) -> usize {
        match self {
            Self::Typed(.., plain) => plain.len(),
            Self::Text(text, _) => text.len(),
        }
    }
}
