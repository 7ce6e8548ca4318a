//! Writes that must not be refused for work that is slow, or that nobody has begun.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use tokio::time::sleep;
use vlake_api::{CreateTableRequest, GetRequest, RowFormat};
use vlake_catalog::Snapshot;
use vlake_core::{Error, ErrorKind, RowId};
use vlake_sim::{Config, Simulation, TABLE, Write, simulate};
use vlake_storage::Store;
use vlake_table::WriteOptions;

use crate::support::*;

const SCAN_BUDGET_ROW_COUNT: u64 = 16;

fn limit_scan_budget(config: &mut Config) {
    let indexer = &mut config.options.indexer;
    indexer.max_uncovered_value_count = SCAN_BUDGET_ROW_COUNT * config.table.dimension as u64;
    indexer.min_bulk_size_bytes = 0;
    config.table.retention_seconds = 60;
}

/// Unlike [`run_scenario`], begins with an empty table.
fn run_on_empty_table(config: Config, scenario: impl AsyncFnOnce(&Simulation) -> Result<()>) {
    let report = simulate(config, scenario);
    assert!(report.violations.is_empty(), "{:#?}", report.violations);
}

/// Each write is above the reserved rate and within the scan budget, and is sent only once.
async fn append_without_refusal(simulation: &Simulation, ids: Range<i64>) -> Result<()> {
    for start in ids.step_by(10) {
        let rows = simulation.generate_rows(start..start + 10);
        simulation.get_machine(0).write_once(Write::Append(rows)).await?;
    }
    simulation.search_every_machine().await
}

#[test]
fn writer_with_a_smaller_scan_budget_than_the_index_nodes_is_not_refused() {
    let mut config = Config::new(0);
    limit_scan_budget(&mut config);
    config.index_machine_budget_factor = 100;
    config.options.indexer.first_generation_row_count = 10_000;
    run_on_empty_table(config, async |simulation| {
        append_without_refusal(simulation, 0..100).await?;
        ensure!(simulation.read_head().await?.get_generation().is_some(), "no build was published");
        Ok(())
    });
}

#[test]
fn slow_first_build_refuses_no_append() {
    let mut config = Config::new(0);
    limit_scan_budget(&mut config);
    config.options.indexer.max_rebuild_row_rate = Some(0.1);
    run_on_empty_table(config, async |simulation| {
        append_without_refusal(simulation, 0..100).await?;
        ensure!(simulation.read_head().await?.get_generation().is_none(), "the build was fast");
        Ok(())
    });
}

#[test]
fn slow_first_build_bounds_the_uncovered_rows_and_covers_them_all() {
    let mut config = Config::new(0);
    limit_scan_budget(&mut config);
    config.options.indexer.max_rebuild_row_rate = Some(2.5);
    config.options.indexer.stall_timeout = 600 * SECOND;
    config.client_timeout = 200 * SECOND;
    run_on_empty_table(config, async |simulation| {
        let (trap, hold) = hold_request(simulation, match_put("/builds/", ".base"));
        append_without_refusal(simulation, 0..20).await?;
        trap.wait_for_hit().await?;
        for start in (20..400).step_by(10) {
            let write = Write::Append(simulation.generate_rows(start..start + 10));
            if let Err(error) = simulation.get_machine(0).write_once(write).await {
                ensure!(error.kind() == ErrorKind::Overloaded, "{error}");
            }
        }
        let row_count = simulation.read_head().await?.get_uncovered_row_count();
        ensure!(row_count <= 9 * SCAN_BUDGET_ROW_COUNT, "{row_count} rows are uncovered");
        drop(hold);
        wait_for_generation(simulation, 1).await?;
        append_without_refusal(simulation, 1000..1200).await?;
        let head = wait_until_covered(simulation).await?;
        ensure!(get_generation_number(&head) == 1, "the rows had to wait for a rebuild");
        Ok(())
    });
}

/// An open bug: see journal/bugs/maintenance/first-build-admits-unbounded-rows.md.
#[test]
#[should_panic(expected = "uncovered rows were added to the backlog")]
fn slow_rebuild_for_a_backlog_bounds_the_further_uncovered_rows() {
    run_scenario(limit_scan_budget, async |simulation| {
        let index_machines = [2, 3].map(|index| simulation.get_machine(index));
        index_machines.iter().for_each(|machine| machine.pause());
        sleep(30 * SECOND).await;
        // A resumed node may first build a delta on its old head, and a backlog must remain after that.
        for start in (1000..1300).step_by(10) {
            append_rows(simulation, start..start + 10).await;
        }
        let (trap, _hold) = hold_request(simulation, match_put("/builds/", ".base"));
        index_machines.iter().for_each(|machine| machine.resume());
        trap.wait_for_hit().await?;
        let backlog_row_count = simulation.read_head().await?.get_uncovered_row_count();
        append_without_refusal(simulation, 2000..2400).await?;
        let row_count = simulation.read_head().await?.get_uncovered_row_count();
        let added_count = row_count.saturating_sub(backlog_row_count);
        ensure!(
            added_count <= 9 * SCAN_BUDGET_ROW_COUNT,
            "{added_count} uncovered rows were added to the backlog"
        );
        Ok(())
    });
}

#[test]
fn slow_rebuild_of_an_outgrown_model_refuses_no_append() {
    let mut config = Config::new(0);
    limit_scan_budget(&mut config);
    config.options.indexer.min_rebuild_growth_factor = f64::INFINITY;
    config.options.indexer.max_rebuild_row_rate = Some(2.5);
    config.client_timeout = 200 * SECOND;
    run_on_empty_table(config, async |simulation| {
        append_rows(simulation, LOADED_IDS).await;
        append_without_refusal(simulation, 1000..1800).await?;
        let head = simulation.read_head().await?;
        ensure!(get_generation_number(&head) == 1 && head.get_build().is_some(), "no long rebuild");
        Ok(())
    });
}

#[test]
fn tombstones_of_tables_without_an_index_retire_before_their_limit() {
    for row_count in [0, 1] {
        let mut config = Config::new(0);
        config.options.cluster.tombstone_limit_bytes = 64 << 10;
        config.options.indexer.first_generation_row_count = 10_000;
        run_on_empty_table(config, async |simulation| {
            let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
            let rows = [r#"{"id": -1, "vector": [1]}"#][..row_count].concat();
            let content = format!(r#"{{"rows": [{rows}]}}"#);
            for name in (0..24).map(|index| format!("small-{index}")) {
                node.create_table(CreateTableRequest::new(&name, 1), None).await?;
                node.append(&name, RowFormat::Json, content.clone().into(), None).await?;
                node.delete(&name, (0..200).map(RowId::Int64).collect(), None).await?;
                sleep(2 * SECOND).await;
            }
            let usage = node.get_catalog().measure_tombstones();
            ensure!(usage.table_count <= 12, "the limit was not approached: {usage:?}");
            Ok(())
        });
    }
}

/// Sends deletes and upserts of four times the limit on tombstones, each only once.
async fn send_many_deletes(simulation: &Simulation) -> Result<()> {
    for step in 0..40 {
        let ids = (10_000 + 100 * step..).take(100).chain([step, 1000 + step]);
        let rows = simulation.generate_rows([100 + step % 7]);
        for write in [Write::Delete(ids.collect()), Write::Upsert(rows)] {
            simulation.get_machine(0).write_once(write).await?;
        }
        sleep(SECOND / 2).await;
    }
    Ok(())
}

async fn exceed_tombstone_limit(simulation: &Simulation) -> Result<()> {
    send_many_deletes(simulation).await?;
    simulation.search_every_machine().await
}

fn limit_tombstones(config: &mut Config) {
    config.options.cluster.tombstone_limit_bytes = 32 << 10;
    config.options.indexer.bulk_stall_timeout = SECOND;
    config.table.retention_seconds = 60;
}

#[test]
fn long_rebuild_refuses_no_delete_and_publishes_no_deleted_row() {
    // The build has read the rows before the deletes, or reads them afterwards.
    for extension in [".model", ".base"] {
        run_scenario(limit_tombstones, async |simulation| {
            delete_rows(simulation, 199..200).await;
            simulation.wait_until_settled().await?;
            let (trap, hold) = hold_request(simulation, match_put("/builds/", extension));
            // Both index nodes may run the task, and either put would let the build go on.
            let second_hold = hold_request(simulation, match_put("/builds/", extension));
            simulation.request_rebuild().await;
            trap.wait_for_hit().await?;
            sleep(2 * SECOND).await;
            // A fold of the old generation puts these rows into its deletion vectors.
            let snapshot = delete_rows(simulation, 120..190).await;
            append_rows(simulation, 1000..1040).await;
            let is_folded = |head: &Snapshot| {
                let bases = &head.get_generation().expect("the table is indexed").bases;
                bases.iter().all(|base| base.applied_snapshot >= snapshot)
            };
            simulation.wait_for_head("the deletes are folded", is_folded).await?;
            exceed_tombstone_limit(simulation).await?;
            ensure!(simulation.read_head().await?.get_build().is_some(), "no long rebuild");
            drop((hold, second_hold));
            wait_for_generation(simulation, 2).await?;
            simulation.search_every_machine().await
        });
    }
}

#[test]
fn tombstones_retire_during_a_rebuild_although_a_registered_file_is_lost_or_rewritten() {
    for is_lost in [true, false] {
        run_scenario(limit_tombstones, async |simulation| {
            simulation.write(Write::Register(simulation.generate_rows(1000..1060))).await;
            let (head, store) = (simulation.wait_until_settled().await?, simulation.get_store());
            let path = head.get_file(head.get_next_file_id() - 1).await?.path;
            let content = store.get(&path).await?;
            // The build has read the file, so its runs have the rows that are deleted below.
            let (trap, hold) = hold_request(simulation, match_put("/builds/", ".base"));
            // Both index nodes may start the task, and the first put may be that of the one that loses the claim.
            let second_hold = hold_request(simulation, match_put("/builds/", ".base"));
            simulation.request_rebuild().await;
            trap.wait_for_hit().await?;
            sleep(2 * SECOND).await;
            match is_lost {
                true => store.delete(&path).await?,
                false => store.replace_content(&path, vec![0; content.len()].into()),
            }
            send_many_deletes(simulation).await?;
            ensure!(simulation.read_head().await?.get_build().is_some(), "no long rebuild");
            match is_lost {
                true => store.put(&path, content).await?,
                false => store.replace_content(&path, content),
            }
            simulation.search_every_machine().await?;
            drop((hold, second_hold));
            wait_for_generation(simulation, 2).await?;
            simulation.search_every_machine().await
        });
    }
}

/// An open bug: see journal/bugs/maintenance/lost-file-blocks-tombstone-resolution.md.
#[test]
#[should_panic(expected = "a delete beside a lost uncovered file got Overloaded")]
fn tombstones_retire_although_an_uncovered_file_is_lost() {
    run_scenario(limit_tombstones, async |simulation| {
        let index_machines = [2, 3].map(|index| simulation.get_machine(index));
        index_machines.iter().for_each(|machine| machine.pause());
        simulation.write(Write::Register(simulation.generate_rows(1000..1010))).await;
        let (head, store) = (simulation.read_head().await?, simulation.get_store());
        let path = head.get_file(head.get_next_file_id() - 1).await?.path;
        let content = store.get(&path).await?;
        store.delete(&path).await?;
        index_machines.iter().for_each(|machine| machine.resume());
        if let Err(error) = send_many_deletes(simulation).await {
            bail!(
                "a delete beside a lost uncovered file got {:?}",
                error.downcast::<Error>()?.kind()
            );
        }
        store.put(&path, content).await?;
        simulation.search_every_machine().await
    });
}

#[test]
fn deferred_rows_stay_deleted_when_they_are_released_after_their_tombstones_have_retired() {
    run_scenario(limit_tombstones, async |simulation| {
        let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
        let vector = vec![1.0; simulation.get_config().table.dimension];
        let content = format!(r#"{{"rows": [{{"id": 1000, "vector": {vector:?}}}]}}"#);
        // Both index nodes may start the task, and the first put may be that of the one that loses the claim.
        let _holds = [(); 2].map(|()| hold_request(simulation, match_put("/builds/", ".base")));
        let options = WriteOptions { is_deferred: true, ..Default::default() };
        node.append(TABLE, RowFormat::Json, content.into(), options).await?;
        exceed_tombstone_limit(simulation).await?;
        ensure!(simulation.read_head().await?.get_pending_writes().get_row_count() == 1, "no load");
        [2, 3].into_iter().for_each(|index| simulation.get_machine(index).crash());
        simulation.get_machine(0).flush_writes().await?;
        let rows = node.get_rows(TABLE, GetRequest::new(vec![RowId::Int64(1000)])).await?.rows;
        ensure!(rows.is_empty(), "the deleted row is back");
        Ok(())
    });
}
