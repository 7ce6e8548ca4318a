//! Schemas and name mappings, as the Iceberg specification writes them in JSON.

use std::collections::HashMap;
use std::sync::Arc;

use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
#[serde(try_from = "TypeJson")]
pub(super) enum Type {
    Primitive(PrimitiveType),
    Struct(StructType),
    /// Its element.
    List(Arc<Field>),
    /// Its key and its value.
    Map([Arc<Field>; 2]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PrimitiveType {
    Boolean,
    Int,
    Long,
    Float,
    Double,
    Decimal {
        precision: u8,
        scale: u8,
    },
    Date,
    Time,
    Timestamp,
    Timestamptz,
    TimestampNs,
    TimestamptzNs,
    String,
    Uuid,
    /// Also `fixed[L]`.
    Binary,
    /// Such as `variant` or `geometry`. Only the data files give the type of its values.
    Other,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct Field {
    pub id: i32,
    pub name: String,
    #[serde(rename = "type")]
    pub field_type: Type,
    pub initial_default: Option<Value>,
}

#[derive(Deserialize)]
#[serde(from = "Vec<Field>")]
pub(super) struct StructType {
    pub fields: Vec<Arc<Field>>,
    indexes_by_id: HashMap<i32, usize>,
    indexes_by_name: HashMap<String, usize>,
}

#[derive(Deserialize)]
#[serde(from = "SchemaJson")]
pub(super) struct Schema {
    pub id: i32,
    pub columns: StructType,
    /// The fields of all levels.
    pub fields_by_id: HashMap<i32, Arc<Field>>,
    /// A nested field has a name such as `sizes.element.width`.
    pub ids_by_full_name: HashMap<String, i32>,
}

/// An entry of a name mapping, which gives field ids to the columns of files that have none.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct MappedField {
    pub field_id: Option<i32>,
    pub names: Vec<String>,
    pub fields: Option<Vec<Self>>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "an Iceberg type")]
enum TypeJson {
    Primitive(String),
    Nested(NestedTypeJson),
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase", rename_all_fields = "kebab-case")]
enum NestedTypeJson {
    Struct { fields: StructType },
    List { element_id: i32, element: Box<Type> },
    Map { key_id: i32, key: Box<Type>, value_id: i32, value: Box<Type> },
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct SchemaJson {
    /// Optional in format version 1.
    schema_id: Option<i32>,
    fields: StructType,
}

impl TryFrom<TypeJson> for Type {
    type Error = String;

    fn try_from(json: TypeJson) -> Result<Self, String> {
        let create_field = |id, name: &str, field_type| {
            Arc::new(Field { id, name: name.to_owned(), field_type, initial_default: None })
        };
        Ok(match json {
            TypeJson::Primitive(name) => Self::Primitive(
                parse_primitive_type(&name).ok_or_else(|| format!("type {name:?} is malformed"))?,
            ),
            TypeJson::Nested(NestedTypeJson::Struct { fields }) => Self::Struct(fields),
            TypeJson::Nested(NestedTypeJson::List { element_id, element }) => {
                Self::List(create_field(element_id, "element", *element))
            }
            TypeJson::Nested(NestedTypeJson::Map { key_id, key, value_id, value }) => Self::Map([
                create_field(key_id, "key", *key),
                create_field(value_id, "value", *value),
            ]),
        })
    }
}

impl Type {
    fn get_children(&self) -> &[Arc<Field>] {
        match self {
            Self::Primitive(_) => &[],
            Self::Struct(children) => &children.fields,
            Self::List(element) => std::slice::from_ref(element),
            Self::Map(entry) => entry,
        }
    }
}

fn parse_primitive_type(name: &str) -> Option<PrimitiveType> {
    if let Some(parameters) = name.strip_prefix("decimal") {
        let parameters = parameters.trim().strip_prefix('(')?.strip_suffix(')')?;
        let (precision, scale) = parameters.split_once(',')?;
        let (precision, scale) = (precision.trim().parse().ok()?, scale.trim().parse().ok()?);
        return Some(PrimitiveType::Decimal { precision, scale });
    }
    Some(match name {
        "boolean" => PrimitiveType::Boolean,
        "int" => PrimitiveType::Int,
        "long" => PrimitiveType::Long,
        "float" => PrimitiveType::Float,
        "double" => PrimitiveType::Double,
        "date" => PrimitiveType::Date,
        "time" => PrimitiveType::Time,
        "timestamp" => PrimitiveType::Timestamp,
        "timestamptz" => PrimitiveType::Timestamptz,
        "timestamp_ns" => PrimitiveType::TimestampNs,
        "timestamptz_ns" => PrimitiveType::TimestamptzNs,
        "string" => PrimitiveType::String,
        "uuid" => PrimitiveType::Uuid,
        _ if name == "binary" || name.starts_with("fixed") => PrimitiveType::Binary,
        _ => PrimitiveType::Other,
    })
}

impl From<Vec<Field>> for StructType {
    fn from(fields: Vec<Field>) -> Self {
        Self {
            indexes_by_id: fields.iter().map(|field| field.id).zip(0..).collect(),
            indexes_by_name: fields.iter().map(|field| field.name.clone()).zip(0..).collect(),
            fields: fields.into_iter().map(Arc::new).collect(),
        }
    }
}

impl StructType {
    pub fn find_field(&self, id: i32) -> Option<&Field> {
        self.indexes_by_id.get(&id).map(|index| &*self.fields[*index])
    }

    pub fn has_field(&self, name: &str) -> bool {
        self.indexes_by_name.contains_key(name)
    }
}

impl From<SchemaJson> for Schema {
    fn from(SchemaJson { schema_id, fields: columns }: SchemaJson) -> Self {
        let (mut fields_by_id, mut ids_by_full_name) = (HashMap::new(), HashMap::new());
        let mut unvisited = Vec::from_iter(columns.fields.iter().map(|it| (it.name.clone(), it)));
        while let Some((full_name, field)) = unvisited.pop() {
            let children = field.field_type.get_children().iter();
            unvisited.extend(children.map(|child| (format!("{full_name}.{}", child.name), child)));
            fields_by_id.insert(field.id, field.clone());
            ids_by_full_name.insert(full_name, field.id);
        }
        Self { id: schema_id.unwrap_or(0), columns, fields_by_id, ids_by_full_name }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn parameters_of_a_type_may_have_spaces() {
        let decimal = Some(PrimitiveType::Decimal { precision: 9, scale: 2 });
        let names = ["decimal(9,2)", "decimal( 9, 2 )", "decimal(9)", "fixed[16]", "geometry(x)"];
        let expected =
            [decimal, decimal, None, Some(PrimitiveType::Binary), Some(PrimitiveType::Other)];
        assert_eq!(names.map(parse_primitive_type), expected);
    }

    #[test]
    fn nested_fields_are_found_by_id_and_by_full_name() {
        let width =
            json!({"type": "struct", "fields": [{"id": 5, "name": "width", "type": "int"}]});
        let list = json!({"type": "list", "element-id": 4, "element": width});
        let map =
            json!({"type": "map", "key-id": 2, "key": "string", "value-id": 3, "value": list});
        let json = json!({"fields": [{"id": 1, "name": "sizes", "type": map}]});
        let schema: Schema = serde_json::from_value(json).unwrap();
        assert_eq!(schema.ids_by_full_name["sizes.value.element.width"], 5);
        assert_eq!(schema.fields_by_id[&2].name, "key");
        assert!(schema.columns.has_field("sizes") && schema.columns.find_field(5).is_none());
    }
}
