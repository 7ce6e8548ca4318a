//! The meaning of a leaf's values, and their JSON text.

use arrow_array::timezone::Tz;
use arrow_buffer::i256;
use half::f16;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit as ParquetUnit, Type as PhysicalType};
use parquet::schema::types::ColumnDescriptor;
use serde::Serialize;
use vlake_catalog::PartitionValue;
use vlake_core::{Error, Result};
use vlake_filter::NANOS_PER_DAY;

use super::temporal::{self, TimeUnit, get_utc_zone};
use crate::dataset::parse_partition_integer;
use crate::ids::format_uuid;
use crate::json_text::is_portable_json;

/// The JSON text of NaN where it must differ from null.
pub(crate) const NAN_TEXT: &str = r#""NaN""#;

const JULIAN_DAY_OF_1970: i128 = 2_440_588;
const MAX_DECIMAL_SIZE_BYTES: usize = size_of::<i256>();
/// No number, time or decimal has a longer text.
const MAX_SCALAR_TEXT_SIZE_BYTES: usize = 400;
const MAX_EXCERPT_SIZE_BYTES: usize = 40;

#[derive(Clone, Copy)]
pub(crate) enum LeafType {
    Boolean,
    /// Little-endian, of 4, 8 or 16 bytes.
    Integer {
        is_signed: bool,
    },
    Float16,
    Float32,
    Float64,
    Decimal {
        scale: u8,
        is_big_endian: bool,
    },
    String,
    /// The text of a Hive partition, which has the meaning that it has in a path. `is_text` is the table's
    /// `is_text_partition`.
    Partition {
        is_text: bool,
    },
    Json,
    Uuid,
    /// Also every type that this release does not know.
    Binary,
    Date,
    Time(TimeUnit),
    /// An INT96 value has its own unit.
    Timestamp {
        unit: TimeUnit,
        zone: Option<Tz>,
    },
    Duration(TimeUnit),
    Interval,
    /// The type of a column without values.
    Null,
    /// Written as it is, without JSON text: a part of a variant, or a value that is converted later.
    PlainBytes,
}

impl LeafType {
    /// `hint` is the leaf's type in the file's Arrow schema.
    pub(super) fn resolve(column: &ColumnDescriptor, hint: Option<Self>) -> Self {
        use PhysicalType::{BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY as FIXED, INT32, INT64, INT96};
        let (physical_type, length) = (column.physical_type(), column.type_length());
        let hinted_zone = match hint {
            Some(Self::Timestamp { zone, .. }) => zone,
            _ => None,
        };
        match (physical_type, Self::convert_annotation(column), hint) {
            (_, Some(Self::Null), _) => Self::Null,
            (PhysicalType::BOOLEAN, ..) => Self::Boolean,
            (PhysicalType::FLOAT, ..) => Self::Float32,
            (PhysicalType::DOUBLE, ..) => Self::Float64,
            (INT96, ..) => Self::Timestamp { unit: TimeUnit::NANOSECOND, zone: hinted_zone },
            (INT64, Some(Self::Timestamp { unit, zone }), _) => {
                Self::Timestamp { unit, zone: hinted_zone.or(zone) }
            }
            (
                INT32 | INT64,
                None | Some(Self::Integer { .. }),
                Some(hint @ (Self::Time(_) | Self::Timestamp { .. } | Self::Duration(_))),
            )
            | (BYTE_ARRAY, None, Some(hint @ Self::String))
            | (BYTE_ARRAY, Some(Self::String), Some(hint @ Self::Partition { .. })) => hint,
            // Polars writes 128-bit integers like this.
            (FIXED, None, Some(hint @ (Self::Integer { .. } | Self::Uuid))) if length == 16 => hint,
            // The library has checked the annotation against the physical type and its length.
            (_, Some(annotation), _) => annotation,
            (INT32 | INT64, None, _) => Self::Integer { is_signed: true },
            (BYTE_ARRAY | FIXED, None, _) => Self::Binary,
        }
    }

    fn convert_annotation(column: &ColumnDescriptor) -> Option<Self> {
        use ConvertedType::*;
        let convert_unit = |unit: &ParquetUnit| match unit {
            ParquetUnit::MILLIS => TimeUnit::MILLISECOND,
            ParquetUnit::MICROS => TimeUnit::MICROSECOND,
            ParquetUnit::NANOS => TimeUnit::NANOSECOND,
        };
        let create_instant = |unit| Self::Timestamp { unit, zone: Some(get_utc_zone()) };
        // The library derives the converted type from the logical type.
        Some(match (column.logical_type_ref(), column.converted_type()) {
            (Some(LogicalType::Unknown), _) => Self::Null,
            (Some(LogicalType::Uuid), _) => Self::Uuid,
            (Some(LogicalType::Float16), _) => Self::Float16,
            (Some(LogicalType::Time(time)), _) => Self::Time(convert_unit(&time.unit)),
            (Some(LogicalType::Timestamp(time)), _) => Self::Timestamp {
                unit: convert_unit(&time.unit),
                zone: time.is_adjusted_to_u_t_c.then(get_utc_zone),
            },
            (_, UTF8 | ENUM) => Self::String,
            (_, JSON) => Self::Json,
            (_, DATE) => Self::Date,
            (_, INTERVAL) => Self::Interval,
            (_, TIME_MILLIS) => Self::Time(TimeUnit::MILLISECOND),
            (_, TIME_MICROS) => Self::Time(TimeUnit::MICROSECOND),
            (_, TIMESTAMP_MILLIS) => create_instant(TimeUnit::MILLISECOND),
            (_, TIMESTAMP_MICROS) => create_instant(TimeUnit::MICROSECOND),
            (_, INT_8 | INT_16 | INT_32 | INT_64) => Self::Integer { is_signed: true },
            (_, UINT_8 | UINT_16 | UINT_32 | UINT_64) => Self::Integer { is_signed: false },
            (_, DECIMAL) => Self::Decimal {
                scale: column.type_scale().try_into().ok()?,
                is_big_endian: !matches!(
                    column.physical_type(),
                    PhysicalType::INT32 | PhysicalType::INT64
                ),
            },
            _ => return None,
        })
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Boolean => "boolean",
            Self::Integer { .. } => "integer",
            Self::Float16 => "float16",
            Self::Float32 => "float",
            Self::Float64 => "double",
            Self::Decimal { .. } => "decimal",
            Self::String | Self::Partition { .. } => "string",
            Self::Json => "JSON",
            Self::Uuid => "UUID",
            Self::Binary | Self::PlainBytes => "binary",
            Self::Date => "date",
            Self::Time(_) => "time",
            Self::Timestamp { .. } => "timestamp",
            Self::Duration(_) => "duration",
            Self::Interval => "interval",
            Self::Null => "null",
        }
    }

    /// [`Self::write_json`] succeeds for every value that passes this check.
    #[inline]
    pub fn check_value(self, value: &[u8]) -> Result<()> {
        match self {
            Self::String | Self::Partition { .. } | Self::Json => decode_string(value).map(drop),
            Self::Decimal { .. } if value.len() > MAX_DECIMAL_SIZE_BYTES => {
                Err(Error::corrupt(format!(
                    "a decimal has {} bytes, and the limit is {MAX_DECIMAL_SIZE_BYTES}",
                    value.len()
                )))
            }
            _ => Ok(()),
        }
    }

    /// An upper bound on what [`Self::write_json`] appends.
    pub fn estimate_json_size_bytes(self, value: &[u8]) -> usize {
        let is_escaped = |byte: &&u8| matches!(byte, ..b' ' | b'"' | b'\\');
        match self {
            Self::String | Self::Partition { .. } | Self::Json => {
                2 + value.len() + 5 * value.iter().filter(is_escaped).count()
            }
            Self::PlainBytes => value.len(),
            Self::Binary => 2 + 2 * value.len(),
            _ => MAX_SCALAR_TEXT_SIZE_BYTES,
        }
    }

    /// Like [`Self::write_json`], but a number has the same text in every type that holds it exactly,
    /// an instant has no time zone, and NaN differs from null.
    pub fn write_canonical_json(self, value: &[u8], output: &mut Vec<u8>) -> Result<()> {
        let float = match self {
            Self::Float16 | Self::Float32 | Self::Float64 => {
                decode_float_leaf(self, value).expect("it is a float")
            }
            Self::Decimal { scale, is_big_endian } => {
                self.check_value(value)?;
                let text = format_decimal(value, scale.into(), is_big_endian);
                let trimmed_text = text.trim_end_matches('0').trim_end_matches('.');
                output.extend_from_slice(if scale > 0 { trimmed_text } else { &text }.as_bytes());
                return Ok(());
            }
            Self::Timestamp { unit, zone: Some(_) } => {
                let zone = Some(get_utc_zone());
                return Self::Timestamp { unit, zone }.write_json(value, output);
            }
            _ => return self.write_json(value, output),
        };
        if !float.is_finite() {
            return write_serialized(&float.to_string(), output);
        }
        // `Display` uses no exponent, and with a precision it writes every digit of an integer.
        let text = if float.fract() == 0.0 { format!("{float:.0}") } else { float.to_string() };
        output.extend_from_slice(text.as_bytes());
        Ok(())
    }

    /// `value` is PLAIN, without a length prefix.
    pub fn write_json(self, value: &[u8], output: &mut Vec<u8>) -> Result<()> {
        let decode_integer = |bytes: &[u8]| i128::from_le_bytes(extend_integer(bytes, true));
        let decode_nanos = |unit: TimeUnit| decode_integer(value) * unit.0;
        let text = match self {
            Self::PlainBytes => {
                output.extend_from_slice(value);
                return Ok(());
            }
            Self::Null => return write_serialized(&(), output),
            Self::Boolean => return write_serialized(&(value != [0]), output),
            Self::Integer { is_signed: true } => {
                return write_serialized(&decode_integer(value), output);
            }
            Self::Integer { is_signed: false } => {
                return write_serialized(
                    &u128::from_le_bytes(extend_integer(value, false)),
                    output,
                );
            }
            Self::Float16 => {
                return write_float(
                    f16::from_le_bytes(extend_integer(value, false)).to_f32(),
                    output,
                );
            }
            Self::Float32 => {
                return write_float(f32::from_le_bytes(extend_integer(value, false)), output);
            }
            Self::Float64 => {
                return write_float(f64::from_le_bytes(extend_integer(value, false)), output);
            }
            Self::Json if is_portable_json(decode_string(value)?) => {
                // In JSON text a line break is whitespace, and a response is one line.
                output.extend(value.iter().map(|&byte| if byte < b' ' { b' ' } else { byte }));
                return Ok(());
            }
            Self::Partition { is_text: false }
                if parse_partition_integer(decode_string(value)?).is_some() =>
            {
                return Self::PlainBytes.write_json(value, output);
            }
            Self::String | Self::Partition { .. } | Self::Json => {
                return write_serialized(decode_string(value)?, output);
            }
            Self::Binary => {
                let encode_digit = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
                output.push(b'"');
                output
                    .extend(value.iter().flat_map(|byte| [byte >> 4, byte & 15].map(encode_digit)));
                output.push(b'"');
                return Ok(());
            }
            Self::Decimal { scale, is_big_endian } => {
                self.check_value(value)?;
                format_decimal(value, scale.into(), is_big_endian)
            }
            Self::Uuid => format_uuid(extend_integer(value, false)),
            Self::Date => temporal::format_date(decode_integer(value)),
            Self::Time(unit) => temporal::format_time(decode_nanos(unit)),
            Self::Duration(unit) => temporal::format_duration(decode_nanos(unit)),
            Self::Timestamp { zone, .. } => {
                temporal::format_timestamp(decode_number(self, value), zone)
            }
            Self::Interval => {
                let [months, days, milliseconds] =
                    bytemuck::cast(extend_integer::<12>(value, false));
                temporal::format_interval(months, days, milliseconds)
            }
        };
        write_serialized(&text, output)
    }
}

/// The type and the PLAIN value that a stored column would have. `None` for null.
pub(crate) fn encode_partition_leaf(value: &PartitionValue) -> Option<(LeafType, Vec<u8>)> {
    let encode_integer =
        |value: i64| (LeafType::Integer { is_signed: true }, value.to_le_bytes().into());
    let encode_timestamp = |value: i64, unit, is_utc: bool| {
        (LeafType::Timestamp { unit, zone: is_utc.then(get_utc_zone) }, value.to_le_bytes().into())
    };
    Some(match *value {
        PartitionValue::Null => return None,
        PartitionValue::Bool(value) => (LeafType::Boolean, vec![value.into()]),
        PartitionValue::Int8(value) => encode_integer(value.into()),
        PartitionValue::Int16(value) => encode_integer(value.into()),
        PartitionValue::Int32(value) => encode_integer(value.into()),
        PartitionValue::Int(value) => encode_integer(value),
        PartitionValue::Float32(value) => (LeafType::Float32, value.to_le_bytes().into()),
        PartitionValue::Float(value) => (LeafType::Float64, value.to_le_bytes().into()),
        PartitionValue::Decimal(value, _, scale) => {
            (LeafType::Decimal { scale, is_big_endian: false }, value.to_le_bytes().into())
        }
        PartitionValue::String(ref text) => (LeafType::String, text.clone().into()),
        PartitionValue::Binary(ref bytes) => (LeafType::Binary, bytes.clone()),
        PartitionValue::Date(day) => (LeafType::Date, day.to_le_bytes().into()),
        PartitionValue::Time(value) => {
            (LeafType::Time(TimeUnit::MICROSECOND), value.to_le_bytes().into())
        }
        PartitionValue::Timestamp(value, is_utc) => {
            encode_timestamp(value, TimeUnit::MICROSECOND, is_utc)
        }
        PartitionValue::TimestampNanos(value, is_utc) => {
            encode_timestamp(value, TimeUnit::NANOSECOND, is_utc)
        }
    })
}

/// The JSON text that a stored column of the same type would give.
pub(crate) fn encode_partition_value(value: PartitionValue) -> String {
    let (leaf_type, plain) = encode_partition_leaf(&value).unwrap_or((LeafType::Null, Vec::new()));
    let mut text = Vec::new();
    leaf_type.write_json(&plain, &mut text).expect("a partition value is valid");
    String::from_utf8(text).expect("JSON is UTF-8")
}

/// The value of an integer of at most 64 bits, the days of a date or the nanoseconds of a timestamp.
#[inline]
pub(crate) fn decode_number(leaf_type: LeafType, value: &[u8]) -> i128 {
    let decode = |bytes: &[u8], is_signed| i128::from_le_bytes(extend_integer(bytes, is_signed));
    match leaf_type {
        LeafType::Integer { is_signed } => decode(value, is_signed),
        LeafType::Timestamp { .. } if value.len() == 12 => {
            (decode(&value[8..], true) - JULIAN_DAY_OF_1970) * NANOS_PER_DAY
                + decode(&value[..8], true)
        }
        LeafType::Timestamp { unit, .. } => decode(value, true) * unit.0,
        _ => decode(value, true),
    }
}

/// Returns `None` unless `leaf_type` is a float.
#[inline]
pub(crate) fn decode_float_leaf(leaf_type: LeafType, value: &[u8]) -> Option<f64> {
    Some(match leaf_type {
        LeafType::Float16 => f16::from_le_bytes(extend_integer(value, false)).to_f64(),
        LeafType::Float32 => f32::from_le_bytes(extend_integer(value, false)).into(),
        LeafType::Float64 => f64::from_le_bytes(extend_integer(value, false)),
        _ => return None,
    })
}

pub(crate) fn encode_json_string(text: &str) -> String {
    serde_json::to_string(text).expect("a string serializes")
}

pub(crate) fn write_serialized(
    value: &(impl Serialize + ?Sized),
    output: &mut Vec<u8>,
) -> Result<()> {
    serde_json::to_writer(output, value)
        .map_err(|error| Error::internal("a value cannot be written as JSON").with_source(error))
}

/// JSON has no infinite number. NaN becomes null.
pub(crate) fn write_float(
    value: impl Serialize + Into<f64> + Copy,
    output: &mut Vec<u8>,
) -> Result<()> {
    match value.into() {
        f64::INFINITY => write_serialized("Infinity", output),
        f64::NEG_INFINITY => write_serialized("-Infinity", output),
        _ => write_serialized(&value, output),
    }
}

/// Widens a little-endian integer of at most `SIZE` bytes.
fn extend_integer<const SIZE: usize>(bytes: &[u8], is_signed: bool) -> [u8; SIZE] {
    let is_negative = is_signed && bytes.last().is_some_and(|&byte| byte >= 0x80);
    let mut extended = [if is_negative { 0xff } else { 0 }; SIZE];
    extended[..bytes.len()].copy_from_slice(bytes);
    extended
}

/// The text becomes a JSON string, because JSON parsers round a number to a float64.
fn format_decimal(value: &[u8], scale: usize, is_big_endian: bool) -> String {
    let mut bytes = value.to_vec();
    if is_big_endian {
        bytes.reverse();
    }
    let text = i256::from_le_bytes(extend_integer(&bytes, true)).to_string();
    let (sign, digits) = text.split_at(text.starts_with('-').into());
    let digits = format!("{digits:0>width$}", width = scale + 1);
    let (whole, fraction) = digits.split_at(digits.len() - scale);
    format!("{sign}{whole}{}{fraction}", if scale > 0 { "." } else { "" })
}

fn decode_string(value: &[u8]) -> Result<&str> {
    str::from_utf8(value).map_err(|error| {
        let start = error.valid_up_to().saturating_sub(MAX_EXCERPT_SIZE_BYTES / 2);
        let excerpt = &value[start..value.len().min(start + MAX_EXCERPT_SIZE_BYTES)];
        Error::corrupt(format!("a string is not valid UTF-8, at \"{}\"", excerpt.escape_ascii()))
    })
}
