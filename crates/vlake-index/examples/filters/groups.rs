//! The attribute groups of an index in memory.

use rayon::prelude::*;
use vlake_core::{FileId, RowIdRef};
use vlake_index::{
    AttributeGroup, Entry, MAX_GROUP_ROW_COUNT, Matches, OverlayAttributes, Round, SegmentInfo,
    ValueRows,
};

use crate::classes::Labels;
use crate::index::Index;

/// For each shard.
pub struct Groups(Vec<ShardGroups>);

struct ShardGroups {
    groups: Vec<(Vec<SegmentInfo>, AttributeGroup)>,
    overlays: OverlayAttributes,
}

impl Groups {
    pub fn build(index: &Index, labels: &Labels) -> Self {
        let shards = (0..index.model.get_shard_count() as u32).into_par_iter();
        Self(shards.map(|shard| ShardGroups::build(index, labels, shard)).collect())
    }

    pub fn find_matches(&self, index: &Index, round: &Round) -> Matches {
        let mut matches = Matches::default();
        let is_matched =
            |&shard: &u32| round.matches_clusters(index.model.get_shard_clusters(shard));
        for shard in round.list_shards(&index.model).filter(is_matched) {
            let ShardGroups { groups, overlays } = &self.0[shard as usize];
            for (segments, group) in groups.iter().filter(|group| round.matches_group(&group.0)) {
                matches.add_group(round, segments, group);
            }
            let count_rows = |cluster| index.clusters[cluster as usize].1.count_rows(FileId::MAX);
            matches.add_overlays(round, overlays, count_rows);
        }
        matches
    }
}

impl ShardGroups {
    fn build(index: &Index, labels: &Labels, shard: u32) -> Self {
        let (mut segments, mut delta_entries) = (Vec::new(), Vec::new());
        for cluster in index.model.get_shard_clusters(shard) {
            let (sections, _, entries) = &index.clusters[cluster as usize];
            delta_entries.extend((0..).zip(entries.iter()));
            for (ordinal, (_, refine)) in (0..).zip(sections) {
                let values = encode_values(labels, refine.iter());
                let rows: ValueRows = refine.iter().zip(&values).map(attach_values).collect();
                let (row_count, (scan, refine, attribute_table)) =
                    (values.len() as u32, Default::default());
                segments.push((
                    SegmentInfo { cluster, row_count, ordinal, scan, refine, attribute_table },
                    rows,
                ));
            }
        }
        let (mut groups, mut segments) = (Vec::new(), segments.into_iter().peekable());
        while segments.peek().is_some() {
            let mut row_count = 0;
            let mut take_segment = |(info, _): &(SegmentInfo, _)| {
                row_count += info.row_count as usize;
                row_count <= MAX_GROUP_ROW_COUNT
            };
            let (infos, rows): (Vec<_>, Vec<_>) =
                std::iter::from_fn(|| segments.next_if(&mut take_segment)).unzip();
            let row_count = rows.iter().map(ValueRows::get_row_count).sum();
            groups.push((
                infos,
                AttributeGroup::from_sections(row_count, ValueRows::encode_columns(&rows)),
            ));
        }
        let values = encode_values(labels, delta_entries.iter().map(|it| it.1));
        let entries = delta_entries.iter().zip(&values);
        let entries: Vec<_> =
            entries.map(|(&(row, entry), values)| (row, attach_values((entry, values)))).collect();
        let mut overlays = OverlayAttributes::new(false);
        overlays.extend(&entries);
        Self { groups, overlays }
    }
}

fn encode_values<'a>(labels: &Labels, entries: impl Iterator<Item = Entry<'a>>) -> Vec<Vec<u8>> {
    let encode = |entry: Entry<'_>| match entry.id {
        RowIdRef::Int64(id) => labels.encode_row(id as usize),
        RowIdRef::String(_) => unreachable!("a row's id is its number"),
    };
    entries.map(encode).collect()
}

fn attach_values<'a>((mut entry, values): (Entry<'a>, &'a Vec<u8>)) -> Entry<'a> {
    entry.attributes = values;
    entry
}
