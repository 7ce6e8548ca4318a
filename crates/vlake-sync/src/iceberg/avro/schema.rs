//! The schema of an Avro file, as a tree of bounded depth.

use std::collections::HashMap;
use std::rc::Rc;

use serde_json::Value as Json;
use vlake_core::{Error, Result};

/// Iceberg's schemas have 7 levels.
const MAX_DEPTH: usize = 32;
/// Each name below a namespace has a copy of it.
const MAX_NAME_SIZE_BYTES: usize = 1024;

pub(super) enum Kind {
    Null,
    Boolean,
    Int,
    Long,
    Float,
    Double,
    Bytes,
    String,
    /// With a length, and either as text or as 16 bytes.
    Uuid,
    Fixed(usize),
    Enum,
    Array(Rc<Type>),
    Map(Rc<Type>),
    Union(Vec<Rc<Type>>),
    Record(Vec<(String, Rc<Type>)>),
}

pub(super) struct Type {
    pub kind: Kind,
    /// Includes the levels of the named types that it refers to.
    depth: usize,
}

/// By full name. A type gets its name when it is complete, so none can refer to itself.
type NamedTypes = HashMap<String, Rc<Type>>;

pub(super) fn parse_schema(text: &[u8]) -> Result<Rc<Type>> {
    // `serde_json` limits the depth of the text, and with it the recursion below.
    let json = serde_json::from_slice(text)
        .map_err(|error| Error::invalid_argument(format!("avro.schema is not JSON: {error}")))?;
    parse_type(&json, "", &mut NamedTypes::new())
}

fn parse_type(json: &Json, namespace: &str, names: &mut NamedTypes) -> Result<Rc<Type>> {
    if let Json::Array(variants) = json {
        let variants = variants.iter().map(|it| parse_type(it, namespace, names));
        return create_type(Kind::Union(variants.collect::<Result<_>>()?));
    }
    let type_name = match (json, &json["type"]) {
        (Json::String(name), _) | (_, Json::String(name)) => name.as_str(),
        (_, Json::Null) => return Err(create_member_error("type")),
        (_, inner) => return parse_type(inner, namespace, names),
    };
    let full_name = (json["name"].as_str())
        .map(|name| format_full_name(name, json["namespace"].as_str().unwrap_or(namespace)));
    if full_name.as_ref().is_some_and(|name| name.len() > MAX_NAME_SIZE_BYTES) {
        let message = format!("a type's name has more than {MAX_NAME_SIZE_BYTES} bytes");
        return Err(Error::invalid_argument(message));
    }
    let kind = match type_name {
        "null" => Kind::Null,
        "boolean" => Kind::Boolean,
        "int" => Kind::Int,
        "long" => Kind::Long,
        "float" => Kind::Float,
        "double" => Kind::Double,
        "string" | "bytes" if json["logicalType"] == "uuid" => Kind::Uuid,
        "bytes" => Kind::Bytes,
        "string" => Kind::String,
        "enum" => Kind::Enum,
        "fixed" => {
            Kind::Fixed(json["size"].as_u64().ok_or_else(|| create_member_error("size"))? as usize)
        }
        "array" => Kind::Array(parse_type(&json["items"], namespace, names)?),
        "map" => Kind::Map(parse_type(&json["values"], namespace, names)?),
        "record" => {
            let namespace = full_name.as_ref().and_then(|it| it.rsplit_once('.')).unzip().0;
            // Iceberg's writers keep the letters of a partition field's name that Avro does not allow.
            let parse_field = |field: &Json| {
                let name = field["name"].as_str().ok_or_else(|| create_member_error("name"))?;
                Ok((name.to_owned(), parse_type(&field["type"], namespace.unwrap_or(""), names)?))
            };
            let fields = json["fields"].as_array().ok_or_else(|| create_member_error("fields"))?;
            Kind::Record(fields.iter().map(parse_field).collect::<Result<_>>()?)
        }
        name => {
            let found = names.get(&format_full_name(name, namespace)).or_else(|| names.get(name));
            return found.cloned().ok_or_else(|| {
                Error::invalid_argument(format!("type {name:?} is undefined or recursive"))
            });
        }
    };
    let parsed = create_type(kind)?;
    if let Some(name) = full_name {
        names.insert(name, parsed.clone());
    }
    Ok(parsed)
}

fn create_type(kind: Kind) -> Result<Rc<Type>> {
    let inner_depth = match &kind {
        Kind::Array(inner) | Kind::Map(inner) => Some(inner.depth),
        Kind::Union(variants) => variants.iter().map(|it| it.depth).max(),
        Kind::Record(fields) => fields.iter().map(|(_, it)| it.depth).max(),
        _ => None,
    };
    let depth = inner_depth.unwrap_or(0) + 1;
    if depth > MAX_DEPTH {
        return Err(Error::invalid_argument(format!(
            "schema is nested more than {MAX_DEPTH} deep"
        )));
    }
    Ok(Rc::new(Type { kind, depth }))
}

fn format_full_name(name: &str, namespace: &str) -> String {
    match name.contains('.') || namespace.is_empty() {
        true => name.to_owned(),
        false => format!("{namespace}.{name}"),
    }
}

fn create_member_error(name: &str) -> Error {
    Error::invalid_argument(format!("a type of avro.schema lacks the member {name:?}"))
}
