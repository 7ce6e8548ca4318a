//! JSON Lines input: one row on each line that is not blank.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use serde::de::IgnoredAny;
use serde_json::Value;
use vlake_api::{MAX_BODY_SIZE_BYTES, RowFormat};

use super::{Batch, Batches, Origin};

/// A batch is these two around its lines, which [`SEPARATOR`] joins.
const PREFIX: &[u8] = b"{\"rows\":[";
const SUFFIX: &[u8] = b"]}";
const SEPARATOR: &[u8] = b"\n,";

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

/// Validates a batch. If it is invalid, validates each line alone to name the first invalid one.
pub fn validate_lines(
    content: &Bytes,
    line_numbers: &[u64],
    validate_rows: impl Fn(Bytes) -> vlake_core::Result<u64>,
) -> Result<u64> {
    let result = validate_rows(content.clone());
    if result.as_ref().is_ok_and(|row_count| *row_count == line_numbers.len() as u64) {
        return Ok(result?);
    }
    // With a comma first, each line starts as if a separator preceded it.
    let lines = [b",", &content[PREFIX.len()..content.len() - SUFFIX.len()]].concat();
    for (line, line_number) in lines.split(|byte| *byte == b'\n').zip(line_numbers) {
        let line = &line[1..];
        parse_line::<IgnoredAny>(line, *line_number)?;
        ensure!(line.starts_with(b"{"), "line {line_number} is not a JSON object");
        validate_rows([PREFIX, line, SUFFIX].concat().into()).map_err(|error| {
            anyhow!("line {line_number}: {}", error.to_string().replacen("row 0: ", "", 1))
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
            format!("line {line_number} is no array of numbers, and has none in {vector_column:?}")
        })?);
    }
    Ok(vectors)
}

fn parse_line<T: serde::de::DeserializeOwned>(line: &[u8], line_number: u64) -> Result<T> {
    let line = str::from_utf8(line).with_context(|| format!("line {line_number} is not UTF-8"))?;
    serde_json::from_str(line).map_err(|error| {
        let cause = error.to_string().replace(" line 1 column", " column");
        anyhow!("line {line_number} is not one complete JSON value: {cause}")
    })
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
