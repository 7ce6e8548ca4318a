//! `recall`: the share of results whose true distance is at most the true k-th distance.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use vlake_client::{
    BatchSearchRequest, Client, MAX_K, SampleRequest, SampledRow, SearchResult, TableStatus,
};
use vlake_workload::compute_distance;

use super::Command;
use super::output::Output;
use super::search::search_all;
use crate::exit::CheckFailure;
use crate::input::InputFile;

#[derive(Args)]
pub struct Recall {
    /// The table's name
    table: String,
    /// A Parquet, .npy or JSON Lines file of queries. By default, the queries are random stored rows,
    /// and each is left out of its own results
    #[arg(long, value_name = "FILE")]
    queries: Option<PathBuf>,
    /// The number of stored rows to use as queries
    #[arg(long, default_value_t = 100, conflicts_with = "queries")]
    sample_size: usize,
    /// The number of results
    #[arg(short, long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..=1000))]
    k: u16,
    /// By default, the newest
    #[arg(long)]
    snapshot: Option<u64>,
    /// Measure searches with this filter
    #[arg(long, allow_hyphen_values = true)]
    filter: Option<String>,
    /// Exit with code 4 if the recall is lower
    #[arg(long, default_value_t = 0.95)]
    min_recall: f64,
}

#[derive(Serialize)]
struct RecallReport {
    snapshot: u64,
    generation: Option<u64>,
    k: usize,
    query_count: usize,
    recall: f64,
    mean_scanned_row_count: f64,
}

impl Command for Recall {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let table = client.get_table_status(&self.table).await?;
        let (k, snapshot) = (usize::from(self.k), Some(self.snapshot.unwrap_or(table.snapshot)));
        ensure!(
            k < MAX_K || self.queries.is_some(),
            "-k {k} needs --queries: a stored row finds itself, and a search returns at most {MAX_K} rows"
        );
        let (queries, own_rows) = match &self.queries {
            Some(path) => (InputFile::open(path)?.read_vectors(&table.vector_column)?, Vec::new()),
            None => {
                let request = SampleRequest { snapshot, limit: Some(self.sample_size) };
                let rows = client.sample_rows(&self.table, &request).await?.rows;
                ensure!(!rows.is_empty(), "table {} has no live rows", self.table);
                (rows.iter().map(|row| row.vector.values.clone()).collect(), rows)
            }
        };

        let request = BatchSearchRequest {
            filter: self.filter,
            snapshot,
            exact: true,
            ..BatchSearchRequest::new(Vec::<Vec<f32>>::new(), k + usize::from(!own_rows.is_empty()))
        };
        let expected = search_all(client, &self.table, &queries, &request).await?;
        let condition = if request.filter.is_some() { " that match the filter" } else { "" };
        ensure!(
            !expected.results[0].is_empty(),
            "table {} has no live rows{condition}",
            self.table
        );
        // A result that brute force did not return can still tie, so its vector is needed.
        let columns = vec![table.vector_column.clone()];
        let request = BatchSearchRequest { exact: false, columns, ..request };
        let actual = search_all(client, &self.table, &queries, &request).await?;

        let mut recall_sum = 0.0;
        for (index, query) in queries.iter().enumerate() {
            let [expected, actual] = [&expected, &actual].map(|response| {
                select_other_rows(&response.results[index], own_rows.get(index), k)
            });
            recall_sum += compute_recall(&table, query, &expected, &actual)?;
        }
        let report = RecallReport {
            snapshot: actual.snapshot,
            generation: actual.generation,
            k,
            query_count: queries.len(),
            recall: recall_sum / queries.len() as f64,
            mean_scanned_row_count: actual.stats.scanned_row_count as f64 / queries.len() as f64,
        };
        // The exit code reports a low recall even if standard output is closed.
        let result = output.print(&report, |report| {
            format!(
                "recall@{k} is {:.4} over {} queries on snapshot {}; a query scans {:.0} rows",
                report.recall, report.query_count, report.snapshot, report.mean_scanned_row_count
            )
        });
        let (recall, min_recall) = (report.recall, self.min_recall);
        ensure!(
            recall >= min_recall,
            CheckFailure(format!("recall {recall:.4} is below {min_recall}"))
        );
        result
    }
}

fn select_other_rows<'a>(
    results: &'a [SearchResult],
    own_row: Option<&SampledRow>,
    k: usize,
) -> Vec<&'a SearchResult> {
    let is_other = |result: &&SearchResult| {
        own_row.is_none_or(|own| (own.file.as_str(), own.row) != (&*result.file, result.row))
    };
    results.iter().filter(is_other).take(k).collect()
}

fn compute_recall(
    table: &TableStatus,
    query: &[f32],
    expected: &[&SearchResult],
    actual: &[&SearchResult],
) -> Result<f64> {
    let compute_exact_distance = |result: &&SearchResult| {
        let columns = result.columns.as_ref().map(|columns| columns.parse()).transpose()?;
        let value = columns.as_ref().and_then(|columns| columns.get(&table.vector_column));
        let vector: Vec<f32> =
            serde::Deserialize::deserialize(value.context("a vector is missing")?)?;
        Ok(compute_distance(table.metric, query.into(), (&vector).into()))
    };
    let distances = actual.iter().map(compute_exact_distance).collect::<Result<Vec<_>>>()?;
    let expected_distances = expected.iter().map(|result| result.distance);
    Ok(table.metric.compute_recall(expected.len(), expected_distances, distances))
}
