//! The children of the opened nodes at one level of the centroid tree.
//!
//! Opening a parent scans the codes of its children, which bound their scores. Only the children whose
//! bound reaches the best ones are *rescored* from their 8-bit centroids. A level without codes scores
//! all children that way. journal/routing.md has the measurements.

use std::ops::Range;

use vlake_vector::{
    BLOCK_ROW_COUNT, LookupTables, QuantizedQuery, ScanJob, prefetch, prefetch_ends, prefetch_line,
    select_largest, visit_bits,
};

use super::frontier::Frontier;
use crate::Model;
use crate::model::{Centroid, Level};
use crate::search::bound::ScanErrors;
use crate::search::ranking::Ranking;

/// The first lines of this many families or centroids are requested together, so that their page walks
/// overlap.
const BURST_LENGTH: usize = 16;
/// The other lines are requested this many items ahead.
const PREFETCH_DISTANCE: usize = 3;
/// The processor itself prefetches the rest of a family's codes.
const MAX_PREFETCH_SIZE_BYTES: usize = 4096;
/// This share of the target is rescored at a time beyond it, but at least the count below.
const BATCH_DIVISOR: usize = 4;
const MIN_BATCH_NODE_COUNT: usize = 8;

/// A query or a row, prepared to score centroids.
pub(crate) struct Scorer<'a> {
    pub model: &'a Model,
    pub quantized_query: &'a QuantizedQuery,
    /// `None` under dot, where the query has a norm of 1.
    pub half_squared_norm: Option<f32>,
    /// On the axes of the rows' codes.
    pub tables: &'a LookupTables,
    pub errors: &'a ScanErrors,
    /// A bound lies this many standard deviations above its estimate.
    pub deviation_count: f32,
}

impl Scorer<'_> {
    #[inline]
    fn append_scores(&self, level: &Level, indexes: Range<usize>, scores: &mut Vec<f32>) {
        level.centroids.append_scores(
            indexes,
            self.quantized_query,
            self.half_squared_norm,
            scores,
        );
    }

    fn create_job<'b>(&self, parent: &Parent, blocks: &'b [u8]) -> ScanJob<'b> {
        let (base_score, query_term) = match self.half_squared_norm {
            Some(_) => (parent.score, 0.0),
            None => (parent.score - parent.half_squared_norm, 1.0),
        };
        let squared_distance = (query_term - 2.0 * base_score).max(0.0);
        let margins = self.errors.compute_margins(self.deviation_count, squared_distance);
        let [margin, outlier_margin] = margins.compute_for_cell(squared_distance, 0.0);
        ScanJob { blocks, first_index: 0, base_score, margin, outlier_margin }
    }
}

/// How many nodes of a level are needed, and in which order.
#[derive(Clone, Copy)]
pub(crate) struct Target {
    pub ranking: Ranking,
    pub count: usize,
}

/// A node that is being opened. The default is the root, which lies at the origin.
#[derive(Default)]
pub(crate) struct Parent {
    pub branch: u32,
    /// The index of its children's family in their [`Level`].
    pub family: u32,
    /// Its own node among the scored ones of its level.
    pub node: u32,
    pub score: f32,
    pub half_squared_norm: f32,
}

/// Where a child is in the tree.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    pub branch: u32,
    /// In the branch's [`Level`].
    pub index: u32,
    pub parent_node: u32,
}

pub(crate) struct Children {
    /// The level's part below a branch.
    get_level: fn(&Model, u32) -> &Level,
    pub scored: Frontier,
    /// The span of each scored node. A family without codes is one span, and so is each rescored node.
    span_indexes: Vec<u32>,
    /// The first node of each span, with its position.
    spans: Vec<(u32, Position)>,
    /// Its scores are bounds, and its visited nodes have been rescored.
    pub coded: Frontier,
    /// The nodes of each family in `coded`, with the position of the first.
    coded_families: Vec<(Range<u32>, Position)>,
}

impl Children {
    pub fn new(get_level: fn(&Model, u32) -> &Level) -> Self {
        let (scored, span_indexes, spans, coded, coded_families) = Default::default();
        Self { get_level, scored, span_indexes, spans, coded, coded_families }
    }

    pub fn clear(&mut self) {
        self.scored.clear();
        self.span_indexes.clear();
        self.spans.clear();
        self.coded.clear();
        self.coded_families.clear();
    }

    /// Of a scored node.
    #[inline]
    pub fn get_position(&self, node: u32) -> Position {
        let (first_node, first) = self.spans[self.span_indexes[node as usize] as usize];
        Position { index: first.index + (node - first_node), ..first }
    }

    /// Whether every child has been visited.
    pub fn is_exhausted(&self) -> bool {
        self.coded.is_exhausted() && self.scored.is_exhausted()
    }

    pub fn open_parents(&mut self, scorer: &Scorer<'_>, parents: &[Parent]) {
        let get_family = |parent: &Parent| {
            let level = (self.get_level)(scorer.model, parent.branch);
            (level, level.get_family(parent.family))
        };
        let families: Vec<_> = parents.iter().map(get_family).collect();
        let count_nodes = |has_codes: bool| -> usize {
            let families = families.iter().filter(|(level, _)| level.has_codes() == has_codes);
            families.map(|(_, (indexes, _))| indexes.len()).sum()
        };
        self.coded.reserve(count_nodes(true).next_multiple_of(BLOCK_ROW_COUNT));
        self.scored.reserve(count_nodes(false));
        self.span_indexes.reserve(self.scored.scores.capacity() - self.span_indexes.len());
        self.spans.reserve(parents.len());
        visit_with_prefetch(
            &families,
            |(level, (indexes, blocks))| {
                prefetch_line(&level.centroids.radii[indexes.start]);
                match level.has_codes() {
                    true => prefetch_ends(blocks),
                    false => level.centroids.get_centroid(indexes.start).prefetch_start(),
                }
            },
            |(level, (indexes, blocks))| {
                prefetch(bytemuck::cast_slice(&level.centroids.radii[indexes.clone()]));
                match level.has_codes() {
                    true => prefetch(&blocks[..blocks.len().min(MAX_PREFETCH_SIZE_BYTES)]),
                    false => level.centroids.prefetch(indexes.clone()),
                }
            },
            |number, (level, (indexes, blocks))| {
                self.add_family(scorer, &parents[number], level, indexes.clone(), blocks)
            },
        );
    }

    #[inline]
    fn add_family(
        &mut self,
        scorer: &Scorer<'_>,
        parent: &Parent,
        level: &Level,
        indexes: Range<usize>,
        blocks: &[u8],
    ) {
        let radii = &level.centroids.radii[indexes.clone()];
        let (branch, parent_node) = (parent.branch, parent.node);
        let position = Position { branch, index: indexes.start as u32, parent_node };
        if !level.has_codes() {
            let first_node = self.span_indexes.len();
            self.span_indexes.resize(first_node + radii.len(), self.spans.len() as u32);
            self.spans.push((first_node as u32, position));
            self.scored.radii.extend_from_slice(radii);
            return scorer.append_scores(level, indexes, &mut self.scored.scores);
        }
        let (bounds, start) = (&mut self.coded.scores, self.coded.radii.len());
        self.coded.radii.extend_from_slice(radii);
        self.coded_families.push((start as u32..(start + radii.len()) as u32, position));
        bounds.resize(start + radii.len().next_multiple_of(BLOCK_ROW_COUNT), 0.0);
        scorer
            .tables
            .score_rows(&scorer.create_job(parent, blocks), bounds[start..].as_chunks_mut().0);
        bounds.truncate(start + radii.len());
        if scorer.half_squared_norm.is_none() {
            // A code gives a Euclidean score, which has this term less than a dot product.
            let terms = &level.centroids.half_squared_norms[indexes];
            bounds[start..].iter_mut().zip(terms).for_each(|(bound, term)| *bound += term);
        }
    }

    /// Ranks the nodes, and rescores until no bound reaches the best `count` scores.
    pub fn rescore_best(&mut self, scorer: &Scorer<'_>, Target { ranking, count }: Target) {
        self.coded.apply_ranking(ranking);
        let mut nodes = self.coded.find_pending(count.saturating_add(count / BATCH_DIVISOR));
        let mut candidates = None;
        loop {
            self.rescore_nodes(scorer, &nodes);
            self.scored.apply_ranking(ranking);
            if self.coded.is_exhausted() {
                return;
            }
            let (threshold, coded) = (self.scored.find_lowest_priority(count), &self.coded);
            let (candidates, priorities) =
                candidates.get_or_insert_with(|| coded.list_pending_above(threshold));
            let mut kept_count = 0;
            for index in 0..candidates.len() {
                (candidates[kept_count], priorities[kept_count]) =
                    (candidates[index], priorities[index]);
                kept_count += usize::from(priorities[index] > threshold);
            }
            if kept_count == 0 {
                return;
            }
            candidates.truncate(kept_count);
            priorities.truncate(kept_count);
            nodes.clear();
            let batch_count = MIN_BATCH_NODE_COUNT.max(count / BATCH_DIVISOR);
            visit_bits(select_largest(priorities, batch_count), |index| nodes.push(index as u32));
            for node in &mut nodes {
                priorities[*node as usize] = f32::NEG_INFINITY;
                *node = candidates[*node as usize];
            }
        }
    }

    /// `nodes` of `coded` are in increasing order.
    fn rescore_nodes(&mut self, scorer: &Scorer<'_>, nodes: &[u32]) {
        self.coded.mark_visited(nodes);
        self.scored.reserve(nodes.len());
        self.scored.radii.extend(nodes.iter().map(|&node| self.coded.radii[node as usize]));
        let (start, mut families) = (self.spans.len(), &self.coded_families[..]);
        let first_node = self.span_indexes.len() as u32;
        self.span_indexes.extend(start as u32..(start + nodes.len()) as u32);
        self.spans.extend((first_node..).zip(nodes).map(|(scored_node, &node)| {
            while families[0].0.end <= node {
                families = &families[1..];
            }
            let (nodes, first) = &families[0];
            (scored_node, Position { index: first.index + (node - nodes.start), ..*first })
        }));
        let locate_centroid = |&(_, Position { branch, index, .. }): &(u32, Position)| {
            (self.get_level)(scorer.model, branch).centroids.get_centroid(index as usize)
        };
        let centroids = Vec::from_iter(self.spans[start..].iter().map(locate_centroid));
        visit_with_prefetch(
            &centroids,
            Centroid::prefetch_start,
            Centroid::prefetch_code,
            |_, centroid| {
                let score =
                    centroid.compute_score(scorer.quantized_query, scorer.half_squared_norm);
                self.scored.scores.push(score);
            },
        );
    }

    /// Marks the scored `nodes` as visited, to open them.
    pub fn visit_nodes(&mut self, model: &Model, nodes: &[u32]) -> Vec<Parent> {
        self.scored.mark_visited(nodes);
        let create_parent = |&node: &u32| {
            let Position { branch, index, .. } = self.get_position(node);
            let centroids = &(self.get_level)(model, branch).centroids;
            let half_squared_norm = centroids.half_squared_norms[index as usize];
            let score = self.scored.scores[node as usize];
            Parent { branch, family: index, node, score, half_squared_norm }
        };
        nodes.iter().map(create_parent).collect()
    }

    /// Returns the scored node of a child of an opened parent.
    pub fn score_child(&mut self, scorer: &Scorer<'_>, branch: u32, index: u32) -> u32 {
        let scored_count = self.span_indexes.len() as u32;
        let find_child = |nodes: Range<u32>, first: Position| {
            let node = nodes.start + index.checked_sub(first.index)?;
            (first.branch == branch && node < nodes.end).then_some(node)
        };
        let ends = self.spans.iter().skip(1).map(|span| span.0).chain([scored_count]);
        let mut spans = self.spans.iter().zip(ends);
        if let Some(node) = spans.find_map(|(&(start, first), end)| find_child(start..end, first)) {
            return node;
        }
        let node =
            self.coded_families.iter().find_map(|(nodes, first)| find_child(nodes.clone(), *first));
        self.rescore_nodes(scorer, &[node.expect("the parent is open")]);
        scored_count
    }
}

/// Calls `visit` with each of `items` and its index. Well before that it calls `prefetch_start` with the
/// item, and shortly before it `prefetch_rest`.
#[inline(always)]
fn visit_with_prefetch<T>(
    items: &[T],
    prefetch_start: impl Fn(&T),
    prefetch_rest: impl Fn(&T),
    mut visit: impl FnMut(usize, &T),
) {
    items.iter().take(BURST_LENGTH).for_each(&prefetch_start);
    items.iter().take(PREFETCH_DISTANCE).for_each(&prefetch_rest);
    for (index, item) in items.iter().enumerate() {
        if index.is_multiple_of(BURST_LENGTH) {
            items.iter().skip(index + BURST_LENGTH).take(BURST_LENGTH).for_each(&prefetch_start);
        }
        items.get(index + PREFETCH_DISTANCE).into_iter().for_each(&prefetch_rest);
        visit(index, item);
    }
}
