//! Hashes the vectors and the other columns of single rows, which tell rows with one id apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::value::RawValue;
use vlake_api::MAX_COLUMN_COUNT;
use vlake_catalog::{DataFile, Snapshot};
use vlake_core::{Deadline, Error, Result};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::Writer;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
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

const READ_ROW_COUNT: usize = 256;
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
        let (reader, mut fingerprints) =
            (self.create_reader(head), vec![Fingerprint::new(); rows.len()]);
        let (vector_column, columns) = (&head.get_settings().vector_column, head.get_columns());
        let mut names = Vec::new();
        if let Compared::OtherColumns = compared {
            names.extend(reader.list_columns(file).await?.iter().map(|it| it.name.to_string()));
            names.retain(|name| {
                name != vector_column && (columns.has_column(name) || !columns.is_complete())
            });
        }
        for (index, rows) in Vec::from_iter(rows.chunks(READ_ROW_COUNT)).into_iter().enumerate() {
            let fingerprints = &mut fingerprints[index * READ_ROW_COUNT..];
            if let Compared::Vector = compared {
                let size_bytes = Reader::estimate_vector_read_memory_bytes(file, rows);
                let _buffers = self.memory_budget.reserve(size_bytes).await;
                let (name, vectors) =
                    (Arc::<str>::from(&**vector_column), reader.read_vectors(file, rows).await?);
                for (fingerprint, vector) in fingerprints.iter_mut().zip(vectors) {
                    fingerprint
                        .insert(name.clone(), ValueHash::from_bytes(bytemuck::cast_slice(&vector)));
                }
            }
            for names in names.chunks(MAX_COLUMN_COUNT) {
                self.hash_columns(head, file, rows, names, fingerprints).await?;
            }
        }
        Ok(fingerprints)
    }

    async fn hash_columns(
        &self,
        head: &Snapshot,
        file: &DataFile,
        rows: &[u32],
        names: &[String],
        fingerprints: &mut [Fingerprint],
    ) -> Result<()> {
        let (reader, capacity_bytes) =
            (self.create_reader(head), self.memory_budget.get_capacity_bytes());
        let size_bytes = capacity_bytes / MEMORY_DIVISOR;
        let budgets = ColumnBudgets::new(size_bytes, capacity_bytes);
        let mut read = ColumnRead::new(head, names, budgets, size_bytes)?.into_canonical();
        let rows = loop {
            match reader.read_columns(file, rows, &read, |_| futures::future::ok(())).await {
                Ok(rows) => break rows,
                Err(error) => read = read.restart(error, Deadline::NONE).await?,
            }
        };
        let names = Vec::from_iter(names.iter().map(|name| Arc::<str>::from(&**name)));
        for (fingerprint, row) in fingerprints.iter_mut().zip(rows) {
            // As text, because a parsed number may be rounded.
            let values: BTreeMap<String, &RawValue> = serde_json::from_str(row.get_text())
                .map_err(|error| {
                    Error::internal("column values are not JSON").with_source(error)
                })?;
            let hash_value =
                |name: &Arc<str>| (name.clone(), ValueHash::from_json(values[&**name].get()));
            fingerprint.extend(names.iter().map(hash_value));
        }
        Ok(())
    }
}
