//! Hashes the vectors and the other columns of single rows, which tell rows with one id apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::FutureExt;
use serde_json::value::RawValue;
use vlake_api::{ColumnValues, MAX_COLUMN_COUNT};
use vlake_catalog::{DataFile, Snapshot};
use vlake_core::{Deadline, Error, ErrorKind, Priority, Result};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::Writer;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
use crate::schema::encode_json_string;
use crate::{ColumnBudgets, ColumnRead, Reader};

/// The hash of each of a row's values, by the name of its column.
pub(super) type Fingerprint = BTreeMap<Arc<str>, ValueHash>;

#[derive(Clone, Copy)]
pub(super) struct ValueHash {
    pub exact: u64,
    /// With null for each NaN, as pandas writes it.
    pub normalized: u64,
}

impl ValueHash {
    fn from_bytes(bytes: &[u8]) -> Self {
        let hash = xxh3_64(bytes);
        Self { exact: hash, normalized: hash }
    }

    fn from_json(text: &str) -> Self {
        let hash = Self::from_bytes(text.as_bytes());
        match text.contains(NAN_TEXT) {
            true => Self { normalized: xxh3_64(replace_nan(text).as_bytes()), ..hash },
            false => hash,
        }
    }
}

const NAN_TEXT: &str = "\"NaN\"";

/// Returns the canonical `text` of a value with null for each NaN.
fn replace_nan(text: &str) -> String {
    if let Ok(items) = serde_json::from_str::<Vec<&RawValue>>(text) {
        let items = Vec::from_iter(items.iter().map(|item| replace_nan(item.get())));
        return format!("[{}]", items.join(","));
    }
    if let Ok(fields) = serde_json::from_str::<BTreeMap<String, &RawValue>>(text) {
        let fields = (fields.into_iter().map(|(name, value)| (name, replace_nan(value.get()))))
            .filter(|(_, value)| value != "null")
            .map(|(name, value)| format!("{}:{value}", serde_json::Value::from(name)));
        return format!("{{{}}}", Vec::from_iter(fields).join(","));
    }
    if text == NAN_TEXT { "null" } else { text }.to_owned()
}

/// Combines the hashes of the columns in `names`. A column that the row's file lacks is null.
pub(super) fn combine_hashes(
    fingerprint: &Fingerprint,
    names: &BTreeSet<Arc<str>>,
    select_hash: fn(ValueHash) -> u64,
) -> u64 {
    let (null_hash, mut hasher) = (ValueHash::from_bytes(b"null"), Xxh3::new());
    for name in names {
        hasher.update(&select_hash(*fingerprint.get(name).unwrap_or(&null_hash)).to_le_bytes());
    }
    hasher.digest()
}

#[derive(Clone, Copy)]
pub(super) enum Compared {
    Vector,
    OtherColumns,
}

impl Compared {
    /// Vectors draw on the node's budget, and columns on one of their own.
    pub fn get_concurrent_file_count(self) -> usize {
        match self {
            Self::Vector => MIN_CONCURRENT_FILE_COUNT,
            Self::OtherColumns => 1,
        }
    }
}

const VECTOR_READ_ROW_COUNT: usize = 256;
const FIRST_COLUMN_READ_ROW_COUNT: usize = 256;
/// The memory of a row in a read of columns, beside twice its text.
const COLUMN_ROW_OVERHEAD_BYTES: usize = 128;
/// The values of one read may take one part in this many of the memory for writes.
const MEMORY_DIVISOR: usize = 8;

impl Writer {
    /// `rows` are in ascending order.
    pub(super) async fn read_fingerprints(
        &self,
        head: &Snapshot,
        file: &DataFile,
        rows: &[u32],
        compared: Compared,
    ) -> Result<Vec<Fingerprint>> {
        let mut fingerprints = vec![Fingerprint::new(); rows.len()];
        if let Compared::OtherColumns = compared {
            let budgets = self.create_column_budgets();
            for names in self.list_other_columns(head, file).await?.chunks(MAX_COLUMN_COUNT) {
                let parts = self
                    .hash_columns(head, file, rows, names, &budgets, compute_fingerprint)
                    .await?;
                fingerprints
                    .iter_mut()
                    .zip(parts)
                    .for_each(|(all, mut part)| all.append(&mut part));
            }
            return Ok(fingerprints);
        }
        let (reader, name) =
            (self.create_reader(head), Arc::<str>::from(&*head.get_settings().vector_column));
        for start in (0..rows.len()).step_by(VECTOR_READ_ROW_COUNT) {
            let rows = &rows[start..rows.len().min(start + VECTOR_READ_ROW_COUNT)];
            let size_bytes = Reader::estimate_vector_read_memory_bytes(file, rows);
            let _buffers = self.memory_budget.reserve(size_bytes).await;
            let vectors = reader.read_vectors(file, rows).await?;
            for (fingerprint, vector) in fingerprints[start..].iter_mut().zip(vectors) {
                fingerprint
                    .insert(name.clone(), ValueHash::from_bytes(bytemuck::cast_slice(&vector)));
            }
        }
        Ok(fingerprints)
    }

    /// The columns of `file` without its vector.
    pub(super) async fn list_other_columns(
        &self,
        head: &Snapshot,
        file: &DataFile,
    ) -> Result<Vec<String>> {
        let columns = self.create_reader(head).list_columns(file).await?;
        let names = columns.iter().map(|column| column.name.to_string());
        Ok(names.filter(|name| *name != head.get_settings().vector_column).collect())
    }

    /// Concurrent reads of one call share them.
    pub(super) fn create_column_budgets(&self) -> ColumnBudgets {
        let capacity_bytes = self.memory_budget.get_capacity_bytes();
        ColumnBudgets::new(capacity_bytes / MEMORY_DIVISOR, capacity_bytes)
    }

    /// One hash of the columns in `names` for each of `rows`. A column that `file` lacks is null, and so is NaN.
    pub(super) async fn hash_rows(
        &self,
        head: &Snapshot,
        file: &DataFile,
        rows: &[u32],
        names: &[String],
        budgets: &ColumnBudgets,
    ) -> Result<Vec<u64>> {
        let mut hashes = vec![0; rows.len()];
        for names in names.chunks(MAX_COLUMN_COUNT) {
            let parts =
                self.hash_columns(head, file, rows, names, budgets, hash_normalized_row).await?;
            for (hash, part) in hashes.iter_mut().zip(parts) {
                *hash = xxh3_64(bytemuck::bytes_of(&[*hash, part]));
            }
        }
        Ok(hashes)
    }

    /// Reads as many of `rows` at a time as fit in `budgets`.
    async fn hash_columns<T: Send + 'static>(
        &self,
        head: &Snapshot,
        file: &DataFile,
        rows: &[u32],
        names: &[String],
        budgets: &ColumnBudgets,
        hash_row: fn(&ColumnValues, &[Arc<str>]) -> Result<T>,
    ) -> Result<Vec<T>> {
        let row_size_bytes = file.size_bytes.div_ceil(file.row_count.max(1).into()) as usize;
        let size_bytes = budgets.results.get_capacity_bytes();
        let mut read_row_count =
            (size_bytes / row_size_bytes).clamp(1, FIRST_COLUMN_READ_ROW_COUNT);
        let mut max_row_count = rows.len();
        let mut outputs = Vec::with_capacity(rows.len());
        while outputs.len() < rows.len() {
            let rows = &rows[outputs.len()..rows.len().min(outputs.len() + read_row_count)];
            let values = match self.read_canonical_values(head, file, rows, names, budgets).await {
                // Compressed values are larger than the file suggests.
                Err(error) if error.kind() == ErrorKind::TooLarge && rows.len() > 1 => {
                    (read_row_count, max_row_count) = (rows.len() / 2, rows.len() / 2);
                    continue;
                }
                values => values?,
            };
            // Each read decodes its pages and their dictionaries again, so the next one fills the budget.
            let text_bytes: usize = values.iter().map(|row| row.get_text().len()).sum();
            let row_memory_bytes = 2 * text_bytes / rows.len() + COLUMN_ROW_OVERHEAD_BYTES;
            read_row_count = (size_bytes / row_memory_bytes).clamp(1, max_row_count);
            let names = Vec::from_iter(names.iter().map(|name| Arc::<str>::from(&**name)));
            let hash_values = move || -> Result<Vec<T>> {
                values.iter().map(|row| hash_row(row, &names)).collect()
            };
            outputs.extend(
                self.environment.get_compute().run(Priority::Background, hash_values).await?,
            );
        }
        Ok(outputs)
    }

    async fn read_canonical_values(
        &self,
        head: &Snapshot,
        file: &DataFile,
        rows: &[u32],
        names: &[String],
        budgets: &ColumnBudgets,
    ) -> Result<Vec<ColumnValues>> {
        let (reader, size_bytes) = (self.create_reader(head), budgets.results.get_capacity_bytes());
        let mut read =
            ColumnRead::from_names(head, names, budgets.clone(), size_bytes).into_canonical();
        let reserve_buffers = |size_bytes| self.memory_budget.reserve(size_bytes).map(Ok);
        loop {
            match reader.read_columns(file, rows, &read, reserve_buffers).await {
                Ok(rows) => return Ok(rows),
                Err(error) => read = read.restart(error, Deadline::NONE).await?,
            }
        }
    }
}

/// As text, because a parsed number may be rounded.
fn split_values(row: &ColumnValues) -> Result<BTreeMap<String, &RawValue>> {
    serde_json::from_str(row.get_text())
        .map_err(|error| Error::internal("column values are not JSON").with_source(error))
}

fn compute_fingerprint(row: &ColumnValues, names: &[Arc<str>]) -> Result<Fingerprint> {
    let values = split_values(row)?;
    let hash_value = |name: &Arc<str>| (name.clone(), ValueHash::from_json(values[&**name].get()));
    Ok(names.iter().map(hash_value).collect())
}

/// The hash of the text that `row` would have with null for each NaN.
fn hash_normalized_row(row: &ColumnValues, names: &[Arc<str>]) -> Result<u64> {
    if !row.get_text().contains(NAN_TEXT) {
        return Ok(xxh3_64(row.get_text().as_bytes()));
    }
    let values = split_values(row)?;
    let members = names.iter().map(|name| {
        let text = values[&**name].get();
        let text = if text.contains(NAN_TEXT) { &replace_nan(text) } else { text };
        format!("{}:{text}", encode_json_string(name))
    });
    Ok(xxh3_64(format!("{{{}}}", Vec::from_iter(members).join(",")).as_bytes()))
}
