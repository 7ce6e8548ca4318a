//! Plans the rounds of one search, and collects their results.

use vlake_core::Neighbor;
use vlake_vector::{Bf16, QuantizedQuery, get_sort_key, vectorize};

use super::calibration::PROMISED_K;
use super::frontier::Frontier;
use super::query::Query;
use super::round::{
    Candidate, CellProbe, OpenedSegment, Probe, Round, RoundResult, Sample, select_candidates,
};
use super::stop_rule::{BRANCH_RULE, CELL_RULE, CLUSTER_RULE, StopRule};
use super::stretch::{MIN_STRETCHED_DISTANCE, choose_stretch};
use crate::model::DistanceScale;

/// The stop rule needs this many samples, even for a smaller `k`.
const MIN_SAMPLE_COUNT: usize = 48;
/// A round that would add less than this share of the visited nodes is not worth its cost.
const NEGLIGIBLE_SHARE: f32 = 0.12;
/// Of the best cells, the open clusters hold at most about this times their share of the clusters
/// that the search needs.
const OPEN_CLUSTER_WEIGHT: f32 = 3.0;

/// The error of a cell's score grows with its cluster's radius. So a cell of duplicates counts with
/// this share of that, and is not mistaken for one that cannot hold a result.
const CELL_RADIUS_FLOOR: f32 = 0.1;

/// The number of values that one step of a conversion takes.
pub(super) const CHUNK_SIZE: usize = 32;

/// The coordinator's state of one search:
/// `while let Some(round) = search.plan_round(&mut query) { search.add_result(result of the round) }`.
pub struct Search {
    k: usize,
    rule: StopRule,
    stretch: f32,
    is_stretch_chosen: bool,
    distance_scale: DistanceScale,
    router_query: QuantizedQuery,
    branches: Frontier,
    clusters: Frontier,
    cells: Frontier,
    /// Each visited branch, with the node of its first cluster, in that order.
    opened_branches: Vec<(u32, u32)>,
    /// The clusters of the first round, until their overlays are scanned.
    deferred_clusters: Vec<u32>,
    /// The segments whose cells are the nodes of `cells`, in that order.
    segments: Vec<OpenedSegment>,
    /// Best first.
    candidates: Vec<Candidate>,
    /// The rows whose bound reaches the last candidate's key; the best are sorted to the front.
    samples: Vec<Sample>,
    /// The keys of the rows with tombstones that reach the last candidate's key.
    hidden_keys: Vec<f32>,
    scanned_row_count: u64,
}

impl Search {
    /// `effort` is the generation's `search_effort`; the work is about proportional to it.
    pub fn new(query: &Query<'_>, k: usize, effort: f32) -> Self {
        let is_dot = query.half_squared_norm.is_none();
        let mut search = Self {
            k,
            rule: StopRule::new(effort, k.max(PROMISED_K), query.model.get_cluster_count()),
            stretch: query.stretch,
            is_stretch_chosen: false,
            distance_scale: query.distance_scale,
            router_query: QuantizedQuery::new(&query.point),
            branches: Frontier::new(is_dot, query.model.root.len()),
            clusters: Frontier::new(is_dot, 1024),
            cells: Frontier::new(is_dot, 8192),
            opened_branches: Vec::with_capacity(64),
            deferred_clusters: Vec::new(),
            segments: Vec::with_capacity(128),
            candidates: Vec::new(),
            samples: Vec::with_capacity(256),
            hidden_keys: Vec::new(),
            scanned_row_count: 0,
        };
        let root = &query.model.root;
        root.append_scores(
            &search.router_query,
            query.half_squared_norm,
            &mut search.branches.scores,
        );
        search.branches.radii.extend_from_slice(&root.radii);
        search
    }

    /// Returns `None` when the search is complete.
    pub fn plan_round(&mut self, query: &mut Query<'_>) -> Option<Round> {
        query.set_stretch(self.stretch);
        let nearest = self.candidates.first().filter(|_| self.stretch != 1.0);
        if nearest
            .is_some_and(|row| self.distance_scale.get_distance(row.score) < MIN_STRETCHED_DISTANCE)
        {
            self.restart(query, 1.0);
        }
        loop {
            let (clusters, cells) = self.find_pending_nodes(query);
            if !std::mem::replace(&mut self.is_stretch_chosen, true)
                && let Some(stretch) = choose_stretch(query.model, &self.clusters, &clusters)
            {
                self.restart(query, stretch);
                continue;
            }
            let is_short = self.candidates.len() < self.get_candidate_count();
            let is_negligible = |pending: &[u32], frontier: &Frontier| {
                pending.len() as f32 <= NEGLIGIBLE_SHARE * frontier.get_visited_count() as f32
            };
            if !(is_negligible(&clusters, &self.clusters)
                && is_negligible(&cells, &self.cells)
                && self.deferred_clusters.is_empty())
            {
                return Some(self.create_round(query, &clusters, &cells));
            }
            let levels = [&mut self.branches, &mut self.clusters, &mut self.cells];
            if !is_short || levels.iter().all(|level| level.is_exhausted()) {
                return None;
            }
            if !(clusters.is_empty() && cells.is_empty()) {
                return Some(self.create_round(query, &clusters, &cells));
            }
            // Too few live rows so far: the rest of the index may hold more.
            levels
                .into_iter()
                .for_each(|level| level.target_count = level.target_count.saturating_mul(3));
        }
    }

    /// Takes the merged result of all probes of the last round.
    pub fn add_result(&mut self, mut result: RoundResult) {
        self.add_cells(&mut result);
        self.scanned_row_count += result.scanned_row_count;
        self.hidden_keys.append(&mut result.hidden_keys);
        if result.samples.is_empty() {
            return;
        }
        self.candidates.append(&mut result.candidates);
        self.samples.append(&mut result.samples);
        let count = self.get_candidate_count();
        let threshold = select_candidates(&mut self.candidates, count, f32::MIN);
        self.samples.retain(|sample| sample.bound >= threshold);
        self.hidden_keys.retain(|key| *key >= threshold);
        self.sort_best_samples();
    }

    pub fn get_probed_cluster_count(&self) -> usize {
        self.clusters.get_visited_count()
    }

    pub fn get_scanned_row_count(&self) -> u64 {
        self.scanned_row_count
    }

    /// The nearest `k` live rows, or all if the index has fewer, with estimated distances.
    ///
    /// Around a deleted region the best rows lie too close together for their codes to order them.
    /// The result then has more than `k` rows, which must be rescored from the data files.
    pub fn finish(self, query: &Query<'_>) -> Vec<Neighbor> {
        let samples = &self.samples[..self.get_best_sample_count()];
        let count = if self.rule.is_ambiguous(query, samples) { usize::MAX } else { self.k };
        let create_neighbor = |Candidate { score, id, file_id, row, .. }| Neighbor {
            id,
            file_id,
            row,
            distance: self.distance_scale.get_distance(score),
        };
        let mut neighbors: Vec<Neighbor> =
            self.candidates.into_iter().map(create_neighbor).collect();
        neighbors.sort_by(Neighbor::compare_distance);
        neighbors.truncate(count);
        neighbors
    }

    fn restart(&mut self, query: &mut Query<'_>, stretch: f32) {
        query.set_stretch(stretch);
        *self = Self {
            is_stretch_chosen: true,
            scanned_row_count: self.scanned_row_count,
            ..Self::new(query, self.k, self.rule.effort)
        };
    }

    /// Appends the cells of the result's segments to their frontier, in an order that does not depend
    /// on how the round was split.
    fn add_cells(&mut self, result: &mut RoundResult) {
        let RoundResult { segments, cell_score_offsets, cell_radii, .. } = result;
        segments.sort_unstable_by_key(|segment| (segment.cluster_node, segment.ordinal));
        let Frontier { scores, radii, .. } = &mut self.cells;
        let (mut first_node, node_count) = (scores.len(), scores.len() + cell_radii.len());
        // Each segment is converted in whole chunks, and the next one overwrites the excess.
        scores.resize(node_count + CHUNK_SIZE, 0.0);
        radii.resize(node_count + CHUNK_SIZE, 0.0);
        cell_score_offsets.extend([Bf16::round(0.0); CHUNK_SIZE]);
        cell_radii.extend([Bf16::round(0.0); CHUNK_SIZE]);
        vectorize(
            #[inline(always)]
            || {
                for segment in &*segments {
                    let (start, count) = (segment.first_cell as usize, segment.cell_count as usize);
                    let cluster_node = segment.cluster_node as usize;
                    let cluster_score = self.clusters.scores[cluster_node];
                    let min_radius = CELL_RADIUS_FLOOR * self.clusters.radii[cluster_node];
                    widen_chunks(
                        &cell_score_offsets[start..],
                        count,
                        &mut scores[first_node..],
                        move |offset| cluster_score + offset,
                    );
                    widen_chunks(
                        &cell_radii[start..],
                        count,
                        &mut radii[first_node..],
                        move |radius| if radius > min_radius { radius } else { min_radius },
                    );
                    self.segments.push(OpenedSegment { first_cell: first_node as u32, ..*segment });
                    first_node += count;
                }
            },
        );
        scores.truncate(node_count);
        radii.truncate(node_count);
    }

    fn get_candidate_count(&self) -> usize {
        self.rule.k
    }

    fn get_best_sample_count(&self) -> usize {
        self.k.max(MIN_SAMPLE_COUNT).min(self.samples.len())
    }

    /// Equal rows are ordered by their nodes, so the order does not depend on who scanned them.
    fn sort_best_samples(&mut self) {
        let get_key = |sample: &Sample| {
            let node = sample.cell_node.unwrap_or(!sample.cluster_node);
            i64::from(!get_sort_key(sample.key)) << 32 | i64::from(node)
        };
        let count = self.get_best_sample_count();
        if count < self.samples.len() {
            self.samples.select_nth_unstable_by_key(count, get_key);
        }
        self.samples[..count].sort_unstable_by_key(get_key);
    }

    /// Updates each level's target, opens branches, and returns the clusters and cells to visit.
    fn find_pending_nodes(&mut self, query: &Query<'_>) -> (Vec<u32>, Vec<u32>) {
        let (samples, other_samples) = self.samples.split_at(self.get_best_sample_count());
        let get_cell_row = |sample: &Sample| Some((sample.key, sample.cell_node?));
        let cell_rows = samples.iter().filter_map(get_cell_row);
        let last_key = samples.last().map(|sample| sample.key);
        let tied_samples = other_samples.iter().filter(|sample| Some(sample.key) == last_key);
        let cluster_rows = samples.iter().map(|sample| (sample.key, sample.cluster_node));
        let branch_rows = cluster_rows
            .clone()
            .map(|(key, node)| (key, locate_cluster(&self.opened_branches, node).0));
        self.rule.measure_samples(query, [&self.clusters, &self.cells], samples);
        self.rule.record_hidden_count(self.hidden_keys.len());

        if !self.branches.is_exhausted() {
            self.rule.update_target(&BRANCH_RULE, &mut self.branches, branch_rows, f32::MIN);
            let branches = self.branches.find_pending(1.0);
            self.branches.mark_visited(&branches);
            for (index, &branch) in branches.iter().enumerate() {
                if let Some(&next) = branches.get(index + 1) {
                    query.model.branches[next as usize].clusters.prefetch();
                }
                self.opened_branches.push((branch, self.clusters.scores.len() as u32));
                let centroids = &query.model.branches[branch as usize].clusters;
                centroids.append_scores(
                    &self.router_query,
                    query.half_squared_norm,
                    &mut self.clusters.scores,
                );
                self.clusters.radii.extend_from_slice(&centroids.radii);
            }
        }
        self.rule.update_target(&CLUSTER_RULE, &mut self.clusters, cluster_rows, f32::MIN);
        let cell_rows = cell_rows.chain(tied_samples.filter_map(get_cell_row));
        // Only a cell's radius describes its present rows, so only a cell can count as narrow.
        let threshold = self.candidates.get(self.rule.k - 1).map_or(f32::MIN, |last| last.key);
        self.rule.update_target(&CELL_RULE, &mut self.cells, cell_rows, threshold);
        let clusters = self.clusters.find_pending(1.0);
        // The cells of the clusters that this round opens will displace some of the known ones.
        let opened_count = self.clusters.get_visited_count() as f32;
        let opened_share = opened_count / (opened_count + clusters.len() as f32).max(1.0);
        let cells = self.cells.find_pending((OPEN_CLUSTER_WEIGHT * opened_share).min(1.0));
        (clusters, cells)
    }

    fn create_round(&mut self, query: &Query<'_>, clusters: &[u32], cells: &[u32]) -> Round {
        let (mut probes, cell_probes) = self.create_cell_probes(cells);
        let get_spreads = |probe: &Probe| {
            let cluster_radius = self.clusters.radii[probe.node as usize];
            let cells = &cell_probes[probe.cells.start as usize..probe.cells.end as usize];
            let radii = &self.cells.radii;
            cells.iter().map(move |cell| (radii[cell.node as usize].powi(2), cluster_radius))
        };
        let [deviation_count, drifted_deviation_count] =
            self.rule.get_deviation_counts(query, probes.iter().flat_map(get_spreads));
        let create_probe = |node: u32| {
            let (branch, child) = locate_cluster(&self.opened_branches, node);
            let cluster = query.model.cluster_ids[branch as usize][child as usize];
            Probe::new(cluster, node, self.clusters.scores[node as usize])
        };
        // In the second round, the segments are sorted by their cluster's node.
        let scanned_count = probes.len();
        for node in self.deferred_clusters.drain(..) {
            match probes[..scanned_count].binary_search_by_key(&node, |probe| probe.node) {
                Ok(index) => probes[index].scans_overlay = true,
                Err(_) => probes.push(Probe { scans_overlay: true, ..create_probe(node) }),
            }
        }
        // The first round has no threshold, so it would refine many rows of its overlays in vain.
        let scans_overlay = self.clusters.get_visited_count() > 0;
        if !scans_overlay {
            self.deferred_clusters = clusters.to_vec();
        }
        let open_cluster = |&node| Probe { opens: true, scans_overlay, ..create_probe(node) };
        probes.extend(clusters.iter().map(open_cluster));
        self.clusters.mark_visited(clusters);
        self.cells.mark_visited(cells);
        Round {
            probes,
            cells: cell_probes,
            stretch: self.stretch,
            candidate_count: self.get_candidate_count(),
            deviation_count,
            drifted_deviation_count,
            best_keys: self
                .candidates
                .iter()
                .take(self.get_candidate_count())
                .map(|row| row.key)
                .collect(),
        }
    }

    /// Groups the sorted nodes `cells` into one probe for each cluster, in the order of `segments`.
    fn create_cell_probes(&self, mut cells: &[u32]) -> (Vec<Probe>, Vec<CellProbe>) {
        let mut probes: Vec<Probe> = Vec::with_capacity(2 * self.segments.len());
        let mut cell_probes = Vec::with_capacity(cells.len());
        for segment in &self.segments {
            let end = segment.first_cell + segment.cell_count;
            let (node, start) = (segment.cluster_node, cell_probes.len() as u32);
            let cluster_score = self.clusters.scores[node as usize];
            while let [cell_node, remaining @ ..] = cells
                && *cell_node < end
            {
                let score = self.cells.scores[*cell_node as usize];
                cell_probes.push(CellProbe {
                    node: *cell_node,
                    segment_ordinal: segment.ordinal,
                    cell_index: cell_node - segment.first_cell,
                    score_offset: Bf16::round(score - cluster_score),
                });
                cells = remaining;
            }
            let cells = start..cell_probes.len() as u32;
            match probes.last_mut() {
                Some(last) if last.node == node => last.cells.end = cells.end,
                _ if cells.is_empty() => {}
                _ => {
                    probes.push(Probe { cells, ..Probe::new(segment.cluster, node, cluster_score) })
                }
            }
        }
        (probes, cell_probes)
    }
}

/// Returns the branch of a node of the clusters, and its index among that branch's children.
fn locate_cluster(opened_branches: &[(u32, u32)], node: u32) -> (u32, u32) {
    let index = opened_branches.partition_point(|&(_, first_node)| first_node <= node);
    let (branch, first_node) = opened_branches[index - 1];
    (branch, node - first_node)
}

/// Writes the result of `map` for each of the first `count` values, rounded up to a multiple of [`CHUNK_SIZE`].
#[inline(always)]
fn widen_chunks(values: &[Bf16], count: usize, outputs: &mut [f32], map: impl Fn(f32) -> f32) {
    for start in (0..count).step_by(CHUNK_SIZE) {
        let chunk: [u16; CHUNK_SIZE] =
            bytemuck::pod_read_unaligned(bytemuck::cast_slice(&values[start..start + CHUNK_SIZE]));
        // `black_box` keeps the optimizer from vectorizing across chunks.
        let chunk = std::hint::black_box(chunk);
        for (output, bits) in outputs[start..start + CHUNK_SIZE].iter_mut().zip(chunk) {
            *output = map(Bf16(bits.to_ne_bytes()).widen());
        }
    }
}
