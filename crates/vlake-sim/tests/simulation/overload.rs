//! Load beyond the capacity of the CPU or the network, and load below it beside other work.
//!
//! As in every run, a call to a healthy node must end within 3 s, and never with 503.

use std::cell::Cell;
use std::time::Duration;

use anyhow::ensure;
use futures::join;
use rand::RngExt;
use tokio::time::sleep;
use vlake_cluster::Role;
use vlake_core::{Result, RowId};
use vlake_node::NodeOptions;
use vlake_sim::{
    Bandwidth, Config, CpuCosts, LoadReport, Query, Simulation, TABLE, Write, simulate,
};

use crate::support::*;

const MAX_LATENCY: Duration = Duration::from_millis(100);
const CLIENT_COUNT: usize = 24;

/// A search of the table takes about 2 ms.
const CPU_COSTS: CpuCosts =
    CpuCosts { fixed_time: Duration::from_micros(10), value_time: Duration::from_nanos(1500) };

/// Runs `scenario` on machines with these `roles`, followed by an index node.
fn run_load_scenario(
    roles: &[&[Role]],
    configure: impl FnOnce(&mut Config),
    scenario: impl AsyncFnOnce(&Simulation) -> anyhow::Result<()>,
) {
    let mut config = Config::new(0);
    config.roles = roles.iter().map(|roles| roles.to_vec()).chain([vec![Role::Index]]).collect();
    config.cpu_costs = Some(CPU_COSTS);
    config.table.retention_seconds = 600;
    let NodeOptions { indexer, query, .. } = &mut config.options;
    indexer.min_rebuild_growth_factor = f64::INFINITY;
    indexer.rebuild_growth_factor = f64::INFINITY;
    query.max_concurrent_query_count = 16_384;
    // The simulator reports no CPU time, by which the monitor limits itself.
    query.monitor_cpu_share = 0.0;
    configure(&mut config);
    let report = simulate(config, async |simulation| {
        append_rows(simulation, LOADED_IDS).await;
        simulation.wait_until_settled().await?;
        sleep(5 * SECOND).await;
        simulation.search_every_machine().await?;
        simulation.permit_refusals();
        scenario(simulation).await
    });
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
}

/// Searches on one of the first `machine_count` machines.
async fn send_search(simulation: &Simulation, machine_count: usize, query: Query) -> Result<()> {
    let machine = simulation.get_machine(simulation.create_rng().random_range(0..machine_count));
    machine.search(Query { k: 10, ..query }).await.map(drop)
}

/// Offers three times the peak rate and then 70% of it. Returns the report of the overload.
async fn check_overload_and_recovery(
    simulation: &Simulation,
    client_count: usize,
    send: impl AsyncFn() -> Result<()>,
) -> anyhow::Result<LoadReport> {
    const DURATION: Duration = Duration::from_secs(10);
    simulation.measure_peak_rate(client_count, SECOND, &send).await;
    let peak_rate = simulation.measure_peak_rate(client_count, 4 * SECOND, &send).await;
    let recover = async {
        sleep(DURATION).await;
        simulation.offer_load(0.7 * peak_rate, 4 * SECOND, &send).await
    };
    let (overload, recovery) =
        join!(simulation.offer_load(3.0 * peak_rate, DURATION, &send), recover);
    let last_refusal = recovery.failure_times.iter().max();
    println!(
        "peak {peak_rate:.0}/s, goodput {:.0}/s, p50 {:?}, p99 {:?}, last refusal {last_refusal:?} after the overload",
        overload.goodput,
        overload.latencies[overload.latencies.len() / 2],
        overload.get_p99_latency(),
    );
    ensure!(!overload.failure_times.is_empty(), "the load was no overload");
    ensure!(overload.goodput > 0.9 * peak_rate, "goodput {} of {peak_rate}", overload.goodput);
    ensure!(last_refusal < Some(&SECOND), "a call was refused after {last_refusal:?}");
    Ok(overload)
}

fn check_search_overload(roles: &[&[Role]], query: Query, configure: impl FnOnce(&mut Config)) {
    run_load_scenario(roles, configure, async |simulation| {
        let send = async || send_search(simulation, roles.len(), query.clone()).await;
        let client_count = CLIENT_COUNT * roles.len();
        let latency =
            check_overload_and_recovery(simulation, client_count, send).await?.get_p99_latency();
        ensure!(latency < MAX_LATENCY, "the p99 of the answers is {latency:?}");
        Ok(())
    });
}

#[test]
fn searches_on_the_io_threads_keep_goodput_and_latency_in_an_overload() {
    check_search_overload(&[&[Role::Query]], Query::default(), |_| {});
}

#[test]
fn searches_on_the_compute_pool_keep_goodput_and_latency_in_an_overload() {
    let use_pool = |config: &mut Config| config.options.query.max_inline_value_count = 0;
    check_search_overload(&[&[Role::Query]], Query::default(), use_pool);
}

#[test]
fn pinned_searches_keep_goodput_and_latency_in_an_overload() {
    check_search_overload(
        &[&[Role::Query]],
        Query { snapshot: Some(2), ..Query::default() },
        |_| {},
    );
}

#[test]
fn searches_that_call_an_overloaded_owner_keep_goodput_and_latency() {
    let add_owner = |config: &mut Config| config.roles.insert(1, vec![Role::Query]);
    check_search_overload(&[&[Role::Ingest]], Query::default(), add_owner);
}

fn check_append_overload(limit_resource: impl FnOnce(&mut Config)) {
    const ROW_COUNT: i64 = 300;
    let configure = |config: &mut Config| {
        config.options.catalog = Default::default();
        limit_resource(config);
    };
    run_load_scenario(&[&[Role::Ingest], &[Role::Ingest]], configure, async |simulation| {
        simulation.get_machine(2).crash();
        let next_id = Cell::new(LOADED_IDS.end);
        let send = async || {
            let start = next_id.replace(next_id.get() + ROW_COUNT);
            let machine = simulation.get_machine(simulation.create_rng().random_range(0..2));
            let rows = simulation.generate_rows(start..start + ROW_COUNT);
            machine.write_once(Write::Append(rows)).await.map(drop)
        };
        check_overload_and_recovery(simulation, CLIENT_COUNT, send).await.map(drop)
    });
}

#[test]
fn appends_keep_their_goodput_when_they_overload_the_cpu() {
    let value_time = Duration::from_nanos(1000);
    check_append_overload(|config| config.cpu_costs = Some(CpuCosts { value_time, ..CPU_COSTS }));
}

#[test]
fn appends_keep_their_goodput_when_they_overload_the_store() {
    check_append_overload(|config| {
        config.cpu_costs = None;
        config.bandwidth =
            Some(Bandwidth { machine_bytes_per_second: 1e9, store_bytes_per_second: 2e6 });
    });
}

#[test]
fn pinned_searches_and_batches_over_full_links_are_answered_or_refused_in_time() {
    let configure = |config: &mut Config| {
        config.roles.splice(1..1, [vec![Role::Query], vec![Role::Query]]);
        config.cpu_costs = None;
        config.bandwidth =
            Some(Bandwidth { machine_bytes_per_second: 200e3, store_bytes_per_second: 1e9 });
    };
    run_load_scenario(&[&[Role::Ingest]], configure, async |simulation| {
        let snapshot = Some(simulation.read_head().await?.get_id());
        let send = async || match simulation.create_rng().random_bool(0.2) {
            true => {
                simulation.get_machine(0).search_batch(6, Query { k: 10, ..Query::default() }).await
            }
            false => send_search(simulation, 1, Query { snapshot, ..Query::default() }).await,
        };
        let peak_rate = simulation.measure_peak_rate(4, 10 * SECOND, send).await;
        let overload = simulation.offer_load(5.0 * peak_rate, 10 * SECOND, send).await;
        ensure!(overload.failure_times.len() > overload.latencies.len(), "no overload");
        ensure!(overload.goodput > 0.8 * peak_rate, "goodput {} of {peak_rate}", overload.goodput);
        Ok(())
    });
}

#[test]
fn nothing_is_refused_below_the_capacity_while_generations_load() {
    run_load_scenario(
        &[&[Role::Query]],
        |_| {},
        async |simulation| {
            let send = async || send_search(simulation, 1, Query::default()).await;
            let peak_rate = simulation.measure_peak_rate(CLIENT_COUNT, 2 * SECOND, send).await;
            let rebuild = async {
                simulation.request_rebuild().await;
                sleep(10 * SECOND).await;
                simulation.read_head().await
            };
            let (report, head) =
                join!(simulation.offer_load(0.7 * peak_rate, 10 * SECOND, send), rebuild);
            ensure!(
                get_generation_number(&head?) == 2,
                "the rebuild was not published under the load"
            );
            ensure!(report.failure_times.is_empty(), "refusals at {:?}", report.failure_times);
            ensure!(report.get_p99_latency() < MAX_LATENCY, "p99 {:?}", report.get_p99_latency());
            Ok(())
        },
    );
}

/// The node loads its shards and resumes indexing on the threads that its searches need.
#[test]
fn node_that_restarts_with_an_empty_cache_refuses_nothing_below_its_capacity() {
    let configure = |config: &mut Config| {
        config.roles = vec![Role::ALL.to_vec(), vec![Role::Ingest]];
        config.options.query.max_inline_value_count = 0;
    };
    run_load_scenario(&[], configure, async |simulation| {
        let machine = simulation.get_machine(0);
        let send = async || send_search(simulation, 1, Query::default()).await;
        let peak_rate = simulation.measure_peak_rate(CLIENT_COUNT, 2 * SECOND, send).await;
        for start in [200, 260, 320] {
            machine.crash();
            let rows = simulation.generate_rows(start..start + 60);
            simulation.get_machine(1).write_once(Write::Append(rows)).await?;
            machine.start();
            simulation.wait_until("the node has started", async || Ok(machine.get_node())).await?;
            let report = simulation.offer_load(0.3 * peak_rate, 3 * SECOND, send).await;
            ensure!(report.failure_times.is_empty(), "refusals at {:?}", report.failure_times);
        }
        Ok(())
    });
}

#[test]
fn swap_that_meets_cold_nodes_on_saturated_cores_blocks_no_search() {
    let configure = |config: &mut Config| config.zone_count = 2;
    run_load_scenario(&[&[Role::Query][..]; 3], configure, async |simulation| {
        let send = async || send_search(simulation, 3, Query::default()).await;
        let peak_rate = simulation.measure_peak_rate(3 * CLIENT_COUNT, SECOND, send).await;
        let restart_at_swap = async {
            simulation.request_rebuild().await;
            wait_for_generation(simulation, 2).await?;
            for machine in [1, 2].map(|index| simulation.get_machine(index)) {
                machine.crash();
                machine.start();
            }
            anyhow::Ok(tokio::time::Instant::now())
        };
        let end = tokio::time::Instant::now() + 12 * SECOND;
        let (report, restarted_at) =
            join!(simulation.offer_load(1.2 * peak_rate, 12 * SECOND, send), restart_at_swap);
        ensure!(restarted_at? + 4 * SECOND < end, "the swap came too late for the load");
        let max_latency = report.latencies.last().copied();
        ensure!(max_latency < Some(3 * SECOND), "a search took {max_latency:?}");
        ensure!(report.goodput > 0.7 * peak_rate, "goodput {} of {peak_rate}", report.goodput);
        Ok(())
    });
}

#[test]
fn exact_batch_does_not_delay_searches_with_large_results() {
    let configure = |config: &mut Config| {
        config.options.result_memory_bytes = 4 << 20;
        config.options.exact_result_memory_bytes = 4 << 20;
    };
    run_load_scenario(&[&[Role::Query]], configure, async |simulation| {
        let machine = simulation.get_machine(0);
        let (trap, hold) =
            hold_request(simulation, |_, request| request.path.ends_with(".parquet"));
        let search_meanwhile = async {
            trap.wait_for_hit().await?;
            let started_at = tokio::time::Instant::now();
            machine.search(Query { k: 128, ..Query::default() }).await?;
            machine.search_batch(10, Query::default()).await?;
            ensure!(started_at.elapsed() < SECOND / 4, "they took {:?}", started_at.elapsed());
            drop(hold);
            Ok(())
        };
        let exact_batch =
            machine.search_batch(100, Query { k: 100, exact: true, ..Query::default() });
        let (batch_result, result) = join!(exact_batch, search_meanwhile);
        result.and(Ok(batch_result?))
    });
}

#[test]
fn deletes_are_refused_only_while_no_index_node_applies_the_tombstones() {
    const LIMIT_BYTES: usize = 32 << 10;
    let configure = |config: &mut Config| {
        config.cpu_costs = None;
        config.options.cluster.tombstone_limit_bytes = LIMIT_BYTES;
        config.options.indexer.max_tombstone_age = 3600 * SECOND;
    };
    run_load_scenario(&[&[Role::Ingest]], configure, async |simulation| {
        let (writer, indexer) = (simulation.get_machine(0), simulation.get_machine(1));
        let count_refusals = async |first_id: i64| {
            let mut refusal_count = 0;
            for start in (first_id..).step_by(100).take(40) {
                let result = writer.write_once(Write::Delete((start..start + 100).collect())).await;
                refusal_count += usize::from(result.is_err());
                let size_bytes = simulation.read_head().await?.get_tombstone_size_bytes();
                ensure!(size_bytes < LIMIT_BYTES * 5 / 4, "tombstones take {size_bytes} bytes");
                sleep(SECOND / 2).await;
            }
            Ok(refusal_count)
        };
        let node = writer.get_node().expect("the writer runs");
        let delete = async || node.delete(TABLE, vec![RowId::Int64(-5)], Some("key".into())).await;
        let first_snapshot = delete().await?.snapshot;
        indexer.crash();
        ensure!(count_refusals(10_000).await? > 20, "the limit was not reached");
        ensure!(delete().await?.snapshot == first_snapshot, "a repetition has another receipt");
        writer.write_once(Write::Append(simulation.generate_rows(200..210))).await?;
        indexer.start();
        sleep(5 * SECOND).await;
        ensure!(count_refusals(20_000).await? == 0, "a delete was refused beside an index node");
        Ok(())
    });
}
