//! Steps that the scripted runs share.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};
use vlake_catalog::Snapshot;
use vlake_core::SnapshotId;
use vlake_sim::{Config, Machine, Simulation, Trap, Write, simulate};
use vlake_storage::{Fault, Request, RequestKind, Store};

pub const SECOND: Duration = Duration::from_secs(1);
pub const LOADED_IDS: Range<i64> = 0..200;
/// Before and after the index has settled at the end of a run.
pub const RECALL_PHASES: [&str; 2] = ["faults", "settled"];

/// Each seed gives the scenario other latencies and another interleaving.
const SEEDS: Range<u64> = 0..3;

/// Runs `scenario` on a table that holds [`LOADED_IDS`] in one indexed file.
pub fn run_scenario(
    configure: impl Fn(&mut Config),
    scenario: impl AsyncFn(&Simulation) -> Result<()>,
) {
    run_scenario_with_seeds(SEEDS, configure, scenario);
}

pub fn run_scenario_with_seeds(
    seeds: Range<u64>,
    configure: impl Fn(&mut Config),
    scenario: impl AsyncFn(&Simulation) -> Result<()>,
) {
    for seed in seeds {
        let mut config = Config::new(seed);
        // A scenario requests its rebuilds, and may hold one for long.
        config.options.indexer.min_rebuild_growth_factor = f64::INFINITY;
        config.options.indexer.rebuild_growth_factor = f64::INFINITY;
        config.options.indexer.stall_timeout = 600 * SECOND;
        config.client_timeout = 20 * SECOND;
        configure(&mut config);
        let report = simulate(config, async |simulation| {
            append_rows(simulation, LOADED_IDS).await;
            simulation.wait_until_settled().await?;
            scenario(simulation).await?;
            simulation.require_progress().await
        });
        assert!(report.violations.is_empty(), "seed {seed}: {:#?}", report.violations);
        assert_recall(&report.counters, &["settled"]);
        if count_recall_results(&report.counters, &["faults"]) > 0 {
            assert_recall(&report.counters, &["faults"]);
        }
    }
}

/// The results that have measured recall in `phases`, which are among [`RECALL_PHASES`].
pub fn count_recall_results(counters: &BTreeMap<String, u64>, phases: &[&str]) -> u64 {
    sum_phase_counters(counters, "recall_results", phases)
}

fn sum_phase_counters(counters: &BTreeMap<String, u64>, name: &str, phases: &[&str]) -> u64 {
    phases.iter().filter_map(|phase| counters.get(&format!("{name}/{phase}"))).sum()
}

pub fn assert_recall(counters: &BTreeMap<String, u64>, phases: &[&str]) {
    let result_count = count_recall_results(counters, phases);
    assert!(result_count > 0, "no search measured recall in phases {phases:?}");
    let hit_count = sum_phase_counters(counters, "recall_hits", phases);
    assert!(
        100 * hit_count >= 95 * result_count,
        "recall in phases {phases:?} is {hit_count} of {result_count}"
    );
}

pub async fn append_rows(simulation: &Simulation, ids: Range<i64>) -> SnapshotId {
    simulation.write(Write::Append(simulation.generate_rows(ids))).await.0
}

pub async fn delete_rows(simulation: &Simulation, ids: Range<i64>) -> SnapshotId {
    simulation.write(Write::Delete(ids.collect())).await.0
}

pub fn get_generation_number(head: &Snapshot) -> u64 {
    head.get_generation().map_or(0, |generation| generation.number)
}

pub async fn wait_for_generation(simulation: &Simulation, number: u64) -> Result<Snapshot> {
    simulation
        .wait_for_head("the rebuild is published", |head| get_generation_number(head) >= number)
        .await
}

pub async fn wait_until_covered(simulation: &Simulation) -> Result<Snapshot> {
    simulation
        .wait_for_head("all files are covered", |head| head.get_uncovered_row_count() == 0)
        .await
}

/// Commits and runs GC on `machine` until the object at `path` is gone.
pub async fn collect_object(simulation: &Simulation, machine: &Machine, path: &str) -> Result<()> {
    assert!(simulation.get_store().head(path).await?.is_some());
    let collect = async || {
        machine.write_once(Write::Delete(Vec::new())).await?;
        machine.collect_garbage().await?;
        sleep(SECOND / 4).await;
        Ok(simulation.get_store().head(path).await?.is_none().then_some(()))
    };
    simulation.wait_until("GC has deleted the object", collect).await
}

/// Accepts a put whose path has `directory` and `extension`.
pub fn match_put(
    directory: &'static str,
    extension: &'static str,
) -> impl Fn(&Machine, Request<'_>) -> bool + Copy {
    move |_, Request { kind, path, .. }| {
        matches!(kind, RequestKind::Put | RequestKind::PutIfAbsent)
            && path.contains(directory)
            && path.ends_with(extension)
    }
}

/// Accepts the put of a log entry that names an object whose path contains `text`.
pub fn match_commit(text: &'static str) -> impl Fn(&Machine, Request<'_>) -> bool + Copy {
    move |_, Request { path, content, .. }| {
        path.contains("/log/")
            && content.is_some_and(|content| String::from_utf8_lossy(content).contains(text))
    }
}

/// Delays one request until the guard is dropped. Its machine keeps running.
pub fn hold_request(
    simulation: &Simulation,
    condition: impl FnMut(&Machine, Request<'_>) -> bool + Send + 'static,
) -> (Trap, DropGuard) {
    let release = CancellationToken::new();
    let pause = release.clone().cancelled_owned().boxed();
    (simulation.set_trap(condition, |_, _| Some(Fault::Hold(pause))), release.drop_guard())
}

/// Pauses a machine when its request has taken effect.
pub fn pause_after_request(
    simulation: &Simulation,
    condition: impl FnMut(&Machine, Request<'_>) -> bool + Send + 'static,
) -> Trap {
    simulation.set_trap(condition, |machine, _| {
        let machine = machine.clone();
        let pause = async move {
            machine.pause();
            sleep(Duration::from_millis(1)).await;
        };
        Some(Fault::PauseAfter(pause.boxed()))
    })
}
