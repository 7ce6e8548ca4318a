//! The attribute groups of a shard's delta rows, which a node builds as it loads the deltas.

use std::ops::Range;
use std::sync::Arc;

use super::{AttributeGroup, MAX_GROUP_ROW_COUNT, ValueRows};
use crate::{ClusterId, Entry};

/// A group is merged into the one before it unless that is this many times larger. A filter then visits
/// few groups, and a row is merged about a dozen times.
const MERGE_RATIO: usize = 8;
/// A smaller group costs a filter more for its dictionaries than for its rows, so it is always merged.
const MIN_GROUP_ROW_COUNT: usize = 256;
/// Bounds the memory and the time of a merge if the values are long or many.
const MAX_MERGED_SIZE_BYTES: usize = 4 << 20;

/// A clone shares the groups. How the rows are divided among them does not affect a filter's matches.
#[derive(Clone)]
pub struct OverlayAttributes {
    /// Oldest first.
    groups: Vec<Arc<OverlayGroup>>,
    has_ids: bool,
}

pub(crate) struct OverlayGroup {
    pub columns: AttributeGroup,
    /// One for each cluster with rows, in order. They tile the group's rows.
    pub spans: Vec<Span>,
}

/// Consecutive rows of one overlay.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub cluster: ClusterId,
    pub first_overlay_row: u32,
    first_row: u16,
    last_row: u16,
}

impl Span {
    /// In the group.
    pub fn get_rows(&self) -> Range<usize> {
        self.first_row.into()..usize::from(self.last_row) + 1
    }
}

/// Appends the next row of a group.
fn push_row(spans: &mut Vec<Span>, cluster: ClusterId, overlay_row: u32) -> u16 {
    let row = spans.last().map_or(0, |last| last.last_row + 1);
    match spans.last_mut().filter(|last| last.cluster == cluster) {
        Some(last) => last.last_row = row,
        None => spans.push(Span {
            cluster,
            first_overlay_row: overlay_row,
            first_row: row,
            last_row: row,
        }),
    }
    row
}

impl OverlayAttributes {
    /// Without `has_ids` the groups have no column of ids, and those of a table without attributes take
    /// almost no memory.
    pub fn new(has_ids: bool) -> Self {
        Self { groups: Vec::new(), has_ids }
    }

    /// `entries` are sorted by cluster, and each comes with its row in that cluster's overlay.
    pub fn extend(&mut self, entries: &[(u32, Entry<'_>)]) {
        for entries in entries.chunks(MAX_GROUP_ROW_COUNT) {
            let mut spans = Vec::new();
            for (overlay_row, entry) in entries {
                push_row(&mut spans, entry.cluster, *overlay_row);
            }
            let sections = ValueRows::encode_selected_columns(
                &[entries.iter().map(|it| it.1).collect()],
                self.has_ids,
            );
            let columns = AttributeGroup::from_sections(entries.len(), sections);
            let mut group = OverlayGroup { columns, spans };
            while let Some(older) = self.groups.pop_if(|older| older.should_merge(&group)) {
                group = older.merge(&group);
            }
            group.spans.shrink_to_fit();
            self.groups.push(Arc::new(group));
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        let measure_group = |group: &Arc<OverlayGroup>| {
            group.columns.get_size_bytes() + size_of_val(&group.spans[..])
        };
        self.groups.iter().map(measure_group).sum()
    }

    pub(crate) fn get_groups(&self) -> &[Arc<OverlayGroup>] {
        &self.groups
    }
}

impl OverlayGroup {
    fn should_merge(&self, newer: &Self) -> bool {
        let (row_count, newer_row_count) = (self.columns.row_count, newer.columns.row_count);
        row_count < MIN_GROUP_ROW_COUNT.max(MERGE_RATIO * newer_row_count)
            && row_count + newer_row_count <= MAX_GROUP_ROW_COUNT
            && self.columns.get_size_bytes() + newer.columns.get_size_bytes()
                <= MAX_MERGED_SIZE_BYTES
    }

    /// A cluster's rows in `newer` directly follow its rows in `self`.
    fn merge(&self, newer: &Self) -> Self {
        let mut old_spans: Vec<(usize, &Span)> = Vec::new();
        for (source, group) in [self, newer].into_iter().enumerate() {
            old_spans.extend(group.spans.iter().map(|span| (source, span)));
        }
        old_spans.sort_by_key(|(_, span)| span.cluster);
        let (mut spans, mut new_rows) = (Vec::new(), [Vec::new(), Vec::new()]);
        for (source, span) in old_spans {
            let rows =
                span.get_rows().map(|_| push_row(&mut spans, span.cluster, span.first_overlay_row));
            new_rows[source].extend(rows);
        }
        let columns =
            AttributeGroup::merge([(&self.columns, &new_rows[0]), (&newer.columns, &new_rows[1])]);
        Self { columns, spans }
    }
}
