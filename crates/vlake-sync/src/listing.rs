//! One version of a lake table, in a form that does not depend on its format.

use std::collections::BTreeMap;
use std::fmt::Display;

use roaring::RoaringBitmap;
use serde::Serialize;
use vlake_catalog::SourceVersion;
use vlake_core::{Error, Result};
use vlake_table::{FieldNames, PartitionValue};
use xxhash_rust::xxh3::xxh3_64;

use crate::iceberg::ColumnNames;

/// The copies of a path that a sync holds at once: in the library, the listing and the commit.
const PATH_COPY_COUNT: usize = 4;

#[derive(Debug, Default)]
pub(crate) struct SourceFile {
    pub size_bytes: u64,
    /// What the format records about the file's addition. A path that is written again gets another.
    pub revision: i64,
    /// `None` until its footer has been read.
    pub field_names: Option<FieldNames>,
    pub partition_values: Vec<(String, PartitionValue)>,
    pub deleted_positions: RoaringBitmap,
    /// Whether a sync of format version 2 has registered it with `skip_null_vectors`, and skipped rows.
    pub skips_null_vectors: bool,
}

pub(crate) struct Listing {
    pub version: SourceVersion,
    /// As in [`vlake_catalog::SourceChange`].
    pub ancestor_ids: Vec<u64>,
    /// By absolute location, as the source writes it.
    pub files: BTreeMap<String, SourceFile>,
    /// With `Some`, `files` has only those that changed since the table's version, and these have left
    /// unless `files` has them. With `None`, it has all files of the version.
    pub removed_locations: Option<Vec<String>>,
    /// The number of files that the whole version lists, if its format tells.
    pub entry_count: Option<usize>,
    /// The names of the version's top-level columns.
    pub declared_columns: Vec<String>,
    /// For a format that identifies columns by number.
    pub column_names: Option<ColumnNames>,
}

/// A fingerprint is the source's unique id, and after it whatever its format needs to resume.
pub(crate) fn format_fingerprint(source_id: impl Display, state: impl Display) -> String {
    format!("{source_id}/{state}")
}

/// The source's id, and the state of its format. A [`vlake_table::DeclaredSchema`] may follow them.
pub(crate) fn split_fingerprint(version: &SourceVersion) -> (&str, &str) {
    version.fingerprint.lines().next().and_then(|line| line.rsplit_once('/')).unwrap_or_default()
}

/// Such hashes are stored, so the types of a `value` must not change.
pub(crate) fn compute_hash(value: &impl Serialize) -> u64 {
    xxh3_64(&postcard::to_stdvec(value).expect("the value serializes"))
}

impl SourceFile {
    /// The table's file at the same path stays only if it has this identity.
    pub fn compute_identity(&self, source_id: &str) -> u64 {
        compute_hash(&(source_id, self.revision, self.size_bytes, &self.partition_values))
    }

    /// Without the deleted positions.
    pub fn estimate_size_bytes(&self, location: &str) -> usize {
        let value_size_bytes = size_of::<(String, PartitionValue)>() + location.len();
        PATH_COPY_COUNT * (size_of::<Self>() + location.len())
            + self.partition_values.len() * value_size_bytes
    }

    pub fn delete_position(&mut self, position: impl TryInto<u32>) -> Result<()> {
        let position = position.try_into().map_err(|_| {
            Error::invalid_argument("a deleted position is negative or above 4294967295")
        })?;
        self.deleted_positions.insert(position);
        Ok(())
    }
}
