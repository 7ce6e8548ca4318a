//! Every form of the exact search equals a plain brute force in `f64`.

use std::sync::Arc;

use rand::RngExt;
use vlake_catalog::{DataFile, TableSettings};
use vlake_core::{Metric, Neighbor, RowId, RowIdRef};
use vlake_table::{DistanceFunction, ExactSearch, FileSearch, LoadedFile, Residency, RowFormat};

use crate::fixture::*;

pub const METRICS: [Metric; 3] = [Metric::Cosine, Metric::L2, Metric::Dot];
/// Each maps a row and a value between -2 and 2 to a stored value.
pub const DISTRIBUTIONS: [fn(usize, f32) -> f32; 8] = [
    |_, value| value,
    |_, value| value * 1e-30,
    |_, value| value * 1e-41,
    |_, value| value * 1.6e38,
    |_, value| value + 1e5,
    |_, value| 1.0 + value * 1e-6,
    |row, value| value * 10f32.powi(row as i32 % 70 - 35),
    |row, value| if row % 4 == 0 { value } else { 0.5 },
];
const FILE_ROW_COUNT: usize = 300;

fn compute_distance(metric: Metric, left: &[f32], right: &[f32]) -> f64 {
    let sum = |left: &[f32], right: &[f32], compute_term: fn(f64, f64) -> f64| -> f64 {
        left.iter().zip(right).map(|(&left, &right)| compute_term(left.into(), right.into())).sum()
    };
    let dot = |left, right| sum(left, right, |left, right| left * right);
    match metric {
        Metric::Cosine => {
            let [left_norm, right_norm] = [left, right].map(|vector| dot(vector, vector).sqrt());
            let subtract = |(&x, &y)| f64::from(x) / left_norm - f64::from(y) / right_norm;
            left.iter().zip(right).map(|pair| subtract(pair).powi(2)).sum::<f64>() / 2.0
        }
        Metric::L2 => sum(left, right, |left, right| (left - right).powi(2)),
        Metric::Dot => -dot(left, right),
    }
}

/// The row's position in its file is its id.
fn is_hidden(id: RowIdRef<'_>, row: u32) -> bool {
    assert_eq!(id, RowIdRef::Int64(row.into()));
    row.is_multiple_of(3)
}

struct Case {
    fixture: Fixture,
    metric: Metric,
    dimension: usize,
    values: Vec<f32>,
    files: Vec<DataFile>,
}

impl Case {
    async fn new(metric: Metric, dimension: usize, values: Vec<f32>) -> Self {
        let fixture = Fixture::new(TableSettings { metric, ..TableSettings::new(dimension) }).await;
        let mut files = Vec::new();
        for file_values in values.chunks(FILE_ROW_COUNT * dimension) {
            let content = encode_arrow(&create_float32_batch(file_values, dimension), None);
            files.push(fixture.append(RowFormat::ArrowStream, content).await.unwrap());
        }
        Self { fixture, metric, dimension, values, files }
    }

    async fn load_files(&self, residency: Residency) -> Vec<LoadedFile> {
        let loads = self.files.iter().map(|file| self.fixture.reader.load_file(file, residency));
        futures::future::try_join_all(loads).await.unwrap()
    }

    /// Returns the neighbors, and the number of rows that needed a point read.
    async fn search_files(
        &self,
        files: &[LoadedFile],
        query: &[f32],
        k: usize,
        max_distance: f64,
    ) -> (Vec<Neighbor>, usize) {
        let mut search = ExactSearch::new(self.metric, query, k, max_distance);
        (0..).zip(files).for_each(|(file_id, file)| search.scan_file(file_id, file, is_hidden));
        let result = search.finish();
        let (mut neighbors, unscored_count) = (result.neighbors, result.unscored.len());
        for neighbor in result.unscored {
            let file = &self.files[neighbor.file_id as usize];
            let vectors = self.fixture.reader.read_vectors(file, &[neighbor.row]).await.unwrap();
            let distance = DistanceFunction::new(self.metric, query).compute_distance(&vectors[0]);
            assert!(neighbor.distance <= distance);
            neighbors.push(Neighbor { distance, ..neighbor });
        }
        neighbors.retain(|neighbor| neighbor.distance <= max_distance);
        (select_nearest(neighbors, k), unscored_count)
    }

    async fn stream_files(&self, queries: &[Vec<f32>], k: usize) -> Vec<Vec<Neighbor>> {
        let mut results = vec![Vec::new(); queries.len()];
        for (file_id, file) in (0..).zip(&self.files) {
            let search = FileSearch {
                queries: queries.to_vec().into(),
                k,
                is_hidden: Arc::new(is_hidden),
                selection: Default::default(),
            };
            let search = self.fixture.reader.search_file(file_id, file, vec![search]);
            results
                .iter_mut()
                .zip(search.await.unwrap())
                .for_each(|(all, neighbors)| all.extend(neighbors));
        }
        results.into_iter().map(|neighbors| select_nearest(neighbors, k)).collect()
    }

    /// Allows for the order of `f64` additions.
    fn assert_nearest(&self, query: &[f32], k: usize, actual: &[Neighbor]) {
        let vectors: Vec<_> = self.values.chunks(self.dimension).collect();
        let live_rows =
            (0..vectors.len()).filter(|index| !(index % FILE_ROW_COUNT).is_multiple_of(3));
        let mut expected: Vec<_> =
            live_rows.map(|index| compute_distance(self.metric, query, vectors[index])).collect();
        expected.sort_by(f64::total_cmp);
        assert_eq!(actual.len(), k.min(expected.len()));
        for (neighbor, expected) in actual.iter().zip(expected) {
            assert_eq!(neighbor.id, RowId::Int64(neighbor.row.into()));
            let vector =
                vectors[neighbor.file_id as usize * FILE_ROW_COUNT + neighbor.row as usize];
            let tolerance = 1e-13
                * match self.metric {
                    Metric::Cosine if expected < 1e-7 => expected.sqrt() + 1e-15,
                    Metric::Cosine => 1.0,
                    Metric::L2 => expected,
                    Metric::Dot => (compute_distance(Metric::Dot, query, query)
                        * compute_distance(Metric::Dot, vector, vector))
                    .sqrt(),
                };
            assert!(
                (neighbor.distance - expected).abs() <= tolerance,
                "{neighbor:?}, expected {expected}"
            );
            assert!(
                (neighbor.distance - compute_distance(self.metric, query, vector)).abs()
                    <= tolerance
            );
        }
    }
}

fn select_nearest(mut neighbors: Vec<Neighbor>, k: usize) -> Vec<Neighbor> {
    neighbors.sort_by(Neighbor::compare_distance);
    neighbors.truncate(k);
    neighbors
}

#[tokio::test]
async fn all_scans_equal_brute_force_at_any_magnitude() {
    let mut rng = create_rng(1);
    for (metric, dimension) in
        METRICS.into_iter().flat_map(|metric| [1, 3, 100].map(|dimension| (metric, dimension)))
    {
        for transform_value in DISTRIBUTIONS {
            let mut generate_rows = |row_count: usize| -> Vec<f32> {
                let values =
                    generate_values(row_count * dimension, rng.random()).into_iter().enumerate();
                values.map(|(index, value)| transform_value(index / dimension, value)).collect()
            };
            let case = Case::new(metric, dimension, generate_rows(700)).await;
            let mut queries: Vec<_> =
                generate_rows(36).chunks(dimension).map(<[f32]>::to_vec).collect();
            queries[0] = case.values[dimension..2 * dimension].to_vec();
            queries[1] = vec![if metric == Metric::Cosine { 3e38 } else { 0.0 }; dimension];
            queries[2] = vec![-1e-20; dimension];
            let codes = case.load_files(Residency::Codes).await;
            let vectors = case.load_files(Residency::CodesAndVectors).await;
            for k in [1, 10, 1000] {
                let batch_results = case.stream_files(&queries, k).await;
                for (query, expected) in queries.iter().zip(&batch_results).take(5) {
                    // A single query is not quantized.
                    let single_results = case.stream_files(std::slice::from_ref(query), k).await;
                    assert_eq!(single_results[0], *expected);
                    case.assert_nearest(query, k, expected);
                    assert_eq!(
                        case.search_files(&vectors, query, k, f64::INFINITY).await,
                        (expected.clone(), 0)
                    );
                    let max_distance = expected[expected.len() / 2].distance;
                    let within_count =
                        expected.partition_point(|neighbor| neighbor.distance <= max_distance);
                    assert_eq!(
                        case.search_files(&vectors, query, k, max_distance).await.0,
                        expected[..within_count]
                    );
                    if k == 10 {
                        assert_eq!(
                            &case.search_files(&codes, query, k, f64::INFINITY).await.0,
                            expected
                        );
                    }
                }
            }
        }
    }
}

#[tokio::test]
async fn bounds_leave_few_rows_to_rescore_also_for_offset_data() {
    for (metric, offset) in
        METRICS.into_iter().flat_map(|metric| [0.0, 1000.0].map(|offset| (metric, offset)))
    {
        // Under cosine and dot, an offset makes the distances themselves nearly equal.
        let offset = if metric == Metric::L2 { offset } else { offset / 1000.0 };
        let mut values: Vec<_> =
            generate_values(3001 * 128, 2).iter().map(|value| value + offset).collect();
        let query = values.split_off(3000 * 128);
        let case = Case::new(metric, 128, values).await;
        let codes = case.load_files(Residency::Codes).await;
        let (neighbors, unscored_count) =
            case.search_files(&codes, &query, 10, f64::INFINITY).await;
        case.assert_nearest(&query, 10, &neighbors);
        assert!((10..30).contains(&unscored_count), "{metric:?}: {unscored_count}");
    }
}

#[tokio::test]
async fn loaded_size_is_near_its_estimate() {
    let case = Case::new(Metric::Cosine, 100, generate_values(FILE_ROW_COUNT * 100, 3)).await;
    for residency in [Residency::Codes, Residency::CodesAndVectors] {
        let estimate =
            case.fixture.reader.estimate_loaded_size_bytes(FILE_ROW_COUNT as u64, residency);
        let actual = case.load_files(residency).await[0].get_size_bytes();
        assert!((estimate..estimate + 1000).contains(&actual), "{actual}, estimated {estimate}");
    }
}
