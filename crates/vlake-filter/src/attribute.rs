//! The types of attributes, and their values.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use chrono::format::{Parsed, StrftimeItems, parse};
use chrono::{NaiveDate, NaiveTime};
use serde::{Deserialize, Serialize};
use vlake_core::RowIdRef;

use crate::List;

pub const NANOS_PER_DAY: i128 = 86_400_000_000_000;

/// Never reused within a table, so stored values keep their meaning when its attributes change.
pub type AttributeId = u32;

/// Stands for the id column.
pub const ID_ATTRIBUTE: AttributeId = 0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribute {
    pub id: AttributeId,
    pub name: Arc<str>,
    /// `None` while all values are null. It never changes afterwards.
    pub value_type: Option<AttributeType>,
}

/// Each variant says what the [`Value::Number`] of a value is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttributeType {
    /// 0 or 1.
    Boolean,
    /// Itself. It has at most 64 bits, with or without a sign.
    Integer,
    /// As `Float64`, but a literal equals both itself and its nearest 32-bit value.
    Float32,
    /// [`encode_float`].
    Float64,
    /// Days since 1970.
    Date,
    /// Nanoseconds since 1970, in UTC if the column has a time zone.
    Timestamp,
    String,
    StringList,
    /// Each element of its [`Value::List`] is the decimal text of an `Integer`.
    IntegerList,
}

impl AttributeType {
    /// Each comes before those whose values convert to it.
    pub const ALL: [Self; 9] = {
        use AttributeType::*;
        [Float64, Float32, Integer, Timestamp, Date, String, StringList, IntegerList, Boolean]
    };

    pub fn is_float(self) -> bool {
        matches!(self, Self::Float32 | Self::Float64)
    }

    pub fn is_numeric(self) -> bool {
        self == Self::Integer || self.is_float()
    }

    pub fn is_list(self) -> bool {
        matches!(self, Self::StringList | Self::IntegerList)
    }

    pub fn is_temporal(self) -> bool {
        matches!(self, Self::Date | Self::Timestamp)
    }
}

impl fmt::Display for AttributeType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Boolean => "boolean",
            Self::Integer => "integer",
            Self::Float32 => "float32",
            Self::Float64 => "float64",
            Self::Date => "date",
            Self::Timestamp => "timestamp",
            Self::String => "string",
            Self::StringList => "string_list",
            Self::IntegerList => "integer_list",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TypeSet(u16);

impl TypeSet {
    pub const NONE: Self = Self(0);
    /// Only nulls convert to the first eight types, so that stored value stands for all later types too.
    pub const ALL: Self = Self(0xff);

    fn from_bits(bits: u16) -> Self {
        if bits & Self::ALL.0 == Self::ALL.0 { Self::ALL } else { Self(bits) }
    }

    fn get_bits(self) -> u16 {
        if self == Self::ALL { u16::MAX } else { self.0 }
    }

    pub fn contains(self, value_type: AttributeType) -> bool {
        self.get_bits() >> value_type as u8 & 1 == 1
    }

    pub fn unite(self, other: Self) -> Self {
        Self::from_bits(self.0 | other.0)
    }

    pub fn intersect(self, other: Self) -> Self {
        Self::from_bits(self.get_bits() & other.get_bits())
    }

    pub fn iterate_widest_first(self) -> impl Iterator<Item = AttributeType> {
        AttributeType::ALL.into_iter().filter(move |&value_type| self.contains(value_type))
    }
}

impl FromIterator<AttributeType> for TypeSet {
    fn from_iter<Types: IntoIterator<Item = AttributeType>>(types: Types) -> Self {
        Self::from_bits(types.into_iter().fold(0, |bits, value_type| bits | 1 << value_type as u8))
    }
}

/// The values of one attribute that are not null all have the same variant.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Value<'a> {
    #[default]
    Null,
    /// Its magnitude is below 2^126. See [`AttributeType`].
    Number(i128),
    String(&'a str),
    List(#[serde(borrow)] List<'a>),
}

impl<'a> Value<'a> {
    /// Returns `None` unless it can be a value of [`ID_ATTRIBUTE`].
    pub fn convert_to_id(self) -> Option<RowIdRef<'a>> {
        match self {
            Self::Number(number) => number.try_into().ok().map(RowIdRef::Int64),
            Self::String(text) => Some(RowIdRef::String(text)),
            Self::Null | Self::List(_) => None,
        }
    }
}

impl<'a> From<RowIdRef<'a>> for Value<'a> {
    fn from(id: RowIdRef<'a>) -> Self {
        match id {
            RowIdRef::Int64(value) => Self::Number(value.into()),
            RowIdRef::String(value) => Self::String(value),
        }
    }
}

/// Preserves the order, with NaN above infinity as in PostgreSQL and DuckDB. Both zeros give 0.
pub fn encode_float(value: f64) -> i128 {
    let magnitude = i128::from(if value.is_nan() { f64::NAN } else { value }.abs().to_bits());
    if value < 0.0 { -magnitude } else { magnitude }
}

pub fn decode_float(number: i128) -> f64 {
    let magnitude = f64::from_bits(number.unsigned_abs() as u64);
    if number < 0 { -magnitude } else { magnitude }
}

/// The encoded float32 that is nearest to the encoded float `number`, or `number` if that exceeds the range of
/// float32. It preserves the order.
pub fn round_to_float32(number: i128) -> i128 {
    let nearest = decode_float(number) as f32;
    if nearest.is_finite() { encode_float(nearest.into()) } else { number }
}

/// The encoded floats that [`round_to_float32`] maps to `rounded`.
pub(crate) fn find_rounded_range(rounded: i128) -> Range<i128> {
    let find_first_above = |limit: i128| {
        let (mut low, mut high) = (encode_float(f64::NEG_INFINITY), encode_float(f64::NAN) + 1);
        while low < high {
            let middle = low + (high - low) / 2;
            if round_to_float32(middle) > limit { high = middle } else { low = middle + 1 }
        }
        low
    };
    find_first_above(rounded.saturating_sub(1))..find_first_above(rounded)
}

/// Returns the nanoseconds since 1970 of an ISO 8601 date with an optional time and offset. A time
/// without an offset is in UTC.
pub fn parse_timestamp(text: &str) -> Option<i128> {
    parse_local_time(text).map(|(local_nanos, offset_nanos)| local_nanos - offset_nanos)
}

/// Like [`parse_timestamp`], but returns the time as it is written, and its offset from UTC.
pub(crate) fn parse_local_time(text: &str) -> Option<(i128, i128)> {
    let (date, remainder) = NaiveDate::parse_and_remainder(text, "%Y-%m-%d").ok()?;
    let (time, offset_text) = match remainder.strip_prefix(['T', ' ']) {
        None if remainder.is_empty() => (NaiveTime::MIN, ""),
        None => return None,
        Some(remainder) => ["%H:%M:%S%.f", "%H:%M"]
            .iter()
            .find_map(|format| NaiveTime::parse_and_remainder(remainder, format).ok())?,
    };
    let mut parsed = Parsed::new();
    if !offset_text.is_empty() {
        parse(&mut parsed, offset_text, StrftimeItems::new("%#z")).ok()?;
    }
    let instant = date.and_time(time).and_utc();
    let [nanos, offset_nanos] = [instant.timestamp(), parsed.offset().unwrap_or(0).into()]
        .map(|seconds| i128::from(seconds) * 1_000_000_000);
    Some((nanos + i128::from(instant.timestamp_subsec_nanos()), offset_nanos))
}
