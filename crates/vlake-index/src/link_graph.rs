//! Finds the links of all rows of a generation's base runs, by one search for each row.

use std::collections::HashMap;

use bytes::Bytes;
use vlake_core::FileId;

use crate::run::Link;
use crate::{Model, Part, Query, Refine, RefineSection, Rows, ScanSection, Search};

/// A row's search returns the row itself and some of its cell, besides those that it links to.
const EXTRA_NEIGHBOR_COUNT: usize = 4;
const SEARCH_EFFORT: f32 = 0.5;

/// A row, by its number over all segments, with its distance from another.
pub type Edge = (u32, f32);

pub struct LinkGraph {
    /// In cluster order.
    segments: Vec<(ScanSection, RefineSection)>,
    /// The number of each segment's first row.
    first_rows: Vec<u32>,
    /// For each row, the link that leads to it, and the number of its cell's first row.
    rows: Vec<(Link, u32)>,
    row_numbers: HashMap<(FileId, u32), u32>,
    /// The first segment of each cluster, then their number.
    cluster_starts: Vec<usize>,
}

impl LinkGraph {
    pub fn new(model: &Model, segments: Vec<(ScanSection, RefineSection)>) -> Self {
        let (mut first_rows, mut rows, mut row_numbers) = (Vec::new(), Vec::new(), HashMap::new());
        let mut cluster_starts = Vec::new();
        for (index, (scan, refine)) in segments.iter().enumerate() {
            let (first_row, mut cell) = (rows.len() as u32, 0);
            first_rows.push(first_row);
            for (row, entry) in refine.iter().enumerate() {
                while scan.get_start(cell + 1).0 <= row {
                    cell += 1;
                }
                cluster_starts.resize(entry.cluster as usize + 1, index);
                row_numbers.insert((entry.file_id, entry.row), rows.len() as u32);
                let link = Link::new(entry.cluster, entry.file_id, entry.row);
                rows.push((link, first_row + scan.get_start(cell).0 as u32));
            }
        }
        cluster_starts.resize(model.get_cluster_count() + 1, segments.len());
        Self { segments, first_rows, rows, row_numbers, cluster_starts }
    }

    /// For each row of `segment`, its nearest rows in other cells, nearest first.
    pub fn find_neighbors(&self, model: &Model, segment: usize) -> Vec<Vec<Edge>> {
        let find_row_neighbors = |(number, entry): (u32, crate::Entry<'_>)| {
            let mut point = model.get_centroid(entry.cluster).decode();
            entry.residual.add_to(&mut point);
            let mut query = Query::from_point(model, point);
            let k = model.options.link_count + EXTRA_NEIGHBOR_COUNT;
            let mut search = Search::new(&query, k, SEARCH_EFFORT);
            while let Some(round) = search.plan_round(&mut query) {
                let mut parts = Vec::with_capacity(round.probes.len());
                for (probe_index, probe) in round.probes.iter().enumerate() {
                    let starts = &self.cluster_starts[probe.cluster as usize..];
                    for (scan, refine) in &self.segments[starts[0]..starts[1]] {
                        let rows = Rows::Segment { scan, refine: Refine::Resident(refine) };
                        parts.push(Part { probe_index, rows });
                    }
                }
                let result = query.execute(&round, &parts, &|_, _, _| false);
                search.add_result(result.expect("all sections are resident"));
            }
            let neighbors = search.finish(&mut query).into_iter();
            let edges =
                neighbors.map(|it| (self.row_numbers[&(it.file_id, it.row)], it.distance as f32));
            let edges =
                edges.filter(|edge| self.rows[edge.0 as usize].1 != self.rows[number as usize].1);
            edges.take(model.options.link_count).collect()
        };
        (self.first_rows[segment]..)
            .zip(self.segments[segment].1.iter())
            .map(find_row_neighbors)
            .collect()
    }

    /// `neighbors` are those of all rows. Returns for each row the rows that have it as a neighbor.
    pub fn reverse_edges(neighbors: &[Vec<Edge>]) -> Vec<Vec<Edge>> {
        let mut reversed = vec![Vec::new(); neighbors.len()];
        for (source, edges) in (0..).zip(neighbors) {
            edges
                .iter()
                .for_each(|&(row, distance)| reversed[row as usize].push((source, distance)));
        }
        reversed
            .iter_mut()
            .for_each(|edges| edges.sort_by(|left, right| left.1.total_cmp(&right.1)));
        reversed
    }

    /// Returns the refine section of `segment` with links, which has the same size as the one without.
    /// A row's links alternate between the two lists, because a search misses the rows that few link to.
    pub fn encode_section(
        &self,
        segment: usize,
        [reversed, neighbors]: [&[Vec<Edge>]; 2],
    ) -> Bytes {
        self.segments[segment].1.replace_links(|row| {
            let number = self.first_rows[segment] as usize + row;
            let lists = [&reversed[number], &neighbors[number]];
            let ranks = 0..lists[0].len().max(lists[1].len()).min(64);
            let mut links = Vec::new();
            for edge in ranks.flat_map(|rank| lists.map(|edges| edges.get(rank))).flatten() {
                let link = self.rows[edge.0 as usize].0;
                links.extend((!links.contains(&link)).then_some(link));
            }
            links
        })
    }
}
