use vlake_core::Metric;
use vlake_workload::ndarray::array;
use vlake_workload::{Generator, GroundTruth, Stream, compute_distance};

#[test]
fn ground_truth_equals_a_full_sort_at_any_scale() {
    let generator = Generator::new(1, 12);
    let is_visible = |query_index: usize, id: i64| !(id as usize + query_index).is_multiple_of(3);
    for (scale, offset) in [(1.0, 0.0), (1e-25, 0.0), (1e25, 0.0), (1.0, 20.0)] {
        let mut rows = generator.generate_rows(Stream::Base, 0..4321);
        for (index, mut row) in rows.outer_iter_mut().enumerate() {
            row.mapv_inplace(|value| value * scale * (1 + index % 5) as f32 + offset);
        }
        let queries = generator.generate_rows(Stream::Query, 0..140) * scale + offset;
        for metric in [Metric::Cosine, Metric::L2, Metric::Dot] {
            let truth = GroundTruth::compute(&rows, &queries, metric, 10, is_visible);
            for (query_index, query) in queries.outer_iter().enumerate().step_by(13) {
                let mut expected: Vec<(f64, i64)> = (0..rows.nrows() as i64)
                    .filter(|&id| is_visible(query_index, id))
                    .map(|id| (compute_distance(metric, query, rows.row(id as usize)), id))
                    .collect();
                expected.sort_by(|left, right| left.0.total_cmp(&right.0));
                let expected_ids = expected.iter().take(10).map(|&(_, id)| id);
                assert!(truth.get_ids(query_index).eq(expected_ids), "{metric:?}, scale {scale}");
            }
        }
    }
}

#[test]
fn recall_counts_ties_and_ignores_repeated_ids() {
    let rows = array![[0.0], [1.0], [-1.0], [5.0]];
    let truth = GroundTruth::compute(&rows, &array![[0.0]], Metric::L2, 2, |_, _| true);
    assert_eq!(truth.compute_recall(0, [0, 1]), 1.0);
    assert_eq!(truth.compute_recall(0, [0, 2]), 1.0);
    assert_eq!(truth.compute_recall(0, [0, 3]), 0.5);
    assert_eq!(truth.compute_recall(0, [0, 0]), 0.5);
    assert_eq!(truth.compute_recall(0, []), 0.0);
}
