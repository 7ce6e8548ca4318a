//! Parses a JSON array of numbers, eight digits at a time, to the same values as `serde_json`.

/// The powers of ten that an `f64` holds exactly.
const DIVISORS: [f64; 23] = [
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
    1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
];
const MULTIPLIERS: [u64; 9] =
    [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];
const EACH_BYTE: u64 = 0x0101_0101_0101_0101;

/// `text` follows the `[`. Returns the values and the text from the `]` on, or `None` unless the
/// array holds one or more numbers and nothing else.
pub fn parse_array(mut text: &[u8]) -> Option<(Vec<f32>, &[u8])> {
    let mut values = Vec::with_capacity(text.len() / 8);
    loop {
        text = text.strip_prefix(b" ").unwrap_or(text);
        let (value, remainder) = parse_decimal(text).or_else(|| parse_any_number(text))?;
        values.push(value);
        match remainder {
            [b',', remainder @ ..] => text = remainder,
            _ => return Some((values, remainder)),
        }
    }
}

/// Handles the usual form of a component, such as `-0.0123`, directly before a `,` or `]`.
fn parse_decimal(text: &[u8]) -> Option<(f32, &[u8])> {
    // Signs are random, so a branch on them would be mispredicted half of the time.
    let is_negative = text.first() == Some(&b'-');
    let [digit @ b'0'..=b'9', b'.', fraction @ ..] = &text[usize::from(is_negative)..] else {
        return None;
    };
    let (mut significand, mut fraction_length) = (u64::from(digit - b'0'), 0);
    // Constant steps let the CPU load the next digits before it has counted these.
    let mut digits = parse_digits(*fraction.first_chunk()?);
    while let (value, 8) = digits {
        significand = significand.checked_mul(MULTIPLIERS[8])?.checked_add(value)?;
        fraction_length += 8;
        digits = parse_digits(*fraction[fraction_length..].first_chunk()?);
    }
    let (value, digit_count) = digits;
    significand = significand.checked_mul(MULTIPLIERS[digit_count])?.checked_add(value)?;
    fraction_length += digit_count;
    let remainder = &fraction[fraction_length..];
    let magnitude = (significand as f64 / DIVISORS.get(fraction_length)?) as f32;
    let value = f32::from_bits(magnitude.to_bits() | u32::from(is_negative) << 31);
    (fraction_length > 0 && matches!(remainder[0], b',' | b']')).then_some((value, remainder))
}

/// Returns the value and the count of the leading digits.
fn parse_digits(text: [u8; 8]) -> (u64, usize) {
    let digits = u64::from_le_bytes(text) ^ (u64::from(b'0') * EACH_BYTE);
    // Sets the top bit of each byte above 9. A carry only reaches bytes after the first such one.
    let non_digits = (digits.wrapping_add(0x76 * EACH_BYTE) | digits) & (0x80 * EACH_BYTE);
    let digit_count = non_digits.trailing_zeros() / 8;
    let digits = digits.unbounded_shl(64 - 8 * digit_count);
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let quads = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    ((quads * 10_000 + (quads >> 32)) & 0xffff_ffff, digit_count as usize)
}

#[cold]
fn parse_any_number(text: &[u8]) -> Option<(f32, &[u8])> {
    let (number, remainder) = text.split_at(text.iter().position(|byte| b",]".contains(byte))?);
    Some((serde_json::from_slice(number).ok()?, remainder))
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_serde_json_on_valid_and_damaged_arrays() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let get_bits = |values: Vec<f32>| values.into_iter().map(f32::to_bits).collect::<Vec<_>>();
        let mut fast_count = 0;
        for _ in 0..100_000 {
            let mut format_number = || {
                let value = rng.random_range(-1.0..1.0) * 10f64.powi(rng.random_range(-6..3));
                format!("{value:.*}", rng.random_range(0..26))
            };
            let mut text = format!("{}, {},{}]", format_number(), format_number(), format_number())
                .into_bytes();
            if rng.random() {
                let index = rng.random_range(0..text.len() - 1);
                text[index] = *b"0.-+e, \n/:\xb0".choose(&mut rng).unwrap();
            }
            let expected = serde_json::from_slice(&[b"[", &text[..]].concat()).ok().map(get_bits);
            fast_count += usize::from(parse_decimal(&text).is_some());
            let actual = parse_array(&text).map(|(values, _)| get_bits(values));
            assert_eq!(actual, expected, "{}", text.escape_ascii());
        }
        assert!(fast_count > 40_000, "{fast_count}");
    }
}
