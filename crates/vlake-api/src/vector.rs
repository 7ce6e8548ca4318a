//! A vector in JSON: an array of numbers, or base64 of little-endian float32 values.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;
use vlake_core::MAX_DIMENSION;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Vector {
    pub values: Vec<f32>,
    pub encoding: VectorEncoding,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VectorEncoding {
    /// Half the size of `Numbers`, and much cheaper to write and parse.
    #[default]
    Base64,
    Numbers,
}

/// An array of numbers, or base64 of little-endian float32 values.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum EncodedVector<'a> {
    Numbers(&'a [f32]),
    Base64(String),
}

impl From<Vec<f32>> for Vector {
    fn from(values: Vec<f32>) -> Self {
        Self { values, encoding: VectorEncoding::default() }
    }
}

impl From<&[f32]> for Vector {
    fn from(values: &[f32]) -> Self {
        values.to_vec().into()
    }
}

impl Serialize for Vector {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match self.encoding {
            VectorEncoding::Numbers => EncodedVector::Numbers(&self.values),
            VectorEncoding::Base64 => {
                let bytes: Vec<_> = self.values.iter().map(|value| value.to_le_bytes()).collect();
                EncodedVector::Base64(base64_simd::STANDARD.encode_to_string(bytes.as_flattened()))
            }
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Vector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(VectorVisitor)
    }
}

struct VectorVisitor;

impl<'de> Visitor<'de> for VectorVisitor {
    type Value = Vector;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an array of numbers, or base64 of little-endian float32 values")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Vector, A::Error> {
        let mut values = Vec::with_capacity(1024);
        while let Some(value) = elements.next_element()? {
            values.push(value);
            check_length(values.len())?;
        }
        values.shrink_to_fit();
        Ok(Vector { values, encoding: VectorEncoding::Numbers })
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Vector, E> {
        check_length(text.len() / 4 * 3 / size_of::<f32>())?;
        let bytes = base64_simd::STANDARD.decode_to_vec(text).map_err(|_| {
            E::custom(format_args!("a string of {} bytes is not padded base64", text.len()))
        })?;
        let (chunks, []) = bytes.as_chunks() else {
            let size = bytes.len();
            return Err(E::custom(format_args!("base64 holds {size} bytes, not a multiple of 4")));
        };
        let values = chunks.iter().map(|chunk| f32::from_le_bytes(*chunk)).collect();
        Ok(Vector { values, encoding: VectorEncoding::Base64 })
    }
}

/// Ends the parsing of a vector that no table can take.
fn check_length<E: de::Error>(value_count: usize) -> Result<(), E> {
    if value_count > MAX_DIMENSION {
        return Err(E::custom(format_args!(
            "more values than the largest dimension, {MAX_DIMENSION}"
        )));
    }
    Ok(())
}
