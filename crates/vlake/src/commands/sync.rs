//! `sync`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args};
use tokio::time::sleep;
use vlake_client::{Client, ClientError, SyncRequest, SyncResponse};

use super::Command;
use super::bulk::show_index_progress;
use super::output::Output;
use super::rest_catalog::{CatalogArguments, CatalogTable};

#[derive(Args)]
#[command(group(ArgGroup::new("source").required(true)))]
pub struct Sync {
    /// The table's name
    table: String,
    /// The directory of a Delta table: relative to the store, or a URL or an absolute path below a
    /// --source of the nodes
    #[arg(long, value_name = "PATH", group = "source")]
    delta: Option<String>,
    /// An Iceberg metadata file or the directory of a table without a catalog, located like --delta; or a
    /// table of a REST catalog: https://HOST/v1/[PREFIX/]namespaces/NAMESPACE/tables/TABLE
    #[arg(long, value_name = "LOCATION", group = "source")]
    iceberg: Option<String>,
    /// Stop following the source. The table keeps its rows, and accepts writes again
    #[arg(long, group = "source", conflicts_with = "follow")]
    detach: bool,
    /// Keep syncing until the command is stopped, and print each new version
    #[arg(long)]
    follow: bool,
    /// The pause between two syncs of --follow
    #[arg(long, value_name = "SECONDS", default_value = "1", value_parser = parse_seconds)]
    interval_seconds: Duration,
    /// Leave out the rows whose vector is null, in place of refusing their version
    #[arg(long)]
    skip_null_vectors: bool,
    #[command(flatten)]
    catalog: CatalogArguments,
}

impl Command for Sync {
    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { table, delta, iceberg, skip_null_vectors, .. } = self;
        if self.detach {
            let status = client.detach_source(&table).await?;
            return output.print(&status, |_| format!("table {table} follows no source"));
        }
        let location = iceberg.as_deref().unwrap_or_default();
        let mut catalog = CatalogTable::open(location, self.catalog)?;
        ensure!(
            !self.follow || catalog.is_some() || !location.contains(".metadata.json"),
            "--iceberg {location:?} is one version, so --follow would find no other; name the table of a \
             REST catalog, or the directory of a table without a catalog"
        );
        let ignore_older = catalog.is_some();
        let mut request = SyncRequest { delta, iceberg, skip_null_vectors, ignore_older };
        let mut printed_source = None;
        loop {
            match sync_newest_version(client, &table, &mut request, catalog.as_mut()).await {
                // Another follower, or an attempt whose response was lost, may have made the change.
                Ok(response) if printed_source.as_ref() != Some(&response.source) => {
                    output.print(&response, format_response)?;
                    printed_source = Some(response.source);
                }
                Ok(_) => {}
                Err(error) if printed_source.is_some() && is_retryable(&error) => {
                    eprintln!("warning: {error:#}")
                }
                Err(error) => return Err(error),
            }
            if !self.follow {
                return Ok(());
            }
            sleep(self.interval_seconds).await;
        }
    }
}

/// The files of the version that a catalog has named may be deleted once it has a newer one, so a
/// failure is final only if it names the same version again.
async fn sync_newest_version(
    client: &Client,
    table: &str,
    request: &mut SyncRequest,
    catalog: Option<&mut CatalogTable>,
) -> Result<SyncResponse> {
    let sync = async |request: &SyncRequest| {
        tokio::select! {
            response = client.sync_table(table, request) => Ok(response?),
            Err(error) = show_index_progress(client, table) => Err(error),
        }
    };
    let Some(catalog) = catalog else { return sync(request).await };
    request.iceberg = Some(catalog.fetch_metadata_location().await?);
    let error = match sync(request).await {
        Ok(response) => return Ok(response),
        Err(error) => error,
    };
    let location = Some(catalog.fetch_metadata_location().await?);
    if std::mem::replace(&mut request.iceberg, location) == request.iceberg {
        return Err(error);
    }
    sync(request).await
}

fn is_retryable(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(ClientError::is_retryable)
}

fn parse_seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}

fn format_response(response: &SyncResponse) -> String {
    let SyncResponse { snapshot, source, added_file_count, removed_file_count, .. } = response;
    let change = match response.is_changed {
        false => "nothing changed".to_owned(),
        true => format!(
            "added {added_file_count} files, removed {removed_file_count} files, deleted {} rows",
            response.deleted_row_count
        ),
    };
    format!("snapshot {snapshot} has version {} of {}; {change}", source.version, source.location)
}
