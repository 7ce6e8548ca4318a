//! `sync`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{ArgGroup, Args};
use tokio::time::sleep;
use vlake_client::{Client, ClientError, ErrorCode, SyncRequest, SyncResponse};

use super::Command;
use super::bulk::show_index_progress;
use super::output::Output;
use super::output::escape_controls;
use super::rest_catalog::{CatalogArguments, CatalogTable};

/// How often a failed sync is repeated because the catalog has a newer version.
const MAX_FAILURE_COUNT: usize = 3;
/// How often a replacement is repeated because it has abandoned a commit that the catalog names after it.
const MAX_REPLACEMENT_COUNT: usize = 10;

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
    /// Accept another source than the one that the table follows, or an earlier version of it. The table's
    /// rows are replaced by those of that version
    #[arg(long, conflicts_with_all = ["follow", "detach"])]
    replace_source: bool,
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
        let Self { table, delta, iceberg, skip_null_vectors, replace_source, .. } = self;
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
        let mut request =
            SyncRequest { delta, iceberg, skip_null_vectors, replace_source, ..Default::default() };
        let (mut printed_source, mut printed_warning) = (None, None);
        loop {
            let result = match &mut catalog {
                Some(catalog) if replace_source => {
                    replace_from_catalog(client, &table, &mut request, catalog).await
                }
                catalog => {
                    sync_newest_version(client, &table, &mut request, catalog.as_mut()).await
                }
            };
            match result.map_err(|error| name_catalog(error, &table, &request, catalog.as_ref())) {
                // Another follower, or an attempt whose response was lost, may have made the change.
                Ok(response)
                    if response.is_changed || printed_source.as_ref() != Some(&response.source) =>
                {
                    output.print(&response, format_response)?;
                    (printed_source, printed_warning) = (Some(response.source), None);
                }
                Ok(_) => printed_warning = None,
                Err(error) if self.follow && should_wait(&error, printed_source.is_some()) => {
                    print_new_warning(error.to_string(), &mut printed_warning)
                }
                Err(error) if self.follow && is_retryable(&error) => {
                    eprintln!("warning: {}", escape_controls(&format!("{error:#}")))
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

/// A replacement abandons the commits after its metadata file, also one that a writer has made since the
/// catalog's response. So it is complete only once a plain sync accepts the catalog's next response.
async fn replace_from_catalog(
    client: &Client,
    table: &str,
    request: &mut SyncRequest,
    catalog: &mut CatalogTable,
) -> Result<SyncResponse> {
    let mut replacement_count = 0;
    loop {
        let response = sync_newest_version(client, table, request, Some(catalog)).await?;
        replacement_count += 1;
        let location = Some(catalog.fetch_metadata_location().await?);
        if location == request.iceberg {
            return Ok(response);
        }
        let mut plain_request =
            SyncRequest { replace_source: false, expected_epoch: None, ..request.clone() };
        match sync_newest_version(client, table, &mut plain_request, Some(catalog)).await {
            Ok(later) => {
                return Ok(SyncResponse {
                    is_changed: response.is_changed || later.is_changed,
                    added_file_count: response.added_file_count + later.added_file_count,
                    removed_file_count: response.removed_file_count + later.removed_file_count,
                    deleted_row_count: response.deleted_row_count + later.deleted_row_count,
                    ..later
                });
            }
            Err(error)
                if should_wait(&error, false) && replacement_count < MAX_REPLACEMENT_COUNT =>
            {
                request.expected_epoch = Some(response.source.epoch)
            }
            Err(error) => return Err(error),
        }
    }
}

/// The node's refusal ends with a command that names one metadata file, and so would abandon each later
/// commit. This names the catalog in its place.
fn name_catalog(
    mut error: anyhow::Error,
    table: &str,
    request: &SyncRequest,
    catalog: Option<&CatalogTable>,
) -> anyhow::Error {
    if let Some(catalog) = catalog
        && let Some(ClientError::Api { message, .. }) = error.downcast_mut()
        && let Some((cause, _)) = message.rsplit_once(", run: vlake sync ")
    {
        let mut words = vec!["vlake", "sync", table];
        words.extend(catalog.list_public_arguments());
        words.push("--replace-source");
        words.extend(request.skip_null_vectors.then_some("--skip-null-vectors"));
        let command = shlex::try_join(words).expect("an argument has no nul byte");
        *message =
            format!("{cause}, with the catalog's credentials in the environment, run: {command}");
    }
    error
}

/// By `request.seen_snapshot` the node recognizes a table that was detached or dropped while the command ran.
async fn sync_newest_version(
    client: &Client,
    table: &str,
    request: &mut SyncRequest,
    mut catalog: Option<&mut CatalogTable>,
) -> Result<SyncResponse> {
    if request.seen_snapshot.is_none() {
        let status = client.get_table_status(table).await?;
        let epoch = status.source.map_or(0, |source| source.epoch);
        request.expected_epoch = request.replace_source.then_some(epoch);
        request.seen_snapshot = Some(status.snapshot);
    }
    let (mut failure, mut failure_count) = (None, 0);
    loop {
        if let Some(catalog) = &mut catalog {
            let location = Some(catalog.fetch_metadata_location().await?);
            // Once the catalog has a newer version, the previous one is stale and its files may be deleted.
            if let Some(error) = failure.take().filter(|_| location == request.iceberg) {
                return Err(error);
            }
            request.iceberg = location;
        }
        let result = tokio::select! {
            response = client.sync_table(table, request) => response.map_err(Into::into),
            Err(error) = show_index_progress(client, table) => Err(error),
        };
        match result {
            Ok(response) => {
                request.seen_snapshot = Some(response.snapshot);
                return Ok(response);
            }
            Err(error) if catalog.is_some() && failure_count < MAX_FAILURE_COUNT => {
                (failure, failure_count) = (Some(error), failure_count + 1)
            }
            Err(error) => return Err(error),
        }
    }
}

/// A replica of the catalog may catch up, and a source that has existed may return.
fn should_wait(error: &anyhow::Error, has_synced: bool) -> bool {
    match error.downcast_ref().and_then(ClientError::get_code) {
        Some(ErrorCode::StaleMetadata) => true,
        Some(ErrorCode::SourceNotFound) => has_synced,
        _ => false,
    }
}

fn print_new_warning(message: String, printed_warning: &mut Option<String>) {
    if printed_warning.as_ref() != Some(&message) {
        eprintln!("warning: {}", escape_controls(&message));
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
