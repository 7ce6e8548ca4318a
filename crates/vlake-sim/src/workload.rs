//! Random clients.

use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::config::choose;
use crate::{Query, Row, Simulation, Write};

const IDS_PER_WRITER: i64 = 1_000_000;

/// A client that sends one write at a time, on ids that no other client uses. So the order of the
/// writes of an id is known, even within one snapshot.
pub struct Writer<'a> {
    simulation: &'a Simulation,
    next_id: i64,
    /// Ids of earlier rows, live or deleted.
    used_ids: Vec<i64>,
}

impl<'a> Writer<'a> {
    pub fn new(simulation: &'a Simulation, index: usize) -> Self {
        Self { simulation, next_id: (index as i64 + 1) * IDS_PER_WRITER, used_ids: Vec::new() }
    }

    /// Writes at random intervals around `mean_interval` until `stop`.
    pub async fn run(&mut self, mean_interval: Duration, stop: &CancellationToken) {
        while !stop.is_cancelled() {
            self.send_random_write().await;
            sleep(mean_interval.mul_f64(self.simulation.create_rng().random_range(0.0..2.0))).await;
        }
    }

    pub async fn send_random_write(&mut self) {
        let (simulation, rng) = (self.simulation, &mut self.simulation.create_rng());
        let old_id_count = choose(rng, &[1, 2, 3, 6, 20]).min(self.used_ids.len());
        self.used_ids.shuffle(rng);
        let mut ids = self.used_ids[..old_id_count].to_vec();
        let new_ids = self.next_id..self.next_id + choose(rng, &[1, 3, 5, 8, 16]);
        self.next_id = new_ids.end;
        let write = match rng.random_range(0..10) {
            0..2 if !ids.is_empty() => Write::Delete(ids.clone()),
            2..4 => {
                ids.push(new_ids.start);
                Write::Upsert(simulation.generate_rows(ids.clone()))
            }
            kind => {
                // An old id is deleted, or now has two rows.
                ids.truncate(1);
                ids.extend(new_ids);
                let rows = simulation.generate_rows(ids.clone());
                let last_kind =
                    if simulation.world.history.lock().may_replace_files { 6 } else { 4 };
                if (4..=last_kind).contains(&kind) {
                    Write::Register(rows)
                } else {
                    Write::Append(rows)
                }
            }
        };
        let is_settled = if rng.random_bool(0.3) {
            simulation.choose_machine().write_once(write).await.is_ok()
        } else {
            simulation.write(write).await.1 || !simulation.world.history.lock().may_drop_table
        };
        // A write that may still commit must remain the last one of its ids.
        self.used_ids.retain(|id| !ids.contains(id));
        if is_settled {
            self.used_ids.extend(ids);
        }
    }
}

impl Simulation {
    pub fn generate_rows(&self, ids: impl IntoIterator<Item = i64>) -> Vec<Row> {
        ids.into_iter().map(|id| Row { id, vector: self.generate_vector() }).collect()
    }

    /// Sends every kind of search to random machines until `stop`, and repeats some of them on the
    /// snapshot that they read.
    pub async fn run_reader(&self, mean_interval: Duration, stop: &CancellationToken) {
        while !stop.is_cancelled() {
            let rng = &mut self.create_rng();
            let newest_snapshot = self.world.history.lock().newest_snapshot;
            let max_age = choose(rng, &[2, 15, 60]);
            let age = rng.random_range(0..=max_age);
            let query = Query {
                vector: Some(self.generate_vector()),
                k: choose(rng, &[1, 10, Query::default().k, Query::default().k]),
                snapshot: rng
                    .random_bool(0.25)
                    .then_some(newest_snapshot.saturating_sub(age).max(1)),
                exact: rng.random_bool(0.15),
                rescore: rng.random_bool(0.1),
            };
            let response = self.choose_machine().search(query.clone()).await;
            let interval = sleep(mean_interval.mul_f64(rng.random_range(0.0..2.0)));
            if let Ok(response) = response
                && rng.random_bool(0.3)
            {
                let repeat = Query { snapshot: Some(response.snapshot), ..query };
                self.choose_machine().search(repeat).await.ok();
            }
            interval.await;
        }
    }

    /// Flushes at random intervals until `stop`, if the run defers writes.
    pub(crate) async fn run_flusher(&self, stop: &CancellationToken) {
        while !stop.is_cancelled() && self.world.history.lock().may_defer {
            sleep(Duration::from_millis(self.create_rng().random_range(0..6000))).await;
            self.choose_machine().flush_writes().await.ok();
        }
    }

    /// Requests rebuilds, verifications and GC rounds until `stop`, and drops the table if the run allows it.
    pub(crate) async fn run_operator(&self, stop: &CancellationToken) {
        while !stop.is_cancelled() {
            let rng = &mut self.create_rng();
            sleep(Duration::from_millis(rng.random_range(0..3000))).await;
            let may_drop_table = self.world.history.lock().may_drop_table;
            match rng.random_range(0..6) {
                0 if may_drop_table => self.recreate_table(|| self.choose_machine()).await,
                0..2 => drop(self.request_rebuild().await),
                2 => drop(self.choose_machine().verify_table().await),
                _ => {
                    self.choose_machine().collect_garbage().await.ok();
                }
            }
        }
    }
}
