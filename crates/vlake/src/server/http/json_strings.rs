//! Bounds the strings of a JSON body before it is parsed. The parser's error for a string of the wrong
//! type quotes all of it, and takes up to 20 times its size.

use std::ops::RangeInclusive;

use vlake_core::{Error, Result};

/// Twice the longest filter.
pub const MAX_STRING_SIZE_BYTES: usize = 512 << 10;

/// The field of a call's body whose strings the parser never quotes, and the number of objects and arrays
/// around them. Their handlers have limits of their own.
const UNBOUNDED_FIELDS: [(&str, &[u8], RangeInclusive<usize>); 3] = [
    ("search", b"cursor", 1..=1),
    ("update", b"values", 2..=usize::MAX),
    ("update", b"rows", 3..=usize::MAX),
];

/// An escape counts as one byte. `call` is the path after the table's name.
pub fn check_string_sizes(content: &[u8], call: &str) -> Result<()> {
    let mut bytes = content.iter();
    let (mut depth, mut last_string, mut field) = (0usize, &content[..0], None);
    while let Some(byte) = bytes.next() {
        match byte {
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth = depth.saturating_sub(1),
            b':' if depth == 1 => field = Some(last_string),
            b',' if depth == 1 => field = None,
            b'"' => {
                let start = content.len() - bytes.len();
                let size_bytes = skip_string(&mut bytes);
                last_string = &content[start..start.max(content.len() - bytes.len() - 1)];
                let is_unbounded = |(name, key, depths): &(&str, &[u8], RangeInclusive<usize>)| {
                    *name == call && field == Some(*key) && depths.contains(&depth)
                };
                if size_bytes > MAX_STRING_SIZE_BYTES && !UNBOUNDED_FIELDS.iter().any(is_unbounded)
                {
                    return Err(Error::invalid_argument(format!(
                        "invalid JSON body: the string at byte {} has {size_bytes} bytes, more than \
                         any field or filter allows",
                        start - 1
                    )));
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// Advances `bytes` past the closing quote, and returns the size of the string.
fn skip_string(bytes: &mut std::slice::Iter<'_, u8>) -> usize {
    let mut size_bytes = 0;
    while let Some(byte) = bytes.next().filter(|byte| **byte != b'"') {
        if *byte == b'\\' && bytes.next() == Some(&b'u') {
            bytes.nth(3);
        }
        size_bytes += 1;
    }
    size_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_string_above_the_limit_is_refused() {
        for character in ["a", r#"\""#, r"\\", r"\u0022"] {
            for (count, is_ok) in
                [(MAX_STRING_SIZE_BYTES, true), (MAX_STRING_SIZE_BYTES + 1, false)]
            {
                let (text, padding) = (character.repeat(count), " ".repeat(1 << 20));
                let body = format!(r#"{{"a\\":{padding}"{text}"}}"#);
                assert_eq!(check_string_sizes(body.as_bytes(), "").is_ok(), is_ok, "{character}");
            }
        }
    }

    #[test]
    fn only_a_cursor_and_the_values_of_an_update_may_be_longer() {
        for (call, template, is_ok) in [
            ("search", r#"{"k": 1, "cursor": "TEXT"}"#, true),
            ("search", r#"{"cursor": "", "k": "TEXT"}"#, false),
            ("search", r#"{"cursor": "", "TEXT": 1}"#, false),
            ("scan", r#"{"cursor": "TEXT"}"#, false),
            ("update", r#"{"rows": [{"id": 1, "tags": ["TEXT"]}]}"#, true),
            ("update", r#"{"values": {"text": "TEXT"}, "filter": "id = 1"}"#, true),
            ("update", r#"{"values": {"text": "}"}, "filter": "TEXT"}"#, false),
            ("update", r#"{"rows": "TEXT"}"#, false),
        ] {
            let body = template.replace("TEXT", &"a".repeat(MAX_STRING_SIZE_BYTES + 1));
            assert_eq!(check_string_sizes(body.as_bytes(), call).is_ok(), is_ok, "{template}");
        }
    }
}
