//! Compares searches with and without row links, in one process.
//!
//! ```sh
//! cargo run --release -p vlake-index --example links -- 2500000x768:1 --efforts 0.7 1 1.4
//! ```
//!
//! One row in 25 is fresh: it has no links, and none leads to it. It is in an overlay at first, and then in a
//! cell, as after a fold.

#![allow(clippy::disallowed_methods)]

#[path = "fit_stop_rule/index.rs"]
mod index;

use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use rayon::prelude::*;
use vlake_core::{Metric, RowId};
use vlake_index::{
    Entries, IndexOptions, LinkGraph, Overlay, PROMISED_K, Query, RefineSection, Search,
    StopParameters,
};
use vlake_workload::{GroundTruth, QueryClass, Vectors};

use crate::index::{
    Index, OVERLAY_ROW_STRIDE, build_segments, open_dataset, train_model, vary_parameters,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// A directory with base.npy and queries.npy, or ROWSxDIMENSION:SEED.
    table: String,
    #[arg(long, default_value_t = 8)]
    links: usize,
    /// The queries of each class. As many further ones train the query axes.
    #[arg(long, default_value_t = 1000)]
    queries: usize,
    #[arg(long, num_args = 1.., default_values_t = [1.0])]
    efforts: Vec<f32>,
    /// Also measures with some parameters of the stop rule changed, such as /max_hop_count=2.
    #[arg(long, num_args = 1..)]
    vary: Vec<String>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (dataset, row_count) = open_dataset(&arguments.table)?;
    let (rows, mut live_queries, mut classes) =
        (dataset.take_rows(row_count), Vec::new(), Vec::new());
    for (class, divisor) in [(QueryClass::InDistribution, 1), (QueryClass::CrossModal, 4)] {
        let queries = dataset.read_queries(class, arguments.queries + arguments.queries / divisor);
        live_queries.extend(queries.outer_iter().skip(arguments.queries).flatten());
        let queries = dataset.read_queries(class, arguments.queries);
        let truth = GroundTruth::compute(&rows, &queries, Metric::Cosine, PROMISED_K, |_, _| true);
        classes.extend((!queries.is_empty()).then_some((class, queries, truth)));
    }
    let report = |name: &str, index: &Index, changes: &[String]| -> Result<()> {
        for (class, queries, truth) in &classes {
            println!(
                "{name}, {class:?}\n  effort recall  fresh rounds calls clusters   rows refined     us"
            );
            for change in [&String::new()].into_iter().chain(changes) {
                let fitted = serde_json::to_value(StopParameters::FITTED)?;
                let parameters = serde_json::from_value(vary_parameters(fitted, change)?)?;
                for &effort in &arguments.efforts {
                    let means = measure_searches(index, queries, truth, effort, &parameters);
                    println!("  {effort:>6.2} {means} {change}");
                }
            }
        }
        Ok(())
    };
    for link_count in [0, arguments.links] {
        let options = IndexOptions { link_count, ..IndexOptions::default() };
        let model = train_model(&rows, dataset.get_dimension(), &live_queries, &options);
        let mut index = Index::build(&rows, model);
        if link_count > 0 {
            add_links(&mut index)?;
        }
        let changes = if link_count > 0 { &arguments.vary[..] } else { &[] };
        report(&format!("{link_count} links"), &index, changes)?;
        fold_overlays(&mut index);
        report(&format!("{link_count} links, folded"), &index, &[])?;
    }
    Ok(())
}

fn add_links(Index { model, clusters }: &mut Index) -> Result<()> {
    let start = Instant::now();
    let mut segments: Vec<_> = clusters.iter_mut().flat_map(|cluster| &mut cluster.0).collect();
    let graph =
        LinkGraph::new(model, segments.iter().map(|it| (it.0.clone(), it.1.clone())).collect());
    let find_neighbors = |segment| graph.find_neighbors(model, segment);
    let neighbors: Vec<_> = (0..segments.len()).into_par_iter().flat_map(find_neighbors).collect();
    let reversed = LinkGraph::reverse_edges(&neighbors);
    for (index, (_, refine, info)) in segments.iter_mut().enumerate() {
        *refine =
            RefineSection::open(model, info, graph.encode_section(index, [&reversed, &neighbors]))?;
    }
    let core_seconds = start.elapsed().as_secs_f64() * rayon::current_num_threads() as f64;
    println!("links: {:.0} us of one core a row", 1e6 * core_seconds / neighbors.len() as f64);
    Ok(())
}

fn fold_overlays(Index { model, clusters }: &mut Index) {
    clusters.par_iter_mut().for_each(|(segments, overlay, entries)| {
        let base_entries = segments.iter().flat_map(|segment| segment.1.iter());
        *segments = build_segments(model, &base_entries.chain(entries.iter()).collect::<Vec<_>>());
        (*overlay, *entries) = (Overlay::default(), Entries::default());
    });
}

/// Calls are counted for 8 nodes, which own the shards in turn.
fn measure_searches(
    index: &Index,
    queries: &Vectors,
    truth: &GroundTruth,
    effort: f32,
    parameters: &StopParameters,
) -> String {
    let measure = |query_index: usize| {
        let start = Instant::now();
        let mut query = Query::new(&index.model, queries.row(query_index).to_slice().unwrap());
        let mut search = Search::with_parameters(&query, PROMISED_K, effort, parameters);
        let (mut round_count, mut call_count) = (0.0, 0.0);
        while let Some(round) = search.plan_round(&mut query) {
            let owners =
                round.list_shards(&index.model).fold(0u8, |mask, shard| mask | 1 << (shard % 8));
            (round_count, call_count) =
                (round_count + 1.0, call_count + 0.875 * f64::from(owners.count_ones()));
            let result = query.execute(&round, &index.list_parts(&round), &|_, _, _| false);
            search.add_result(result.expect("all sections are resident"));
        }
        let (work, cluster_count) = (search.get_work(), search.get_probed_cluster_count() as f64);
        let ids: Vec<i64> = (search.finish(&mut query).into_iter())
            .filter_map(|neighbor| if let RowId::Int64(id) = neighbor.id { Some(id) } else { None })
            .collect();
        let microseconds = 1e6 * start.elapsed().as_secs_f64();
        let fresh_ids: Vec<_> = truth
            .get_ids(query_index)
            .filter(|id| id % i64::from(OVERLAY_ROW_STRIDE) == 0)
            .collect();
        let found_count = fresh_ids.iter().filter(|id| ids.contains(id)).count() as f64;
        let (recall, rows) =
            (truth.compute_recall(query_index, ids), work.scanned_row_count as f64);
        [
            recall,
            found_count,
            fresh_ids.len() as f64,
            round_count,
            call_count,
            cluster_count,
            rows,
            work.refined_row_count as f64,
            microseconds,
        ]
    };
    let add =
        |left: [f64; 9], right: [f64; 9]| std::array::from_fn(|index| left[index] + right[index]);
    let sums = (0..queries.nrows()).into_par_iter().map(measure).reduce(|| [0.0; 9], add);
    let [recall, found, fresh, rounds, calls, clusters, rows, refined, time] =
        sums.map(|sum| sum / queries.nrows() as f64);
    let fresh = found / fresh;
    format!(
        "{recall:>6.4} {fresh:>6.3} {rounds:>6.2} {calls:>5.1} {clusters:>8.0} {rows:>6.0} {refined:>7.0} {time:>6.0}"
    )
}
