//! `loads`.

use anyhow::Result;
use clap::Args;
use vlake_client::{Client, LoadStatus};

use super::Command;
use super::output::{Output, format_table};

#[derive(Args)]
pub struct Loads {
    /// The table's name
    table: String,
    /// Abort the load with this key first. Its committed rows stay. A second abort forgets the load
    #[arg(long, value_name = "KEY")]
    abort: Option<String>,
}

impl Command for Loads {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        if let Some(key) = &self.abort {
            client.abort_load(&self.table, key).await?;
        }
        let format_load = |load: &LoadStatus| {
            vec![
                load.key.clone(),
                if load.upsert { "upsert" } else { "append" }.to_owned(),
                format!("{:?}", load.state).to_lowercase(),
                format!("{} of {}", load.next_row, load.row_count),
            ]
        };
        output.print(&client.list_loads(&self.table).await?, |list| {
            format_table(["KEY", "KIND", "STATE", "ROWS"], list.loads.iter().map(format_load))
        })
    }
}
