//! The faults of a random run. Each is an episode with a start and an end, and several overlap.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use vlake_storage::{Fault, Request, RequestKind, Store};

use crate::config::choose;
use crate::{Machine, Simulation, StoreCondition, TABLE, Trap};

/// Longer than the retention, the staging grace and every timeout of the simulated nodes.
const MAX_EPISODE_DURATION: Duration = Duration::from_secs(14);
const TRAP_TIMEOUT: Duration = Duration::from_secs(3);
/// A node may report damage that it read up to this long before.
const DAMAGE_REPORT_DELAY: Duration = Duration::from_secs(15);
const DAY_SECONDS: i64 = 86_400;

#[derive(Clone, Copy, Debug)]
enum Episode {
    Crash,
    CrashAtWrite,
    Shutdown,
    Pause,
    PauseAtRequest,
    /// For longer than the staging grace. Other episodes fence a write in only 1 run of 160.
    PauseAtDataFile,
    StoreOutage,
    FlakyStore,
    SlowStore,
    /// A machine that has just put a log entry gets a slow link to the store.
    SlowCommitter,
    /// Such a machine is paused for four fifths of the time.
    StalledCommitter,
    Partition,
    LossyNetwork,
    ClockSkew,
    PowerFailure,
    Corruption,
}

impl Episode {
    const ALL: [Self; 16] = [
        Self::Crash,
        Self::CrashAtWrite,
        Self::Shutdown,
        Self::Pause,
        Self::PauseAtRequest,
        Self::PauseAtDataFile,
        Self::StoreOutage,
        Self::FlakyStore,
        Self::SlowStore,
        Self::Partition,
        Self::LossyNetwork,
        Self::ClockSkew,
        Self::PowerFailure,
        Self::Corruption,
        Self::SlowCommitter,
        Self::StalledCommitter,
    ];
}

/// What becomes of the write during which its sender crashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashMode {
    Lost,
    Applied,
    /// Visible, and lost in a power failure unless another node syncs it.
    Unsynced,
    AppliedLater,
}

impl CrashMode {
    pub const ALL: [Self; 4] = [Self::Lost, Self::Applied, Self::Unsynced, Self::AppliedLater];
}

/// Parts of the paths on which traps wait. The rare kinds of object are as likely as the others.
const PATH_PATTERNS: [&str; 11] = [
    "",
    "/log/",
    "/log/",
    "/log/",
    ".parquet",
    ".delta",
    ".base",
    ".checkpoint",
    ".model",
    ".deletions",
    ".done",
];

pub fn is_write(request: Request<'_>) -> bool {
    matches!(request.kind, RequestKind::Put | RequestKind::PutIfAbsent | RequestKind::Delete)
}

impl Simulation {
    /// Injects a random subset of the kinds of fault until `stop`, and lets each episode end.
    pub(crate) async fn run_faults(&self, stop: &CancellationToken) {
        let rng = &mut self.create_rng();
        let episodes: Vec<Episode> =
            Episode::ALL.into_iter().filter(|_| rng.random_bool(0.5)).collect();
        let run_episodes = async || {
            let rng = &mut self.create_rng();
            loop {
                sleep(Duration::from_millis(rng.random_range(0..1500))).await;
                let Some(episode) = episodes.choose(rng).filter(|_| !stop.is_cancelled()) else {
                    return;
                };
                metrics::counter!("episodes", "kind" => format!("{episode:?}")).increment(1);
                self.run_episode(*episode).await;
            }
        };
        join_all((0..rng.random_range(1..=4)).map(|_| run_episodes())).await;
    }

    async fn run_episode(&self, episode: Episode) {
        let rng = &mut self.create_rng();
        let duration = MAX_EPISODE_DURATION.mul_f64(rng.random::<f64>().powi(3));
        let machine = self.choose_machine();
        let pattern = choose(rng, &PATH_PATTERNS);
        let is_target = move |_: &Machine, request: Request<'_>| {
            is_write(request) && request.path.contains(pattern)
        };
        let wait_for_hit =
            async |trap: Trap| Some(timeout(TRAP_TIMEOUT, trap.wait_for_hit()).await.ok()?.ok()?.0);
        let restart_later = async |machine: &Machine| {
            sleep(duration).await;
            machine.start();
        };
        let hold_store_condition = async |condition| {
            machine.set_store_condition(condition);
            sleep(duration).await;
            machine.set_store_condition(StoreCondition::Healthy);
        };
        match episode {
            Episode::Crash => {
                machine.crash();
                restart_later(&machine).await;
            }
            Episode::CrashAtWrite => {
                let trap = self.set_crash_trap(is_target, choose(rng, &CrashMode::ALL));
                if let Some(machine) = wait_for_hit(trap).await {
                    restart_later(&machine).await;
                }
            }
            Episode::Shutdown => {
                machine.shut_down().await;
                restart_later(&machine).await;
            }
            Episode::Pause => {
                machine.pause();
                sleep(duration).await;
                machine.resume();
            }
            Episode::PauseAtRequest => {
                let trap = match rng.random_bool(0.7) {
                    true => self.set_pause_trap(is_target),
                    false => self.set_pause_trap(move |_, request| request.path.contains(pattern)),
                };
                if let Some(machine) = wait_for_hit(trap).await {
                    sleep(MAX_EPISODE_DURATION.mul_f64(rng.random())).await;
                    machine.resume();
                }
            }
            Episode::PauseAtDataFile => {
                let trap = self.set_pause_trap(|_, request| {
                    request.kind == RequestKind::Put && request.path.ends_with(".parquet")
                });
                if let Some(machine) = wait_for_hit(trap).await {
                    sleep(MAX_EPISODE_DURATION).await;
                    machine.resume();
                }
            }
            Episode::StoreOutage => hold_store_condition(StoreCondition::Unreachable).await,
            Episode::FlakyStore => {
                hold_store_condition(StoreCondition::Flaky(choose(rng, &[0.02, 0.1, 0.4]))).await
            }
            Episode::SlowStore => hold_store_condition(StoreCondition::Slow(10)).await,
            Episode::SlowCommitter => {
                if let Some(committer) = wait_for_hit(self.set_committer_trap()).await {
                    committer.set_store_condition(StoreCondition::Slow(choose(rng, &[4, 10, 40])));
                    sleep(duration).await;
                    committer.set_store_condition(StoreCondition::Healthy);
                }
            }
            Episode::StalledCommitter => {
                if let Some(committer) = wait_for_hit(self.set_committer_trap()).await {
                    committer.stall_for(duration).await;
                }
            }
            Episode::Partition => {
                // Each direction of each link by itself, so most partitions are one-way or partial.
                let machine_count = self.world.machines.len();
                let links =
                    (0..machine_count).flat_map(|a| (0..machine_count).map(move |b| (a, b)));
                let share = choose(rng, &[0.2, 0.5, 1.0]);
                self.world.links.lock().cut = links.filter(|_| rng.random_bool(share)).collect();
                tracing::info!(cut = ?self.world.links.lock().cut, "partition");
                sleep(duration).await;
                self.world.links.lock().cut.clear();
            }
            Episode::LossyNetwork => {
                self.set_loss_rate(choose(rng, &[0.02, 0.2]));
                tracing::info!("lossy network");
                sleep(duration).await;
                self.set_loss_rate(0.0);
            }
            Episode::ClockSkew => machine.set_clock_offset(choose(
                rng,
                &[-400 * DAY_SECONDS, -DAY_SECONDS, -3, 3, DAY_SECONDS, 400 * DAY_SECONDS],
            )),
            Episode::PowerFailure => {
                // Other nodes get some time to depend on the unsynced object.
                wait_for_hit(self.set_crash_trap(is_target, CrashMode::Unsynced)).await;
                sleep(duration / 10).await;
                self.fail_power();
                sleep(duration / 10).await;
                self.list_machines().for_each(|machine| machine.start());
            }
            Episode::Corruption => self.damage_object_temporarily(pattern, duration / 4).await,
        }
    }

    /// Finds the machine that puts the next log entry.
    pub fn set_committer_trap(&self) -> Trap {
        let is_log_put = |_: &Machine, request: Request<'_>| {
            request.kind == RequestKind::PutIfAbsent && request.path.contains("/log/")
        };
        self.set_trap(is_log_put, |_, _| None)
    }

    /// Crashes the machine that sends the next write that `condition` accepts.
    pub fn set_crash_trap(
        &self,
        condition: impl FnMut(&Machine, Request<'_>) -> bool + Send + 'static,
        mode: CrashMode,
    ) -> Trap {
        self.set_trap(condition, move |machine, request| {
            let simulation = &machine.simulation;
            machine.crash();
            let delay = match mode {
                CrashMode::Lost => None,
                CrashMode::Unsynced => {
                    simulation.link_without_sync(request);
                    None
                }
                CrashMode::Applied => Some(Duration::ZERO),
                CrashMode::AppliedLater => Some(
                    MAX_EPISODE_DURATION.mul_f64(simulation.create_rng().random::<f64>().powi(4)),
                ),
            };
            if let Some(delay) = delay {
                simulation.apply_later(request, delay);
            }
            Some(Fault::PauseBefore(std::future::pending().boxed()))
        })
    }

    /// The crashed process cannot do this, because none of its tasks runs again.
    fn apply_later(&self, request: Request<'_>, delay: Duration) {
        let store = self.get_store().clone();
        let (kind, path, content) =
            (request.kind, request.path.to_owned(), request.content.cloned());
        self.world.environment.spawn(async move {
            sleep(delay).await;
            // The content of a streamed upload is not known here, so it is lost.
            if content.is_some() || kind == RequestKind::Delete {
                Request { kind, path: &path, content: content.as_ref() }
                    .apply_write(&store)
                    .await
                    .ok();
            }
        });
    }

    /// Flips one bit of an object or truncates it, and restores it after `duration`.
    async fn damage_object_temporarily(&self, pattern: &str, duration: Duration) {
        let (store, rng) = (self.get_store(), &mut self.create_rng());
        let mut objects = store.list_all(TABLE).await.expect("the prefix is valid");
        objects.retain(|object| object.path.contains(pattern) && object.size_bytes > 0);
        // The newest objects are the ones that nodes are about to read.
        objects.sort_by_key(|object| std::cmp::Reverse(object.modified_at));
        let Some(object) = objects[..objects.len().min(4)].choose(rng) else { return };
        if !self.world.history.lock().damaged_paths.insert(object.path.clone()) {
            return;
        }
        let original = store.get(&object.path).await.expect("the object was just listed");
        let (mut damaged, offset) = (original.to_vec(), rng.random_range(0..original.len()));
        match rng.random_bool(0.7) {
            true => damaged[offset] ^= 1 << rng.random_range(0..8),
            false => damaged.truncate(offset),
        }
        tracing::info!(path = object.path, offset, ?duration, "damage");
        let damaged = bytes::Bytes::from(damaged);
        store.replace_content(&object.path, damaged.clone());
        self.permit_damage_reports(duration + DAMAGE_REPORT_DELAY);
        if object.path.contains("/log/") {
            // No node can read past the entry, so the store is not healthy for any of them.
            self.list_machines().for_each(|machine| machine.record_disturbance(duration));
        }
        sleep(duration).await;
        // A power failure may have removed an unsynced log entry, whose name another now has.
        if store.get(&object.path).await.is_ok_and(|content| content == damaged) {
            store.replace_content(&object.path, original);
        }
    }

    /// For `duration` from now, a call may fail with `Corrupt` or `ObjectNotFound`.
    pub fn permit_damage_reports(&self, duration: Duration) {
        let now = self.get_store().get_time();
        self.world.history.lock().damage_intervals.push(now..now + duration);
    }
}
