//! A [`RowId`] in JSON is a bare integer or string. Use with `#[serde(with = "crate::id")]`.

use std::fmt;

use serde::de::{self, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;
use vlake_core::RowId;

/// How a response writes `int64` ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ToSchema)]
#[schema(rename_all = "lowercase")]
pub enum IdFormat {
    #[default]
    Number,
    /// Decimal strings, because JavaScript rounds numbers above 2^53.
    String,
}

impl IdFormat {
    pub fn format_ids<'a>(self, ids: impl IntoIterator<Item = &'a mut RowId>) {
        if self == Self::Number {
            return;
        }
        for id in ids {
            if let RowId::Int64(value) = id {
                *id = RowId::String(value.to_string().into());
            }
        }
    }
}

/// The id of a row, of the table's `id_type`. An `int64` id may also be a decimal string.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum Id<'a> {
    Int64(i64),
    String(&'a str),
}

impl<'a> From<&'a RowId> for Id<'a> {
    fn from(id: &'a RowId) -> Self {
        match id {
            RowId::Int64(value) => Self::Int64(*value),
            RowId::String(value) => Self::String(value),
        }
    }
}

pub fn serialize<S: Serializer>(id: &RowId, serializer: S) -> Result<S::Ok, S::Error> {
    Id::from(id).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<RowId, D::Error> {
    deserializer.deserialize_any(IdVisitor)
}

struct IdVisitor;

impl Visitor<'_> for IdVisitor {
    type Value = RowId;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a signed 64-bit integer or a string")
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<RowId, E> {
        Ok(RowId::Int64(value))
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<RowId, E> {
        let out_of_range = |_| E::invalid_value(Unexpected::Unsigned(value), &self);
        i64::try_from(value).map(RowId::Int64).map_err(out_of_range)
    }

    fn visit_str<E: de::Error>(self, value: &str) -> Result<RowId, E> {
        Ok(RowId::String(value.into()))
    }
}

/// The same for an id that may be absent.
pub mod optional {
    use super::*;

    pub fn serialize<S: Serializer>(id: &Option<RowId>, serializer: S) -> Result<S::Ok, S::Error> {
        id.as_ref().map(Id::from).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<RowId>, D::Error> {
        Ok(Option::<WrappedId>::deserialize(deserializer)?.map(|id| id.0))
    }
}

#[derive(Deserialize)]
struct WrappedId(#[serde(deserialize_with = "deserialize")] RowId);

/// The same for a list of ids.
pub mod list {
    use super::*;
    use crate::MAX_DELETE_ID_COUNT;
    use crate::list::deserialize_truncated;

    pub fn serialize<S: Serializer>(ids: &[RowId], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(ids.iter().map(Id::from))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<RowId>, D::Error> {
        let elements = deserialize_truncated::<MAX_DELETE_ID_COUNT, WrappedId, _>(deserializer)?;
        Ok(elements.into_iter().map(|element| element.0).collect())
    }
}

/// The same for a list that may be absent, but not null.
pub mod optional_list {
    use super::*;

    pub fn serialize<S: Serializer>(
        ids: &Option<Vec<RowId>>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        list::serialize(ids.as_deref().unwrap_or_default(), serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Vec<RowId>>, D::Error> {
        list::deserialize(deserializer).map(Some)
    }
}
