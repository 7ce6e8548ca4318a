//! `set-alias`, `delete-alias` and `aliases`.

use anyhow::Result;
use clap::Args;
use serde_json::json;
use vlake_client::Client;

use super::Command;
use super::output::{Output, format_table};

#[derive(Args)]
pub struct SetAlias {
    /// The name that clients use
    alias: String,
    /// The table's name
    table: String,
}

impl Command for SetAlias {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        output.print(&client.set_alias(&self.alias, &self.table).await?, |it| {
            format!("alias {} names table {}", it.alias, it.table)
        })
    }
}

#[derive(Args)]
pub struct DeleteAlias {
    /// The name of the alias
    alias: String,
}

impl Command for DeleteAlias {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        client.delete_alias(&self.alias).await?;
        output.print(&json!({}), |_| format!("deleted alias {}", self.alias))
    }
}

#[derive(Args)]
pub struct Aliases {}

impl Command for Aliases {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        output.print(&client.list_aliases().await?, |list| {
            let rows = list.aliases.iter().map(|it| vec![it.alias.clone(), it.table.clone()]);
            format_table(["ALIAS", "TABLE"], rows)
        })
    }
}
