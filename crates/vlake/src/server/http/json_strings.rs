//! Bounds the strings of a JSON body before it is parsed. The parser's error for a string of the wrong
//! type quotes all of it, and takes up to 20 times its size.

use vlake_core::{Error, Result};

/// Twice the longest valid string, which is a filter.
pub const MAX_STRING_SIZE_BYTES: usize = 512 << 10;

/// An escape counts as one byte.
pub fn check_string_sizes(content: &[u8]) -> Result<()> {
    let mut bytes = content.iter();
    while bytes.any(|byte| *byte == b'"') {
        let (offset, mut size_bytes) = (content.len() - bytes.len() - 1, 0);
        while let Some(byte) = bytes.next().filter(|byte| **byte != b'"') {
            if *byte == b'\\' && bytes.next() == Some(&b'u') {
                bytes.nth(3);
            }
            size_bytes += 1;
        }
        if size_bytes > MAX_STRING_SIZE_BYTES {
            return Err(Error::invalid_argument(format!(
                "invalid JSON body: the string at byte {offset} has {size_bytes} bytes, more than \
                 any field or filter allows"
            )));
        }
    }
    Ok(())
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
                assert_eq!(check_string_sizes(body.as_bytes()).is_ok(), is_ok, "{character}");
            }
        }
    }
}
