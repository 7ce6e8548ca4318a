//! JSON Lines input: one row on each line that is not blank.

use std::io::{BufRead, Cursor, Read};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::de::IgnoredAny;
use serde_json::Value;
use vlake_api::{MAX_BODY_SIZE_BYTES, RowFormat};
use vlake_catalog::Column;
use vlake_table::RowCounts;

use super::{Batch, Batches, Origin};

/// A batch is these two around its lines, which [`SEPARATOR`] joins.
const PREFIX: &[u8] = b"{\"rows\":[";
const SUFFIX: &[u8] = b"]}";
const SEPARATOR: &[u8] = b"\n,";
/// How much of an invalid line a message quotes.
const EXCERPT_SIZE_BYTES: usize = 20;

pub fn read_batches(text: impl BufRead + 'static, size_bytes: usize) -> Batches<'static> {
    let mut lines = Lines { text, line: Vec::new(), line_number: 0 };
    Box::new(std::iter::from_fn(move || read_batch(&mut lines, size_bytes).transpose()))
}

fn read_batch(lines: &mut Lines<impl BufRead>, size_bytes: usize) -> Result<Option<Batch>> {
    let mut content = PREFIX.to_vec();
    let mut line_numbers = Vec::new();
    while let Some((line_number, line)) = lines.read_next()? {
        if !line_numbers.is_empty() {
            content.extend_from_slice(SEPARATOR);
        }
        content.extend_from_slice(line);
        line_numbers.push(line_number);
        if content.len() >= size_bytes {
            break;
        }
    }
    if line_numbers.is_empty() {
        return Ok(None);
    }
    content.extend_from_slice(SUFFIX);
    let origin = Origin::Lines(line_numbers);
    Ok(Some(Batch { format: RowFormat::Json, content: content.into(), origin }))
}

/// Splits the batch `content` into batches of about `size_bytes`.
pub fn split_batch(content: &[u8], line_numbers: &[u64], size_bytes: usize) -> Result<Vec<Batch>> {
    let text = split_lines(content).collect::<Vec<_>>().join(&b'\n');
    let mut batches: Vec<Batch> =
        read_batches(Cursor::new(text), size_bytes).collect::<Result<_>>()?;
    for batch in &mut batches {
        if let Origin::Lines(numbers) = &mut batch.origin {
            numbers.iter_mut().for_each(|number| *number = line_numbers[*number as usize - 1]);
        }
    }
    Ok(batches)
}

/// The lines of the batch `content`.
fn split_lines(content: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lines = content[PREFIX.len()..content.len() - SUFFIX.len()].split(|byte| *byte == b'\n');
    // Each later line starts with the comma of its separator.
    lines.enumerate().map(|(index, line)| &line[index.min(1)..])
}

/// Validates a batch. If it is invalid, validates each line alone to name the first invalid one.
pub fn validate_lines(
    content: &Bytes,
    line_numbers: &[u64],
    validate_rows: impl Fn(Bytes) -> vlake_core::Result<(RowCounts, Vec<Column>)>,
) -> Result<(RowCounts, Vec<Column>)> {
    let result = validate_rows(content.clone());
    if result
        .as_ref()
        .is_ok_and(|(counts, _)| counts.accepted + counts.skipped == line_numbers.len() as u64)
    {
        return Ok(result?);
    }
    for (line, line_number) in split_lines(content).zip(line_numbers) {
        let result = parse_line::<IgnoredAny>(line, *line_number);
        if result.is_err() && *line_number == 1 && !matches!(line, [b'{' | b'[', ..]) {
            bail!(
                "line 1 is not a JSON object: save CSV or other text as JSON Lines or as Parquet"
            );
        }
        result?;
        ensure!(line.starts_with(b"{"), "line {line_number} is not a JSON object");
        validate_rows([PREFIX, line, SUFFIX].concat().into()).map_err(|error| {
            let message = error.to_string().replacen("row 0: ", "", 1);
            anyhow!("line {line_number}: {}", strip_position(&message))
        })?;
    }
    result.with_context(|| format!("the rows from line {}", line_numbers[0]))
}

pub fn read_vectors(text: impl BufRead, vector_column: &str) -> Result<Vec<Vec<f32>>> {
    let mut lines = Lines { text, line: Vec::new(), line_number: 0 };
    let mut vectors = Vec::new();
    while let Some((line_number, line)) = lines.read_next()? {
        let mut value: Value = parse_line(line, line_number)?;
        let vector = value.get_mut(vector_column).map(Value::take).unwrap_or(value);
        vectors.push(serde_json::from_value(vector).with_context(|| {
            format!(
                "line {line_number} is neither an array of numbers nor has one in {vector_column:?}"
            )
        })?);
    }
    Ok(vectors)
}

fn parse_line<T: serde::de::DeserializeOwned>(line: &[u8], line_number: u64) -> Result<T> {
    let text = str::from_utf8(line).with_context(|| format!("line {line_number} is not UTF-8"))?;
    serde_json::from_str(text).map_err(|error| {
        let (column, message) = (error.column(), error.to_string());
        let remainder = &text[text.floor_char_boundary(column.saturating_sub(1))..];
        let excerpt = &remainder[..remainder.floor_char_boundary(EXCERPT_SIZE_BYTES)];
        anyhow!(
            "line {line_number} is not one complete JSON value, as JSON Lines requires: {} at \
             column {column}, {excerpt:?}",
            strip_position(&message)
        )
    })
}

/// The JSON parser counts lines and columns in the text that it got, which is not the file.
fn strip_position(message: &str) -> &str {
    message.rsplit_once(" at line 1 column ").map_or(message, |(cause, _)| cause)
}

struct Lines<R> {
    text: R,
    line: Vec<u8>,
    line_number: u64,
}

impl<R: BufRead> Lines<R> {
    /// Returns the next line that is not blank, trimmed, with its number.
    fn read_next(&mut self) -> Result<Option<(u64, &[u8])>> {
        loop {
            self.line.clear();
            self.line_number += 1;
            let mut text = self.text.by_ref().take(MAX_BODY_SIZE_BYTES as u64);
            let size_bytes = text.read_until(b'\n', &mut self.line)?;
            ensure!(
                size_bytes < MAX_BODY_SIZE_BYTES,
                "line {} is longer than {MAX_BODY_SIZE_BYTES} bytes",
                self.line_number
            );
            if size_bytes == 0 {
                return Ok(None);
            }
            if !self.line.trim_ascii().is_empty() {
                return Ok(Some((self.line_number, self.line.trim_ascii())));
            }
        }
    }
}
