//! A summary of a table's columns over all its files, so that names and types can be checked without
//! reading any of them.

use std::ops::{BitOr, Range};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{Error, FileId, Result, SnapshotId};
use vlake_filter::TypeSet;

use crate::DataFile;

/// Bounds the share of the columns in a checkpoint root.
const MAX_NAMES_SIZE_BYTES: usize = 1 << 20;
/// What a column counts toward that limit besides its texts. The replay of a log depends on this value.
const COLUMN_SIZE_BYTES: usize = 64;
/// Bounds [`TypeDetails::mixed_types`].
const MAX_MIXED_TYPES_SIZE_BYTES: usize = 16 << 10;

/// A column of one file, or of all files.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Column {
    pub name: Arc<str>,
    /// Whether a path gives this Hive partition column a value that is not an integer.
    pub is_text_partition: bool,
    /// The attribute types that match the declared types of its values.
    pub natural_types: TypeSet,
    /// The attribute types to which all its values convert without loss.
    pub convertible_types: TypeSet,
    /// Of its first timestamps that have one.
    pub time_zone: Option<Arc<str>>,
    pub arrow_type: ArrowType,
    #[serde(default)]
    pub extensions: Extensions,
    /// `None` until a file of format version 5 or later has values in the column.
    #[serde(default)]
    pub details: Option<TypeDetails>,
}

/// What a reader needs to find one type for the values of all files.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TypeDetails {
    /// If the files disagree, their distinct descriptions in ascending order. Is empty unless it has all.
    pub mixed_types: Vec<Arc<str>>,
    /// The flags of the types that cannot hold one of the values.
    pub unfit_types: u8,
}

impl TypeDetails {
    /// A timestamp of 64 bits with this unit.
    pub const MICROSECONDS: u8 = 1;
    pub const NANOSECONDS: u8 = 2;
    /// Also as the element of a list.
    pub const INT64: u8 = 4;
    pub const UINT64: u8 = 8;
}

/// Whether a column has Arrow extension types that an attribute would keep. An attribute converts a type
/// that it lacks, such as JSON text, and thereby drops its extension.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Extensions {
    #[default]
    None,
    /// [`Column::arrow_type`] has them.
    Described,
    /// Only the footers of the files have them.
    Undescribed,
}

/// The exact type of a column's values.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ArrowType {
    /// All values are null.
    Null,
    /// As JSON text, which the catalog does not interpret.
    Described(Arc<str>),
    /// The files disagree, or the type has no description.
    Unknown,
    /// No file has had the column. The set records it because it is an attribute.
    Absent,
}

impl Column {
    /// A column whose values are all null.
    pub fn new(name: Arc<str>) -> Self {
        Self {
            name,
            is_text_partition: false,
            natural_types: TypeSet::NONE,
            convertible_types: TypeSet::ALL,
            time_zone: None,
            arrow_type: ArrowType::Null,
            extensions: Extensions::None,
            details: None,
        }
    }

    /// An attribute that no file has had.
    pub(crate) fn new_absent(name: Arc<str>) -> Self {
        Self { arrow_type: ArrowType::Absent, ..Self::new(name) }
    }

    pub fn has_values(&self) -> bool {
        !matches!(self.arrow_type, ArrowType::Null | ArrowType::Absent)
    }

    /// The descriptions of the types of all files, if they are known.
    pub fn list_descriptions(&self) -> Option<&[Arc<str>]> {
        match &self.arrow_type {
            ArrowType::Null | ArrowType::Absent => Some(&[]),
            ArrowType::Described(text) => Some(std::slice::from_ref(text)),
            ArrowType::Unknown => {
                Some(&self.details.as_ref()?.mixed_types[..]).filter(|it| !it.is_empty())
            }
        }
    }

    fn merge_details(&self, other: &Self) -> Option<TypeDetails> {
        let all_details = [&self.details, &other.details].into_iter().flatten();
        let unfit_types = all_details.map(|it| it.unfit_types).reduce(BitOr::bitor)?;
        let lists = self.list_descriptions().zip(other.list_descriptions());
        let mut mixed_types = lists.map_or_else(Vec::new, |(left, right)| [left, right].concat());
        mixed_types.sort();
        mixed_types.dedup();
        if mixed_types.len() == 1 || measure_texts(&mixed_types) > MAX_MIXED_TYPES_SIZE_BYTES {
            mixed_types.clear();
        }
        Some(TypeDetails { mixed_types, unfit_types })
    }

    /// The column that has the values of both.
    pub fn merge(&self, other: &Self) -> Self {
        let arrow_type = match (&self.arrow_type, &other.arrow_type) {
            (ArrowType::Absent, other) | (other, ArrowType::Absent) => other.clone(),
            (ArrowType::Null, other) | (other, ArrowType::Null) => other.clone(),
            (first, second) if first == second => first.clone(),
            _ => ArrowType::Unknown,
        };
        let extensions = match self.extensions.max(other.extensions) {
            Extensions::Described if arrow_type == ArrowType::Unknown => Extensions::Undescribed,
            extensions => extensions,
        };
        Self {
            name: self.name.clone(),
            is_text_partition: self.is_text_partition || other.is_text_partition,
            natural_types: self.natural_types.unite(other.natural_types),
            convertible_types: self.convertible_types.intersect(other.convertible_types),
            time_zone: self.time_zone.clone().or(other.time_zone.clone()),
            arrow_type,
            extensions,
            details: self.merge_details(other),
        }
    }
}

fn measure_texts(texts: &[Arc<str>]) -> usize {
    texts.iter().map(|text| text.len()).sum()
}

/// Only grows within a revision, so a writer may leave out of its operation what that has recorded. The
/// exception is [`crate::Replacement::replaced_columns`], for a table that accepts no other write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnSet {
    #[serde(deserialize_with = "crate::state::collections::deserialize_map")]
    columns: imbl::OrdMap<Arc<str>, Column>,
    names_size_bytes: usize,
    /// The columns of the files below this id are not recorded yet.
    unrecorded_file_end: FileId,
    revision: u32,
    /// Earlier format versions recorded no extension types, and did not tell an absent attribute from one
    /// with only nulls. `Operation::VerifyColumns` has not reached the files below this id.
    #[serde(default)]
    unverified_file_end: FileId,
    /// The last one that added the columns of unrecorded or unverified files.
    #[serde(default)]
    verified_snapshot: SnapshotId,
}

impl ColumnSet {
    /// Whether no file has a column that the set lacks.
    pub fn is_complete(&self) -> bool {
        self.unrecorded_file_end == 0 && !self.is_full()
    }

    /// The files of format version 1 that `Operation::RecordColumns` has not reached.
    pub fn get_unrecorded_file_ids(&self) -> Range<FileId> {
        0..self.unrecorded_file_end
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.columns.contains_key(name)
    }

    pub fn get_column(&self, name: &str) -> Option<&Column> {
        self.columns.get(name)
    }

    /// Whether `name` is an attribute that no file has had, not even with only nulls.
    pub fn is_absent_attribute(&self, name: &str) -> bool {
        self.unrecorded_file_end.max(self.unverified_file_end) == 0
            && self.get_column(name).is_some_and(|column| column.arrow_type == ArrowType::Absent)
    }

    /// The files of earlier format versions that `Operation::VerifyColumns` has not reached.
    pub fn get_unverified_file_ids(&self) -> Range<FileId> {
        0..self.unverified_file_end
    }

    /// Earlier snapshots may have unrecorded or unverified files, although this one has none.
    pub fn get_verified_snapshot(&self) -> SnapshotId {
        self.verified_snapshot
    }

    /// Marks the files below `file_id_end` as unverified, and those of `names` without values as absent.
    pub(crate) fn begin_verification<'a>(
        &mut self,
        file_id_end: FileId,
        names: impl Iterator<Item = &'a Arc<str>>,
    ) {
        self.unverified_file_end = file_id_end;
        for name in names {
            if !self.get_column(name).is_some_and(Column::has_values) {
                self.replace_column(&Column::new_absent(name.clone()));
            }
        }
    }

    pub(crate) fn verify_files(
        &mut self,
        file_ids: &Range<FileId>,
        columns: &[Column],
        snapshot: SnapshotId,
    ) -> Result<()> {
        self.unverified_file_end = remove_suffix(self.unverified_file_end, file_ids)?;
        self.verified_snapshot = snapshot;
        self.insert_all(columns);
        Ok(())
    }

    pub fn is_text_partition(&self, name: &str) -> bool {
        self.get_column(name).is_some_and(|column| column.is_text_partition)
    }

    /// In ascending order.
    pub fn iterate_names(&self) -> impl ExactSizeIterator<Item = &str> {
        self.columns.keys().map(|name| &**name)
    }

    /// Returns whether `column` changed the set. A full set takes no new name.
    pub fn insert(&mut self, column: &Column) -> bool {
        let measure = |column: &Column| {
            let descriptions = column.list_descriptions().unwrap_or_default();
            COLUMN_SIZE_BYTES + column.name.len() + measure_texts(descriptions)
        };
        let known = self.columns.get(&column.name);
        let merged = known.map_or_else(|| column.clone(), |known| known.merge(column));
        if known == Some(&merged) || (known.is_none() && self.is_full()) {
            return false;
        }
        // The size never falls, because a full set may have missed names.
        self.names_size_bytes += measure(&merged).saturating_sub(known.map_or(0, measure));
        self.columns.insert(column.name.clone(), merged);
        true
    }

    /// Discards what the set has recorded for the name of `column`.
    pub(crate) fn replace_column(&mut self, column: &Column) {
        if let Some(known) = self.columns.get_mut(&column.name) {
            *known = column.clone();
        }
    }

    /// Begins a new revision, which has `columns` in place of those with their names.
    pub(crate) fn narrow_columns(&mut self, columns: &[Column]) {
        columns.iter().for_each(|column| self.replace_column(column));
        self.revision += 1;
    }

    pub fn get_revision(&self) -> u32 {
        self.revision
    }

    /// Fails if the record of `file` may leave out a type that the set no longer has.
    pub(crate) fn check_revision(&self, file: &DataFile) -> Result<()> {
        if file.column_set_revision.is_none_or(|revision| revision == self.revision) {
            return Ok(());
        }
        Err(Error::unavailable(
            "the table's attributes changed during the write, which was not committed: repeat it",
        ))
    }

    pub(crate) fn add_file(&mut self, file_id: FileId, file: &DataFile) {
        match &file.new_columns {
            Some(columns) => self.insert_all(columns),
            None => self.unrecorded_file_end = file_id + 1,
        }
    }

    pub(crate) fn record_files(
        &mut self,
        file_ids: &Range<FileId>,
        columns: &[Column],
        snapshot: SnapshotId,
    ) -> Result<()> {
        self.unrecorded_file_end = remove_suffix(self.unrecorded_file_end, file_ids)?;
        self.verified_snapshot = snapshot;
        self.insert_all(columns);
        Ok(())
    }

    fn insert_all(&mut self, columns: &[Column]) {
        for column in columns {
            self.insert(column);
        }
    }

    fn is_full(&self) -> bool {
        self.names_size_bytes > MAX_NAMES_SIZE_BYTES
    }
}

/// Returns the end of `0..end` without `file_ids`. Fails with `Conflict` unless those are its last ids.
fn remove_suffix(end: FileId, file_ids: &Range<FileId>) -> Result<FileId> {
    if file_ids.is_empty() || file_ids.end != end {
        return Err(Error::conflict(format!("file_ids {file_ids:?} does not end at {end}")));
    }
    Ok(file_ids.start)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_column(name: &str, is_text_partition: bool) -> Column {
        Column { is_text_partition, ..Column::new(name.into()) }
    }

    #[test]
    fn partition_column_stays_text_after_one_text_value() {
        let mut set = ColumnSet::default();
        let changes = [false, false, true, false, true]
            .map(|is_text_partition| set.insert(&create_column("month", is_text_partition)));
        assert_eq!(changes, [true, false, true, false, false]);
        assert!(set.is_text_partition("month") && set.is_complete());
    }

    #[test]
    fn set_is_incomplete_until_all_version_1_files_are_recorded() {
        let mut set = ColumnSet { unrecorded_file_end: 5, ..ColumnSet::default() };
        assert!(set.record_files(&(0..3), &[], 1).is_err());
        set.record_files(&(3..5), &[create_column("title", false)], 1).unwrap();
        assert!(set.has_column("title") && !set.is_complete());
        set.record_files(&(0..3), &[], 2).unwrap();
        assert!(set.is_complete());
    }

    #[test]
    fn set_stops_growing_at_its_size_limit_and_is_then_incomplete() {
        let mut set = ColumnSet::default();
        for index in 0..2000 {
            set.insert(&create_column(&format!("{index:01000}"), false));
        }
        assert!(!set.is_complete());
        assert_eq!(set.iterate_names().len(), (1 << 20) / (1000 + COLUMN_SIZE_BYTES) + 1);
    }
}
