//! `create-table`, `update-table`, `drop-table`, `snapshots` and `files`.

use anyhow::Result;
use chrono::DateTime;
use clap::Args;
use serde_json::json;
use vlake_client::{
    ActivateRequest, AttributeType, Client, CreateTableRequest, FileList, IdType, ListFilesRequest,
    ListSnapshotsRequest, Metric, TableStatus, UpdateTableRequest,
};

use super::Command;
use super::output::{Output, format_table};
use super::status::format_attributes;
use crate::parse_variant;

#[derive(Args)]
pub struct CreateTable {
    /// The table's name
    table: String,
    /// The length of each vector, 1 to 4096
    #[arg(long)]
    dimension: usize,
    /// cosine, l2 or dot
    #[arg(long, default_value = "cosine", value_parser = parse_variant::<Metric>)]
    metric: Metric,
    /// int64 or string
    #[arg(long, default_value = "int64", value_parser = parse_variant::<IdType>)]
    id_type: IdType,
    /// The column that holds the ids
    #[arg(long, default_value = "id")]
    id_column: String,
    /// The column that holds the vectors
    #[arg(long, default_value = "vector")]
    vector_column: String,
    /// How long a snapshot stays readable after the commit that superseded it
    #[arg(long, default_value_t = 86_400)]
    retention_seconds: u64,
    #[command(flatten)]
    attributes: AttributeArguments,
}

#[derive(Args)]
struct AttributeArguments {
    /// Columns that the index stores, for filters and results, separated by commas
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    attributes: Option<Vec<String>>,
    /// Types in place of those of the first values, such as price=float64,day=date
    #[arg(long, value_name = "NAME=TYPE", value_delimiter = ',', requires = "attributes", value_parser = parse_attribute_type)]
    attribute_types: Vec<(String, AttributeType)>,
}

impl AttributeArguments {
    /// An empty argument is the empty list.
    fn list_names(&self) -> Option<Vec<String>> {
        let names = self.attributes.as_ref()?.iter().map(|name| name.trim().to_owned());
        Some(names.filter(|name| !name.is_empty()).collect())
    }
}

fn parse_attribute_type(text: &str) -> Result<(String, AttributeType), String> {
    let (name, value_type) = text.rsplit_once('=').ok_or("expected NAME=TYPE")?;
    Ok((name.trim().to_owned(), parse_variant(value_type).map_err(|error| error.to_string())?))
}

impl Command for CreateTable {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let request = CreateTableRequest {
            name: self.table,
            dimension: self.dimension,
            metric: self.metric,
            id_type: self.id_type,
            id_column: self.id_column,
            vector_column: self.vector_column,
            retention_seconds: self.retention_seconds,
            attributes: self.attributes.list_names().unwrap_or_default(),
            attribute_types: self.attributes.attribute_types.into_iter().collect(),
        };
        let status = client.create_table(&request).await?;
        output.print(&status, |status| format!("created table {}", status.name))
    }
}

#[derive(Args)]
pub struct UpdateTable {
    /// The table's name
    table: String,
    /// How long a snapshot stays readable after the commit that superseded it
    #[arg(long, required_unless_present = "attributes")]
    retention_seconds: Option<u64>,
    #[command(flatten)]
    attributes: AttributeArguments,
}

impl Command for UpdateTable {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let request = UpdateTableRequest {
            retention_seconds: self.retention_seconds,
            attributes: self.attributes.list_names(),
            attribute_types: self.attributes.attribute_types.into_iter().collect(),
        };
        output.print(&client.update_table(&self.table, &request).await?, |status| {
            let TableStatus { name, retention_seconds, .. } = status;
            let attributes = format_attributes(status);
            format!(
                "table {name} keeps snapshots for {retention_seconds} s; attributes: {attributes}"
            )
        })
    }
}

#[derive(Args)]
pub struct DropTable {
    /// The table's name
    table: String,
}

impl Command for DropTable {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        client.drop_table(&self.table).await?;
        output.print(&json!({}), |_| format!("dropped table {}", self.table))
    }
}

#[derive(Args)]
pub struct Activate {
    /// The table's name
    table: String,
    /// Activate it even if objects are missing, or a node of an earlier release seems to be live
    #[arg(long)]
    force: bool,
}

impl Command for Activate {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let request = ActivateRequest { force: self.force };
        output.print(&client.activate_table(&self.table, request).await?, |response| {
            format!("table {} is active at snapshot {}", self.table, response.snapshot)
        })
    }
}

#[derive(Args)]
pub struct Snapshots {
    /// The table's name
    table: String,
    /// The newest snapshot to list
    #[arg(long)]
    snapshot: Option<u64>,
    /// The number of snapshots to list
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

impl Command for Snapshots {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let request = ListSnapshotsRequest { snapshot: self.snapshot, limit: Some(self.limit) };
        output.print(&client.list_snapshots(&self.table, &request).await?, |list| {
            let rows = list.snapshots.iter().map(|snapshot| {
                let time = DateTime::from_timestamp(snapshot.written_at as i64, 0);
                let time = time.unwrap_or_default().to_string();
                vec![snapshot.snapshot.to_string(), time, snapshot.operations.join(",")]
            });
            format_table(["SNAPSHOT", "WRITTEN", "OPERATIONS"], rows)
        })
    }
}

#[derive(Args)]
pub struct Files {
    /// The table's name
    table: String,
    /// By default, the newest
    #[arg(long)]
    snapshot: Option<u64>,
}

impl Command for Files {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let request = ListFilesRequest { snapshot: self.snapshot, ..Default::default() };
        output.print(&list_all_files(client, &self.table, request).await?, |list| {
            let rows = list.files.iter().map(|file| {
                let counts = [file.size_bytes, file.row_count, file.deleted_rows.len() as u64];
                [file.path.clone()]
                    .into_iter()
                    .chain(counts.map(|count| count.to_string()))
                    .collect()
            });
            let table = format_table(["PATH", "BYTES", "ROWS", "DELETED"], rows);
            let problems = list.files.iter().filter_map(|file| file.problem.as_deref());
            let problems: String = problems.map(|problem| format!("\n{problem}")).collect();
            format!("snapshot {}\n{table}{problems}", list.snapshot)
        })
    }
}

/// Joins all pages, which are of one snapshot.
pub async fn list_all_files(
    client: &Client,
    table: &str,
    mut request: ListFilesRequest,
) -> Result<FileList> {
    let mut list = client.list_files(table, &request).await?;
    request.snapshot = Some(list.snapshot);
    while list.next_offset.is_some() {
        request.offset = list.next_offset;
        let page = client.list_files(table, &request).await?;
        list.files.extend(page.files);
        list.next_offset = page.next_offset;
    }
    Ok(list)
}
