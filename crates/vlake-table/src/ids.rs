//! The ids of consecutive rows, without an allocation for each.

use serde::{Deserialize, Serialize};
use vlake_core::{Error, IdType, Result, RowId, RowIdRef};

use crate::page::{ByteReader, ValueType};

pub const MAX_ID_SIZE_BYTES: usize = 16 << 10;
pub(crate) const UUID_TEXT_SIZE_BYTES: usize = 36;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Ids {
    Int64(Vec<i64>),
    /// The concatenated ids, and the end of each.
    String {
        text: String,
        ends: Vec<usize>,
    },
}

impl Ids {
    pub fn new(id_type: IdType) -> Self {
        match id_type {
            IdType::Int64 => Self::Int64(Vec::new()),
            IdType::String => Self::String { text: String::new(), ends: Vec::new() },
        }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Int64(values) => values.len(),
            Self::String { ends, .. } => ends.len(),
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> RowIdRef<'_> {
        match self {
            Self::Int64(values) => RowIdRef::Int64(values[index]),
            Self::String { text, ends } => {
                let start = index.checked_sub(1).map_or(0, |previous| ends[previous]);
                RowIdRef::String(&text[start..ends[index]])
            }
        }
    }

    /// Whether [`Self::get`] is safe on a deserialized value.
    pub fn is_consistent(&self) -> bool {
        let Self::String { text, ends } = self else { return true };
        ends.is_sorted() && ends.iter().all(|&end| text.is_char_boundary(end))
    }

    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Int64(values) => size_of_val(values.as_slice()),
            Self::String { text, ends } => text.capacity() + ends.capacity() * size_of::<usize>(),
        }
    }

    /// Appends PLAIN values. After an error, the ids before the invalid one are appended.
    pub fn extend_from_plain(&mut self, value_type: ValueType, plain: &[u8]) -> Result<()> {
        let (words, long_words) = (plain.as_chunks().0.iter(), plain.as_chunks().0.iter());
        match (self, value_type) {
            (Self::Int64(values), ValueType::Int32) => {
                values.extend(words.map(|&word| i64::from(i32::from_le_bytes(word))));
            }
            (Self::Int64(values), ValueType::UInt32) => {
                values.extend(words.map(|&word| i64::from(u32::from_le_bytes(word))));
            }
            (Self::Int64(values), ValueType::Int64) => {
                values.extend(long_words.map(|&word| i64::from_le_bytes(word)));
            }
            (Self::Int64(values), ValueType::UInt64) => {
                for id in long_words.map(|&word| u64::from_le_bytes(word)) {
                    values.push(id.try_into().map_err(|_| {
                        Error::invalid_argument(format!("id {id} is above the int64 range"))
                    })?);
                }
            }
            (Self::String { text, ends }, ValueType::String) => {
                let mut reader = ByteReader(plain);
                while !reader.0.is_empty() {
                    let id = str::from_utf8(reader.read_length_prefixed()?)
                        .map_err(|_| Error::invalid_argument("id is not valid UTF-8"))?;
                    if id.len() > MAX_ID_SIZE_BYTES {
                        return Err(Error::invalid_argument(format!(
                            "id has {} bytes, and the limit is {MAX_ID_SIZE_BYTES}",
                            id.len()
                        )));
                    }
                    text.push_str(id);
                    ends.push(text.len());
                }
            }
            (Self::String { text, ends }, ValueType::Uuid) => {
                for &uuid in plain.as_chunks().0 {
                    text.push_str(&format_uuid(uuid));
                    ends.push(text.len());
                }
            }
            _ => return Err(Error::corrupt("id column does not have the table's id_type")),
        }
        Ok(())
    }
}

/// Gives `ids` the type `id_type`. An `int64` id may be a decimal string, because JavaScript rounds
/// numbers above 2^53. `parameter` is `ids` for a list, whose element the error then names.
pub fn convert_ids(id_type: IdType, ids: &mut [RowId], parameter: &str) -> Result<()> {
    let is_string = id_type == IdType::String;
    for (index, id) in ids.iter_mut().enumerate() {
        if let RowId::String(text) = id
            && !is_string
            && let Some(value) = parse_decimal_id(text)
        {
            *id = RowId::Int64(value);
        }
        if matches!(id, RowId::String(_)) != is_string {
            let name = if parameter == "ids" { format!("ids[{index}]") } else { parameter.into() };
            return Err(Error::invalid_argument(format!(
                "{name} is {}, but the table's id_type is {}",
                RowIdRef::from(&*id),
                if is_string { "string" } else { "int64" }
            )));
        }
    }
    Ok(())
}

/// Accepts only the canonical notation, so that `"007"` and `"7"` cannot name one row.
pub(crate) fn parse_decimal_id(text: &str) -> Option<i64> {
    text.parse::<i64>().ok().filter(|value| value.to_string() == text)
}

/// The lowercase form of RFC 9562.
pub(crate) fn format_uuid(uuid: [u8; 16]) -> String {
    let digits = format!("{:032x}", u128::from_be_bytes(uuid));
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-")
}
