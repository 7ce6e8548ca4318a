//! Writes that are indexed before they are visible, against other writes, swaps and stalls.

use std::ops::Range;
use std::pin::pin;

use anyhow::Result;
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep};
use vlake_api::{GetRequest, RowFormat};
use vlake_catalog::Snapshot;
use vlake_core::{ErrorKind, RowId, SnapshotId};
use vlake_sim::{Config, Machine, Query, Simulation, StoreCondition, TABLE, Write};
use vlake_storage::Store;
use vlake_table::WriteOptions;

use crate::support::*;

const SCAN_BUDGET_ROW_COUNT: u64 = 16;
/// Above the budget, and below a quarter of [`LOADED_IDS`].
const QUEUED_IDS: Range<i64> = 1000..1040;
const DEFERRED_IDS: Range<i64> = 1000..1400;

fn limit_backlog(config: &mut Config) {
    let indexer = &mut config.options.indexer;
    indexer.max_uncovered_value_count = SCAN_BUDGET_ROW_COUNT * config.table.dimension as u64;
    indexer.min_bulk_size_bytes = 0;
    indexer.bulk_stall_timeout = 4 * SECOND;
    config.table.retention_seconds = 60;
    config.client_timeout = 60 * SECOND;
}

async fn wait_until_pending(simulation: &Simulation) -> Result<Snapshot> {
    let has_pending = |head: &Snapshot| head.get_pending_writes().get_row_count() > 0;
    simulation.wait_for_head("the write is pending", has_pending).await
}

fn encode_rows(simulation: &Simulation, ids: Range<i64>) -> Bytes {
    let vector = vec![1.0; simulation.get_config().table.dimension];
    let rows: Vec<_> = ids.map(|id| format!(r#"{{"id": {id}, "vector": {vector:?}}}"#)).collect();
    format!(r#"{{"rows": [{}]}}"#, rows.join(",")).into()
}

/// The rows of `snapshot` that searches scan exactly.
async fn count_uncovered_rows(simulation: &Simulation, snapshot: SnapshotId) -> Result<u64> {
    let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
    let table = node.get_catalog().open_table(TABLE).await?;
    Ok(table.get_snapshot(snapshot).await?.get_uncovered_row_count())
}

#[test]
fn bulk_write_takes_effect_after_the_writes_that_commit_while_it_is_indexed() {
    for (ids, directory, extension) in
        [(QUEUED_IDS, "/staged/", ".delta"), (DEFERRED_IDS, "/builds/", ".base")]
    {
        run_scenario(limit_backlog, async |simulation| {
            let (trap, hold) = hold_request(simulation, match_put(directory, extension));
            // It replaces a loaded row, and one that is appended while it is pending.
            let rows = simulation.generate_rows(ids.clone().chain([5, 500]));
            let write_others = async {
                trap.wait_for_hit().await?;
                append_rows(simulation, 500..502).await;
                let deleted = delete_rows(simulation, 1000..1010).await;
                if ids == DEFERRED_IDS {
                    // Deltas skip the deferred files.
                    wait_until_covered(simulation).await?;
                }
                simulation.search_every_machine().await?;
                let response = simulation.get_machine(0).search(Query::default()).await?;
                assert_eq!(response.results.len(), 202);
                drop(hold);
                anyhow::Ok(deleted)
            };
            let ((snapshot, _), deleted) =
                futures::join!(simulation.write(Write::Upsert(rows)), write_others);
            assert!(snapshot > deleted?);
            assert!(count_uncovered_rows(simulation, snapshot).await? <= 2);
            let response = simulation.get_machine(1).search(Query::default()).await?;
            assert_eq!(response.results.len(), 202 + ids.clone().count());
            assert_eq!(simulation.get_counter("vlake_released_rows_total"), 0);
            Ok(())
        });
    }
}

/// An open bug: see journal/bugs/commits/abandoned-write-is-released-without-index.md.
#[test]
#[should_panic(expected = "rows of an abandoned write are uncovered")]
fn abandoned_bulk_write_is_indexed_before_it_is_visible() {
    run_scenario(limit_backlog, async |simulation| {
        let (trap, _hold) = hold_request(simulation, match_put("/builds/", ".base"));
        // The model of the table cannot order a cancelled write, so this calls the node directly.
        let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
        let append =
            node.append(TABLE, RowFormat::Json, encode_rows(simulation, DEFERRED_IDS), None);
        tokio::select! {
            biased;
            outcome = append => panic!("the write has ended with {outcome:?}"),
            hit = trap.wait_for_hit() => drop(hit?),
        }
        let snapshot = delete_rows(simulation, 0..1).await;
        let row_count = count_uncovered_rows(simulation, snapshot).await?;
        assert!(row_count == 0, "{row_count} rows of an abandoned write are uncovered");
        Ok(())
    });
}

#[test]
fn pending_write_whose_call_has_failed_takes_effect_before_later_writes() {
    for (ids, extension) in [(QUEUED_IDS, ".delta"), (DEFERRED_IDS, ".base")] {
        for (is_upsert, is_killed) in [(true, true), (true, false), (false, true), (false, false)] {
            run_scenario(limit_backlog, async |simulation| {
                let (trap, hold) = hold_request(simulation, match_put("/objects/", extension));
                let machines = [0, 1].map(|index| simulation.get_machine(index));
                let [writer, other] = machines.each_ref().map(|it| it.get_node().expect("it runs"));
                let set_store_condition =
                    |condition| machines.iter().for_each(|it| it.set_store_condition(condition));
                let encode_rows = |ids| encode_rows(simulation, ids);
                // The model of the table cannot order a failed write, so this calls the nodes directly.
                let mut write = pin!(async {
                    let (content, options) = (encode_rows(ids.clone()), WriteOptions::default());
                    match is_upsert {
                        true => writer.upsert(TABLE, RowFormat::Json, content, options).await,
                        false => writer.append(TABLE, RowFormat::Json, content, options).await,
                    }
                });
                tokio::select! {
                    biased;
                    outcome = &mut write => panic!("the write has ended with {outcome:?}"),
                    hit = trap.wait_for_hit() => drop(hit?),
                }
                for index in [2, 3] {
                    simulation.get_machine(index).pause();
                }
                if is_killed {
                    machines[0].crash();
                } else {
                    set_store_condition(StoreCondition::Unreachable);
                    assert_eq!(write.await.unwrap_err().kind(), ErrorKind::Unavailable);
                    set_store_condition(StoreCondition::Healthy);
                }
                sleep(5 * SECOND).await;
                wait_until_pending(simulation).await?;

                let options = WriteOptions::default();
                other.append(TABLE, RowFormat::Json, encode_rows(1000..1001), options).await?;
                other.delete(TABLE, vec![RowId::Int64(1001)], None).await?;
                drop(hold);
                simulation.clear_faults();
                other.flush_writes(TABLE).await?;
                let request = GetRequest {
                    ids: (1000..1003).map(RowId::Int64).collect(),
                    snapshot: None,
                    columns: Vec::new(),
                    include_vectors: false,
                    vector_encoding: None,
                };
                let rows = other.get_rows(TABLE, request).await?.rows;
                let live_ids: Vec<_> = rows.into_iter().map(|row| row.id).collect();
                assert_eq!(live_ids, [1000, 1000, 1002].map(RowId::Int64));
                other.delete(TABLE, ids.clone().map(RowId::Int64).collect(), None).await?;
                Ok(())
            });
        }
    }
}

#[test]
fn append_above_the_reserved_rate_is_visible_in_time_beside_a_held_bulk_write() {
    for (ids, directory, extension) in
        [(QUEUED_IDS, "/staged/", ".delta"), (DEFERRED_IDS, "/builds/", ".base")]
    {
        run_scenario(limit_backlog, async |simulation| {
            let (trap, hold) = hold_request(simulation, match_put(directory, extension));
            let append_few_rows = async {
                trap.wait_for_hit().await?;
                // The client checks the 3 s, and that a 429 has a cause.
                let write = Write::Append(simulation.generate_rows(500..503));
                let row_count = match simulation.get_machine(0).write_once(write).await {
                    Err(error) if error.kind() == ErrorKind::Overloaded => 200,
                    result => result.map(|_| 203)?,
                };
                let response = simulation.get_machine(1).search(Query::default()).await?;
                assert_eq!(response.results.len(), row_count);
                drop(hold);
                anyhow::Ok(())
            };
            futures::join!(append_rows(simulation, ids.clone()), append_few_rows).1?;
            simulation.search_every_machine().await
        });
    }
}

#[test]
fn generation_swap_publishes_the_queued_write_whose_delta_it_outdates() {
    run_scenario(limit_backlog, async |simulation| {
        let (base_trap, base_hold) = hold_request(simulation, match_put("/builds/", ".base"));
        simulation.request_rebuild().await;
        base_trap.wait_for_hit().await?;
        // The delta of the old generation is never stored.
        let (delta_trap, _delta_hold) = hold_request(simulation, match_put("/staged/", ".delta"));
        let swap = async {
            delta_trap.wait_for_hit().await?;
            drop(base_hold);
            anyhow::Ok(())
        };
        let (snapshot, swap) = futures::join!(append_rows(simulation, QUEUED_IDS), swap);
        swap?;
        assert_eq!(get_generation_number(&simulation.read_head().await?), 2);
        assert_eq!(count_uncovered_rows(simulation, snapshot).await?, 0);
        assert_eq!(simulation.get_counter("vlake_released_rows_total"), 0);
        simulation.search_every_machine().await
    });
}

#[test]
fn bulk_writes_complete_between_rebuilds_that_run_back_to_back() {
    run_scenario(limit_backlog, async |simulation| {
        let rebuild = async {
            for number in 2.. {
                simulation.request_rebuild().await;
                wait_for_generation(simulation, number).await?;
            }
            anyhow::Ok(())
        };
        let write = async {
            let mut start = 1000;
            for row_count in [40, 40, 150, 40, 40, 40, 200, 40] {
                let snapshot = append_rows(simulation, start..start + row_count).await;
                assert_eq!(count_uncovered_rows(simulation, snapshot).await?, 0);
                start += row_count;
            }
            anyhow::Ok(())
        };
        tokio::select! {
            biased;
            outcome = write => outcome?,
            outcome = rebuild => outcome?,
        }
        assert_eq!(simulation.get_counter("vlake_released_rows_total"), 0);
        simulation.search_every_machine().await
    });
}

#[test]
fn bulk_write_commits_without_an_index_when_indexing_stops() {
    for (ids, is_paused) in
        [(QUEUED_IDS, true), (QUEUED_IDS, false), (DEFERRED_IDS, true), (DEFERRED_IDS, false)]
    {
        run_scenario(limit_backlog, async |simulation| {
            let extension = if ids == QUEUED_IDS { ".delta" } else { ".base" };
            let (trap, hold) = hold_request(simulation, match_put("/objects/", extension));
            let stop_indexing = async {
                wait_until_pending(simulation).await?;
                trap.wait_for_hit().await?;
                append_rows(simulation, 500..502).await;
                if ids == DEFERRED_IDS {
                    // The coverage passes the deferred files, which then need new ids.
                    wait_until_covered(simulation).await?;
                }
                for machine in [2, 3].map(|index| simulation.get_machine(index)) {
                    match is_paused {
                        true => machine.pause(),
                        false => machine.set_store_condition(StoreCondition::Unreachable),
                    }
                }
                anyhow::Ok(Instant::now())
            };
            let writer = simulation.get_machine(0);
            let write = writer.write_once(Write::Register(simulation.generate_rows(ids.clone())));
            let (snapshot, stopped_at) = futures::join!(write, stop_indexing);
            assert!(stopped_at?.elapsed() < 7 * SECOND);
            let row_count = ids.clone().count() as u64;
            assert_eq!(simulation.get_counter("vlake_released_rows_total"), row_count);
            assert!(count_uncovered_rows(simulation, snapshot?).await? >= row_count);
            // Later writes within the budget wait for nothing either.
            writer.write_once(Write::Append(simulation.generate_rows(600..615))).await?;
            let response = simulation.get_machine(0).search(Query::default()).await?;
            assert_eq!(response.results.len() as u64, 217 + row_count);
            drop(hold);
            Ok(())
        });
    }
}

#[test]
fn deferred_write_survives_a_restart_of_every_node_and_is_not_repeated() {
    run_scenario(limit_backlog, async |simulation| {
        let restart = async {
            wait_until_pending(simulation).await?;
            simulation.fail_power();
            simulation.clear_faults();
            anyhow::Ok(())
        };
        let write = simulation.write(Write::Register(simulation.generate_rows(DEFERRED_IDS)));
        let ((snapshot, is_first_attempt), restart) = futures::join!(write, restart);
        restart?;
        assert!(!is_first_attempt);
        assert_eq!(count_uncovered_rows(simulation, snapshot).await?, 0);
        assert_eq!(simulation.read_head().await?.get_row_count(), 600);
        simulation.search_every_machine().await
    });
}

#[test]
fn writes_wait_for_the_rebuild_of_a_model_that_the_table_has_outgrown() {
    let configure = |config: &mut Config| {
        limit_backlog(config);
        config.options.indexer.rebuild_growth_factor = 2.0;
        config.options.indexer.max_rebuild_row_rate = Some(20.0);
    };
    run_scenario(configure, async |simulation| {
        let append = async {
            for start in (1000..1760).step_by(40) {
                append_rows(simulation, start..start + 40).await;
            }
        };
        let check = async {
            simulation
                .wait_for_head("the table is full", |head| head.get_row_count() > 800)
                .await?;
            sleep(2 * SECOND).await;
            assert_eq!(simulation.read_head().await?.get_row_count(), 840);
            anyhow::Ok(())
        };
        futures::join!(append, check).1
    });
}

#[test]
fn many_appending_clients_keep_the_backlog_bounded() {
    run_scenario(limit_backlog, async |simulation| {
        let append = async |client: i64| {
            for start in [1000 + 10 * client, 1005 + 10 * client] {
                append_rows(simulation, start..start + 5).await;
            }
        };
        let check_backlog = async {
            let mut max_uncovered_row_count = 0;
            while let head = simulation.read_head().await?
                && head.get_row_count() < 840
            {
                let generation = head.get_generation().unwrap();
                max_uncovered_row_count =
                    head.get_uncovered_row_count().max(max_uncovered_row_count);
                let max_row_count = generation.count_base_rows() / 4 + 3 * SCAN_BUDGET_ROW_COUNT;
                assert!(generation.estimate_unfolded_rows() <= max_row_count, "{generation:?}");
                sleep(SECOND / 50).await;
            }
            anyhow::Ok(max_uncovered_row_count)
        };
        let row_count = futures::join!(join_all((0..64).map(append)), check_backlog).1?;
        // Only the release of a write that has been pending for too long may exceed the budget.
        let released_row_count = simulation.get_counter("vlake_released_rows_total");
        assert!(row_count <= SCAN_BUDGET_ROW_COUNT + released_row_count.min(SCAN_BUDGET_ROW_COUNT));
        simulation.search_every_machine().await
    });
}

#[test]
fn deferred_repetition_of_a_pending_append_returns_only_when_it_is_visible() {
    for (ids, extension) in [(QUEUED_IDS, ".delta"), (DEFERRED_IDS, ".base")] {
        run_scenario(limit_backlog, async |simulation| {
            let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
            let vector = vec![1.0; simulation.get_config().table.dimension];
            let rows: Vec<_> =
                ids.clone().map(|id| format!(r#"{{"id": {id}, "vector": {vector:?}}}"#)).collect();
            let content = format!(r#"{{"rows": [{}]}}"#, rows.join(","));
            let append = async |is_deferred| {
                let idempotency_key = Some("key".into());
                let options = WriteOptions { idempotency_key, is_deferred, ..Default::default() };
                node.append(TABLE, RowFormat::Json, content.clone().into(), options).await
            };
            let (trap, hold) = hold_request(simulation, match_put("/objects/", extension));
            let repeat_and_delete = async {
                trap.wait_for_hit().await?;
                let response = append(true).await?;
                node.delete(TABLE, ids.clone().map(RowId::Int64).collect(), None).await?;
                anyhow::Ok(response)
            };
            let release = async {
                sleep(SECOND).await;
                drop(hold);
            };
            let (first, repeated, ()) = futures::join!(append(false), repeat_and_delete, release);
            let response = simulation.get_machine(0).search(Query::default()).await?;
            assert_eq!(response.results.len(), LOADED_IDS.count());
            let snapshot = first?.snapshot;
            assert_eq!([repeated?.snapshot, append(true).await?.snapshot], [snapshot; 2]);
            Ok(())
        });
    }
}

#[test]
fn plain_repetition_of_a_deferred_append_waits_for_one_rebuild() {
    run_scenario(limit_backlog, async |simulation| {
        let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
        let vector = vec![1.0; simulation.get_config().table.dimension];
        let content = format!(r#"{{"rows": [{{"id": 1000, "vector": {vector:?}}}]}}"#);
        let append = async |is_deferred| {
            let idempotency_key = Some("key".into());
            let options = WriteOptions { idempotency_key, is_deferred, ..Default::default() };
            node.append(TABLE, RowFormat::Json, content.clone().into(), options).await
        };
        append(true).await?;
        let find_publication = async {
            wait_for_generation(simulation, 2).await?;
            anyhow::Ok(Instant::now())
        };
        let repeat = async { (append(false).await, Instant::now()) };
        let (published_at, (response, returned_at)) = futures::join!(find_publication, repeat);
        assert!(returned_at < published_at? + SECOND);
        assert_eq!(count_uncovered_rows(simulation, response?.snapshot).await?, 0);
        assert_eq!(simulation.read_head().await?.get_row_count(), 201);
        // The model of the table does not know this row.
        node.delete(TABLE, vec![RowId::Int64(1000)], None).await?;
        Ok(())
    });
}

#[test]
fn write_whose_table_is_dropped_before_its_response_succeeds_only_if_it_was_visible() {
    for (ids, is_visible) in [(QUEUED_IDS, false), (1000..1002, true)] {
        run_scenario(limit_backlog, async |simulation| {
            let (_delta_trap, _delta_hold) =
                hold_request(simulation, match_put("/staged/", ".delta"));
            // The put takes effect, and its machine learns of that only after the drop.
            let trap = pause_after_request(simulation, match_commit(".parquet"));
            let write = Write::Append(simulation.generate_rows(ids.clone()));
            let drop_table = async {
                let (committer, path) = trap.wait_for_hit().await?;
                // The trap is hit when the put is sent, and the drop must not overtake it.
                let find_entry = async || Ok(simulation.get_store().head(&path).await?);
                simulation.wait_until("the entry is stored", find_entry).await?;
                let writer = simulation.get_machine(0);
                writer.pause();
                simulation.recreate_table(|| simulation.get_machine(3)).await;
                [committer, writer].iter().for_each(Machine::resume);
                anyhow::Ok(())
            };
            let writer = simulation.get_machine(0);
            let (result, dropped) = futures::join!(writer.write_once(write), drop_table);
            let expected = if is_visible { None } else { Some(ErrorKind::TableNotFound) };
            assert_eq!(result.err().map(|error| error.kind()), expected);
            dropped
        });
    }
}
