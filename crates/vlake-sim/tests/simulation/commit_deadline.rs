//! Writes on healthy machines succeed within 3 s of simulated time, whatever happens to the committer.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join, try_join_all};
use tokio::time::{Instant, sleep};
use vlake_cluster::Role;
use vlake_sim::{Config, Machine, Simulation, StoreCondition, Write};
use vlake_storage::{Latency, LatencyProfile};

use crate::support::*;

/// As on a MinIO that is 60 ms away, where a put takes three requests.
const DISTANT_LATENCY: LatencyProfile = LatencyProfile {
    miss: Latency::from_millis(60, 75),
    read: Latency::from_millis(60, 75),
    write: Latency::from_millis(180, 225),
    bytes_per_second: 80e6,
};

fn add_writers(config: &mut Config, writer_count: usize, latency: LatencyProfile) {
    config.roles = vec![vec![Role::Query, Role::Ingest]; writer_count];
    config.roles.push(vec![Role::Index]);
    config.latency = latency;
    config.table.retention_seconds = 10;
    // With the small thresholds, nearly every write would be pending, and every entry would start a checkpoint.
    config.options.indexer.max_uncovered_value_count = 1 << 20;
    let catalog = &mut config.options.catalog;
    (catalog.checkpoint_interval, catalog.chunk_file_count, catalog.chunk_key_count) =
        (40, 4096, 4096);
}

/// Each of `machines` sends appends and deletes in a loop, each only once.
async fn run_writers(
    simulation: &Simulation,
    machines: &[Machine],
    duration: Duration,
) -> Result<()> {
    let ends_at = Instant::now() + duration;
    let run_writer = async |(machine, index): (&Machine, i64)| {
        for id in (100_000 * index..).take_while(|_| Instant::now() < ends_at) {
            let started_at = Instant::now();
            let write = match id % 4 {
                3 => Write::Delete(vec![id - 1]),
                _ => Write::Append(simulation.generate_rows([id])),
            };
            machine.write_once(write).await?;
            ensure!(started_at.elapsed() <= 3 * SECOND, "a write took {:?}", started_at.elapsed());
            sleep(SECOND / 10).await;
        }
        Ok(())
    };
    try_join_all(machines.iter().zip(1..).map(run_writer)).await.map(drop)
}

/// Runs writers on the other machines for 40 s, so that the committer gets its role back once.
fn check_faulty_committer(inject_fault: impl AsyncFn(&Machine, Duration)) {
    let configure = |config: &mut Config| add_writers(config, 5, DISTANT_LATENCY);
    run_scenario(configure, async |simulation| {
        let trap = simulation.set_committer_trap();
        append_rows(simulation, 1000..1001).await;
        let (committer, _) = trap.wait_for_hit().await?;
        let machines: Vec<_> =
            simulation.list_machines().take(5).filter(|it| it.index != committer.index).collect();
        let writers = run_writers(simulation, &machines, 40 * SECOND);
        join(writers, inject_fault(&committer, 40 * SECOND)).await.0?;
        ensure!(
            simulation.get_counter("vlake_catalog_role_claims_total") > 0,
            "the role never moved"
        );
        Ok(())
    });
}

#[test]
fn writes_end_in_time_beside_a_committer_with_a_slow_link_to_the_store() {
    for factor in [6, 20] {
        check_faulty_committer(async |committer, duration| {
            committer.set_store_condition(StoreCondition::Slow(factor));
            sleep(duration).await;
            committer.set_store_condition(StoreCondition::Healthy);
        });
    }
}

#[test]
fn writes_end_in_time_beside_a_committer_that_is_paused_most_of_the_time() {
    check_faulty_committer(async |committer, duration| committer.stall_for(duration).await);
}

#[test]
fn writes_end_in_time_when_all_links_are_cut() {
    for (writer_count, latency, seeds) in
        [(4, DISTANT_LATENCY, 0..3), (24, LatencyProfile::S3, 0..2), (64, LatencyProfile::S3, 0..1)]
    {
        let configure = |config: &mut Config| add_writers(config, writer_count, latency);
        run_scenario_with_seeds(seeds, configure, async |simulation| {
            let machines: Vec<_> = simulation.list_machines().take(writer_count).collect();
            let cut_links = async {
                sleep(SECOND).await;
                (0..writer_count).for_each(|index| simulation.isolate_machine(index));
            };
            join(run_writers(simulation, &machines, 15 * SECOND), cut_links).await.0?;
            simulation.clear_faults();
            let collected_count = simulation.get_counter("vlake_catalog_collected_commands_total");
            ensure!(collected_count > 0, "no entry had a posted command");
            Ok(())
        });
    }
}
