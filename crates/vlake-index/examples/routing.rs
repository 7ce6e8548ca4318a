//! Measures the centroid tree at any cluster count: training, size, assignment and routing.
//!
//! ```sh
//! cargo run --release -p vlake-index --example routing -- 8000000x768:1 --cluster-rows 4
//! ```
//!
//! Small clusters give a table that fits in memory the model of a far larger one. Searches are real,
//! and their recall is measured against brute force.

#![allow(clippy::disallowed_methods)]

#[path = "fit_stop_rule/index.rs"]
mod index;

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use rayon::prelude::*;
use vlake_core::{Metric, RowId};
use vlake_index::{IndexOptions, Model, PROMISED_K, Query, Search, StopParameters};
use vlake_workload::{GroundTruth, QueryClass, Vectors};

use crate::index::{Index, encode_rows, open_dataset, train_model, vary_parameters};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The rows of a large task and of a delta.
const ASSIGNED_ROW_COUNTS: [usize; 2] = [20_000, 1000];

#[derive(Parser)]
struct Arguments {
    /// A directory with base.npy and queries.npy, or ROWSxDIMENSION:SEED.
    table: String,
    #[arg(long, default_value_t = IndexOptions::default().cluster_row_count)]
    cluster_rows: usize,
    /// A file that keeps the trained model for the next run with the same table.
    #[arg(long)]
    model: Option<PathBuf>,
    /// The queries of each class.
    #[arg(long, default_value_t = 1000)]
    queries: usize,
    /// The further queries from which the model learns its query axes, a fifth of them cross-modal.
    #[arg(long, default_value_t = 0)]
    live_queries: usize,
    #[arg(long, num_args = 1.., default_values_t = [1.0])]
    efforts: Vec<f32>,
    /// Also measures with some parameters of the stop rule changed, such as /branch/initial/0=4.
    #[arg(long, num_args = 1..)]
    vary: Vec<String>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (dataset, row_count) = open_dataset(&arguments.table)?;
    let rows = dataset.take_rows(row_count);
    let classes = [QueryClass::InDistribution, QueryClass::CrossModal];
    let mut live_queries = Vec::new();
    for (class, count) in classes.into_iter().zip([4, 1].map(|n| n * arguments.live_queries / 5)) {
        let queries = dataset.read_queries(class, arguments.queries + count);
        live_queries.extend(queries.outer_iter().skip(arguments.queries).flatten());
    }

    let options = IndexOptions { cluster_row_count: arguments.cluster_rows, ..Default::default() };
    let bytes = match &arguments.model {
        Some(path) if path.exists() => std::fs::read(path)?.into(),
        _ => {
            let start = Instant::now();
            let model = train_model(
                &rows,
                vlake_core::Metric::Cosine,
                dataset.get_dimension(),
                &live_queries,
                &options,
            );
            let (seconds, count) = (start.elapsed().as_secs_f64(), rayon::current_num_threads());
            println!("trained in {seconds:.1} s on {count} threads");
            let bytes = model.encode();
            arguments.model.iter().try_for_each(|path| std::fs::write(path, &bytes))?;
            bytes
        }
    };
    let model = load_model(bytes)?;
    let row_count = rayon::current_num_threads() * ASSIGNED_ROW_COUNTS[0];
    report_assignment(&model, &dataset.read_queries(QueryClass::InDistribution, row_count));

    let index = Index::build(&rows, model);
    for class in classes {
        let queries = dataset.read_queries(class, arguments.queries);
        if queries.is_empty() {
            continue;
        }
        let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, PROMISED_K, |_, _| true);
        println!("{class:?}\n  effort recall   coded  scored clusters routing_us p99_us search_us");
        for change in [&String::new()].into_iter().chain(&arguments.vary) {
            let fitted = serde_json::to_value(StopParameters::FITTED)?;
            let parameters = serde_json::from_value(vary_parameters(fitted, change)?)?;
            for &effort in &arguments.efforts {
                let report = measure_searches(&index, &queries, &truth, effort, &parameters);
                println!("  {effort:>6.2} {report} {change}");
            }
        }
    }
    Ok(())
}

fn load_model(bytes: Bytes) -> Result<Model> {
    let start = Instant::now();
    let model = Model::decode(&bytes)?;
    let (seconds, cluster_count) = (start.elapsed().as_secs_f64(), model.get_cluster_count());
    let [memory, stored] = [model.get_size_bytes(), bytes.len()].map(|size| size as f64 / 1e6);
    println!(
        "{cluster_count} clusters: {memory:.1} MB of RAM, {stored:.1} MB stored, \
         decoded in {seconds:.2} s"
    );
    Ok(model)
}

/// Every thread encodes rows of its own that the model was not trained on.
fn report_assignment(model: &Model, rows: &Vectors) {
    let thread_count = rayon::current_num_threads();
    let values = rows.as_slice().expect("rows are contiguous");
    for row_count in ASSIGNED_ROW_COUNTS {
        let measure = |values: &[f32]| {
            let start = Instant::now();
            let (entries, error_sum) = encode_rows(model, None, values, 0);
            [entries.len() as f64, start.elapsed().as_secs_f64(), error_sum]
        };
        let batches = values.par_chunks(row_count * model.get_dimension()).take(4 * thread_count);
        let [total_count, seconds, error_sum] =
            batches.map(measure).reduce(|| [0.0; 3], add_arrays);
        println!(
            "assignment of {row_count} rows at a time: {:.0} rows/s a core, squared error {:.5}",
            total_count / seconds,
            error_sum / total_count
        );
    }
}

/// Routing is all that the coordinator computes, including the query's tables and the stop rule.
fn measure_searches(
    index: &Index,
    queries: &Vectors,
    truth: &GroundTruth,
    effort: f32,
    parameters: &StopParameters,
) -> String {
    let measure = |query_index: usize| {
        let vector = queries.row(query_index).to_slice().expect("rows are contiguous");
        let start = Instant::now();
        let mut query = Query::new(&index.model, vector);
        let mut search = Search::with_parameters(&query, PROMISED_K, effort, parameters);
        let mut owner_seconds = 0.0;
        while let Some(round) = search.plan_round(&mut query) {
            let round_start = Instant::now();
            let result = query.execute(&round, &index.list_parts(&round), &|_, _, _| false);
            search.add_result(result.expect("all sections are resident"));
            owner_seconds += round_start.elapsed().as_secs_f64();
        }
        let microseconds = 1e6 * start.elapsed().as_secs_f64();
        let [scored_count, coded_count] = search.count_centroids().map(|count| count as f64);
        let cluster_count = search.get_probed_cluster_count() as f64;
        let ids = search.finish(&mut query).into_iter().filter_map(|neighbor| match neighbor.id {
            RowId::Int64(id) => Some(id),
            _ => None,
        });
        let recall = truth.compute_recall(query_index, ids);
        let routing = microseconds - 1e6 * owner_seconds;
        [routing, microseconds, recall, coded_count, scored_count, cluster_count]
    };
    let mut searches: Vec<_> = (0..queries.nrows()).into_par_iter().map(measure).collect();
    searches.sort_by(|left, right| left[0].total_cmp(&right[0]));
    let p99 = searches[searches.len() * 99 / 100][0];
    let sums = searches.iter().copied().fold([0.0; 6], add_arrays);
    let [routing, total, recall, coded, scored, clusters] =
        sums.map(|sum| sum / searches.len() as f64);
    format!(
        "{recall:>6.4} {coded:>7.0} {scored:>7.0} {clusters:>8.0} {routing:>10.1} {p99:>6.0} {total:>9.0}"
    )
}

fn add_arrays<const N: usize>(left: [f64; N], right: [f64; N]) -> [f64; N] {
    std::array::from_fn(|index| left[index] + right[index])
}
