//! `delete`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use vlake_client::{ChangeParameters, Client, RowId};

use super::Command;
use super::output::Output;
use crate::input::{InputFile, parse_id};

#[derive(Args)]
pub struct Delete {
    /// The table's name
    table: String,
    #[command(flatten)]
    ids: IdArguments,
    /// A SQL condition that selects the rows, in place of ids
    #[arg(long, group = "selection", allow_hyphen_values = true)]
    filter: Option<String>,
    /// Count the rows that match --filter, and delete nothing
    #[arg(long, conflicts_with_all = ["ids", "ids_file"])]
    dry_run: bool,
}

#[derive(Args)]
#[group(id = "selection", required = true, multiple = false)]
pub struct IdArguments {
    /// The ids of the rows
    #[arg(allow_negative_numbers = true)]
    ids: Vec<String>,
    /// A file with one id on each line, or - for standard input
    #[arg(long, value_name = "FILE")]
    ids_file: Option<PathBuf>,
}

impl IdArguments {
    pub async fn read_ids(&self, client: &Client, table: &str) -> Result<Vec<RowId>> {
        let id_type = client.get_table_status(table).await?.id_type;
        match &self.ids_file {
            Some(path) => InputFile::open(path)?.read_ids(id_type),
            None => self.ids.iter().map(|id| parse_id(id, id_type)).collect(),
        }
    }
}

impl Command for Delete {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        if let Some(filter) = self.filter {
            let parameters = ChangeParameters { dry_run: self.dry_run };
            let response =
                client.delete_matching_rows(&self.table, filter, parameters, None).await?;
            return output.print(&response, |response| {
                let verb = if self.dry_run { "would delete" } else { "deleted" };
                format!(
                    "{verb} {} rows in snapshot {}",
                    response.row_count.unwrap_or(0),
                    response.snapshot
                )
            });
        }
        let ids = self.ids.read_ids(client, &self.table).await?;
        let id_count = ids.len();
        output.print(&client.delete(&self.table, ids, None).await?, |response| {
            format!("snapshot {} has no row with any of the {id_count} ids", response.snapshot)
        })
    }
}
