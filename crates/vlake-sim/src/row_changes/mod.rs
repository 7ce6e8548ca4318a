//! Updates and deletes by filter, against all other writes, background work and faults.
//!
//! Every write is repeated with its key until it is acknowledged, so the [`model`] knows each snapshot's rows.
//! Updates by filter set the attribute `mark`, and each client's updates by id set a column of its own.

mod failed_writes;
mod model;

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use serde_json::{Value, json};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use vlake_api::{AttributeType, CountRequest, ScanRequest, SearchRequest, UpdateTableRequest};
use vlake_core::SnapshotId;
use vlake_node::{ChangeOptions, Node};

pub use self::failed_writes::run_failed_write_scenario;
pub use self::model::{Action, Condition};
use self::model::{Answer, ChangeRecord, Observation, check_row_changes};
use crate::config::choose;
use crate::write::decode_id;
use crate::{Config, Query, Replacement, Report, Simulation, TABLE, Write, simulate};

const LOAD_DURATION: Duration = Duration::from_secs(15);
const CHANGER_COUNT: usize = 3;
/// Each writer reuses this many ids, so they are deleted, upserted and repeated.
const IDS_PER_WRITER: i64 = 40;
const WRITER_COUNT: i64 = 2;

/// Random clients that also update and delete by filter, under random faults.
pub fn run_row_change_scenario(config: Config) -> Report {
    simulate(config, async |simulation| {
        simulation.world.history.lock().may_replace_files =
            simulation.create_rng().random_bool(0.6);
        let (client, stop) = (&RowChangeClient::new(simulation).await, &CancellationToken::new());
        let timer = async {
            sleep(LOAD_DURATION).await;
            stop.cancel();
        };
        futures::join!(
            join_all((0..WRITER_COUNT).map(|index| client.run_writer(index, stop))),
            join_all((0..CHANGER_COUNT).map(|index| client.run_changer(index, stop))),
            client.run_observer(stop),
            client.run_compactor(stop),
            simulation.run_reader(Duration::from_millis(400), stop),
            simulation.run_operator(stop),
            simulation.run_purger(stop),
            simulation.run_faults(stop),
            timer
        );
        client.finish().await
    })
}

/// Sends row changes and reads, and records them for [`Self::finish`].
pub struct RowChangeClient<'a> {
    simulation: &'a Simulation,
    changes: Mutex<Vec<ChangeRecord>>,
    observations: Mutex<Vec<Observation>>,
}

impl<'a> RowChangeClient<'a> {
    /// Makes `mark` an attribute.
    pub async fn new(simulation: &'a Simulation) -> Self {
        simulation.world.history.lock().may_change_rows = true;
        let request = UpdateTableRequest {
            attributes: Some(vec!["group".to_owned(), "mark".to_owned()]),
            attribute_types: [("mark".to_owned(), AttributeType::Integer)].into(),
            ..Default::default()
        };
        let send = async |machine: crate::Machine, key| {
            let request = request.clone();
            let send = async move |node: Node| node.update_table(TABLE, request, key).await;
            machine.call("attributes", None, None, send).await
        };
        let status = simulation.retry(|| simulation.choose_machine(), send).await;
        simulation.world.history.lock().observe_snapshot(status.snapshot);
        Self { simulation, changes: Mutex::default(), observations: Mutex::default() }
    }

    /// Retries with one idempotency key on `machine_index`, or on random machines. Returns the number of rows.
    pub async fn change_rows(&self, action: Action, machine_index: Option<usize>) -> u64 {
        let simulation = self.simulation;
        let seen_snapshot = simulation.world.history.lock().newest_snapshot;
        let id_type = simulation.get_config().table.id_type;
        let send = async |machine: crate::Machine, idempotency_key| {
            let (action, options) =
                (action.clone(), ChangeOptions { idempotency_key, is_dry_run: false });
            let send = async move |node: Node| {
                let request = match action {
                    Action::Delete(condition) => {
                        let it = node
                            .delete_matching_rows(TABLE, condition.format_filter(), options)
                            .await?;
                        return Ok((
                            it.snapshot,
                            it.row_count.unwrap_or(u64::MAX),
                            it.filter_snapshot,
                        ));
                    }
                    Action::Mark(condition, mark) => {
                        json!({"filter": condition.format_filter(), "values": {"mark": mark}})
                    }
                    Action::SetColumn { ids, column, value } => {
                        let is_text = id_type == vlake_core::IdType::String;
                        let encode_id =
                            |id: &i64| if is_text { json!(id.to_string()) } else { json!(id) };
                        json!({"rows": Vec::from_iter(ids.iter().map(|id| json!({"id": encode_id(id), &column: value})))})
                    }
                };
                let request =
                    serde_json::from_str(&request.to_string()).expect("the request is valid");
                let it = node.update_rows(TABLE, request, options).await?;
                Ok((it.snapshot, it.row_count, it.filter_snapshot))
            };
            machine.call("row change", None, None, send).await
        };
        let choose_machine = || {
            machine_index
                .map_or_else(|| simulation.choose_machine(), |it| simulation.get_machine(it))
        };
        let (snapshot, row_count, filter_snapshot) = simulation.retry(choose_machine, send).await;
        tracing::debug!(?action, snapshot, row_count, filter_snapshot, "row change acknowledged");
        simulation.world.history.lock().observe_snapshot(snapshot);
        metrics::counter!("changed_rows", "action" => action.get_name()).increment(row_count);
        self.changes.lock().push(ChangeRecord {
            action,
            seen_snapshot,
            filter_snapshot,
            snapshot,
            row_count,
        });
        row_count
    }

    /// Scans in pages, each from a random machine.
    pub async fn scan_rows(&self, condition: Condition, limit: usize) -> vlake_core::Result<usize> {
        let min_snapshot = self.simulation.world.history.lock().newest_snapshot;
        let (filter, columns) = (Some(condition.format_filter()), vec!["*".to_owned()]);
        let mut request = ScanRequest { filter, columns, limit: Some(limit), ..Default::default() };
        let mut rows = Vec::new();
        loop {
            let (page_request, machine) = (request.clone(), self.simulation.choose_machine());
            let scan =
                async move |node: Node| Ok(node.scan_rows(TABLE, &page_request).await?.response);
            let page = machine.call("scan", request.snapshot, None, scan).await?;
            rows.extend(page.rows.into_iter().map(|row| {
                let values = row.columns.and_then(|it| it.parse().ok()).unwrap_or_default();
                (decode_id(&row.id), row.vector.unwrap_or_default().values, Value::Object(values))
            }));
            (request.snapshot, request.cursor) = (Some(page.snapshot), page.next_cursor);
            if request.cursor.is_none() {
                let row_count = rows.len();
                self.record_observation(condition, min_snapshot, page.snapshot, Answer::Rows(rows));
                return Ok(row_count);
            }
        }
    }

    /// Counts with `count`, or with a search for all rows, which reads the attributes of the index.
    async fn count_rows(&self, condition: Condition, uses_index: bool) -> vlake_core::Result<()> {
        let min_snapshot = self.simulation.world.history.lock().newest_snapshot;
        let filter = Some(condition.format_filter());
        let search = SearchRequest::new(self.simulation.generate_vector(), Query::default().k);
        let count = async move |node: Node| match uses_index {
            true => {
                let response = node.search(TABLE, SearchRequest { filter, ..search }).await?;
                Ok((response.snapshot, response.results.len() as u64))
            }
            false => {
                let response =
                    node.count_rows(TABLE, CountRequest { filter, snapshot: None }).await?;
                Ok((response.snapshot, response.row_count))
            }
        };
        let (snapshot, count) =
            self.simulation.choose_machine().call("count", None, None, count).await?;
        self.record_observation(condition, min_snapshot, snapshot, Answer::Count(count));
        Ok(())
    }

    fn record_observation(
        &self,
        condition: Condition,
        min_snapshot: SnapshotId,
        snapshot: SnapshotId,
        answer: Answer,
    ) {
        self.simulation.world.history.lock().observe_snapshot(snapshot);
        self.observations.lock().push(Observation { condition, min_snapshot, snapshot, answer });
    }

    /// Requires progress, and checks all changes and reads. No write may be in flight.
    pub async fn finish(&self) -> Result<()> {
        let progress = async {
            self.simulation.require_progress().await?;
            self.count_rows(Condition::Unmarked, true).await?;
            anyhow::Ok(self.scan_rows(Condition::All, 1000).await?)
        };
        let progress = progress.await;
        let (changes, observations) = (self.changes.lock(), self.observations.lock());
        check_row_changes(&mut self.simulation.world.history.lock(), &changes, &observations)?;
        metrics::counter!("checked_row_reads").increment(observations.len() as u64);
        progress.map(drop)
    }

    async fn pause(&self, max_millis: u64) {
        sleep(Duration::from_millis(self.simulation.create_rng().random_range(0..max_millis)))
            .await;
    }

    fn choose_condition(&self) -> Condition {
        let rng = &mut self.simulation.create_rng();
        let start = rng.random_range(0..50);
        match rng.random_range(0..6) {
            0 => Condition::Unmarked,
            1 | 2 => Condition::Mark(rng.random_range(0..4)),
            _ => Condition::Groups(start..start + choose(rng, &[2, 10, 30])),
        }
    }

    async fn run_writer(&self, index: i64, stop: &CancellationToken) {
        while !stop.is_cancelled() {
            let (simulation, rng) = (self.simulation, &mut self.simulation.create_rng());
            let id_count = choose(rng, &[1, 3, 8, 20]);
            let ids = (index * IDS_PER_WRITER..(index + 1) * IDS_PER_WRITER).sample(rng, id_count);
            let write = match rng.random_range(0..8) {
                0 => Write::Delete(ids),
                1..4 => Write::Upsert(simulation.generate_rows(ids)),
                4..6 => Write::Register(simulation.generate_rows(ids)),
                _ => Write::Append(simulation.generate_rows(ids)),
            };
            simulation.write(write).await;
            self.pause(1200).await;
        }
    }

    async fn run_changer(&self, index: usize, stop: &CancellationToken) {
        for value in (0..).take_while(|_| !stop.is_cancelled()) {
            self.pause(600).await;
            let rng = &mut self.simulation.create_rng();
            let action = match rng.random_range(0..10) {
                0 => Action::Delete(self.choose_condition()),
                1..5 => Action::Mark(
                    self.choose_condition(),
                    *[None, Some(0), Some(1), Some(2), Some(3)].choose(rng).unwrap_or(&None),
                ),
                _ => {
                    let id_count = choose(rng, &[1, 5, 30]);
                    let ids = (0..WRITER_COUNT * IDS_PER_WRITER).sample(rng, id_count);
                    Action::SetColumn { ids, column: format!("column{index}"), value }
                }
            };
            self.change_rows(action, None).await;
        }
    }

    async fn run_observer(&self, stop: &CancellationToken) {
        while !stop.is_cancelled() {
            self.pause(400).await;
            let rng = &mut self.simulation.create_rng();
            match rng.random_range(0..4) {
                0 => drop(self.scan_rows(Condition::All, choose(rng, &[30, 1000])).await),
                1 => drop(self.scan_rows(self.choose_condition(), choose(rng, &[7, 1000])).await),
                kind => drop(self.count_rows(self.choose_condition(), kind == 2).await),
            }
        }
    }

    /// Like another program, it copies the rows that were deleted or updated too.
    async fn run_compactor(&self, stop: &CancellationToken) {
        while !stop.is_cancelled() && self.simulation.world.history.lock().may_replace_files {
            self.pause(2500).await;
            let rng = &mut self.simulation.create_rng();
            let files = self.simulation.list_registered_files().into_iter().sample(rng, 2);
            let (removed_paths, rows): (Vec<_>, Vec<_>) = files.into_iter().unzip();
            let mut rows = rows.concat();
            rows.shuffle(rng);
            if !rows.is_empty() {
                let replacement = Replacement { removed_paths, rows, ..Replacement::default() };
                self.simulation.write(Write::Replace(replacement)).await;
                metrics::counter!("compactions").increment(1);
            }
        }
    }
}
