//! `count` and `scan`.

use anyhow::Result;
use clap::Args;
use vlake_client::{Client, CountRequest, MAX_PAGE_SIZE, ScanRequest};

use super::Command;
use super::get::format_rows;
use super::output::Output;

#[derive(Args)]
pub struct Count {
    /// The table's name
    table: String,
    /// A SQL condition on the attributes and the id. By default, all rows match
    #[arg(long, allow_hyphen_values = true)]
    filter: Option<String>,
    /// By default, the newest
    #[arg(long)]
    snapshot: Option<u64>,
}

impl Command for Count {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { table, filter, snapshot } = self;
        let response = client.count_rows(&table, &CountRequest { filter, snapshot }).await?;
        output.print(&response, |response| response.row_count.to_string())
    }
}

#[derive(Args)]
pub struct Scan {
    #[command(flatten)]
    selection: Count,
    /// Columns of the data files to return, or * for all but the vector
    #[arg(long, value_delimiter = ',')]
    columns: Vec<String>,
    /// Also print each row's vector. Needs --json, which prints one line for each row
    #[arg(long, requires = "json")]
    include_vectors: bool,
    /// The most rows to print. By default, all
    #[arg(long)]
    limit: Option<usize>,
}

impl Command for Scan {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { selection: Count { table, filter, snapshot }, columns, include_vectors, limit } =
            self;
        let mut request =
            ScanRequest { filter, columns, include_vectors, snapshot, ..Default::default() };
        let (mut remaining_count, mut has_printed) = (limit.unwrap_or(usize::MAX), false);
        loop {
            request.limit = Some(remaining_count.min(MAX_PAGE_SIZE));
            let page = client.scan_rows(&table, &request).await?;
            remaining_count -= page.rows.len();
            request.cursor = page.next_cursor.filter(|_| remaining_count > 0);
            if output.is_json {
                page.rows.iter().try_for_each(|row| output.print(row, |_| String::new()))?;
            } else if !page.rows.is_empty() || !has_printed && request.cursor.is_none() {
                output.print(&page.rows, |rows| format_rows(rows, &request.columns))?;
                has_printed = true;
            }
            if request.cursor.is_none() {
                return Ok(());
            }
        }
    }
}
