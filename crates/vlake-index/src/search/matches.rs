//! The rows of a round's clusters that match its filter.
//!
//! An owner finds them in the attribute groups before it executes the round. Clusters, cells and blocks
//! without a match are then not read, and no other row becomes a hit, so only matching rows can enter the
//! top k or move a threshold.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_filter::Predicate;
use vlake_vector::visit_bits;

use super::round::{Round, RoundResult};
use crate::attribute::{Condition, WORD_ROW_COUNT, add_span};
use crate::{AttributeGroup, ClusterId, OverlayAttributes, SegmentInfo};

/// Stands for an overlay where a segment has its position in the cluster.
pub(super) const OVERLAY_ORDINAL: u32 = u32::MAX;

/// Which rows a search may return, and what it returns of them.
#[derive(Clone, Debug, Default)]
pub struct RowOptions {
    pub filter: Option<Arc<Predicate>>,
    /// Whether the results get [`vlake_core::Neighbor::attributes`].
    pub returns_attributes: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundFilter {
    pub predicate: Arc<Predicate>,
    /// Whether the round only lists the clusters with matches. Each probe then stands for its whole shard.
    pub is_listing: bool,
    #[serde(skip)]
    matches: Option<Arc<Matches>>,
}

/// Pass it each group that [`Round::reads_group`] selects and the overlays of each shard, in any order.
#[derive(Debug, Default)]
pub struct Matches {
    /// A bitmap for each of `parts`.
    words: Vec<u64>,
    /// Those with a match. The bitmaps of an overlay may be several.
    parts: Vec<MatchedPart>,
    /// The first of `parts` for each probe, then their number.
    probe_starts: Vec<u32>,
}

#[derive(Clone, Debug)]
struct MatchedPart {
    cluster: ClusterId,
    ordinal: u32,
    /// The row of the segment or overlay that the first bit stands for.
    first_row: u32,
    words: Range<u32>,
}

/// A part's rows in a group.
struct GroupPart {
    cluster: ClusterId,
    ordinal: u32,
    first_row: u32,
    rows: Range<usize>,
}

impl RoundFilter {
    pub(super) fn new(predicate: Arc<Predicate>, is_listing: bool) -> Self {
        Self { predicate, is_listing, matches: None }
    }

    /// The conditions and comparisons of the predicate.
    pub fn count_nodes(&self) -> usize {
        fn count_leaves(predicate: &Predicate) -> usize {
            match predicate {
                Predicate::And(operands) | Predicate::Or(operands) => {
                    operands.iter().map(count_leaves).sum()
                }
                _ => 1,
            }
        }
        count_leaves(&self.predicate)
    }

    /// The bitmap of the matching rows of a segment or overlay. It may end before the rows do.
    #[inline]
    pub(super) fn get_words(&self, probe_index: usize, ordinal: u32) -> &[u64] {
        let matches =
            self.matches.as_ref().expect("a round gets its matches before it is executed");
        let [start, end] =
            [probe_index, probe_index + 1].map(|index| matches.probe_starts[index] as usize);
        let parts = &matches.parts[start..end];
        let part = parts.binary_search_by_key(&ordinal, |part| part.ordinal);
        part.map_or(&[], |index| matches.get_part_words(&parts[index]))
    }
}

impl Matches {
    /// `group` has the rows of `segments`.
    pub fn add_group(&mut self, round: &Round, segments: &[SegmentInfo], group: &AttributeGroup) {
        let (mut is_probed, mut row_end) = (round.create_probe_test(false), 0);
        let parts =
            segments.iter().filter_map(|&SegmentInfo { cluster, ordinal, row_count, .. }| {
                let rows = row_end..row_end + row_count as usize;
                row_end = rows.end;
                is_probed(cluster).then_some(GroupPart { cluster, ordinal, first_row: 0, rows })
            });
        self.add_parts(round, group, parts);
    }

    /// `count_rows` returns how many rows of a cluster's overlay the snapshot covers.
    pub fn add_overlays(
        &mut self,
        round: &Round,
        attributes: &OverlayAttributes,
        count_rows: impl Fn(ClusterId) -> usize,
    ) {
        for group in attributes.get_groups() {
            let mut is_probed = round.create_probe_test(true);
            let parts = group.spans.iter().filter(|span| is_probed(span.cluster)).map(|span| {
                let (cluster, first_row, rows) =
                    (span.cluster, span.first_overlay_row, span.get_rows());
                let row_count =
                    count_rows(cluster).saturating_sub(first_row as usize).min(rows.len());
                GroupPart {
                    cluster,
                    ordinal: OVERLAY_ORDINAL,
                    first_row,
                    rows: rows.start..rows.start + row_count,
                }
            });
            self.add_parts(round, &group.columns, parts);
        }
    }

    pub fn merge(&mut self, other: Self) {
        let offset = self.words.len() as u32;
        self.words.extend(other.words);
        self.parts.extend(other.parts.into_iter().map(|part| MatchedPart {
            words: part.words.start + offset..part.words.end + offset,
            ..part
        }));
    }

    fn add_parts(
        &mut self,
        round: &Round,
        group: &AttributeGroup,
        parts: impl Iterator<Item = GroupPart>,
    ) {
        let filter = round.filter.as_ref().expect("only a round with a filter has matches");
        let condition = Condition::new(&filter.predicate, group);
        if condition.max_match_count == 0 {
            return;
        }
        let parts: Vec<_> = parts.filter(|part| !part.rows.is_empty()).collect();
        let mut spans = Vec::new();
        for GroupPart { rows, .. } in &parts {
            add_span(&mut spans, rows.start / WORD_ROW_COUNT..rows.end.div_ceil(WORD_ROW_COUNT));
        }
        let mut group_words = vec![0; group.get_row_count().div_ceil(WORD_ROW_COUNT)];
        condition.mark_rows(&spans, &mut group_words);
        for GroupPart { cluster, ordinal, first_row, rows } in parts {
            let start = self.words.len();
            copy_bits(&group_words, rows, &mut self.words);
            let word_count =
                self.words[start..].iter().rposition(|&word| word != 0).map(|last| last + 1);
            self.words.truncate(start + word_count.filter(|_| !filter.is_listing).unwrap_or(0));
            let words = start as u32..self.words.len() as u32;
            self.parts.extend(word_count.map(|_| MatchedPart {
                cluster,
                ordinal,
                first_row,
                words,
            }));
        }
    }

    fn get_part_words(&self, part: &MatchedPart) -> &[u64] {
        &self.words[part.words.start as usize..part.words.end as usize]
    }

    /// Sorts the parts, and gives each overlay one bitmap that starts at its first row.
    fn join_parts(&mut self) {
        let mut parts = std::mem::take(&mut self.parts);
        parts.sort_by_key(|part| (part.cluster, part.ordinal, part.first_row));
        let mut joined = Vec::new();
        for pieces in parts
            .chunk_by(|left, right| (left.cluster, left.ordinal) == (right.cluster, right.ordinal))
        {
            if let [part @ MatchedPart { first_row: 0, .. }] = pieces {
                self.parts.push(part.clone());
                continue;
            }
            for piece in pieces {
                visit_bits(self.get_part_words(piece).iter().copied(), |bit| {
                    let row = piece.first_row as usize + bit;
                    joined.resize(row / WORD_ROW_COUNT + 1, 0);
                    joined[row / WORD_ROW_COUNT] |= 1 << (row % WORD_ROW_COUNT);
                });
            }
            let start = self.words.len() as u32;
            self.words.append(&mut joined);
            self.parts.push(MatchedPart {
                first_row: 0,
                words: start..self.words.len() as u32,
                ..pieces[0]
            });
        }
    }
}

/// Appends the bits `rows` of `words` as whole words.
fn copy_bits(words: &[u64], rows: Range<usize>, output: &mut Vec<u64>) {
    let (words, shift) = (&words[rows.start / WORD_ROW_COUNT..], rows.start % WORD_ROW_COUNT);
    let word_count = rows.len().div_ceil(WORD_ROW_COUNT);
    let join = |low: u64, high: u64| low >> shift | high << 1 << (WORD_ROW_COUNT - 1 - shift);
    output.extend(words[..word_count].array_windows().map(|&[low, high]| join(low, high)));
    let last_word = join(words[word_count - 1], words.get(word_count).copied().unwrap_or(0));
    output.push(last_word & u64::MAX >> (word_count * WORD_ROW_COUNT - rows.len()));
}

impl Round {
    pub fn is_listing(&self) -> bool {
        self.filter.as_ref().is_some_and(|filter| filter.is_listing)
    }

    /// Returns `None` unless matches have been applied. A probe counts as the rows that opening it costs.
    pub fn count_matches(&self) -> Option<u64> {
        let words = &self.filter.as_ref()?.matches.as_ref()?.words;
        let match_count: u64 = words.iter().map(|word| u64::from(word.count_ones())).sum();
        Some(match_count + (self.probes.len() * WORD_ROW_COUNT) as u64)
    }

    /// Whether the round needs the matches of the attribute group of `segments`, which is in one of its shards.
    pub fn reads_group(&self, segments: &[SegmentInfo]) -> bool {
        let Some((first, last)) = segments.first().zip(segments.last()) else { return false };
        let index = self.probes.partition_point(|probe| probe.cluster < first.cluster);
        self.is_listing()
            || self.probes.get(index).is_some_and(|probe| probe.cluster <= last.cluster)
    }

    /// Drops the probes for which nothing is left to scan, and returns the part of the result that lists the
    /// clusters with matches. Merge it with the result of executing the round.
    pub fn apply_matches(&mut self, mut matches: Matches) -> RoundResult {
        matches.join_parts();
        let mut matching_clusters: Vec<_> = matches.parts.iter().map(|part| part.cluster).collect();
        matching_clusters.dedup();
        if self.is_listing() {
            self.probes.clear();
        }
        let (parts, mut end) = (&matches.parts, 0);
        matches.probe_starts.push(0);
        self.probes.retain(|probe| {
            let part_count =
                parts[end..].iter().take_while(|part| part.cluster == probe.cluster).count();
            end += part_count;
            matches.probe_starts.extend((part_count > 0).then_some(end as u32));
            part_count > 0
        });
        self.filter.as_mut().expect("only a round with a filter has matches").matches =
            Some(matches.into());
        RoundResult { matching_clusters, ..RoundResult::default() }
    }

    /// Returns whether the round reads each of some ascending clusters.
    fn create_probe_test(&self, is_overlay: bool) -> impl FnMut(ClusterId) -> bool {
        let (mut probes, is_listing) = (&self.probes[..], self.is_listing());
        move |cluster| {
            if is_listing {
                return true;
            }
            if probes.first().is_some_and(|probe| probe.cluster < cluster) {
                probes = &probes[probes.partition_point(|probe| probe.cluster < cluster)..];
            }
            probes
                .first()
                .is_some_and(|probe| probe.cluster == cluster && (probe.is_new || !is_overlay))
        }
    }
}
