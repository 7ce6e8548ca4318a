//! Describes the types of columns in JSON, so that a client can restore them from the JSON of their
//! values. docs/api.md specifies the descriptions.

use parquet::basic::{ConvertedType, Type as PhysicalType};
use parquet::schema::types::SchemaDescriptor;
use serde_json::{Value, json};
use vlake_catalog::{ArrowType, Extensions, PartitionValue};
use vlake_filter::AttributeType;

use super::convert::find_natural_type;
use crate::schema::{Extension, LeafType, Node, Shape, TimeUnit};

/// Keeps the catalog's summary of the columns small.
const MAX_DESCRIPTION_SIZE_BYTES: usize = 4 << 10;

pub(crate) fn describe_column(node: &Node, descriptor: &SchemaDescriptor) -> ArrowType {
    encode_description(describe_node(node, descriptor, true))
}

/// The type for the catalog. No purge can erase the log, so that gets no opaque parameters.
pub(crate) fn summarize_type(
    node: &Node,
    descriptor: &SchemaDescriptor,
) -> (ArrowType, Extensions) {
    let includes_extensions = node.find_extension(Extension::has_opaque_parameters).is_none();
    let arrow_type = encode_description(describe_node(node, descriptor, includes_extensions));
    let extensions = match arrow_type {
        _ if !node.has_extension() || find_natural_type(node).is_none() => Extensions::None,
        ArrowType::Described(_) if includes_extensions => Extensions::Described,
        _ => Extensions::Undescribed,
    };
    (arrow_type, extensions)
}

fn encode_description(description: Option<Value>) -> ArrowType {
    let text = description.map(|description| description.to_string());
    let text = text.filter(|text| text.len() <= MAX_DESCRIPTION_SIZE_BYTES);
    text.map_or(ArrowType::Unknown, |text| ArrowType::Described(text.into()))
}

/// The type that holds all values of an attribute.
pub(crate) fn describe_attribute(value_type: AttributeType, time_zone: Option<&str>) -> Value {
    match value_type {
        AttributeType::Boolean => json!("bool"),
        AttributeType::Integer => json!("int64"),
        AttributeType::Float32 | AttributeType::Float64 => json!("float64"),
        AttributeType::Date => json!("date32"),
        AttributeType::Timestamp => json!({"timestamp": "us", "zone": time_zone}),
        AttributeType::String => json!("string"),
        AttributeType::StringList => json!({"list": "string"}),
        AttributeType::IntegerList => json!({"list": "int64"}),
    }
}

/// `None` if [`describe_attribute`] gives the type.
pub(super) fn describe_partition_value(value: &PartitionValue) -> Option<ArrowType> {
    let description = match value {
        PartitionValue::Int8(_) => json!("int8"),
        PartitionValue::Int16(_) => json!("int16"),
        PartitionValue::Int32(_) => json!("int32"),
        PartitionValue::Float32(_) => json!("float32"),
        PartitionValue::Decimal(_, precision, scale) => json!({"decimal": [precision, scale]}),
        PartitionValue::Binary(_) => json!("binary"),
        PartitionValue::Time(_) => json!({"time": "us"}),
        PartitionValue::TimestampNanos(_, is_utc) => {
            json!({"timestamp": "ns", "zone": is_utc.then_some("UTC")})
        }
        _ => return None,
    };
    Some(ArrowType::Described(description.to_string().into()))
}

/// Arrow libraries call the offset of UTC by that name.
pub(super) fn name_zone(leaf_type: LeafType) -> Option<String> {
    let LeafType::Timestamp { zone: Some(zone), .. } = leaf_type else { return None };
    Some(zone.to_string().replace("+00:00", "UTC"))
}

fn describe_node(
    node: &Node,
    descriptor: &SchemaDescriptor,
    includes_extensions: bool,
) -> Option<Value> {
    let storage = describe_storage(node, descriptor, includes_extensions)?;
    let extension = node.extension.as_deref().filter(|_| includes_extensions);
    let Some(Extension { name, metadata, list_size }) = extension else {
        return Some(storage);
    };
    Some(
        json!({"extension": name, "metadata": metadata, "storage": storage, "list_size": list_size}),
    )
}

fn describe_storage(
    node: &Node,
    descriptor: &SchemaDescriptor,
    includes_extensions: bool,
) -> Option<Value> {
    let describe = |node| describe_node(node, descriptor, includes_extensions);
    let leaf_type = match &node.shape {
        Shape::Leaf(leaf_type) => *leaf_type,
        Shape::List(element) => return Some(json!({"list": describe(element)?})),
        Shape::Struct(fields) | Shape::ProjectedStruct { fields, .. } => {
            let fields = fields.iter().map(|(name, field)| Some(json!([name, describe(field)?])));
            return Some(json!({"struct": fields.collect::<Option<Vec<_>>>()?}));
        }
        Shape::Map(entry) => {
            return Some(json!({"map": [describe(&entry[0])?, describe(&entry[1])?]}));
        }
        Shape::Variant(..) => return None,
    };
    let column = descriptor.column(node.leaves.start);
    Some(match leaf_type {
        LeafType::Null => json!("null"),
        LeafType::Boolean => json!("bool"),
        LeafType::Integer { is_signed } => {
            let bit_count = match (column.converted_type(), column.physical_type()) {
                (ConvertedType::INT_8 | ConvertedType::UINT_8, _) => 8,
                (ConvertedType::INT_16 | ConvertedType::UINT_16, _) => 16,
                (_, PhysicalType::INT32) => 32,
                (_, PhysicalType::INT64) => 64,
                _ => return None,
            };
            json!(format!("{}int{bit_count}", if is_signed { "" } else { "u" }))
        }
        LeafType::Float16 => json!("float16"),
        LeafType::Float32 => json!("float32"),
        LeafType::Float64 => json!("float64"),
        LeafType::Decimal { scale, .. } => json!({"decimal": [column.type_precision(), scale]}),
        LeafType::String | LeafType::Partition { .. } | LeafType::Uuid => json!("string"),
        LeafType::Binary => json!("binary"),
        LeafType::Date => json!("date32"),
        LeafType::Time(unit) => json!({"time": unit.get_name()}),
        LeafType::Duration(unit) => json!({"duration": unit.get_name()}),
        LeafType::Timestamp { unit, .. } => {
            // Spark writes INT96, in microseconds and beyond the range of 64-bit nanoseconds.
            let is_int96 = column.physical_type() == PhysicalType::INT96;
            let unit = if is_int96 { TimeUnit::MICROSECOND } else { unit };
            json!({"timestamp": unit.get_name(), "zone": name_zone(leaf_type)})
        }
        LeafType::Json | LeafType::Interval | LeafType::PlainBytes => return None,
    })
}
