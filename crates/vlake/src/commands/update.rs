//! `update`.

use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use vlake_client::{ChangeParameters, Client, ColumnValues, UpdateRequest};

use super::Command;
use super::output::Output;

#[derive(Args)]
pub struct Update {
    /// The table's name
    table: String,
    /// JSON Lines with an id and its new values on each line, or - for standard input
    #[arg(value_name = "FILE", required_unless_present = "filter", conflicts_with = "filter")]
    rows: Option<PathBuf>,
    /// A SQL condition that selects the rows
    #[arg(long, requires = "values", allow_hyphen_values = true)]
    filter: Option<String>,
    /// The new values of the rows that match --filter, as a JSON object
    #[arg(long, requires = "filter", value_parser = parse_values)]
    values: Option<ColumnValues>,
    /// The types of new columns, as a JSON object such as '{"day": "date32"}'
    #[arg(long, value_parser = parse_values)]
    column_types: Option<ColumnValues>,
    /// Count the selected rows, and change nothing
    #[arg(long)]
    dry_run: bool,
}

fn parse_values(text: &str) -> serde_json::Result<ColumnValues> {
    serde_json::from_str(text)
}

fn read_rows(path: PathBuf) -> Result<Vec<ColumnValues>> {
    let mut text = String::new();
    match path.to_str() {
        Some("-") => io::stdin().read_to_string(&mut text),
        _ => std::fs::File::open(&path).and_then(|mut file| file.read_to_string(&mut text)),
    }
    .with_context(|| format!("cannot read {path:?}"))?;
    let rows = serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}')).into_iter();
    rows.collect::<Result<_, _>>().with_context(|| format!("{path:?} is not JSON Lines"))
}

impl Command for Update {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { table, rows, filter, values, column_types, dry_run } = self;
        let request =
            UpdateRequest { rows: rows.map(read_rows).transpose()?, filter, values, column_types };
        let response =
            client.update_rows(&table, &request, ChangeParameters { dry_run }, None).await?;
        output.print(&response, |response| {
            let verb = if dry_run { "would update" } else { "updated" };
            format!("{verb} {} rows in snapshot {}", response.row_count, response.snapshot)
        })
    }
}
