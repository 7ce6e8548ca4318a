//! `calibrate`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use vlake_client::{CalibrateRequest, Client, MAX_BATCH_VECTOR_COUNT};

use super::Command;
use super::output::{Output, create_progress_bar, format_table};
use crate::input::InputFile;

#[derive(Args)]
pub struct Calibrate {
    /// The table's name
    table: String,
    /// A Parquet, .npy or JSON Lines file of a few thousand distinct queries, or - for standard input
    #[arg(long, value_name = "FILE")]
    queries: PathBuf,
    /// The filter of the searches
    #[arg(long, allow_hyphen_values = true)]
    filter: Option<String>,
    /// The number of results of the searches
    #[arg(short, long, default_value_t = 10)]
    k: usize,
}

impl Command for Calibrate {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { table, queries, filter, k } = self;
        let vector_column = client.get_table_status(&table).await?.vector_column;
        let vectors = InputFile::open(&queries)?.read_vectors(&vector_column)?;
        let (bar, mut response) = (create_progress_bar("calibrate", vectors.len() as u64), None);
        for batch in vectors.chunks(MAX_BATCH_VECTOR_COUNT) {
            let vectors = batch.iter().map(|vector| vector[..].into()).collect();
            let request = CalibrateRequest { vectors, k, filter: filter.clone() };
            response = Some(client.calibrate_table(&table, &request).await?);
            bar.inc(batch.len() as u64);
        }
        drop(bar);
        output.print(&response.expect("the file has at least one vector"), |response| {
            let rows = response.classes.iter().map(|class| {
                vec![
                    class.name.clone(),
                    class.query_count.to_string(),
                    format!("{:.3}", class.recall),
                    format!("{:.2}", class.search_effort),
                ]
            });
            let classes = format_table(["CLASS", "QUERIES", "RECALL", "EFFORT"], rows);
            format!(
                "{}\n{} queries wait for more like them",
                classes.trim_end(),
                response.pending_query_count
            )
        })
    }
}
