//! The clients that update rows and delete by filter. They repeat each write with its key until it is
//! acknowledged, so the check knows the rows of every snapshot, whatever the timing.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::recorder::CALL_TIMEOUT;
use super::workload::Workload;
use crate::history::{ROW_CHANGE_ID_COUNT, RowChange, RowChangeKind};

const UPDATER_COUNT: usize = 2;
/// No client deletes or upserts the rows below this id.
const PERMANENT_ID_COUNT: u64 = 20;
/// The first attempt of a call has this timeout, and each later one twice that of the last.
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub struct RowChangeClients<'a> {
    workload: &'a Workload,
    seed: u64,
}

fn encode_rows(ids: Range<u64>) -> Value {
    json!({"rows": Vec::from_iter(ids.map(|id| json!({"id": id, "vector": [id, 1]})))})
}

fn format_filter(ids: &Range<u64>) -> String {
    format!("id >= {} AND id < {}", ids.start, ids.end)
}

impl<'a> RowChangeClients<'a> {
    pub fn new(workload: &'a Workload, seed: u64) -> Self {
        Self { workload, seed }
    }

    pub async fn load_table(&self) -> Result<()> {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let settings = json!({"name": self.get_table_name(), "dimension": 2, "metric": "l2"});
        let is_loaded = self.send_request("/v1/tables", &settings, rng).await.is_some()
            && self.call_table("append", &encode_rows(0..ROW_CHANGE_ID_COUNT), rng).await.is_some();
        ensure!(is_loaded, "cannot load table {}", self.get_table_name());
        Ok(())
    }

    /// Each of the first clients updates its own column, and the last one deletes and upserts.
    pub async fn run_clients(&self) {
        join_all((0..=UPDATER_COUNT).map(|index| self.run_client(index))).await;
    }

    async fn run_client(&self, index: usize) {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(self.seed << 8 | index as u64);
        let mut value = 0;
        while self.workload.wait_for_turn(rng, 400).await {
            value += 1;
            let (kind, is_by_filter) = match (index, rng.random_bool(0.5)) {
                (UPDATER_COUNT, true) => (RowChangeKind::Delete, true),
                (UPDATER_COUNT, false) => (RowChangeKind::Upsert, false),
                (column, is_by_filter) => (RowChangeKind::Update { column, value }, is_by_filter),
            };
            let Range { start, end } = match kind {
                RowChangeKind::Update { .. } if is_by_filter => 0..ROW_CHANGE_ID_COUNT,
                RowChangeKind::Update { .. } => 0..PERMANENT_ID_COUNT,
                _ => PERMANENT_ID_COUNT..ROW_CHANGE_ID_COUNT,
            };
            let start = rng.random_range(start..end);
            let (ids, column) = (start..rng.random_range(start..end) + 1, format!("column{index}"));
            let (call, body) = match kind {
                RowChangeKind::Delete => ("delete", json!({"filter": format_filter(&ids)})),
                RowChangeKind::Upsert => ("upsert", encode_rows(ids.clone())),
                _ if is_by_filter => {
                    ("update", json!({"filter": format_filter(&ids), "values": {&column: value}}))
                }
                _ => (
                    "update",
                    json!({"rows": Vec::from_iter(ids.clone().map(|id| json!({"id": id, &column: value})))}),
                ),
            };
            let Some(response) = self.call_table(call, &body, rng).await else {
                self.workload.recorder.lock_history().row_changes.has_unknown_write = true;
                return;
            };
            let [snapshot, filter_snapshot, row_count] =
                ["snapshot", "filter_snapshot", "row_count"].map(|name| response[name].as_u64());
            let write = RowChange {
                kind,
                ids,
                snapshot: snapshot.unwrap_or(0),
                filter_snapshot,
                row_count,
            };
            self.workload.recorder.lock_history().row_changes.writes.push(write);
            self.scan_rows(rng).await;
        }
    }

    async fn scan_rows(&self, rng: &mut Xoshiro256PlusPlus) {
        let request = json!({"columns": ["*"], "include_vectors": false});
        let Some(page) =
            self.call_table("scan", &request, rng).await.filter(|it| it["next_cursor"].is_null())
        else {
            return;
        };
        let decode_row = |row: &Value| {
            let values =
                (0..UPDATER_COUNT).map(|index| row["columns"][format!("column{index}")].as_u64());
            (row["id"].as_u64().unwrap_or(u64::MAX), values.collect())
        };
        let rows = page["rows"].as_array().into_iter().flatten().map(decode_row).collect();
        let scan = (page["snapshot"].as_u64().unwrap_or(0), rows);
        self.workload.recorder.lock_history().row_changes.scans.push(scan);
    }

    fn get_table_name(&self) -> String {
        format!("row-changes-{}", self.seed)
    }

    async fn call_table(
        &self,
        call: &str,
        body: &Value,
        rng: &mut Xoshiro256PlusPlus,
    ) -> Option<Value> {
        self.send_request(&format!("/v1/tables/{}/{call}", self.get_table_name()), body, rng).await
    }

    /// Returns the response of the first attempt that succeeds.
    async fn send_request(
        &self,
        path: &str,
        body: &Value,
        rng: &mut Xoshiro256PlusPlus,
    ) -> Option<Value> {
        let (recorder, key) = (&self.workload.recorder, format!("{:x}", rng.random::<u128>()));
        let (deadline, mut attempt_timeout) = (Instant::now() + 2 * CALL_TIMEOUT, FIRST_TIMEOUT);
        while Instant::now() < deadline {
            let node = rng.random_range(0..recorder.get_node_count());
            match timeout(attempt_timeout, recorder.post_json(node, path, body, &key)).await {
                Ok(Ok((200..300, response))) => return Some(response),
                Ok(Ok((429 | 503, _)) | Err(_)) => sleep(RETRY_INTERVAL).await,
                Ok(Ok((status, response))) => {
                    let refusal = format!("{path} {body} -> {status} {response}");
                    recorder.lock_history().row_changes.refusals.push(refusal);
                    return None;
                }
                Err(_) => attempt_timeout *= 2,
            }
        }
        None
    }
}
