//! The scores and radii of the nodes that a search knows at one level of the tree.

use std::mem;
use std::ops::Range;

use vlake_vector::{Bf16, QuantizedQuery, vectorize};

use super::round::{OpenedSegment, RoundResult};
use crate::model::Centroids;

/// The number of cells that one step of a conversion takes.
pub(super) const CHUNK_SIZE: usize = 32;

#[derive(Clone, Copy)]
pub(super) struct Node {
    /// Of the node's centroid.
    pub score: f32,
    pub radius: f32,
}

/// A list that only grows.
pub(super) trait NodeList {
    fn get_node(&self, index: u32) -> Node;

    fn get_node_count(&self) -> usize;

    /// Appends to `values` the result of `map` for each node that has no value yet.
    fn map_new_nodes(&self, values: &mut Vec<f32>, map: impl Fn(Node) -> f32 + Copy);
}

/// Branches or clusters.
pub(super) struct CentroidList {
    scores: Vec<f32>,
    radii: Vec<f32>,
}

impl CentroidList {
    pub fn with_capacity(capacity: usize) -> Self {
        Self { scores: Vec::with_capacity(capacity), radii: Vec::with_capacity(capacity) }
    }

    /// `half_squared_norm` is the query's, or `None` under dot.
    pub fn append_centroids(
        &mut self,
        centroids: &Centroids,
        query: &QuantizedQuery,
        half_squared_norm: Option<f32>,
    ) {
        centroids.append_scores(query, half_squared_norm, &mut self.scores);
        self.radii.extend_from_slice(&centroids.radii);
    }
}

impl NodeList for CentroidList {
    fn get_node(&self, index: u32) -> Node {
        Node { score: self.scores[index as usize], radius: self.radii[index as usize] }
    }

    fn get_node_count(&self) -> usize {
        self.scores.len()
    }

    fn map_new_nodes(&self, values: &mut Vec<f32>, map: impl Fn(Node) -> f32 + Copy) {
        let start = values.len();
        let nodes = self.scores[start..].iter().zip(&self.radii[start..]);
        values.resize(self.scores.len(), 0.0);
        vectorize(
            #[inline(always)]
            move || {
                for (value, (&score, &radius)) in values[start..].iter_mut().zip(nodes) {
                    *value = map(Node { score, radius });
                }
            },
        );
    }
}

/// A search knows tens of thousands of cells, so they stay in the lists in which the rounds
/// returned them.
#[derive(Default)]
pub(super) struct CellList {
    /// In the order of their nodes.
    segments: Vec<KnownSegment>,
    /// For each round, the cells' scores minus their clusters', and their radii.
    rounds: Vec<[Vec<Bf16>; 2]>,
}

pub(super) struct KnownSegment {
    pub opened: OpenedSegment,
    pub cluster: Node,
    pub nodes: Range<u32>,
    round_index: u32,
}

impl CellList {
    /// Takes the cells of `result`, in an order that does not depend on how the round was split.
    pub fn append_cells(&mut self, result: &mut RoundResult, clusters: &CentroidList) {
        result.segments.sort_unstable_by_key(|segment| (segment.cluster_node, segment.ordinal));
        let (mut end, round_index) = (self.get_node_count() as u32, self.rounds.len() as u32);
        self.segments.extend(result.segments.iter().map(|&opened| {
            let nodes = end..end + opened.cell_count;
            end = nodes.end;
            let cluster = clusters.get_node(opened.cluster_node);
            KnownSegment { opened, cluster, nodes, round_index }
        }));
        let mut lists = [&mut result.cell_score_offsets, &mut result.cell_radii].map(mem::take);
        lists.iter_mut().for_each(|list| list.extend([Bf16::round(0.0); CHUNK_SIZE]));
        self.rounds.push(lists);
    }

    /// The score offsets and radii from the segment's first cell on, and at least a chunk beyond
    /// its last.
    #[inline(always)]
    fn get_cells(&self, segment: &KnownSegment) -> [&[Bf16]; 2] {
        let [offsets, radii] = &self.rounds[segment.round_index as usize];
        let start = segment.opened.first_cell as usize;
        [&offsets[start..], &radii[start..]]
    }

    /// Returns each segment that has some of the sorted `nodes`, with those.
    pub fn group_by_segment<'a>(
        &'a self,
        mut nodes: &'a [u32],
    ) -> impl Iterator<Item = (&'a KnownSegment, &'a [u32])> {
        self.segments.iter().filter_map(move |segment| {
            let count = nodes.iter().take_while(|&&node| node < segment.nodes.end).count();
            nodes.split_off(..count).filter(|_| count > 0).map(|nodes| (segment, nodes))
        })
    }

    /// The score offset and the radius of `node`, which is in `segment`.
    #[inline]
    pub fn get_cell(&self, segment: &KnownSegment, node: u32) -> [Bf16; 2] {
        self.get_cells(segment).map(|list| list[(node - segment.nodes.start) as usize])
    }

    fn find_segment(&self, node: u32) -> usize {
        self.segments.partition_point(|segment| segment.nodes.end <= node)
    }
}

impl NodeList for CellList {
    fn get_node(&self, index: u32) -> Node {
        let segment = &self.segments[self.find_segment(index)];
        let [offset, radius] = self.get_cell(segment, index).map(Bf16::widen);
        Node { score: segment.cluster.score + offset, radius }
    }

    fn get_node_count(&self) -> usize {
        self.segments.last().map_or(0, |segment| segment.nodes.end as usize)
    }

    fn map_new_nodes(&self, values: &mut Vec<f32>, map: impl Fn(Node) -> f32 + Copy) {
        let segments = &self.segments[self.find_segment(values.len() as u32)..];
        // Each segment is converted in whole chunks, and the next one overwrites the excess.
        values.resize(self.get_node_count() + CHUNK_SIZE, 0.0);
        vectorize(
            #[inline(always)]
            || {
                for segment in segments {
                    let ([offsets, radii], base) = (self.get_cells(segment), segment.cluster.score);
                    let values = &mut values[segment.nodes.start as usize..];
                    for start in (0..segment.nodes.len()).step_by(CHUNK_SIZE) {
                        let (offsets, radii) = (read_chunk(offsets, start), read_chunk(radii, start));
                        // With a copy of `map`, the optimizer knows that no store changes its values.
let (mut chunk, map) = ([0.0; CHUNK_SIZE], map);
                        for lane in 0..CHUNK_SIZE {
                            let widen = |bits: u16| f32::from_bits(u32::from(bits) << 16);
                            let score = base + widen(offsets[lane]);
                            chunk[lane] = map(Node { score, radius: widen(radii[lane]) });
                        }
                        values[start..start + CHUNK_SIZE].copy_from_slice(&chunk);
                    }
                }
            },
        );
        values.truncate(self.get_node_count());
    }
}

#[inline(always)]
fn read_chunk(values: &[Bf16], start: usize) -> [u16; CHUNK_SIZE] {
    let bytes = bytemuck::cast_slice(&values[start..start + CHUNK_SIZE]);
    // `black_box` keeps the optimizer from vectorizing across chunks.
    std::hint::black_box(bytemuck::pod_read_unaligned(bytes))
}
