//! What a snapshot records about the recall of its generation. Vectors stay in an object, because log
//! entries are never deleted.

use serde::{Deserialize, Serialize};
use vlake_core::{FileId, SnapshotId};

use crate::{Generation, ObjectRef};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    /// The level of the build's codes. The next build starts from it.
    pub precision: u8,
    /// Test queries with their exact neighbors. A generation of format version 1 has none.
    pub ground_truth: Option<ObjectRef>,
    /// `None` until a query node has measured it.
    pub recall: Option<MeasuredRecall>,
    /// Without them, all searches take the conservative path.
    #[serde(default)]
    pub classes: Option<LearnedClasses>,
}

/// The classes of live queries that take the calibrated path, as measured on one generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LearnedClasses {
    /// What a search needs to classify its query.
    pub classes: ObjectRef,
    /// The queries on which they were measured.
    pub samples: ObjectRef,
    /// Of the classes that have an enabled stratum.
    pub summaries: Vec<ClassSummary>,
    /// The [`Generation::count_encoded_rows`] at which the oldest of their curves was measured.
    #[serde(default)]
    pub measured_row_count: u64,
    /// The index on which that curve was measured. It is `None` if that was another generation, and before format 5.
    #[serde(default)]
    pub measured_index: Option<IndexState>,
}

/// The counters from which the changes of one generation's index follow. A merge of deltas changes no entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IndexState {
    /// See [`Generation::count_encoded_rows`].
    pub encoded_row_count: u64,
    pub base_row_count: u64,
    /// See [`Generation::estimate_unfolded_rows`].
    pub unfolded_row_count: u64,
    /// The deleted rows that the runs still hold. Each tombstone counts as one.
    pub hidden_row_count: u64,
    /// The lowest `applied_snapshot` of the base runs, which the end of each fold round raises.
    pub fold_snapshot: SnapshotId,
}

impl IndexState {
    /// The changes since `earlier`, which is a state of the same generation.
    pub fn compute_change(&self, earlier: &Self) -> IndexChange {
        let subtract =
            |get_count: fn(&Self) -> u64| get_count(self) as f64 - get_count(earlier) as f64;
        let count_entries = |state: &Self| state.base_row_count + state.unfolded_row_count;
        let added_count = subtract(|state| state.encoded_row_count);
        let dropped_count = (added_count - subtract(count_entries)).max(0.0);
        let deleted_count = (dropped_count + subtract(|state| state.hidden_row_count)).max(0.0);
        let moved_count = (added_count - subtract(|state| state.unfolded_row_count)).max(0.0);
        let entry_count = count_entries(self).min(count_entries(earlier)).max(1) as f64;
        IndexChange {
            added_share: added_count.max(0.0) / entry_count,
            other_share: (deleted_count + dropped_count + moved_count) / entry_count,
            has_fold: self.fold_snapshot != earlier.fold_snapshot,
        }
    }
}

/// Numbers of rows, relative to the entries of the index before or after the change, whichever are fewer.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct IndexChange {
    /// Includes the new versions of updated rows.
    pub added_share: f64,
    /// The rows that were deleted, plus those that folds have dropped, plus those that folds have moved into cells.
    pub other_share: f64,
    /// Whether a fold round has ended.
    pub has_fold: bool,
}

impl Generation {
    /// The rows of its build and all that were added since, whether or not they are still live.
    pub fn count_encoded_rows(&self) -> u64 {
        self.trained_row_count + self.added_row_count
    }
}

impl LearnedClasses {
    pub fn list_objects(&self) -> [&ObjectRef; 2] {
        [&self.classes, &self.samples]
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassSummary {
    /// Its position among the classes.
    pub index: usize,
    /// That of its first enabled stratum.
    pub search_effort: f32,
    /// The enabled strata, their measured queries, and their lowest recall.
    pub stratum_count: usize,
    pub query_count: usize,
    pub recall: f64,
}

impl ClassSummary {
    /// The name by which users know the class at `index`.
    pub fn format_name(index: usize) -> String {
        format!("traffic_{}", index + 1)
    }
}

impl Calibration {
    pub fn list_objects(&self) -> impl Iterator<Item = &ObjectRef> {
        self.ground_truth.iter().chain(self.classes.iter().flat_map(LearnedClasses::list_objects))
    }

    /// Whether no search effort was found to reach the target.
    pub fn misses_target(&self) -> bool {
        self.recall.as_ref().is_some_and(|recall| !recall.meets_target)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MeasuredRecall {
    /// The snapshot whose deletes applied.
    pub snapshot: SnapshotId,
    /// Brute force had scanned the files below this id.
    pub file_id_end: FileId,
    pub search_effort: f32,
    /// An effort means the same only under one version of the stop rule.
    pub stop_rule_version: u32,
    pub meets_target: bool,
    /// Those with enough queries.
    pub classes: Vec<ClassRecall>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassRecall {
    pub class: QueryClass,
    pub query_count: usize,
    /// The mean recall@10.
    pub recall: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryClass {
    /// Sampled rows, each without itself.
    Stored,
    /// The quarter of those whose neighbors are nearest.
    StoredDense,
    /// Sampled searches, without those of `LiveDistant`.
    Live,
    /// The quarter of the sampled searches whose neighbors are farthest.
    LiveDistant,
    /// The sampled searches with a filter, which are in no other class.
    Filtered,
}

impl QueryClass {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Stored => "stored",
            Self::StoredDense => "stored_dense",
            Self::Live => "live",
            Self::LiveDistant => "live_distant",
            Self::Filtered => "filtered",
        }
    }
}
