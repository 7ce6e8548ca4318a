//! Executes a round on the node that holds its shards. The [`Round`] states all targets and limits.
//!
//! `open` scores the cells of the round's clusters, and gives them `cell_priorities`. The `best_cells` and the
//! `required_cells` form a `selection`.
//! `scan` bounds the scores of the selected rows, and `refine` scores those that can be results. `matches` and
//! `filtered_scan` limit these steps to the rows that match a filter.

mod best_cells;
mod buffers;
mod cached_cells;
mod cell_priorities;
mod filtered_scan;
mod matches;
mod open;
mod refine;
mod repeated_cells;
mod required_cells;
mod scan;
mod selection;

use vlake_core::{FileId, RowIdRef};

pub(super) use self::filtered_scan::BEST_CELL_COUNT;
pub use self::matches::Matches;
pub use self::selection::Selection;
use super::query::Query;
use super::round::{Round, RoundResult};
use crate::{EntryReader, Overlay, RefineSection, ScanSection, SegmentReader};

/// A segment or overlay of the cluster `round.probes[probe_index]`.
pub struct Part<'a> {
    pub probe_index: usize,
    pub rows: Rows<'a>,
}

pub enum Rows<'a> {
    Segment {
        scan: &'a ScanSection,
        refine: Refine<'a>,
    },
    /// Only entries with `file_id < covered_end` count, so one overlay serves older snapshots too.
    Overlay {
        overlay: &'a Overlay,
        covered_end: FileId,
        entries: &'a dyn EntryReader,
        /// Whether a read of `entries` may wait for the disk.
        may_block: bool,
    },
}

/// Where a segment's refine section is.
pub enum Refine<'a> {
    Resident(&'a RefineSection),
    /// The reader also supplies the cells if the scan section is only a head.
    Cached(&'a dyn SegmentReader),
    Absent,
}

/// The parts with a section that is needed and was not readable.
#[derive(Debug, Default)]
pub struct MissingSections {
    pub part_indexes: Vec<usize>,
    /// The part and row of each such entry of an overlay, highest bound first.
    pub overlay_rows: Vec<(usize, usize)>,
}

impl Query<'_> {
    /// Executes `round` on `parts`: all segments and overlays of its clusters. After an error, load
    /// the sections and call again.
    pub fn execute(
        &mut self,
        round: &Round,
        parts: &[Part<'_>],
        is_hidden: &dyn Fn(RowIdRef<'_>, FileId, u32) -> bool,
    ) -> Result<RoundResult, MissingSections> {
        let mut selection = Selection::default();
        self.open(round, parts, &mut selection);
        let opened = selection.finish(self.model, round);
        let mut result = self.scan(round, &selection, parts, is_hidden)?;
        result.merge(opened);
        Ok(result)
    }
}
