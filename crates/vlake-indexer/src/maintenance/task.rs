//! The units of a table's maintenance.

use std::ops::Range;

use vlake_core::FileId;

/// A kind of task. The tasks of one kind share their delay after a failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    Delta,
    Merge,
    Fold,
    Tombstones,
    IdAppend,
    IdMerge,
    Rebuild,
}

impl Work {
    pub const ALL: [Self; 7] = [
        Self::Delta,
        Self::Merge,
        Self::Fold,
        Self::Tombstones,
        Self::IdAppend,
        Self::IdMerge,
        Self::Rebuild,
    ];

    /// Its label in logs and metrics.
    pub const fn get_name(self) -> &'static str {
        match self {
            Self::Delta => "delta",
            Self::Merge => "merge",
            Self::Fold => "fold",
            Self::Tombstones => "tombstones",
            Self::IdAppend => "id_append",
            Self::IdMerge => "id_merge",
            Self::Rebuild => "rebuild",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    BuildDeltas,
    /// The deltas of these files.
    MergeDeltas(Range<FileId>),
    BeginFold,
    FoldShards(Vec<usize>),
    ResolveTombstones,
    AppendIdRun,
    /// By their indexes.
    MergeIdRuns(Range<usize>),
    Survey(Measurement),
    /// With its reason, as the metrics name it.
    BeginBuild(&'static str),
    JoinBuild,
}

/// A part of a [`crate::rebuild::Survey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measurement {
    Model,
    ClusterSizes,
    SearchTime,
}

impl Task {
    pub fn get_work(&self) -> Work {
        match self {
            Self::BuildDeltas => Work::Delta,
            Self::MergeDeltas(_) => Work::Merge,
            Self::BeginFold | Self::FoldShards(_) => Work::Fold,
            Self::ResolveTombstones => Work::Tombstones,
            Self::AppendIdRun => Work::IdAppend,
            Self::MergeIdRuns(_) => Work::IdMerge,
            Self::Survey(_) | Self::BeginBuild(_) | Self::JoinBuild => Work::Rebuild,
        }
    }
}

/// The tasks of one table on one node.
#[derive(Default)]
pub struct RunningTasks {
    pub tasks: Vec<Task>,
    /// No task of these kinds may start yet.
    pub delayed_work: Vec<Work>,
}

impl RunningTasks {
    /// Whether a task of this kind runs, or the kind is delayed.
    pub fn has_work(&self, work: Work) -> bool {
        self.delayed_work.contains(&work) || self.tasks.iter().any(|task| task.get_work() == work)
    }
}
