//! The trivial model of a table: replay the writes into a list, and search it by brute force.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use vlake_api::{SearchRequest, SearchResult};
use vlake_core::{Metric, SnapshotId};

use crate::history::History;
use crate::write::{Write, decode_id, decode_vectors};

/// Errors of a distance, relative to the norms of the vectors.
const EXACT_TOLERANCE: f64 = 1e-5;
const ESTIMATE_TOLERANCE: f64 = 0.01;

pub struct Model<'a> {
    metric: Metric,
    /// Of all rows that the run writes.
    mean_squared_norm: f64,
    rows: BTreeMap<i64, Vec<ModelRow<'a>>>,
    removed_paths: BTreeSet<&'a str>,
}

/// A compaction or a purge moves rows, so only its file tells which row a result is.
pub struct DataFiles<'a> {
    history: &'a History,
    vectors: BTreeMap<&'a String, Vec<Vec<f32>>>,
}

impl<'a> DataFiles<'a> {
    pub fn new(history: &'a History) -> Self {
        Self { history, vectors: BTreeMap::new() }
    }

    pub fn find_vector(&mut self, result: &SearchResult) -> Option<&[f32]> {
        let (path, content) = self.history.data_files.get_key_value(&*result.file)?;
        let decode = || decode_vectors(content.clone()).expect("vlake has accepted the file");
        Some(self.vectors.entry(path).or_insert_with(decode).get(result.row as usize)?)
    }
}

struct ModelRow<'a> {
    write_index: usize,
    position: u32,
    vector: &'a [f32],
    /// False if the row depends on a write with an unknown outcome, so it may be absent.
    is_certain: bool,
    /// False if a write with an unknown outcome deletes it.
    is_undeleted: bool,
}

impl<'a> Model<'a> {
    pub fn replay(history: &'a History, snapshot: SnapshotId, metric: Metric) -> Self {
        let mut rows: BTreeMap<i64, Vec<ModelRow>> = BTreeMap::new();
        let mut removed_paths = BTreeSet::new();
        // A pending write takes effect after writes that were sent later.
        let mut writes: Vec<_> = history.writes.iter().enumerate().collect();
        writes.sort_by_key(|(_, record)| record.snapshot.unwrap_or(SnapshotId::MAX));
        for (write_index, record) in writes {
            let is_certain = match history.is_applied(record, snapshot) {
                Some(false) => continue,
                is_applied => is_applied.is_some(),
            };
            for id in record.write.list_deleted_ids() {
                let versions = rows.entry(id).or_default();
                versions.retain(|_| !is_certain);
                versions.iter_mut().for_each(|row| row.is_undeleted = false);
            }
            if let Write::Replace(replacement) = &*record.write {
                removed_paths.extend(
                    replacement.removed_paths.iter().filter(|_| is_certain).map(String::as_str),
                );
                for dropped in &replacement.dropped_rows {
                    let versions = rows.entry(dropped.id).or_default();
                    versions.retain(|row| !is_certain || row.vector != dropped.vector);
                    versions
                        .iter_mut()
                        .for_each(|row| row.is_undeleted &= row.vector != dropped.vector);
                }
            }
            for (position, row) in (0..).zip(record.write.get_added_rows()) {
                let version = ModelRow {
                    write_index,
                    position,
                    vector: &row.vector,
                    is_certain,
                    is_undeleted: true,
                };
                rows.entry(row.id).or_default().push(version);
            }
        }
        let all_rows = || history.writes.iter().flat_map(|record| record.write.get_added_rows());
        let squared_norms = all_rows().map(|row| compute_dot(&row.vector, &row.vector));
        let mean_squared_norm = squared_norms.sum::<f64>() / all_rows().count().max(1) as f64;
        Self { metric, mean_squared_norm, rows, removed_paths }
    }

    /// `is_selected` gets each row's id and vector.
    pub fn retain_rows(&mut self, is_selected: impl Fn(i64, &[f32]) -> bool) {
        for (&id, versions) in &mut self.rows {
            versions.retain(|row| is_selected(id, row.vector));
        }
    }

    /// Each result is a distinct live row with its distance, in order, and none is missing that
    /// must be there. An index search for few rows may miss near ones, which counts toward the
    /// recall of `phase`.
    pub fn check_results(
        &self,
        request: &SearchRequest,
        results: &[SearchResult],
        files: &mut DataFiles,
        phase: &'static str,
    ) -> Result<()> {
        let query = &request.vector.values;
        let compute_tolerance = |vector| match request.exact || request.rescore {
            true => EXACT_TOLERANCE * self.compute_scale(query, vector),
            false => ESTIMATE_TOLERANCE * self.compute_estimate_scale(query, vector),
        };
        ensure!(results.len() <= request.k, "{} results exceed k", results.len());
        ensure!(
            results.is_sorted_by(|a, b| a.distance <= b.distance),
            "results are not nearest first"
        );

        // The true distance of each returned row, by write and position.
        let mut returned = BTreeMap::new();
        for result in results {
            let mut versions =
                decode_id(&result.id).and_then(|id| self.rows.get(&id)).into_iter().flatten();
            ensure!(!self.removed_paths.contains(&*result.file), "{result:?} is in a removed file");
            let vector = files.find_vector(result);
            let row = versions.find(|row| Some(row.vector) == vector);
            let row = row.with_context(|| format!("{result:?} is deleted or unknown"))?;
            let distance = Self::compute_distance(self.metric, query, row.vector);
            ensure!(
                (distance - result.distance).abs() <= compute_tolerance(row.vector),
                "{result:?} has the true distance {distance}"
            );
            let previous = returned.insert((row.write_index, row.position), distance);
            ensure!(previous.is_none(), "{result:?} is returned twice");
        }

        let is_complete = results.len() < request.k;
        let worst_distance = returned.values().copied().fold(f64::MIN, f64::max);
        let mut nearer_distances = Vec::new();
        for (id, row) in
            self.rows.iter().flat_map(|(id, rows)| rows.iter().map(move |row| (id, row)))
        {
            if !row.is_undeleted || returned.contains_key(&(row.write_index, row.position)) {
                continue;
            }
            // A write happens wholly or not at all, so one of its rows proves the others.
            let siblings = (row.write_index, 0)..(row.write_index + 1, 0);
            if !row.is_certain && returned.range(siblings).next().is_none() {
                continue;
            }
            let distance = Self::compute_distance(self.metric, query, row.vector);
            let is_nearer =
                distance < worst_distance - EXACT_TOLERANCE * self.compute_scale(query, row.vector);
            if is_complete || (is_nearer && request.exact) {
                bail!(
                    "row {} of write {}, with id {id}, is missing",
                    row.position,
                    row.write_index
                );
            }
            nearer_distances.extend(is_nearer.then_some(distance));
        }
        if !is_complete && !request.exact {
            record_recall(self.metric, phase, returned.into_values().collect(), nearer_distances);
        }
        Ok(())
    }

    pub fn compute_distance(metric: Metric, query: &[f32], vector: &[f32]) -> f64 {
        let (product, squares) =
            (compute_dot(query, vector), [query, vector].map(|it| compute_dot(it, it)));
        match metric {
            Metric::Cosine => 1.0 - product / (squares[0] * squares[1]).sqrt(),
            Metric::L2 => squares[0] + squares[1] - 2.0 * product,
            Metric::Dot => -product,
        }
    }

    /// The scale of the bound that docs/api.md gives for an estimated distance.
    fn compute_estimate_scale(&self, query: &[f32], vector: &[f32]) -> f64 {
        match self.metric {
            Metric::Cosine => 1.0,
            Metric::L2 | Metric::Dot => {
                compute_dot(query, query) + compute_dot(vector, vector).max(self.mean_squared_norm)
            }
        }
    }

    fn compute_scale(&self, query: &[f32], vector: &[f32]) -> f64 {
        match self.metric {
            Metric::Cosine => 1.0,
            Metric::L2 | Metric::Dot => {
                1.0 + compute_dot(query, query) + compute_dot(vector, vector)
            }
        }
    }
}

fn compute_dot(left: &[f32], right: &[f32]) -> f64 {
    left.iter().zip(right).map(|(left, right)| f64::from(*left) * f64::from(*right)).sum()
}

fn record_recall(
    metric: Metric,
    phase: &'static str,
    returned_distances: Vec<f64>,
    mut distances: Vec<f64>,
) {
    distances.extend(&returned_distances);
    distances.sort_by(f64::total_cmp);
    let k = returned_distances.len();
    let recall = metric.compute_recall(k, distances, returned_distances);
    metrics::counter!("recall_hits", "phase" => phase)
        .increment((recall * k as f64).round() as u64);
    metrics::counter!("recall_results", "phase" => phase).increment(k as u64);
}
