//! The encoding of stored metadata: MessagePack, with the names of fields and variants.
//!
//! A type can gain a field with `#[serde(default)]`, or a variant, without a new format version, and
//! the order of its members has no effect. A reader refuses a name that it does not know, because
//! ignoring it could change an answer, or erase the field in the next checkpoint.
//!
//! The same types travel between nodes as postcard, so they must not use `skip_serializing_if`,
//! `flatten`, `tag` or `untagged`. MessagePack does not distinguish `Some(None)` from `None`, and the
//! check for unknown names requires that the keys of a map are strings or integers.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

pub fn serialize<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("stored types serialize to a vector")
}

/// The number of bytes before the first element of an array with `length` elements.
pub fn measure_array_header_bytes(length: usize) -> usize {
    // Each unit is one byte.
    serialize(&vec![(); length]).len() - length
}

/// `name` is the kind of object, for error messages. An unknown field or variant is `Internal` and not
/// `Corrupt`: a later release wrote the object, and it must not be repaired.
pub fn deserialize<T: DeserializeOwned>(name: &str, payload: &[u8]) -> Result<T> {
    deserialize_from(name, &mut rmp_serde::Deserializer::from_read_ref(payload))
}

/// As [`deserialize`], and advances `input` to the end of the value.
pub fn deserialize_prefix<T: DeserializeOwned>(name: &str, input: &mut &[u8]) -> Result<T> {
    deserialize_from(name, &mut rmp_serde::Deserializer::new(input))
}

fn deserialize_from<'de, T: DeserializeOwned>(
    name: &str,
    input: impl serde::Deserializer<'de, Error = rmp_serde::decode::Error>,
) -> Result<T> {
    let mut unknown_field = None;
    let result = serde_ignored::deserialize(input, |path| {
        unknown_field.get_or_insert_with(|| format!("unknown field `{path}`"));
    });
    let problem = match (result, unknown_field) {
        (Ok(value), None) => return Ok(value),
        (Ok(_), Some(problem)) => problem,
        // Serde reports this case only as text.
        (Err(rmp_serde::decode::Error::Syntax(text)), _) if text.starts_with("unknown variant") => {
            text.split(", expected").next().unwrap_or_default().to_owned()
        }
        (Err(error), _) => {
            return Err(Error::corrupt(format!("{name} is malformed")).with_source(error));
        }
    };
    Err(Error::internal(format!("{name} has the {problem}: a later release has written it")))
}

/// For `#[serde(with)]` on a bulk array, which is then one byte string of postcard. The type of its
/// elements has no tags, so it must never change.
pub mod packed {
    use bytes::Bytes;
    use serde::de::{DeserializeOwned, Error as _};
    use serde::ser::Error as _;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_bytes(&postcard::to_stdvec(value).map_err(S::Error::custom)?)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        input: D,
    ) -> Result<T, D::Error> {
        postcard::from_bytes(&Bytes::deserialize(input)?).map_err(D::Error::custom)
    }

    /// The same for an optional array.
    pub mod option {
        use super::*;

        #[derive(Serialize, Deserialize)]
        #[serde(
            transparent,
            bound(serialize = "T: Serialize", deserialize = "T: DeserializeOwned")
        )]
        struct Packed<T>(#[serde(with = "super")] T);

        pub fn serialize<T: Serialize, S: Serializer>(
            value: &Option<T>,
            output: S,
        ) -> Result<S::Ok, S::Error> {
            value.as_ref().map(Packed).serialize(output)
        }

        pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
            input: D,
        ) -> Result<Option<T>, D::Error> {
            Ok(Option::deserialize(input)?.map(|Packed(value)| value))
        }
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::ErrorKind;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Earlier {
        Append { first: u32, second: u32 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Later {
        Truncate,
        Append {
            second: u32,
            #[serde(default, with = "packed::option")]
            added: Option<Vec<u64>>,
            first: u32,
        },
    }

    #[test]
    fn later_reader_accepts_missing_and_reordered_members() {
        let payload = serialize(&Earlier::Append { first: 1, second: 2 });
        let expected = Later::Append { first: 1, second: 2, added: None };
        assert_eq!(deserialize::<Later>("example", &payload).unwrap(), expected);
    }

    #[test]
    fn earlier_reader_refuses_unknown_members_without_reporting_damage() {
        let append = Later::Append { first: 1, second: 2, added: Some(vec![7]) };
        for (value, name) in [(append, "added"), (Later::Truncate, "Truncate")] {
            let error = deserialize::<Vec<Earlier>>("example", &serialize(&[value])).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::Internal);
            assert!(error.to_string().contains(name), "{error}");
        }
    }

    #[test]
    fn packed_array_round_trips_in_objects_and_in_messages() {
        for added in [None, Some(vec![]), Some(vec![7, u64::MAX])] {
            let value = Later::Append { first: 1, second: 2, added };
            assert_eq!(deserialize::<Later>("example", &serialize(&value)).unwrap(), value);
            let message = postcard::to_stdvec(&value).unwrap();
            assert_eq!(postcard::from_bytes::<Later>(&message).unwrap(), value);
        }
    }
}
