//! Races writes that have failed against the row changes that their client sends next.
//!
//! A store outage begins at the put of a write's log entry. That put is lost, applied at once, or applied after
//! the row change has selected its rows. A repeat of the write with its key then tells whether its first attempt
//! has taken effect. If so, the row change must have seen it.

use std::time::Duration;

use futures::FutureExt;
use rand::RngExt;
use rand::seq::IteratorRandom;
use tokio::sync::oneshot;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use vlake_core::{ErrorKind, Result, SnapshotId};
use vlake_storage::{Fault, Request, RequestKind};

use super::{Action, Condition, LOAD_DURATION, RowChangeClient};
use crate::client::CLIENT_TIMEOUT_MESSAGE;
use crate::config::choose;
use crate::{Config, Machine, Report, StoreCondition, Trap, Write, simulate};

const ID_COUNT: i64 = 12;

/// One client whose writes fail, beside readers and random faults.
pub fn run_failed_write_scenario(config: Config) -> Report {
    simulate(config, async |simulation| {
        let (client, stop) = (&RowChangeClient::new(simulation).await, &CancellationToken::new());
        let races = async {
            let started_at = tokio::time::Instant::now();
            for value in (0..).take_while(|_| started_at.elapsed() < 2 * LOAD_DURATION) {
                client.race_failed_write(value).await;
            }
            stop.cancel();
        };
        let faults = async {
            if simulation.create_rng().random_bool(0.5) {
                simulation.run_faults(stop).await;
            }
        };
        let reader = simulation.run_reader(Duration::from_millis(400), stop);
        futures::join!(races, reader, client.run_observer(stop), faults);
        client.finish().await
    })
}

fn is_log_put(request: Request<'_>) -> bool {
    request.kind == RequestKind::PutIfAbsent && request.path.contains("/log/")
}

impl RowChangeClient<'_> {
    async fn race_failed_write(&self, value: i64) {
        let (simulation, rng) = (self.simulation, &mut self.simulation.create_rng());
        let id_count = choose(rng, &[1, 3, 8]);
        let ids = (0..ID_COUNT).sample(rng, id_count);
        let write = match rng.random_range(0..6) {
            0 => Write::Delete(ids.clone()),
            1 => Write::Append(simulation.generate_rows(ids.clone())),
            2 => Write::Register(simulation.generate_rows(ids.clone())),
            _ => Write::Upsert(simulation.generate_rows(ids.clone())),
        };
        let (index, key) = (simulation.begin_write(write).await, Some(simulation.generate_key()));
        let (result, _late_put) = self
            .run_with_outage(simulation.choose_machine().attempt_write(index, key.clone()))
            .await;
        let action = match rng.random_range(0..4) {
            0 => Action::Delete(Condition::All),
            1 => Action::Mark(Condition::All, Some(value % 4)),
            _ => Action::SetColumn { ids, column: "column0".to_owned(), value },
        };
        self.change_rows(action, None).await;
        let Err(error) = result else { return };

        let flushed_snapshot = simulation.flush_writes().await;
        let repeat = async |machine: Machine, _| machine.attempt_write(index, key.clone()).await;
        let snapshot = simulation.retry(|| simulation.choose_machine(), repeat).await;
        // A write without a response may take effect at any time.
        let has_ended = error.kind() == ErrorKind::Unavailable
            && !error.to_string().contains(CLIENT_TIMEOUT_MESSAGE);
        if has_ended && snapshot <= flushed_snapshot {
            metrics::counter!("failed_writes_with_effect").increment(1);
            let mut changes = self.changes.lock();
            let change = changes.last_mut().expect("the change was recorded");
            change.seen_snapshot = change.seen_snapshot.max(snapshot);
        }
    }

    /// Makes the store unreachable from the next put of a log entry until `write` has ended. Returns the trap that
    /// applies that put late, if there is one.
    async fn run_with_outage(
        &self,
        write: impl Future<Output = Result<SnapshotId>>,
    ) -> (Result<SnapshotId>, Option<Trap>) {
        let (simulation, rng) = (self.simulation, &mut self.simulation.create_rng());
        let set_condition = |simulation: &crate::Simulation, condition| {
            simulation.list_machines().for_each(|machine| machine.set_store_condition(condition));
        };
        let fault = choose(rng, &[false, false, true]).then_some(Fault::FailAfterApply);
        let (sender, mut failed_put) = oneshot::channel();
        let trap = simulation.set_trap(
            |_, request| is_log_put(request),
            move |machine, request| {
                set_condition(&machine.simulation, StoreCondition::Unreachable);
                sender.send((request.path.to_owned(), request.content.cloned())).ok();
                fault.or(Some(Fault::Fail))
            },
        );
        let result = write.await;
        drop(trap);
        let Ok((path, content)) = failed_put.try_recv() else { return (result, None) };
        set_condition(simulation, StoreCondition::Healthy);
        sleep(Duration::from_millis(choose(rng, &[0, 20]))).await;
        let apply_put = move |machine: &Machine, _: Request<'_>| {
            let put =
                Request { kind: RequestKind::PutIfAbsent, path: &path, content: content.as_ref() };
            put.apply_write(machine.simulation.get_store()).now_or_never();
            None
        };
        // Either follows the selection of the row change.
        let is_trigger = |_: &Machine, request: Request<'_>| {
            is_log_put(request) || request.content.is_some() && request.path.ends_with(".parquet")
        };
        (result, rng.random_bool(0.8).then(|| simulation.set_trap(is_trigger, apply_put)))
    }
}
