//! The scenarios that a seed varies: random clients under faults, then the check of progress.

use std::time::Duration;

use futures::future::join_all;
use rand::RngExt;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::config::choose;
use crate::faults::is_write;
use crate::{Config, CrashMode, Report, Simulation, Writer, simulate};

const LOAD_DURATION: Duration = Duration::from_secs(20);
const READER_COUNT: usize = 2;

/// Clients and overlapping faults of a random subset of all kinds.
pub fn run_random_scenario(config: Config) -> Report {
    simulate(config, async |simulation| {
        simulation.world.history.lock().may_drop_table = simulation.create_rng().random_bool(0.15);
        simulation.world.history.lock().may_defer = simulation.create_rng().random_bool(0.3);
        simulation.world.history.lock().may_replace_files =
            simulation.create_rng().random_bool(0.4);
        let stop = CancellationToken::new();
        futures::join!(simulation.run_clients(LOAD_DURATION, &stop), simulation.run_faults(&stop));
        simulation.require_progress().await
    })
}

/// The store write, counted over all machines, during which its sender crashes.
#[derive(Clone, Copy, Debug)]
pub struct CrashPoint {
    pub write_index: u64,
    pub mode: CrashMode,
}

/// Clients with one crash, followed by a power failure if it leaves an unsynced object. Runs of one
/// `config` are identical until their crashes, so a range of points covers every write of that run.
/// The counter `crash_points` is 0 if the run has too few writes.
pub fn run_crash_scenario(config: Config, point: CrashPoint) -> Report {
    simulate(config, async |simulation| {
        let mut write_indexes = 0..;
        let trap = simulation.set_crash_trap(
            move |_, request| is_write(request) && write_indexes.next() == Some(point.write_index),
            point.mode,
        );
        let stop = CancellationToken::new();
        let restart = async {
            let Some(Ok((machine, _))) = stop.run_until_cancelled(trap.wait_for_hit()).await else {
                return;
            };
            metrics::counter!("crash_points").increment(1);
            sleep(Duration::from_millis(700)).await;
            if point.mode == CrashMode::Unsynced {
                simulation.fail_power();
                simulation.clear_faults();
            }
            machine.start();
        };
        futures::join!(simulation.run_clients(LOAD_DURATION / 2, &stop), restart);
        simulation.require_progress().await
    })
}

impl Simulation {
    /// Cancels `stop` after `duration`, and returns when every client has had its last response.
    async fn run_clients(&self, duration: Duration, stop: &CancellationToken) {
        let rng = &mut self.create_rng();
        let writer_count = rng.random_range(1..=4);
        let write_interval =
            Duration::from_millis(choose(rng, &[150, 300, 600])) * writer_count as u32;
        let writers = (0..writer_count)
            .map(async |index| Writer::new(self, index).run(write_interval, stop).await);
        let readers = (0..READER_COUNT).map(|_| self.run_reader(Duration::from_millis(400), stop));
        let timer = async {
            sleep(duration).await;
            stop.cancel();
        };
        let (operator, flusher) = (self.run_operator(stop), self.run_flusher(stop));
        let purgers = join_all([self.run_purger(stop), self.run_purger(stop)]);
        let compactor = self.run_compactor(stop);
        futures::join!(
            join_all(writers),
            join_all(readers),
            operator,
            flusher,
            purgers,
            compactor,
            self.run_selector(stop),
            timer
        );
    }
}
