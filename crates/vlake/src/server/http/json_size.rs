//! Measures a JSON body before it is parsed: the memory of its parsed form, and its strings. The parser's
//! error for a string of the wrong type quotes all of it, and takes up to 20 times its size.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::ops::RangeInclusive;

use vlake_api::MAX_UPDATE_ROW_COUNT;
use vlake_core::{Error, Result};

/// Twice the longest filter.
const MAX_STRING_SIZE_BYTES: usize = 512 << 10;
/// An element of a list or a map, without its text. A deleted id is held as it was parsed, in its operation, and
/// encoded.
pub const ELEMENT_SIZE_BYTES: usize = 64;
/// A path of a registration, without its text: its parsed forms, and the record of its file.
const PATH_SIZE_BYTES: usize = 512;
/// A row of an update, without its text: its id, its values and its position.
const UPDATED_ROW_SIZE_BYTES: usize = 128;
/// The rows of an update that have one set of columns get their own data file. This is for its record, and for
/// the copies of that in the commit.
const COLUMN_SET_SIZE_BYTES: usize = 8 << 10;
/// The same for each column of such a set.
const COLUMN_SIZE_BYTES: usize = 256;

/// The field of a call's body whose strings the parser never quotes, and the number of objects and arrays
/// around them. Their handlers have limits of their own.
const UNBOUNDED_FIELDS: [(&str, &[u8], RangeInclusive<usize>); 3] = [
    ("search", b"cursor", 1..=1),
    ("update", b"values", 2..=usize::MAX),
    ("update", b"rows", 3..=usize::MAX),
];

/// What the memory of a parsed body follows from.
#[derive(Default)]
struct Counts {
    /// An escape counts as one byte.
    string_bytes: usize,
    /// Without the components of vectors.
    element_count: usize,
    component_count: usize,
    rows: UpdatedRows,
}

/// The objects in the `rows` of an update.
#[derive(Default)]
struct UpdatedRows {
    size_bytes: usize,
    row_count: usize,
    hasher: RandomState,
    column_set_hashes: HashSet<u64>,
    /// The sum of the hashes of the current row's names, which does not depend on their order.
    column_set_hash: u64,
    column_set_bytes: usize,
}

impl UpdatedRows {
    fn add_column(&mut self, name: &[u8]) {
        self.column_set_hash = self.column_set_hash.wrapping_add(self.hasher.hash_one(name));
        self.column_set_bytes += COLUMN_SIZE_BYTES + 4 * name.len();
    }

    fn finish_row(&mut self) {
        let hash = std::mem::take(&mut self.column_set_hash);
        let column_set_bytes = std::mem::take(&mut self.column_set_bytes);
        // The parser skips further rows.
        if self.row_count <= MAX_UPDATE_ROW_COUNT && self.column_set_hashes.insert(hash) {
            self.size_bytes += COLUMN_SET_SIZE_BYTES + column_set_bytes;
        }
    }
}

/// Returns the memory that the handler of `call`, which is the path after the table's name, holds for the parsed
/// form of `content`. Fails if a string is too long for its field.
pub fn estimate_parsed_bytes(content: &[u8], call: &str) -> Result<usize> {
    let Counts { string_bytes, element_count, component_count, rows } =
        count_values(content, call)?;
    let element_bytes = element_count * ELEMENT_SIZE_BYTES;
    Ok(match call {
        // Its values stay JSON text.
        "update" => {
            let row_count = rows.row_count.min(MAX_UPDATE_ROW_COUNT);
            content.len() + row_count * UPDATED_ROW_SIZE_BYTES + rows.size_bytes
        }
        "delete" => 3 * string_bytes + element_bytes,
        "files" => 4 * string_bytes + element_count * PATH_SIZE_BYTES,
        // The settings of a table are copied into an operation.
        "" => 2 * (string_bytes + element_bytes),
        _ => string_bytes + element_bytes + component_count * size_of::<f32>(),
    })
}

fn count_values(content: &[u8], call: &str) -> Result<Counts> {
    let (mut bytes, mut counts) = (content.iter(), Counts::default());
    let (mut depth, mut last_string, mut field) = (0usize, &content[..0], None);
    // The depth of the arrays whose elements are components, and that of the objects that are updated rows.
    let (mut vector_depth, mut row_depth) = (None, None);
    while let Some(byte) = bytes.next() {
        match byte {
            b'{' | b'[' => {
                depth += 1;
                counts.element_count += 1;
            }
            b'}' | b']' => {
                if row_depth == Some(depth) {
                    counts.rows.finish_row();
                }
                depth = depth.saturating_sub(1);
            }
            b':' if depth == 1 => {
                field = Some(last_string);
                (vector_depth, row_depth) = match last_string {
                    b"vector" => (Some(2), None),
                    b"vectors" => (Some(3), None),
                    b"values" | b"column_types" => (None, None),
                    // `rows` may be spelled with escapes.
                    _ => (None, (call == "update").then_some(3)),
                };
            }
            b':' if row_depth == Some(depth) => counts.rows.add_column(last_string),
            b',' if depth == 1 => field = None,
            b',' if vector_depth == Some(depth) => counts.component_count += 1,
            b',' if row_depth == Some(depth + 1) => counts.rows.row_count += 1,
            b',' => counts.element_count += 1,
            b'"' => {
                let start = content.len() - bytes.len();
                let size_bytes = skip_string(&mut bytes);
                counts.string_bytes += size_bytes;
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
    Ok(counts)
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
                assert_eq!(
                    estimate_parsed_bytes(body.as_bytes(), "").is_ok(),
                    is_ok,
                    "{character}"
                );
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
            assert_eq!(estimate_parsed_bytes(body.as_bytes(), call).is_ok(), is_ok, "{template}");
        }
    }
}
