//! `sync`.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args};
use tokio::time::sleep;
use vlake_client::{
    ABSENT_SOURCE_PREFIX, Client, ClientError, ErrorCode, SyncRequest, SyncResponse,
};

use super::Command;
use super::bulk::show_index_progress;
use super::output::Output;
use super::rest_catalog::{CatalogArguments, CatalogTable};

/// How often a failed sync is repeated because the catalog has a newer version.
const MAX_FAILURE_COUNT: usize = 3;
/// How many responses with `is_superseded` make a sync fail.
const MAX_SUPERSEDED_COUNT: usize = 20;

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
        let mut request = SyncRequest {
            delta,
            iceberg,
            skip_null_vectors,
            ignore_older,
            catalog_identifier: catalog.as_ref().map(CatalogTable::parse_identifier),
            catalog_response_time_ms: None,
            seen_snapshot: None,
            handles_superseded: true,
        };
        let (mut printed_source, mut printed_warning) = (None, None);
        loop {
            match sync_newest_version(client, &table, &mut request, catalog.as_mut()).await {
                Ok(SyncResponse { stale_metadata_message: Some(message), .. }) => {
                    ensure!(self.follow, message);
                    print_new_warning(message, &mut printed_warning);
                }
                // Another follower, or an attempt whose response was lost, may have made the change.
                Ok(response)
                    if response.is_changed || printed_source.as_ref() != Some(&response.source) =>
                {
                    output.print(&response, format_response)?;
                    (printed_source, printed_warning) = (Some(response.source), None);
                }
                Ok(_) => printed_warning = None,
                // The source has existed, so its owner may be creating it again.
                Err(error)
                    if printed_source.is_some()
                        && error.to_string().starts_with(ABSENT_SOURCE_PREFIX) =>
                {
                    print_new_warning(error.to_string(), &mut printed_warning)
                }
                Err(error) if self.follow && is_retryable(&error) => {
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

/// `request.seen_snapshot` stays a snapshot from before the next request to the catalog. By it the node
/// recognizes a late answer, and a table that was detached or dropped while the command ran.
async fn sync_newest_version(
    client: &Client,
    table: &str,
    request: &mut SyncRequest,
    mut catalog: Option<&mut CatalogTable>,
) -> Result<SyncResponse> {
    if request.seen_snapshot.is_none() {
        request.seen_snapshot = Some(client.get_table_status(table).await?.snapshot);
    }
    let (mut failure, mut failure_count, mut superseded_count) = (None, 0, 0);
    loop {
        if let Some(catalog) = &mut catalog {
            let location = Some(catalog.fetch_metadata_location().await?);
            // The files of a version may be deleted once the catalog has a newer one.
            if let Some(error) = failure.take().filter(|_| location == request.iceberg) {
                return Err(error);
            }
            request.iceberg = location;
            request.catalog_response_time_ms =
                UNIX_EPOCH.elapsed().ok().map(|time| time.as_millis() as i64);
        }
        let result = tokio::select! {
            response = client.sync_table(table, request) => response.map_err(Into::into),
            Err(error) = show_index_progress(client, table) => Err(error),
        };
        match result {
            Ok(response) => {
                request.seen_snapshot = Some(response.snapshot);
                // A second sync that comes in between has asked the catalog after this call began.
                if !response.is_superseded || catalog.is_some() && superseded_count > 0 {
                    return Ok(response);
                }
                superseded_count += 1;
                ensure!(superseded_count < MAX_SUPERSEDED_COUNT, create_contention_error(table));
            }
            Err(error) if catalog.is_some() && failure_count < MAX_FAILURE_COUNT => {
                (failure, failure_count) = (Some(error), failure_count + 1)
            }
            Err(error) => return Err(error),
        }
    }
}

fn create_contention_error(table: &str) -> ClientError {
    let message = format!(
        "another sync has changed table {table:?} during each of {MAX_SUPERSEDED_COUNT} attempts"
    );
    ClientError::Api { status: 503, code: ErrorCode::Unavailable, message, retry_after: None }
}

fn print_new_warning(message: String, printed_warning: &mut Option<String>) {
    if printed_warning.as_ref() != Some(&message) {
        eprintln!("warning: {message}");
        *printed_warning = Some(message);
    }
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
