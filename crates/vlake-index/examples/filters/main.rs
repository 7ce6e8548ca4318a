//! Measures the recall and the CPU time of filtered searches, against brute force and unfiltered ones.
//!
//! ```sh
//! cargo run --release -p vlake-index --example filters -- 10000000x64:1
//! ```
//!
//! Each class of filters is measured for stored-like and for cross-modal queries.

#![allow(clippy::disallowed_methods)]

#[path = "../fit_stop_rule/index.rs"]
#[allow(dead_code)]
mod index;

mod classes;
mod groups;
mod truth;

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use clap::Parser;
use vlake_core::RowId;
use vlake_filter::Predicate;
use vlake_index::{IndexOptions, PROMISED_K, Query, RowOptions, Search, StopParameters};
use vlake_workload::{QueryClass, Vectors};

use crate::classes::{CLASSES, Class, Filter, Labels};
use crate::groups::Groups;
use crate::index::{Index, open_dataset, train_model, vary_parameters};
use crate::truth::{compute_recall, find_neighbors};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// A directory with base.npy and queries.npy, or ROWSxDIMENSION:SEED.
    table: String,
    #[arg(long, default_value_t = IndexOptions::default().cluster_row_count)]
    cluster_rows: usize,
    /// The queries of each class.
    #[arg(long, default_value_t = 200)]
    queries: usize,
    #[arg(long, default_value_t = 1.0)]
    effort: f32,
    /// Measures only the classes whose name starts with this, and the unfiltered one.
    #[arg(long, default_value = "")]
    class: String,
    /// Measures with some parameters of the stop rule changed, such as /filter/rank_multiple=4.
    #[arg(long, num_args = 1.., default_value = "")]
    vary: Vec<String>,
}

/// Sums over searches.
#[derive(Default)]
struct Work {
    round_count: usize,
    cluster_count: usize,
    cell_count: u64,
    refined_row_count: u64,
}

struct Table {
    index: Index,
    groups: Groups,
    effort: f32,
}

impl Table {
    fn search(
        &self,
        vector: &[f32],
        filter: Option<Arc<Predicate>>,
        parameters: &StopParameters,
        work: &mut Work,
    ) -> Vec<i64> {
        let mut query = Query::new(&self.index.model, vector);
        let mut search = Search::with_parameters(&query, PROMISED_K, self.effort, parameters)
            .with_row_options(RowOptions { filter, ..RowOptions::default() });
        while let Some(mut round) = search.plan_round(&mut query) {
            let matches =
                round.filter.is_some().then(|| self.groups.find_matches(&self.index, &round));
            let mut result =
                matches.map(|matches| round.apply_matches(matches)).unwrap_or_default();
            let scanned = query.execute(&round, &self.index.list_parts(&round), &|_, _, _| false);
            result.merge(scanned.expect("all sections are resident"));
            search.add_result(result);
            work.round_count += 1;
            work.cluster_count += round.probes.len();
        }
        work.cell_count += search.get_work().scanned_cell_count;
        work.refined_row_count += search.get_work().refined_row_count;
        let get_number = |id| if let RowId::Int64(id) = id { id } else { -1 };
        search.finish(&mut query).into_iter().map(|neighbor| get_number(neighbor.id)).collect()
    }
}

/// The queries of one class, with their filters and the ids of their true neighbors.
struct Case {
    name: String,
    queries: Vectors,
    predicates: Vec<Option<Arc<Predicate>>>,
    truth: Vec<Vec<i64>>,
}

impl Case {
    /// Returns the recall, and the work of all searches.
    fn measure(&self, table: &Table, parameters: &StopParameters) -> (f64, Work) {
        let (mut work, mut results) = (Work::default(), Vec::new());
        for (vector, filter) in self.queries.outer_iter().zip(&self.predicates) {
            let vector = vector.as_slice().expect("rows are contiguous");
            results.push(table.search(vector, filter.clone(), parameters, &mut work));
        }
        (compute_recall(&self.truth, &results), work)
    }
}

/// The unfiltered case precedes the others of its queries.
fn prepare_cases(arguments: &Arguments) -> Result<(Table, Vec<Case>)> {
    let (dataset, row_count) = open_dataset(&arguments.table)?;
    let (rows, dimension) = (dataset.take_rows(row_count), dataset.get_dimension());
    let options = IndexOptions { cluster_row_count: arguments.cluster_rows, ..Default::default() };
    let index = Index::build(
        &rows,
        train_model(&rows, vlake_core::Metric::Cosine, dimension, &[], &options),
    );
    let labels = Labels::compute(&rows);
    let table = Table { groups: Groups::build(&index, &labels), index, effort: arguments.effort };

    let mut cases = Vec::new();
    for (query_class, prefix) in
        [(QueryClass::InDistribution, ""), (QueryClass::CrossModal, "cross-modal ")]
    {
        let queries = dataset.read_queries(query_class, arguments.queries);
        let mut classes =
            Vec::from_iter(CLASSES.map(|(name, class)| (format!("{prefix}{name}"), class)));
        classes.retain(|(name, class)| {
            name.starts_with(&arguments.class) || matches!(class, Class::Unfiltered)
        });
        if classes.len() == 1 || queries.nrows() == 0 {
            continue;
        }
        let vectors = queries.as_slice().expect("rows are contiguous").chunks(dimension);
        let mut filters = Vec::new();
        for (_, class) in &classes {
            filters.extend(
                (0..).zip(vectors.clone()).map(|(seed, it)| labels.create_filter(*class, it, seed)),
            );
        }
        let truth = find_neighbors(&rows, &labels, &queries, &filters);
        for (index, (name, _)) in classes.into_iter().enumerate() {
            let range = index * queries.nrows()..(index + 1) * queries.nrows();
            let predicates = Vec::from_iter(filters[range.clone()].iter().map(Filter::bind));
            cases.push(Case {
                name,
                queries: queries.clone(),
                predicates,
                truth: truth[range].to_vec(),
            });
        }
    }
    Ok((table, cases))
}

fn create_parameters(change: &str) -> Result<StopParameters> {
    Ok(serde_json::from_value(vary_parameters(
        serde_json::to_value(StopParameters::FITTED)?,
        change,
    )?)?)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (table, cases) = prepare_cases(&arguments)?;
    for change in &arguments.vary {
        let (parameters, mut unfiltered_micros) = (create_parameters(change)?, 0.0);
        println!("{change}\n{:32} recall     µs  ratio rounds clusters  cells refined", "class");
        for case in &cases {
            let (started_at, count) = (Instant::now(), case.predicates.len() as f64);
            let (recall, work) = case.measure(&table, &parameters);
            let micros = started_at.elapsed().as_secs_f64() * 1e6 / count;
            if case.predicates[0].is_none() {
                unfiltered_micros = micros;
            }
            println!(
                "{:32} {recall:6.3} {micros:6.0} {:6.1} {:6.1} {:8.0} {:6.0} {:7.0}",
                case.name,
                micros / unfiltered_micros,
                work.round_count as f64 / count,
                work.cluster_count as f64 / count,
                work.cell_count as f64 / count,
                work.refined_row_count as f64 / count,
            );
        }
    }
    Ok(())
}

#[test]
fn every_class_of_filters_has_the_promised_recall_and_selective_ones_scan_little() {
    let arguments = ["filters", "400000x64:5", "--cluster-rows", "400", "--queries", "80"];
    let (table, cases) = prepare_cases(&Arguments::parse_from(arguments)).unwrap();
    // The second avoids the listing for as long as the search of a table with 300 times the rows does.
    for change in ["", "/filter/opening_cost=25"] {
        let (parameters, mut unfiltered_cell_count) = (create_parameters(change).unwrap(), 0);
        for case @ Case { name, .. } in &cases {
            let (recall, Work { cell_count, .. }) = case.measure(&table, &parameters);
            assert!(recall >= 0.95, "{name} has recall {recall} with parameters {change:?}");
            if case.predicates[0].is_none() {
                unfiltered_cell_count = cell_count;
            } else if name.contains(" 0.0") || name.ends_with("tenant, any") {
                assert!(cell_count < unfiltered_cell_count, "{name} scans {cell_count} cells");
            }
        }
    }
}
