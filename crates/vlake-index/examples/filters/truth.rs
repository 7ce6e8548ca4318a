//! Filtered brute force. The scores of a query are computed once for all its filters.

use rayon::prelude::*;
use vlake_index::PROMISED_K;
use vlake_vector::{select_greater, visit_bits};
use vlake_workload::{RowSource, Vectors};

use crate::classes::{Filter, Labels};

const CHUNK_ROW_COUNT: usize = 4096;

/// The best rows with their cosines, best first.
type Neighbors = Vec<(f32, i64)>;

fn insert_row(neighbors: &mut Neighbors, row: (f32, i64)) {
    neighbors.insert(neighbors.partition_point(|other| *other > row), row);
    neighbors.truncate(PROMISED_K);
}

/// Returns the ids of the nearest matches for each of `filters`. Filter `i` belongs to query `i` modulo the
/// number of queries. The rows have unit length.
pub fn find_neighbors(
    rows: &impl RowSource,
    labels: &Labels,
    queries: &Vectors,
    filters: &[Filter],
) -> Vec<Vec<i64>> {
    let row_count = rows.get_row_count();
    let create_lists = || vec![Neighbors::new(); filters.len()];
    let scan_stripe = |stripe: usize| {
        let mut lists = create_lists();
        for start in (stripe * CHUNK_ROW_COUNT..row_count)
            .step_by(rayon::current_num_threads() * CHUNK_ROW_COUNT)
        {
            let cosines =
                queries.dot(&rows.read_rows(start..row_count.min(start + CHUNK_ROW_COUNT)).t());
            for (index, (filter, neighbors)) in filters.iter().zip(&mut lists).enumerate() {
                let cosines = cosines.row(index % queries.nrows());
                let threshold = neighbors.get(PROMISED_K - 1).map_or(f32::MIN, |last| last.0);
                let cosines = cosines.as_slice().expect("a product is row-major");
                visit_bits(select_greater(cosines, threshold), |offset| {
                    if labels.is_match(filter, start + offset) {
                        insert_row(neighbors, (cosines[offset], (start + offset) as i64));
                    }
                });
            }
        }
        lists
    };
    let merge_lists = |mut lists: Vec<Neighbors>, others: Vec<Neighbors>| {
        for (neighbors, others) in lists.iter_mut().zip(others) {
            others.into_iter().for_each(|row| insert_row(neighbors, row));
        }
        lists
    };
    let lists = (0..rayon::current_num_threads())
        .into_par_iter()
        .map(scan_stripe)
        .reduce(create_lists, merge_lists);
    lists.into_iter().map(|neighbors| neighbors.into_iter().map(|row| row.1).collect()).collect()
}

/// The mean share of each list of `expected` that its results have.
pub fn compute_recall(expected: &[Vec<i64>], results: &[Vec<i64>]) -> f64 {
    let compute_share = |(expected, results): (&Vec<i64>, &Vec<i64>)| match expected.len() {
        0 => 1.0,
        count => expected.iter().filter(|id| results.contains(id)).count() as f64 / count as f64,
    };
    expected.iter().zip(results).map(compute_share).sum::<f64>() / expected.len() as f64
}
