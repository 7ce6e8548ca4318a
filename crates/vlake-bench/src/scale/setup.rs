//! The steps before the first search: the hosts' start, the load with its build, and `calibrate`.

use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use serde::Serialize;
use tokio::time::{sleep, timeout};
use vlake_client::{CalibrateRequest, CalibrateResponse, Client, ClientOptions};
use vlake_workload::live::{History, K, LiveTable, Target};
use vlake_workload::{Generator, Stream};

use super::Host;
use super::control::{Control, HostStart, POLL_INTERVAL};
use super::layout::{NODE_PORT, Role};
use crate::import::IMPORT_DIRECTORY;

const TABLE: &str = "bench";
const HISTORY_PATH: &str = "history";
/// After this time, the run goes on without the query and index hosts that have not started.
const START_TIMEOUT: Duration = Duration::from_secs(120);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_SECONDS: u64 = 300;
/// In the streams of queries. The measured searches use the rows from 0 on.
const FIRST_CALIBRATION_ROW: usize = 1 << 40;
const CALIBRATION_BATCH_SIZE: usize = 1000;

#[derive(Serialize)]
pub struct LoadReport {
    /// Until all files are committed.
    registration_seconds: Option<f64>,
    /// Until a published generation has all rows.
    total_seconds: f64,
    index_size_bytes: u64,
    /// The time at which the build was first seen in each of its phases. A load may restart the build.
    build_phases: Vec<(f64, String)>,
}

impl Host<'_> {
    pub(super) fn create_client(&self, address: &str) -> Result<Client> {
        let token = Some(self.arguments.token.clone());
        let retry_timeout = Duration::from_secs(RETRY_SECONDS);
        let options = ClientOptions { token, retry_timeout, ..ClientOptions::default() };
        Ok(Client::with_options(&format!("http://{address}"), options)?)
    }

    pub(super) async fn wait_for_start(&self, own_start: &HostStart) -> Result<()> {
        let layout = &self.arguments.layout;
        self.control.wait_for_hosts(0..layout.get_host_indexes(Role::Chunk).end).await;
        timeout(START_TIMEOUT, self.control.wait_for_hosts(0..layout.get_host_count())).await.ok();
        for HostStart { host_index, fingerprint, .. } in self.control.read_starts().await? {
            ensure!(
                fingerprint == own_start.fingerprint,
                "host {host_index} generates other files than host 0: their flags, binaries or \
                 processors differ"
            );
        }
        self.wait_until_ready().await
    }

    /// Waits for the query nodes of all hosts that have started.
    pub(super) async fn wait_until_ready(&self) -> Result<()> {
        let query_hosts = self.arguments.layout.get_host_indexes(Role::Query);
        let starts = self.control.read_starts().await?;
        let started_hosts =
            query_hosts.filter(|&it| starts.iter().any(|start| start.host_index == it));
        let expected_count = started_hosts.count().max(1);
        while self.list_ready_addresses().await?.len() < expected_count {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn list_ready_addresses(&self) -> Result<Vec<String>> {
        let probe_node = async |address: String| {
            let is_ready = timeout(PROBE_TIMEOUT, self.create_client(&address)?.is_ready()).await;
            anyhow::Ok((is_ready == Ok(true)).then_some(address))
        };
        let addresses = self.arguments.layout.get_addresses(Role::Query, NODE_PORT);
        let results = join_all(addresses.into_iter().map(probe_node)).await;
        results.into_iter().filter_map(Result::transpose).collect()
    }

    /// The query nodes that are ready now.
    pub(super) async fn find_target(&self) -> Result<Target> {
        let addresses = self.list_ready_addresses().await?;
        ensure!(!addresses.is_empty(), "no query node is ready");
        Ok(Target { addresses, token: Some(self.arguments.token.clone()), table: TABLE.to_owned() })
    }

    /// Registers the generated files with `vlake add-files`, which returns when they are indexed.
    pub(super) async fn load_table(&self) -> Result<(History, LoadReport)> {
        let target = self.find_target().await?;
        let mut command = self.create_command("add-files")?;
        command.args([
            TABLE,
            IMPORT_DIRECTORY,
            "--url",
            &format!("http://{}", target.addresses[0]),
        ]);
        command.args(["--retry-seconds", &RETRY_SECONDS.to_string()]).stdin(Stdio::null());
        let table = LiveTable::create(target, self.dataset.clone()).await?;
        let (row_count, start) = (self.arguments.store.get_row_count(), Instant::now());
        let (mut registration_seconds, mut build_phases) = (None, Vec::<(f64, String)>::new());
        let load = async {
            let status = command.status().await.context("cannot run vlake")?;
            ensure!(status.success(), "vlake add-files has ended with {status}");
            table.wait_until_indexed().await
        };
        let mut watch_status = async || -> Result<std::convert::Infallible> {
            loop {
                let (status, seconds) = (table.get_status().await?, start.elapsed().as_secs_f64());
                let saved_count = status.row_count + status.pending_row_count;
                if saved_count >= row_count as u64 {
                    registration_seconds.get_or_insert(seconds);
                }
                if let Some(rebuild) = status.rebuild
                    && build_phases.last().is_none_or(|(_, phase)| *phase != rebuild.phase)
                {
                    eprintln!("{seconds:.0} s: {saved_count} rows, build phase {}", rebuild.phase);
                    build_phases.push((seconds, rebuild.phase));
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let status = tokio::select! {
            status = load => status?,
            Err(error) = watch_status() => return Err(error),
        };
        let mut history = History::default();
        history.record_append(row_count, 0);
        let saved_history =
            Control::open_shared(&self.cloud_options)?.read_value(HISTORY_PATH).await?;
        let history = saved_history.unwrap_or(history);
        ensure!(
            status.row_count == history.get_row_count() as u64,
            "the table has {} rows, but its recorded writes have {}: an earlier run had other \
             --files, or was interrupted during its writes",
            status.row_count,
            history.get_row_count()
        );
        let (total_seconds, index_size_bytes) =
            (start.elapsed().as_secs_f64(), status.index_size_bytes);
        Ok((
            history,
            LoadReport { registration_seconds, total_seconds, index_size_bytes, build_phases },
        ))
    }

    /// A later run on the same table continues with it.
    pub(super) async fn save_history(&self, history: &History) -> Result<()> {
        Control::open_shared(&self.cloud_options)?.write_value(HISTORY_PATH, history).await;
        Ok(())
    }

    /// Returns the last response.
    pub(super) async fn calibrate_table(&self) -> Result<Option<CalibrateResponse>> {
        let generator = Generator::new(self.arguments.seed, self.arguments.dimension.get());
        // Queries that wait for more like them stay in the memory of one node.
        let client = self.create_client(&self.find_target().await?.addresses[0])?;
        let rows =
            FIRST_CALIBRATION_ROW..FIRST_CALIBRATION_ROW + self.arguments.calibration_queries;
        let mut response = None;
        for stream in [Stream::Query, Stream::CrossModalQuery] {
            for start in rows.clone().step_by(CALIBRATION_BATCH_SIZE) {
                let end = rows.end.min(start + CALIBRATION_BATCH_SIZE);
                let queries = generator.generate_rows(stream, start..end);
                let vectors = queries.outer_iter().map(|query| query.to_vec().into()).collect();
                let request = CalibrateRequest { vectors, k: K, filter: None };
                response = Some(client.calibrate_table(TABLE, &request).await?);
                eprintln!("calibrated {} queries of {stream:?}", end - rows.start);
            }
        }
        Ok(response)
    }
}
