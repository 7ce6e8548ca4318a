//! What a round with a filter asks of the owners, and what they answer about its matches.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_filter::{ExcludedRows, Predicate};

use super::execute::Matches;
use super::round::{Probe, Round};
use crate::attribute::WORD_ROW_COUNT;
use crate::{ClusterId, SegmentInfo};

/// Stands for an overlay where a segment has its position in the cluster.
pub(crate) const OVERLAY_ORDINAL: u32 = u32::MAX;

/// A listing names the rows of a cluster that has at most this many matches. Later rounds pass them on, and
/// so need not evaluate the filter again.
pub(crate) const MAX_LISTED_ROW_COUNT: u32 = 8;

/// Which rows a search may return, and what it returns of them.
#[derive(Clone, Debug, Default)]
pub struct RowOptions {
    pub filter: Option<Arc<Predicate>>,
    /// The caller hides them when it executes the rounds.
    pub excluded_rows: Option<ExcludedRows>,
    /// Whether the results get [`vlake_core::Neighbor::attributes`].
    pub returns_attributes: bool,
    /// The results omit a longer id or row of attributes.
    pub max_value_bytes: Option<usize>,
    /// Equal codes usually mean copies, of which a search returns `k` and one more. If the exact distances of
    /// those differ, search again with this set. That scans the opened clusters whole, and keeps all such rows.
    pub keeps_equal_codes: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundFilter {
    pub predicate: Arc<Predicate>,
    /// Whether the round only lists the clusters with matches. Each probe then stands for its whole shard.
    pub(crate) is_listing: bool,
    /// All matches of the probes with [`Probe::has_listed_rows`].
    pub(crate) listed_rows: Vec<ListedRow>,
    #[serde(skip)]
    pub(crate) matches: Option<Arc<Matches>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ListedRow {
    pub cluster: ClusterId,
    /// Of the segment, or [`OVERLAY_ORDINAL`].
    pub ordinal: u32,
    pub row: u32,
}

/// The matches of one cluster, live or not.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MatchCount {
    pub cluster: ClusterId,
    pub match_count: u32,
    /// The share of matching rows in the first segment that has any.
    pub base_share: f32,
}

/// The part of a round's result that describes its matches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MatchReport {
    /// The probed or listed clusters that have any.
    pub clusters: Vec<MatchCount>,
    /// Those of a cluster are adjacent.
    pub listed_rows: Vec<ListedRow>,
    /// With the moments of the cells: see [`RoundFilter::measure_best_cells`].
    pub best_cell_shares: Vec<(ClusterId, f32)>,
}

impl MatchReport {
    pub fn merge(&mut self, mut other: Self) {
        self.clusters.append(&mut other.clusters);
        self.listed_rows.append(&mut other.listed_rows);
        self.best_cell_shares.append(&mut other.best_cell_shares);
    }
}

impl RoundFilter {
    pub(crate) fn select(&self, is_selected: impl Fn(ClusterId) -> bool) -> Self {
        let listed_rows =
            self.listed_rows.iter().filter(|row| is_selected(row.cluster)).copied().collect();
        Self {
            predicate: self.predicate.clone(),
            is_listing: self.is_listing,
            listed_rows,
            matches: None,
        }
    }

    /// What evaluating the predicate for one row costs at most, in scanned vector components.
    pub fn estimate_row_work(&self) -> u64 {
        fn estimate_work(predicate: &Predicate) -> u64 {
            match predicate {
                Predicate::And(operands) | Predicate::Or(operands) => {
                    operands.iter().map(estimate_work).sum()
                }
                // Each value of a list is tested in each group, of which a round may read one cluster.
                Predicate::Condition { test, .. } => 4 + test.count_boundaries() as u64 / 256,
                // It has no postings, and decodes two values.
                Predicate::Comparison(_) => 400,
            }
        }
        estimate_work(&self.predicate)
    }
}

impl Round {
    pub fn is_listing(&self) -> bool {
        self.filter.as_ref().is_some_and(|filter| filter.is_listing)
    }

    /// Returns `None` unless matches have been applied. A probe counts as the rows that opening it costs.
    pub fn count_matches(&self) -> Option<u64> {
        let match_count = self.filter.as_ref()?.matches.as_ref()?.match_count;
        Some(match_count + (self.probes.len() * WORD_ROW_COUNT) as u64)
    }

    /// Whether the round evaluates its filter on any of `clusters`, which are in one of its shards.
    pub fn matches_clusters(&self, clusters: Range<ClusterId>) -> bool {
        let probes =
            &self.probes[self.probes.partition_point(|probe| probe.cluster < clusters.start)..];
        let mut probes = probes.iter().take_while(|probe| probe.cluster < clusters.end);
        self.is_listing() || probes.any(|probe| !probe.has_listed_rows)
    }

    /// [`Self::matches_clusters`] for the attribute group of `segments`.
    pub fn matches_group(&self, segments: &[SegmentInfo]) -> bool {
        let ends = segments.first().zip(segments.last());
        ends.is_some_and(|(first, last)| {
            self.is_listing() || self.matches_clusters(first.cluster..last.cluster + 1)
        })
    }

    /// Returns whether the round evaluates its filter on the segments or overlays of each of some
    /// ascending clusters.
    pub(crate) fn create_probe_test(&self, is_overlay: bool) -> impl FnMut(ClusterId) -> bool {
        let (mut probes, is_listing) = (&self.probes[..], self.is_listing());
        let is_matched =
            move |probe: &Probe| !probe.has_listed_rows && (probe.is_new || !is_overlay);
        move |cluster| {
            if !is_listing && probes.first().is_some_and(|probe| probe.cluster < cluster) {
                probes = &probes[probes.partition_point(|probe| probe.cluster < cluster)..];
            }
            is_listing
                || probes.first().is_some_and(|probe| probe.cluster == cluster && is_matched(probe))
        }
    }
}
