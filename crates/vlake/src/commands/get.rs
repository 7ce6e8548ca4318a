//! `get`.

use anyhow::Result;
use clap::Args;
use vlake_client::{Client, ErrorCode, GetRequest, GetResponse, MAX_GET_ROW_COUNT, Row};

use super::Command;
use super::bulk::get_error_code;
use super::delete::IdArguments;
use super::output::{Output, format_table};
use super::search::{format_columns, list_column_names};
use crate::input::format_id;

#[derive(Args)]
pub struct Get {
    /// The table's name
    table: String,
    #[command(flatten)]
    ids: IdArguments,
    /// By default, the newest
    #[arg(long)]
    snapshot: Option<u64>,
    /// Columns of the data files to return
    #[arg(long, value_delimiter = ',')]
    columns: Vec<String>,
}

impl Command for Get {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { table, ids, snapshot, columns } = self;
        let mut ids = ids.read_ids(client, &table).await?;
        let mut seen_ids = std::collections::BTreeSet::new();
        ids.retain(|id| seen_ids.insert(id.clone()));
        let include_vectors = output.is_json;
        let mut request =
            GetRequest { snapshot, columns, include_vectors, ..GetRequest::new(Vec::new()) };
        // An id may have several rows.
        let (mut remaining_ids, mut batch_size) = (&ids[..], MAX_GET_ROW_COUNT / 10);
        let mut total = None::<GetResponse>;
        let total = loop {
            request.ids = remaining_ids.iter().take(batch_size).cloned().collect();
            let response = match client.get_rows(&table, &request).await.map_err(Into::into) {
                // The rows exceed `MAX_GET_ROW_COUNT` or the node's memory.
                Err(error)
                    if request.ids.len() > 1
                        && get_error_code(&error) == Some(ErrorCode::TooLarge) =>
                {
                    batch_size = request.ids.len() / 2;
                    continue;
                }
                result => result?,
            };
            request.snapshot = Some(response.snapshot);
            remaining_ids = &remaining_ids[request.ids.len()..];
            match &mut total {
                Some(total) => total.rows.extend(response.rows),
                None => total = Some(response),
            }
            if let Some(total) = total.take_if(|_| remaining_ids.is_empty()) {
                break total;
            }
        };
        output.print(&total, |GetResponse { rows, .. }| format_rows(rows, &request.columns))
    }
}

/// `columns` are those of the request.
pub fn format_rows(rows: &[Row], columns: &[String]) -> String {
    let names = list_column_names(columns, rows.first().and_then(|row| row.columns.as_ref()));
    let format_row = |Row { id, file, row, columns, .. }: &Row| {
        let cells = [format_id(id), file.to_string(), row.to_string()];
        [&cells[..], &format_columns(columns.as_ref(), &names)].concat()
    };
    let header = ["ID", "FILE", "ROW"].map(String::from);
    format_table([&header[..], &names].concat(), rows.iter().map(format_row))
}
