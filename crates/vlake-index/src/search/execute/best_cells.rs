//! Selects the cells of a group of segments by their priorities, in loops over the whole group.

use vlake_vector::{BLOCK_ROW_COUNT, Bf16, count_greater, find_selection_threshold, list_greater};

use super::buffers::Buffers;
use super::open::{Group, OpenedSegment};
use super::required_cells::REQUIRED_PRIORITY;
use super::selection::{SelectedCell, Selection};
use crate::run::{CellExtent, CellStart};
use crate::search::query::Query;
use crate::search::round::Round;

/// What a [`SelectedCell`] takes from its segment. The head is sliced once, and not for each cell.
struct SegmentCells<'a> {
    probe_index: u32,
    ordinal: u32,
    cluster_score: f32,
    /// Of its first cell, in the group.
    first_position: usize,
    radii: &'a [Bf16],
    starts: &'a [CellStart],
    blocks: &'a [u8],
}

impl<'a> SegmentCells<'a> {
    #[inline]
    fn new(
        &OpenedSegment { probe_index, probe, scan }: &OpenedSegment<'a>,
        first_block: u32,
    ) -> Self {
        Self {
            probe_index: probe_index as u32,
            ordinal: scan.ordinal,
            cluster_score: probe.centroid.score,
            first_position: first_block as usize * BLOCK_ROW_COUNT,
            radii: scan.get_radii(),
            starts: scan.get_starts(),
            blocks: scan.get_centroid_blocks(),
        }
    }
}

impl Query<'_> {
    /// Lists the positions of the cells of `group` that exceed the round's minimum priority. It applies the limit of each
    /// shard already, which drops only cells that [`Selection::finish`] would drop too.
    pub(super) fn list_best_cells(&self, round: &Round, group: &Group<'_>, buffers: &mut Buffers) {
        let (Group { segments, first_blocks, .. }, limit) = (group, round.max_shard_cell_count);
        let locate_cells = |index: usize| first_blocks[index] as usize * BLOCK_ROW_COUNT;
        let priorities = &buffers.priorities.as_flattened()[..locate_cells(segments.len())];
        let positions = &mut buffers.positions;
        positions.clear();
        if round.min_priority > f32::NEG_INFINITY {
            list_greater(priorities, round.min_priority, 0, positions);
            if positions.len() <= limit {
                return;
            }
            positions.clear();
        }
        let mut start = 0;
        while let Some(first) = segments.get(start) {
            let clusters = self.model.get_shard_clusters(self.model.get_shard(first.probe.cluster));
            let is_in_shard = |it: &&OpenedSegment<'_>| clusters.contains(&it.probe.cluster);
            let end = start + segments[start..].iter().take_while(is_in_shard).count();
            let priorities = &priorities[locate_cells(start)..locate_cells(end)];
            let limit = limit.saturating_add(count_greater(priorities, f32::MAX));
            let min_priority = find_selection_threshold(priorities, round.min_priority, limit);
            list_greater(priorities, min_priority, locate_cells(start) as u32, positions);
            start = end;
        }
    }

    /// Adds the cells of `group` that [`Self::list_best_cells`] has listed.
    pub(super) fn select_cells(
        &self,
        group: &Group<'_>,
        Buffers { cell_scores, priorities, block_segments, positions, .. }: &Buffers,
        selection: &mut Selection,
    ) {
        let codec = self.model.transform.get_scan_codec();
        let (scores, priorities) =
            (cell_scores.get_blocks().as_flattened(), priorities.as_flattened());
        let segments = group.segments.iter().zip(group.first_blocks);
        let segments = Vec::from_iter(segments.map(|(it, block)| SegmentCells::new(it, block)));
        let (segments, block_segments) = (&segments[..], &block_segments[..]);
        selection.cells.extend(positions.iter().map(move |&position| {
            let position = position as usize;
            let segment = &segments[usize::from(block_segments[position / BLOCK_ROW_COUNT])];
            let index = position - segment.first_position;
            SelectedCell {
                probe_index: segment.probe_index,
                segment_ordinal: segment.ordinal,
                index: index as u16,
                is_required: priorities[position] == REQUIRED_PRIORITY,
                score: scores[position],
                cluster_score: segment.cluster_score,
                radius: segment.radii[index],
                factor: codec.get_factors(segment.blocks, index)[0],
                extent: CellExtent::new(segment.starts, index),
            }
        }));
    }
}
