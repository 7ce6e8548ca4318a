//! `get`.

use anyhow::Result;
use clap::Args;
use vlake_client::{Client, GetRequest, GetResponse, MAX_GET_ROW_COUNT, Row};

use super::Command;
use super::delete::IdArguments;
use super::output::{Output, format_table};
use super::search::format_columns;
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
        // An id may have several rows.
        let mut batches = ids.chunks(MAX_GET_ROW_COUNT / 10).map(<[_]>::to_vec);
        let (ids, include_vectors) = (batches.next().unwrap_or_default(), output.is_json);
        let mut request = GetRequest { ids, snapshot, columns, include_vectors };
        let mut total = client.get_rows(&table, &request).await?;
        for ids in batches {
            (request.ids, request.snapshot) = (ids, Some(total.snapshot));
            total.rows.extend(client.get_rows(&table, &request).await?.rows);
        }
        output.print(&total, |GetResponse { rows, .. }| {
            let format_row = |Row { id, file, row, columns, .. }: &Row| {
                let cells = [format_id(id), file.to_string(), row.to_string()];
                [&cells[..], &format_columns(columns.as_ref(), &request.columns)].concat()
            };
            let header = ["ID", "FILE", "ROW"].map(String::from);
            format_table([&header[..], &request.columns].concat(), rows.iter().map(format_row))
        })
    }
}
