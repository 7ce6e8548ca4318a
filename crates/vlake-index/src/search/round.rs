//! The messages between a coordinator and the owners of clusters.
//!
//! A *node* is an index into one of the coordinator's lists of known clusters or cells. Owners only
//! echo it.

use std::cmp::Ordering;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use vlake_core::{FileId, RowId};
use vlake_vector::Bf16;

use crate::ClusterId;

/// Bounds the candidates beyond [`Round::candidate_count`], and so the rows that are rescored.
const MAX_AMBIGUOUS_ROW_COUNT: usize = 2000;

/// One step of a search. [`Round::select`] splits it among owners.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    /// At most one for each cluster.
    pub probes: Vec<Probe>,
    pub(super) cells: Vec<CellProbe>,
    /// The length of the query, to which all scores refer.
    pub(super) stretch: f32,
    /// The number of candidates to keep.
    pub(super) candidate_count: usize,
    /// A row's bound lies this many standard deviations above its estimate.
    pub(super) deviation_count: f32,
    /// The same for an overlay whose drift is 1.
    pub(super) drifted_deviation_count: f32,
    /// The keys of the best candidates of earlier rounds, best first.
    pub(super) best_keys: Vec<f32>,
}

/// What a round does in one cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub cluster: ClusterId,
    pub(super) node: u32,
    pub(super) score: f32,
    /// Whether to score the cluster's cells.
    pub(super) opens: bool,
    pub scans_overlay: bool,
    /// The cells to scan, which an earlier round scored: a range of [`Round::cells`].
    pub(super) cells: Range<u32>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct CellProbe {
    pub node: u32,
    pub segment_ordinal: u32,
    pub cell_index: u32,
    /// The cell's score minus its cluster's.
    pub score_offset: Bf16,
}

impl Probe {
    /// A probe that does nothing yet.
    pub(super) fn new(cluster: ClusterId, node: u32, score: f32) -> Self {
        Self { cluster, node, score, opens: false, scans_overlay: false, cells: 0..0 }
    }
}

impl Round {
    /// The part of the round that concerns the selected clusters.
    pub fn select(&self, mut is_selected: impl FnMut(ClusterId) -> bool) -> Self {
        let mut cells = Vec::new();
        let copy_probe = |probe: &Probe| {
            let start = cells.len() as u32;
            cells.extend_from_slice(self.get_cells(probe));
            Probe { cells: start..cells.len() as u32, ..*probe }
        };
        let probes =
            self.probes.iter().filter(|probe| is_selected(probe.cluster)).map(copy_probe).collect();
        Self { probes, cells, best_keys: self.best_keys.clone(), ..*self }
    }

    #[inline]
    pub(super) fn get_cells(&self, probe: &Probe) -> &[CellProbe] {
        &self.cells[probe.cells.start as usize..probe.cells.end as usize]
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RoundResult {
    pub(super) segments: Vec<OpenedSegment>,
    /// For each cell of `segments`, its score minus its cluster's, and its radius. These are most of
    /// the bytes that a search sends between nodes.
    #[serde(with = "super::wire::raw")]
    pub(super) cell_score_offsets: Vec<Bf16>,
    #[serde(with = "super::wire::narrow")]
    pub(super) cell_radii: Vec<Bf16>,
    /// Includes every live row that belongs among the best `candidate_count`.
    pub(super) candidates: Vec<Candidate>,
    /// Includes every live row whose bound reaches the key of the last of those.
    pub(super) samples: Vec<Sample>,
    /// Includes the key of every row with a tombstone that reaches that key.
    pub(super) hidden_keys: Vec<f32>,
    pub(super) scanned_row_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct OpenedSegment {
    pub cluster: ClusterId,
    pub cluster_node: u32,
    pub ordinal: u32,
    pub first_cell: u32,
    pub cell_count: u32,
}

/// A refined live row, and where it was found.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Sample {
    /// The score, capped by `bound`. Ranking by it makes pruning by the bound exact, although the
    /// bound holds only with high probability.
    pub key: f32,
    pub bound: f32,
    /// The quantization step of the row's code; zero if it has a fine code.
    pub code_step: f32,
    pub cluster_node: u32,
    /// `None` for a row of an overlay.
    pub cell_node: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Candidate {
    pub key: f32,
    pub score: f32,
    /// The highest key that the row could have without the error of its code.
    pub max_key: f32,
    pub id: RowId,
    pub file_id: FileId,
    pub row: u32,
}

impl Candidate {
    fn compare_best_first(&self, other: &Self) -> Ordering {
        other
            .key
            .total_cmp(&self.key)
            .then((self.file_id, self.row).cmp(&(other.file_id, other.row)))
    }
}

/// Sorts `candidates` best first. Keeps `count` of them, and further ones that could belong among
/// those within the error of their codes. Returns the key of the last of those `count`, or
/// `min_threshold` if that is higher.
pub(super) fn select_candidates(
    candidates: &mut Vec<Candidate>,
    count: usize,
    min_threshold: f32,
) -> f32 {
    candidates.retain(|candidate| candidate.max_key >= min_threshold);
    candidates.sort_unstable_by(Candidate::compare_best_first);
    let threshold = candidates.get(count - 1).map_or(f32::MIN, |last| last.key).max(min_threshold);
    let mut ranks = 1..;
    candidates.retain(|row| {
        ranks.next() <= Some(count) || row.max_key > row.key && row.max_key >= threshold
    });
    candidates.truncate(count + MAX_AMBIGUOUS_ROW_COUNT);
    threshold
}

impl RoundResult {
    /// Adds the result of another part of the same round.
    pub fn merge(&mut self, mut other: Self) {
        let cell_count = self.cell_radii.len() as u32;
        other.segments.iter_mut().for_each(|segment| segment.first_cell += cell_count);
        self.segments.append(&mut other.segments);
        self.cell_score_offsets.append(&mut other.cell_score_offsets);
        self.cell_radii.append(&mut other.cell_radii);
        self.candidates.append(&mut other.candidates);
        self.samples.append(&mut other.samples);
        self.hidden_keys.append(&mut other.hidden_keys);
        self.scanned_row_count += other.scanned_row_count;
    }
}
