//! The clustered index, without I/O or threads. Every call is synchronous CPU work.
//!
//! - `model`: what a generation fixes at training time, and how it turns a row into an [`Entry`].
//! - `run`: the stored and in-memory forms of entries.
//! - `search`: the coordinator's [`Search`], which plans rounds, and the [`Query`] that executes them.
//!
//! Inside the crate, a row's *score* is `-|q - x|^2 / 2` under cosine and l2, and `q . x` under dot,
//! for the transformed query `q` and row `x`. Higher is nearer.

mod model;
mod run;
mod search;

pub use model::{Branch, IndexOptions, MAX_PRECISION, Model, ShardMap, SourceRow, Transform};
pub use run::{
    BlockDirectory, BlockInfo, BlockWriter, Entries, Entry, EntryReader, Overlay, RefineSection,
    ScanSection, SectionKind, Segment, SegmentDirectory, SegmentInfo, SegmentReader,
};
pub use search::{
    Calibration, MissingSections, PROMISED_K, Part, Probe, Query, Refine, Round, RoundResult, Rows,
    Search, Selection, StopParameters, TARGET_RECALL, Trial, WorkCounts,
};

pub type ClusterId = u32;
pub type ShardId = u32;

const _: () = assert!(cfg!(target_endian = "little"), "stored records are read in place");
