//! The rows of a round's clusters that match its filter.
//!
//! An owner finds them in the attribute groups before it executes the round. Clusters, cells and blocks
//! without a match are then not read, and no other row becomes a hit, so only matching rows can enter the
//! top k or move a threshold.

use std::ops::Range;
use std::sync::Arc;

use vlake_vector::{vectorize, visit_bits};

use crate::attribute::{Condition, WORD_ROW_COUNT, add_span};
use crate::search::round::{Round, RoundResult};
use crate::search::round_filter::{
    ListedRow, MAX_LISTED_ROW_COUNT, MatchCount, MatchReport, OVERLAY_ORDINAL, RoundFilter,
};
use crate::{AttributeGroup, ClusterId, ListCache, OverlayAttributes, SegmentInfo};

/// Pass it the groups and the overlays that [`Round::matches_clusters`] selects, in any order, and then
/// pass it to [`Round::apply_matches`].
#[derive(Debug, Default)]
pub struct Matches {
    /// The bitmaps of `parts`.
    words: Vec<u64>,
    /// Those with a match.
    parts: Vec<MatchedPart>,
    /// The first of `parts` for each probe, then their number.
    probe_starts: Vec<u32>,
    pub(crate) match_count: u64,
    lists: Arc<ListCache>,
    /// A buffer for the bitmap of one group.
    group_words: Vec<u64>,
}

/// Consecutive rows of a segment or overlay.
#[derive(Clone, Copy, Debug)]
struct Span {
    /// The first of them.
    start: ListedRow,
    row_count: u32,
}

#[derive(Clone, Debug)]
struct MatchedPart {
    span: Span,
    match_count: u32,
    /// Empty if a listing does not need the bitmap.
    words: Range<u32>,
}

impl MatchedPart {
    fn get_key(&self) -> (ClusterId, u32) {
        (self.span.start.cluster, self.span.start.ordinal)
    }
}

impl RoundFilter {
    /// The bitmap of the matching rows of a segment or overlay. It may end before the rows do.
    #[inline]
    pub(crate) fn get_words(&self, probe_index: usize, ordinal: u32) -> &[u64] {
        let matches =
            self.matches.as_ref().expect("a round gets its matches before it is executed");
        let [start, end] =
            [probe_index, probe_index + 1].map(|index| matches.probe_starts[index] as usize);
        let parts = &matches.parts[start..end];
        let part = parts.binary_search_by_key(&ordinal, |part| part.span.start.ordinal);
        part.map_or(&[], |index| matches.get_part_words(&parts[index]))
    }
}

impl Matches {
    /// All rounds of a search, and all their parts, should get the same `lists`.
    pub fn new(lists: Arc<ListCache>) -> Self {
        let (words, parts, probe_starts, group_words) = Default::default();
        Self { words, parts, probe_starts, group_words, match_count: 0, lists }
    }

    /// `group` has the rows of `segments`.
    pub fn add_group(&mut self, round: &Round, segments: &[SegmentInfo], group: &AttributeGroup) {
        let (mut is_probed, mut row_end) = (round.create_probe_test(false), 0);
        let spans =
            segments.iter().filter_map(|&SegmentInfo { cluster, ordinal, row_count, .. }| {
                let span = Span { start: ListedRow { cluster, ordinal, row: 0 }, row_count };
                row_end += row_count as usize;
                is_probed(cluster).then_some((row_end - row_count as usize, span))
            });
        self.add_spans(round, group, spans, |span| span.row_count);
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
            let spans = group.spans.iter().filter(|span| is_probed(span.cluster)).map(|span| {
                let start = ListedRow {
                    cluster: span.cluster,
                    ordinal: OVERLAY_ORDINAL,
                    row: span.first_overlay_row,
                };
                (span.get_rows().start, Span { start, row_count: span.get_rows().len() as u32 })
            });
            self.add_spans(round, &group.columns, spans, |Span { start, row_count }| {
                (count_rows(start.cluster) as u32).saturating_sub(start.row).min(row_count)
            });
        }
    }

    pub fn merge(&mut self, other: Self) {
        if self.parts.is_empty() {
            return *self = other;
        }
        let offset = self.words.len() as u32;
        self.words.extend(other.words);
        self.parts.extend(other.parts.into_iter().map(|part| MatchedPart {
            words: part.words.start + offset..part.words.end + offset,
            ..part
        }));
    }

    /// Each of `spans` comes with its first row in `group`. `count_covered_rows` may shorten it, and is
    /// called only if it has a match.
    fn add_spans(
        &mut self,
        round: &Round,
        group: &AttributeGroup,
        spans: impl Iterator<Item = (usize, Span)>,
        count_covered_rows: impl Fn(Span) -> u32,
    ) {
        let filter = round.filter.as_ref().expect("only a round with a filter has matches");
        let lists = self.lists.get_lists(&filter.predicate);
        let condition = Condition::new(&filter.predicate, group, lists);
        if condition.max_match_count == 0 {
            return;
        }
        let (mut word_spans, mut listed_spans) =
            (Vec::new(), Vec::with_capacity(spans.size_hint().1.unwrap_or(0)));
        for (start, span) in spans {
            let end = start + span.row_count as usize;
            add_span(&mut word_spans, start / WORD_ROW_COUNT..end.div_ceil(WORD_ROW_COUNT));
            listed_spans.push((start, span));
        }
        // `append_bits` reads one word beyond the last row.
        let word_count = group.get_row_count().div_ceil(WORD_ROW_COUNT);
        self.group_words.resize(self.group_words.len().max(word_count + 1), 0);
        let Self { words, parts, group_words, .. } = self;
        condition.mark_rows(&word_spans, &mut group_words[..word_count]);
        vectorize(
            #[inline(always)]
            || {
                for (start, span) in listed_spans {
                    let first_word = words.len();
                    let mut match_count = append_bits(group_words, start, span.row_count, words);
                    if match_count > 0 && count_covered_rows(span) < span.row_count {
                        words.truncate(first_word);
                        match_count =
                            append_bits(group_words, start, count_covered_rows(span), words);
                    }
                    if match_count == 0 || filter.is_listing && match_count > MAX_LISTED_ROW_COUNT {
                        words.truncate(first_word);
                    }
                    if match_count > 0 {
                        let words = first_word as u32..words.len() as u32;
                        parts.push(MatchedPart { span, match_count, words });
                    }
                }
            },
        );
    }

    fn get_part_words(&self, part: &MatchedPart) -> &[u64] {
        &self.words[part.words.start as usize..part.words.end as usize]
    }

    fn visit_rows(&self, parts: &[MatchedPart], mut visit_row: impl FnMut(ListedRow)) {
        for part in parts {
            let start = part.span.start;
            visit_bits(self.get_part_words(part).iter().copied(), |bit| {
                visit_row(ListedRow { row: start.row + bit as u32, ..start });
            });
        }
    }

    /// Adds a part that starts at the first row of its segment or overlay. `rows` ascend, and are not empty.
    fn add_rows(&mut self, rows: &[ListedRow]) {
        let (first_word, last_row) = (self.words.len(), rows[rows.len() - 1].row);
        self.words.resize(first_word + last_row as usize / WORD_ROW_COUNT + 1, 0);
        for row in rows.iter().map(|it| it.row as usize) {
            self.words[first_word + row / WORD_ROW_COUNT] |= 1 << (row % WORD_ROW_COUNT);
        }
        self.parts.push(MatchedPart {
            span: Span { start: ListedRow { row: 0, ..rows[0] }, row_count: u32::MAX },
            match_count: rows.len() as u32,
            words: first_word as u32..self.words.len() as u32,
        });
    }

    /// Gives each overlay one part. The parts are sorted.
    fn join_parts(&mut self) {
        let (parts, mut rows) = (std::mem::take(&mut self.parts), Vec::new());
        for pieces in parts.chunk_by(|left, right| left.get_key() == right.get_key()) {
            if pieces.len() == 1 && pieces[0].span.start.row == 0 {
                self.parts.push(pieces[0].clone());
            } else {
                rows.clear();
                self.visit_rows(pieces, |row| rows.push(row));
                self.add_rows(&rows);
            }
        }
    }

    /// The parts are sorted.
    fn create_report(&self, is_listing: bool) -> MatchReport {
        let mut report = MatchReport::default();
        for parts in self.parts.chunk_by(|left, right| left.get_key().0 == right.get_key().0) {
            let (Span { start, row_count }, match_count) =
                (parts[0].span, parts.iter().map(|it| it.match_count).sum());
            // How an overlay is divided into spans depends on the node, so it must not count.
            let base_share = f32::from(start.ordinal != OVERLAY_ORDINAL)
                * parts[0].match_count as f32
                / row_count as f32;
            report.clusters.push(MatchCount { cluster: start.cluster, match_count, base_share });
            if is_listing && match_count <= MAX_LISTED_ROW_COUNT {
                self.visit_rows(parts, |row| report.listed_rows.push(row));
            }
        }
        report
    }
}

/// The bits of the first 64 of `rows`, from the lowest. Those beyond `words` are zero.
#[inline(always)]
pub(crate) fn read_bits(words: &[u64], rows: Range<usize>) -> u64 {
    let get_word = |index: usize| u128::from(words.get(index).copied().unwrap_or(0));
    let (index, shift) = (rows.start / WORD_ROW_COUNT, rows.start % WORD_ROW_COUNT);
    let bits = ((get_word(index + 1) << WORD_ROW_COUNT | get_word(index)) >> shift) as u64;
    bits & !u64::MAX.unbounded_shl((rows.end - rows.start) as u32)
}

/// Appends the bitmap of `row_count` rows of `words`, from the row `start` on. Returns the number of its set bits.
#[inline(always)]
fn append_bits(words: &[u64], start: usize, row_count: u32, output: &mut Vec<u64>) -> u32 {
    let (first_word, row_count) = (output.len(), row_count as usize);
    let words = &words[start / WORD_ROW_COUNT..][..=row_count.div_ceil(WORD_ROW_COUNT)];
    output.resize(first_word + words.len() - 1, 0);
    let (output, shift, mut bit_count) = (&mut output[first_word..], start % WORD_ROW_COUNT, 0);
    for ((word, low), high) in output.iter_mut().zip(words).zip(&words[1..]) {
        *word = low >> shift | high << 1 << (WORD_ROW_COUNT - 1 - shift);
        bit_count += word.count_ones();
    }
    if let Some(partial_word) = output.get_mut(row_count / WORD_ROW_COUNT) {
        let later_bits = *partial_word & u64::MAX << (row_count % WORD_ROW_COUNT);
        *partial_word ^= later_bits;
        bit_count -= later_bits.count_ones();
    }
    bit_count
}

impl Round {
    /// Drops the probes for which nothing is left to scan, and returns the part of the result that describes
    /// the matches. Merge it with the result of executing the round.
    pub fn apply_matches(&mut self, mut matches: Matches) -> RoundResult {
        let filter = self.filter.as_mut().expect("only a round with a filter has matches");
        let get_key = |row: &ListedRow| (row.cluster, row.ordinal);
        for rows in filter.listed_rows.chunk_by(|left, right| get_key(left) == get_key(right)) {
            // An owner drops the probes of a shard that it declines.
            if self.probes.binary_search_by_key(&rows[0].cluster, |probe| probe.cluster).is_ok() {
                matches.add_rows(rows);
            }
        }
        matches.parts.sort_by_key(|part| (part.get_key(), part.span.start.row));
        let report = matches.create_report(filter.is_listing);
        matches.match_count = report.clusters.iter().map(|it| u64::from(it.match_count)).sum();
        match filter.is_listing {
            true => self.probes.clear(),
            false => matches.join_parts(),
        }
        let (parts, mut end) = (&matches.parts, 0);
        matches.probe_starts.push(0);
        self.probes.retain(|probe| {
            let part_count =
                parts[end..].iter().take_while(|part| part.get_key().0 == probe.cluster).count();
            end += part_count;
            matches.probe_starts.extend((part_count > 0).then_some(end as u32));
            part_count > 0
        });
        filter.matches = Some(matches.into());
        RoundResult { matches: report, ..RoundResult::default() }
    }
}
