//! Describes the types of an Iceberg schema as `column_types` does.

use serde_json::{Value, json};
use vlake_table::{DeclaredSchema, DeclaredType};

use super::escaped_names::list_escaped_names;
use super::schema::{PrimitiveType, StructType, Type};

/// A search may also name a column as its writer has escaped it.
pub(super) fn convert_schema(schema: &StructType) -> DeclaredSchema {
    let columns = schema.fields.iter().flat_map(|field| {
        let aliases = list_escaped_names(&field.name).filter(|it| !schema.has_field(it));
        aliases.chain([field.name.clone()]).map(|name| (name, convert_type(&field.field_type)))
    });
    DeclaredSchema::new(columns, false)
}

fn convert_type(value_type: &Type) -> DeclaredType {
    match value_type {
        Type::Struct(fields) => DeclaredType::Struct(
            fields
                .fields
                .iter()
                .map(|it| (it.name.clone(), convert_type(&it.field_type)))
                .collect(),
        ),
        Type::List(element) => DeclaredType::List(convert_type(&element.field_type).into()),
        Type::Map(entry) => {
            DeclaredType::Map(entry.each_ref().map(|it| convert_type(&it.field_type)).into())
        }
        Type::Primitive(primitive) => DeclaredType::Leaf(describe_primitive(primitive)),
    }
}

fn describe_primitive(primitive: &PrimitiveType) -> Value {
    match primitive {
        PrimitiveType::Boolean => json!("bool"),
        PrimitiveType::Int => json!("int32"),
        PrimitiveType::Long => json!("int64"),
        PrimitiveType::Float => json!("float32"),
        PrimitiveType::Double => json!("float64"),
        PrimitiveType::Decimal { precision, scale } => json!({"decimal": [precision, scale]}),
        PrimitiveType::Date => json!("date32"),
        PrimitiveType::Time => json!({"time": "us"}),
        PrimitiveType::Timestamp => json!({"timestamp": "us", "zone": null}),
        PrimitiveType::Timestamptz => json!({"timestamp": "us", "zone": "UTC"}),
        PrimitiveType::TimestampNs => json!({"timestamp": "ns", "zone": null}),
        PrimitiveType::TimestamptzNs => json!({"timestamp": "ns", "zone": "UTC"}),
        PrimitiveType::String | PrimitiveType::Uuid => json!("string"),
        PrimitiveType::Binary => json!("binary"),
        PrimitiveType::Other => Value::Null,
    }
}
