//! Describes the types of a Delta schema as `column_types` does.

use delta_kernel::schema::{DataType, PrimitiveType, StructType};
use serde_json::{Value, json};
use vlake_table::{DeclaredSchema, DeclaredType};

pub(super) fn convert_schema(schema: &StructType) -> DeclaredSchema {
    DeclaredSchema::new(convert_fields(schema), true)
}

fn convert_fields(fields: &StructType) -> impl Iterator<Item = (String, DeclaredType)> {
    fields.fields().map(|field| (field.name().clone(), convert_type(field.data_type())))
}

fn convert_type(data_type: &DataType) -> DeclaredType {
    match data_type {
        DataType::Struct(fields) => DeclaredType::Struct(convert_fields(fields).collect()),
        DataType::Array(array) => DeclaredType::List(convert_type(array.element_type()).into()),
        DataType::Map(map) => {
            DeclaredType::Map([map.key_type(), map.value_type()].map(convert_type).into())
        }
        DataType::Primitive(primitive) => DeclaredType::Leaf(describe_primitive(primitive)),
        _ => DeclaredType::Leaf(Value::Null),
    }
}

fn describe_primitive(primitive: &PrimitiveType) -> Value {
    match primitive {
        PrimitiveType::Void => json!("null"),
        PrimitiveType::Boolean => json!("bool"),
        PrimitiveType::Byte => json!("int8"),
        PrimitiveType::Short => json!("int16"),
        PrimitiveType::Integer => json!("int32"),
        PrimitiveType::Long => json!("int64"),
        PrimitiveType::Float => json!("float32"),
        PrimitiveType::Double => json!("float64"),
        PrimitiveType::Decimal(decimal) => {
            json!({"decimal": [decimal.precision(), decimal.scale()]})
        }
        PrimitiveType::Date => json!("date32"),
        PrimitiveType::Timestamp => json!({"timestamp": "us", "zone": "UTC"}),
        PrimitiveType::TimestampNtz => json!({"timestamp": "us", "zone": null}),
        PrimitiveType::String => json!("string"),
        PrimitiveType::Binary => json!("binary"),
        _ => Value::Null,
    }
}
