//! Parses the JSON text of single values. Each function returns `None` unless its result is exactly that value.

use std::borrow::Cow;

use arrow_buffer::i256;
use arrow_schema::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION};

use crate::ids::format_uuid;

/// Integers up to this magnitude are exact in a float64.
pub(crate) const MAX_EXACT_INTEGER: u64 = 1 << f64::MANTISSA_DIGITS;

pub(super) fn parse_string(text: &str) -> Option<Cow<'_, str>> {
    // Only a string without escapes can be borrowed.
    let borrowed = serde_json::from_str(text).map(Cow::Borrowed);
    borrowed.or_else(|_| serde_json::from_str(text).map(Cow::Owned)).ok()
}

pub(super) fn is_integer_literal(text: &str) -> bool {
    is_digits(text.strip_prefix('-').unwrap_or(text))
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Also takes a whole float such as `2.0`, unless that may be the rounded form of another integer.
pub(super) fn parse_integer<T: TryFrom<i128>>(text: &str) -> Option<T> {
    let integer = match is_integer_literal(text) {
        true => text.parse().ok()?,
        false => (parse_decimal(text, 0)?.to_i128())
            .filter(|integer| integer.unsigned_abs() < MAX_EXACT_INTEGER.into())?,
    };
    integer.try_into().ok()
}

/// A number with a fraction or an exponent stands for its nearest float64, as in a JSON append.
pub(super) fn parse_float(text: &str) -> Option<f64> {
    match text {
        r#""Infinity""# => Some(f64::INFINITY),
        r#""-Infinity""# => Some(f64::NEG_INFINITY),
        _ if is_integer_literal(text) => {
            let integer = text.parse::<i64>().ok()?;
            (integer.unsigned_abs() <= MAX_EXACT_INTEGER).then_some(integer as f64)
        }
        _ => text.parse().ok().filter(|value: &f64| value.is_finite()),
    }
}

/// The number in the JSON string of a decimal, if it equals the shortest digits of a float64.
pub(super) fn unquote_float(text: &str) -> Option<&str> {
    let (digits, scale) = (unquote_decimal(text)?, DECIMAL128_MAX_PRECISION.into());
    let float_digits = digits.parse::<f64>().ok()?.to_string();
    (parse_decimal(digits, scale)? == parse_decimal(&float_digits, scale)?).then_some(digits)
}

/// The JSON string of a decimal has no escapes.
pub(super) fn unquote_decimal(text: &str) -> Option<&str> {
    text.strip_prefix('"')?.strip_suffix('"')
}

/// Returns the decimal number `text`, which has no quotation marks, times 10 to the power of `scale`.
pub(crate) fn parse_decimal(text: &str, scale: i64) -> Option<i256> {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, "0"));
    if !is_integer_literal(whole) || !is_digits(fraction) {
        return None;
    }
    let digits = [whole.trim_start_matches('-'), fraction].concat();
    let leading_digits = digits.trim_end_matches('0');
    let zero_count = i64::from(exponent.parse::<i32>().ok()?) + scale - fraction.len() as i64
        + (digits.len() - leading_digits.len()) as i64;
    let magnitude = match leading_digits.trim_start_matches('0') {
        "" => i256::ZERO,
        digits if digits.len() as i64 + zero_count > DECIMAL256_MAX_PRECISION.into() => {
            return None;
        }
        digits if digits.len() > DECIMAL256_MAX_PRECISION.into() => return None,
        digits => i256::from_string(digits)?
            .checked_mul(i256::from_i128(10).checked_pow(zero_count.try_into().ok()?)?)?,
    };
    Some(if whole.starts_with('-') { magnitude.wrapping_neg() } else { magnitude })
}

/// `text` has no quotation marks.
pub(super) fn decode_hex(text: &str) -> Option<Vec<u8>> {
    let (pairs, []) = text.as_bytes().as_chunks::<2>() else { return None };
    let decode_digit = |digit: &u8| char::from(*digit).to_digit(16);
    pairs
        .iter()
        .map(|[high, low]| Some((decode_digit(high)? << 4 | decode_digit(low)?) as u8))
        .collect()
}

/// A filter compares a UUID as text, so only the form that a response has is one.
pub(super) fn decode_uuid(text: &str) -> Option<Vec<u8>> {
    let bytes = decode_hex(&text.replace('-', ""))?;
    (format_uuid(bytes[..].try_into().ok()?) == text).then_some(bytes)
}
