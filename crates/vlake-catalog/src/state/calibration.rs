//! What a snapshot records about the recall of its generation. Vectors stay in an object, because log
//! entries are never deleted.

use serde::{Deserialize, Serialize};
use vlake_core::{FileId, SnapshotId};

use crate::ObjectRef;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    /// The level of the build's codes. The next build starts from it.
    pub precision: u8,
    /// Test queries with their exact neighbors. A generation of format version 1 has none.
    pub ground_truth: Option<ObjectRef>,
    /// `None` until a query node has measured it.
    pub recall: Option<MeasuredRecall>,
}

impl Calibration {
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
