//! `backup`.

use anyhow::Result;
use bytesize::ByteSize;
use clap::Args;
use vlake_client::Client;

use super::Command;
use super::output::Output;

#[derive(Args)]
pub struct Backup {
    /// The table's name
    table: String,
    /// Another store, to which the node writes: a directory or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL")]
    to: String,
}

impl Command for Backup {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let is_url = self.to.contains(":/");
        let to =
            if is_url { self.to } else { std::path::absolute(&self.to)?.display().to_string() };
        output.print(&client.back_up_table(&self.table, to.clone()).await?, |report| {
            let mut lines = vec![format!(
                "{to} has snapshot {}; copied {} objects with {}",
                report.snapshot,
                report.copied_object_count,
                ByteSize(report.copied_size_bytes)
            )];
            if !report.damaged_paths.is_empty() {
                lines.push(format!(
                    "the table has lost these objects; the copy can be read without them from \
                     snapshot {} on:",
                    report.oldest_snapshot
                ));
            }
            [lines, report.damaged_paths.clone()].concat().join("\n")
        })
    }
}
