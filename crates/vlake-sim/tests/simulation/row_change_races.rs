//! Updates and deletes by filter, against other writes and crashes.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::sync::CancellationToken;
use vlake_catalog::{DeletionVectors, LockedRows, Operation, RowLockRequest, RowLocker, Snapshot};
use vlake_node::ChangeOptions;
use vlake_sim::{
    Action, Condition, Config, Machine, Replacement, RowChangeClient, Simulation, TABLE, Write,
    simulate,
};
use vlake_storage::{LatencyProfile, Request};

use crate::support::*;

const CONFLICTS: &str = "vlake_row_change_conflicts_total";
const LOCKS: &str = "vlake_row_locks_total";

/// Runs `scenario` on [`LOADED_IDS`] in one file. With `folds_at_once`, each delete retires at once.
fn run_row_scenario(
    folds_at_once: bool,
    scenario: impl AsyncFn(&Simulation, &RowChangeClient) -> Result<()>,
) {
    for seed in 0..3 {
        let mut config = Config::new(seed);
        (config.client_timeout, config.table.retention_seconds) = (60 * SECOND, 60);
        if folds_at_once {
            config.options.indexer.max_tombstone_age = Duration::from_millis(1);
        }
        let report = simulate(config, async |simulation| {
            let client = RowChangeClient::new(simulation).await;
            append_rows(simulation, LOADED_IDS).await;
            simulation.wait_until_settled().await?;
            scenario(simulation, &client).await?;
            client.finish().await
        });
        assert!(report.violations.is_empty(), "seed {seed}: {:#?}", report.violations);
    }
}

fn set_column(ids: impl IntoIterator<Item = i64>, index: usize, value: i64) -> Action {
    Action::SetColumn { ids: ids.into_iter().collect(), column: format!("column{index}"), value }
}

fn match_copy(machine_index: usize) -> impl Fn(&Machine, Request<'_>) -> bool + Copy {
    move |machine, request| {
        machine.index == machine_index && match_put("/data/", ".parquet")(machine, request)
    }
}

/// Runs `interference` while `call`, on machine 0, is held at its first put of a data file.
async fn hold_staging<T>(
    simulation: &Simulation,
    call: impl Future<Output = T>,
    interference: impl Future<Output = Result<()>>,
) -> Result<T> {
    let trap = simulation.set_pause_trap(match_copy(0));
    let interfere = async {
        let (machine, _) = trap.wait_for_hit().await?;
        interference.await.map(|()| machine.resume())
    };
    let (output, outcome) = futures::join!(call, interfere);
    outcome.map(|()| output)
}

async fn write_beside_update(
    simulation: &Simulation,
    client: &RowChangeClient<'_>,
    is_retired: bool,
) -> Result<()> {
    let machine = simulation.get_machine(1);
    machine.write_once(Write::Delete(vec![1])).await?;
    machine.write_once(Write::Upsert(simulation.generate_rows([2]))).await?;
    if is_retired {
        client.change_rows(set_column([3], 1, 7), Some(1)).await;
        client.change_rows(Action::Delete(Condition::Groups(0..5)), Some(1)).await;
        simulation.wait_until_settled().await?;
    }
    Ok(())
}

#[test]
fn update_undoes_no_write_during_its_first_attempt() {
    for is_retired in [false, true] {
        run_row_scenario(is_retired, async |simulation, client| {
            let update = client.change_rows(set_column(0..100, 0, 5), Some(0));
            hold_staging(simulation, update, write_beside_update(simulation, client, is_retired))
                .await?;
            // Without a fold, it has a conflict only if it selects again, which depends on the schedule.
            let conflict_count = simulation.get_counter(CONFLICTS);
            assert!((u64::from(is_retired)..=1).contains(&conflict_count), "{conflict_count}");
            Ok(())
        });
    }
}

#[test]
fn update_undoes_no_concurrent_write() {
    for is_retired in [false, true] {
        run_row_scenario(is_retired, async |simulation, client| {
            let earlier_conflict_count = Cell::new(0);
            let interference = async {
                earlier_conflict_count.set(simulation.get_counter(CONFLICTS));
                write_beside_update(simulation, client, is_retired).await
            };
            // The write that follows its first selection may be an earlier one, so it selects again. The new
            // row makes it stage another copy, during which the writes are concurrent.
            let update = client.change_rows(set_column((0..100).chain([200]), 0, 5), Some(0));
            let append = async {
                let rows = simulation.generate_rows([200]);
                Ok(simulation.get_machine(1).write_once(Write::Append(rows)).await.map(drop)?)
            };
            hold_staging(simulation, hold_staging(simulation, update, interference), append)
                .await??;
            let conflict_count = simulation.get_counter(CONFLICTS) - earlier_conflict_count.get();
            assert_eq!(conflict_count, u64::from(is_retired));
            Ok(())
        });
    }
}

#[test]
fn purge_and_compaction_keep_concurrent_row_changes() {
    for is_retired in [false, true] {
        run_row_scenario(is_retired, async |simulation, client| {
            let change_rows = async |groups| {
                client.change_rows(Action::Delete(Condition::Groups(groups)), Some(1)).await;
                client.change_rows(Action::Mark(Condition::Groups(20..30), Some(1)), Some(1)).await;
                if is_retired {
                    simulation.wait_until_settled().await?;
                }
                anyhow::Ok(())
            };
            // Each id has several rows in the file, of which a filter selects only some.
            let ids = || (1000..1100).map(|id| id / 4);
            simulation.write(Write::Append(simulation.generate_rows(ids()))).await;
            delete_rows(simulation, 250..251).await;
            let machine = simulation.get_machine(0);
            hold_staging(simulation, machine.purge_table(), change_rows(0..10)).await??;
            assert_eq!(simulation.get_counter("vlake_replanned_replacements_total"), 1);

            simulation.write(Write::Register(simulation.generate_rows(ids()))).await;
            simulation.wait_until_settled().await?;
            let (removed_paths, rows): (_, Vec<_>) =
                simulation.list_registered_files().into_iter().unzip();
            let rows = rows.concat().into_iter().rev().collect();
            let compaction =
                Write::Replace(Replacement { removed_paths, rows, ..Replacement::default() });
            let trap = simulation.set_pause_trap(|machine, request| {
                machine.index == 0 && request.path.starts_with("imports/")
            });
            let interfere = async {
                trap.wait_for_hit().await?;
                change_rows(10..20).await.map(|()| machine.resume())
            };
            let (snapshot, outcome) = futures::join!(machine.write_once(compaction), interfere);
            outcome.and(Ok(snapshot?))?;
            assert_eq!(simulation.get_counter("vlake_replanned_replacements_total"), 2);
            Ok(())
        });
    }
}

/// Compacts a file of 4 rows while an update of the rows that match `filter` is pending, and the index makes no
/// progress. Requires that the update is visible within a second, so that the compaction can commit.
fn compact_beside_pending_update(filter: &'static str) {
    let configure = |config: &mut Config| {
        *config = config.clone().with_small_scan_budget();
        config.options.indexer.max_uncovered_value_count = 8 * config.table.dimension as u64;
        config.options.indexer.bulk_stall_timeout = 60 * SECOND;
    };
    run_scenario(configure, async |simulation| {
        let rows = simulation.generate_rows(1000..1004);
        simulation.write(Write::Register(rows.clone())).await;
        simulation.wait_until_settled().await?;
        let _holds = [".delta", ".model"].map(|it| hold_request(simulation, match_put("", it)));
        // These rows stay uncovered, so that even a small update is queued.
        append_rows(simulation, 2000..2003).await;
        let node = simulation.get_machine(1).get_node().unwrap();
        let request = format!(r#"{{"filter": "{filter}", "values": {{"mark": 1}}}}"#);
        let update =
            node.update_rows(TABLE, serde_json::from_str(&request)?, ChangeOptions::default());
        let compact = async {
            let has_update =
                |head: &Snapshot| head.get_pending_writes().iter().any(|it| it.is_update());
            simulation.wait_for_head("the update is pending", has_update).await?;
            let removed_paths =
                simulation.list_registered_files().into_iter().map(|it| it.0).collect();
            let compaction = Replacement { removed_paths, rows, ..Replacement::default() };
            let machine = simulation.get_machine(0);
            let compact =
                async { anyhow::Ok(machine.write_once(Write::Replace(compaction)).await?) };
            // The node of a small update releases it only after 1.9 s.
            let wait = simulation.wait_for_head("the update is visible", |head| !has_update(head));
            let wait = async {
                timeout(SECOND, wait).await.context("the compaction waits for the index")?
            };
            futures::try_join!(compact, wait)
        };
        futures::try_join!(async { Ok(update.await?) }, compact).map(drop)
    });
}

#[test]
fn compaction_does_not_wait_for_the_delta_of_a_small_update() {
    compact_beside_pending_update("id >= 1000 AND id < 2000");
}

/// An open bug: see journal/bugs/replacing-files/replacement-beside-updates-takes-over-3-s.md.
#[test]
#[should_panic(expected = "the compaction waits for the index")]
fn compaction_does_not_wait_for_the_rebuild_of_a_large_update() {
    compact_beside_pending_update("true");
}

/// An open bug: see journal/bugs/replacing-files/replacement-beside-updates-takes-over-3-s.md.
#[test]
#[should_panic(expected = "each fold has restarted the compaction")]
fn compaction_commits_while_updates_and_folds_keep_committing() {
    run_row_scenario(true, async |simulation, client| {
        let rows = simulation.generate_rows(1000..1040);
        simulation.write(Write::Register(rows.clone())).await;
        simulation.wait_until_settled().await?;
        let removed_paths = simulation.list_registered_files().into_iter().map(|it| it.0).collect();
        let compaction = Replacement { removed_paths, rows, ..Replacement::default() };
        let machine = simulation.get_machine(0);
        // Each attempt reads the ids of the rows that were deleted during the previous one.
        let set_trap = || {
            simulation.set_pause_trap(|machine, request| {
                machine.index == 0 && request.path.starts_with("imports/")
            })
        };
        let mut trap = Some(set_trap());
        let interfere = async {
            for id in 1000..1020 {
                trap.take().unwrap().wait_for_hit().await?;
                client.change_rows(set_column([0], 0, id), Some(1)).await;
                simulation.get_machine(1).write_once(Write::Delete(vec![id])).await?;
                simulation.wait_until_settled().await?;
                trap = (id < 1019).then(set_trap);
                machine.resume();
            }
            std::future::pending::<Result<()>>().await
        };
        tokio::select! {
            biased;
            outcome = interfere => outcome?,
            snapshot = machine.write_once(Write::Replace(compaction)) => drop(snapshot?),
        }
        let restart_count = simulation.get_counter("vlake_replanned_replacements_total");
        assert!(
            restart_count <= 3,
            "each fold has restarted the compaction: {restart_count} times"
        );
        Ok(())
    });
}

/// Runs `calls` while four clients update random rows, and one upserts, without a pause.
async fn run_under_constant_writes(
    simulation: &Simulation,
    client: &RowChangeClient<'_>,
    calls: impl Future<Output = ()>,
) -> Result<()> {
    let stop = &CancellationToken::new();
    let updaters = join_all((0..4).map(|index| async move {
        for value in (0..).take_while(|_| !stop.is_cancelled()) {
            client
                .change_rows(
                    set_column([(index as i64 * 50 + value * 7) % 200], index, value),
                    None,
                )
                .await;
        }
    }));
    let upserter = async {
        while !stop.is_cancelled() {
            simulation.write(Write::Upsert(simulation.generate_rows([199]))).await;
        }
    };
    let calls = async {
        sleep(SECOND).await;
        let outcome = timeout(20 * SECOND, calls).await;
        stop.cancel();
        outcome
    };
    Ok(futures::join!(updaters, upserter, calls).2?)
}

#[test]
fn changes_of_all_rows_and_a_purge_commit_under_constant_writes() {
    run_row_scenario(false, async |simulation, client| {
        let calls = async {
            assert_eq!(
                client.change_rows(Action::Mark(Condition::All, Some(1)), Some(0)).await,
                200
            );
            delete_rows(simulation, 0..1).await;
            simulation.get_machine(0).purge_table().await.unwrap();
            assert_eq!(client.change_rows(Action::Delete(Condition::All), Some(0)).await, 199);
        };
        run_under_constant_writes(simulation, client, calls).await?;
        assert!(simulation.get_counter(LOCKS) > 0);
        Ok(())
    });
}

/// Locks the first 100 rows of [`LOADED_IDS`] for 2 s, for an owner that never commits.
async fn commit_foreign_lock(simulation: &Simulation) -> Result<()> {
    let head = simulation.read_head().await?;
    let rows = DeletionVectors::from([(0, (0..100).collect())]).into();
    let lock = Operation::AcquireRowLock(RowLockRequest {
        owner: 1,
        timeout_ms: 2000,
        locked_rows: LockedRows { rows, ..LockedRows::default() },
        first_copy_file_id: head.get_next_file_id(),
    });
    let node = simulation.get_machine(2).get_node().unwrap();
    node.get_catalog().open_table(TABLE).await?.commit(&head, lock).await?;
    Ok(())
}

/// Updates the row with `id` on machine 0, and returns the simulated duration of the call.
async fn measure_update(client: &RowChangeClient<'_>, id: i64, index: usize) -> Duration {
    let started_at = Instant::now();
    assert_eq!(client.change_rows(set_column([id], index, 1), Some(0)).await, 1);
    started_at.elapsed()
}

#[test]
fn lock_of_a_crashed_writer_delays_only_its_rows_and_only_until_its_timeout() {
    run_row_scenario(false, async |simulation, client| {
        commit_foreign_lock(simulation).await?;
        let started_at = Instant::now();
        assert!(measure_update(client, 100, 0).await < SECOND / 2);
        sleep_until(started_at + 3 * SECOND / 2).await;
        // The node has seen the lock since the first update, so these wait only for the remainder.
        join_all((1..20).map(|id| measure_update(client, id, id as usize))).await;
        assert!((2 * SECOND..3 * SECOND).contains(&started_at.elapsed()));
        assert_eq!(client.change_rows(set_column([1], 0, 2), Some(1)).await, 1);
        assert_eq!(simulation.get_counter(LOCKS), 0);
        Ok(())
    });
}

#[test]
fn lock_of_a_replacement_precedes_those_of_row_changes() {
    run_row_scenario(false, async |simulation, _| {
        commit_foreign_lock(simulation).await?;
        let node = simulation.get_machine(0).get_node().unwrap();
        let table = node.get_catalog().open_table(TABLE).await?;
        let (mut locker, head) = (RowLocker::new(&table), table.get_fresh_head().await?);
        let head = locker.lock_files(&head, std::iter::once(0..1).collect()).await?;
        let rows = DeletionVectors::from([(0, (0..100).collect())]);
        assert!(locker.wait_for_turn(&head, &rows).await?.is_none());
        Ok(())
    });
}

#[test]
fn conflicts_on_one_row_do_not_delay_the_updates_of_other_rows() {
    for seed in 0..3 {
        let mut config = Config::new(seed);
        (config.client_timeout, config.table.retention_seconds) = (60 * SECOND, 60);
        config.latency = LatencyProfile::S3;
        let report = simulate(config, async |simulation| {
            let client = &RowChangeClient::new(simulation).await;
            append_rows(simulation, 0..500).await;
            simulation.wait_until_settled().await?;
            let conflicts = join_all((0..12).map(|index| measure_update(client, 0, index)));
            let updates = join_all((1..500).map(async |id| {
                sleep(SECOND / 60 * id as u32).await;
                measure_update(client, id, 0).await
            }));
            let (_, durations) = futures::join!(conflicts, updates);
            let max_duration = durations.into_iter().max().unwrap();
            assert!(max_duration < 3 * SECOND, "{max_duration:?}");
            assert!((1..=24).contains(&simulation.get_counter(LOCKS)));
            client.finish().await
        });
        assert!(report.violations.is_empty(), "seed {seed}: {:#?}", report.violations);
    }
}

#[test]
fn cancelled_update_releases_its_lock() {
    run_row_scenario(false, async |simulation, client| {
        let node = simulation.get_machine(1).get_node().unwrap();
        let request = serde_json::from_str(r#"{"filter": "true", "values": {"mark": 1}}"#)?;
        let update = node.update_rows(TABLE, request, ChangeOptions::default());
        let is_copy = match_copy(1);
        let interfere = async {
            // Two conflicts make it lock all rows, for twice its age of 10 s.
            let mut hold = hold_request(simulation, is_copy);
            for id in [1, 2] {
                let (trap, _guard) =
                    std::mem::replace(&mut hold, hold_request(simulation, is_copy));
                trap.wait_for_hit().await?;
                measure_update(client, id, 0).await;
                sleep(5 * SECOND).await;
            }
            hold.0.wait_for_hit().await
        };
        tokio::select! {
            biased;
            response = update => panic!("the update has ended with {response:?}"),
            hit = interfere => drop(hit?),
        }
        assert_eq!(simulation.get_counter(LOCKS), 1);
        assert!(measure_update(client, 3, 0).await < SECOND);
        Ok(())
    });
}
