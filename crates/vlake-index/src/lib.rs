//! The clustered index, without I/O or threads. Every call is synchronous CPU work.
//!
//! - `model`: what a generation fixes at training time, and how it turns a row into an [`Entry`].
//! - `run`: the stored and in-memory forms of entries.
//! - `attribute`: the columns of the entries' ids and attribute values, which filters read.
//! - `classes`: the kinds of queries whose recall has been measured, and which take a cheaper path.
//! - `legacy`: the formats of earlier releases.
//! - `search`: the coordinator's [`Search`], which plans rounds, and the [`Query`] that executes them.
//!
//! Inside the crate, a row's *score* is `-|q - x|^2 / 2` under cosine and l2, and `q . x` under dot,
//! for the transformed query `q` and row `x`. Higher is nearer.

mod attribute;
mod classes;
mod legacy;
mod model;
mod run;
mod search;

pub use attribute::{
    AttributeGroup, IndexedColumn, ListCache, MAX_GROUP_ROW_COUNT, OverlayAttributes, ValueIndex,
    ValueIndexUpdate, ValueRows,
};
pub use classes::{
    CLASS_SAMPLES_FORMAT, CURVE_EFFORTS, EffortRecalls, Extension, FULL_CURVE_QUERY_COUNT,
    MAX_CURVE_EFFORT, MIN_CURVE_QUERY_COUNT, Membership, Observation, PopularQueries, QueryRegion,
    RecallCurve, SearchFeatures, SearchKind, Stratum, TrafficClass, TrafficClasses,
    normalize_query,
};
pub use model::{
    Branch, CellMap, CellMapPart, IndexOptions, MAX_PRECISION, Model, Routes, Routing, ShardMap,
    SourceRow, Transform, compute_shard_group_size,
};
pub use run::{
    AttributeTable, BlockDirectory, BlockInfo, BlockWriter, ColumnInfo, Entries, Entry,
    EntryReader, GroupInfo, Overlay, RefineSection, ScanSection, SectionKind, Segment,
    SegmentDirectory, SegmentInfo, SegmentReader,
};
pub use search::{
    CalibratedPath, Calibration, Estimate, MAX_AMBIGUOUS_ROW_COUNT, MIN_EFFORT, Matches,
    MissingSections, PROMISED_K, PROMISED_RECALL, Part, Probe, Query, Refine, Round, RoundFilter,
    RoundResult, RowOptions, Rows, Search, Selection, StopParameters, TARGET_RECALL, Trial,
    WorkCounts, compute_max_uncovered_distance, compute_min_effort, compute_min_stratum_effort,
    list_unresolved_rows,
};

pub type ClusterId = u32;
pub type ShardId = u32;

const _: () = assert!(cfg!(target_endian = "little"), "stored records are read in place");
