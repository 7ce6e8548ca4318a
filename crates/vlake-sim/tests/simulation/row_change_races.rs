//! Updates and deletes by filter, against other writes and crashes.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use vlake_sim::{
    Action, Condition, Config, Replacement, RowChangeClient, Simulation, Write, simulate,
};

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

/// Runs `interference` while `call` is held at its first put of a data file.
async fn hold_staging<T>(
    simulation: &Simulation,
    call: impl Future<Output = T>,
    interference: impl Future<Output = Result<()>>,
) -> Result<T> {
    let trap = simulation.set_pause_trap(match_put("/data/", ".parquet"));
    let interfere = async {
        let (machine, _) = trap.wait_for_hit().await?;
        interference.await.map(|()| machine.resume())
    };
    let (output, outcome) = futures::join!(call, interfere);
    outcome.map(|()| output)
}

#[test]
fn update_undoes_no_concurrent_write() {
    for is_retired in [false, true] {
        run_row_scenario(is_retired, async |simulation, client| {
            let interference = async {
                let machine = simulation.get_machine(1);
                machine.write_once(Write::Delete(vec![1])).await?;
                machine.write_once(Write::Upsert(simulation.generate_rows([2]))).await?;
                if is_retired {
                    client.change_rows(set_column([3], 1, 7), Some(1)).await;
                    client.change_rows(Action::Delete(Condition::Groups(0..5)), Some(1)).await;
                    simulation.wait_until_settled().await?;
                }
                Ok(())
            };
            let update = client.change_rows(set_column(0..100, 0, 5), Some(0));
            hold_staging(simulation, update, interference).await?;
            assert_eq!(simulation.get_counter(CONFLICTS), u64::from(is_retired));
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

#[test]
fn lock_of_a_crashed_writer_is_replaced() {
    run_row_scenario(false, async |simulation, client| {
        let head = simulation.read_head().await?;
        let node = simulation.get_machine(2).get_node().unwrap();
        let lock = vlake_catalog::Operation::LockRows {
            owner: 1,
            timeout_ms: 2000,
            expired_snapshot: None,
        };
        node.get_catalog().open_table(vlake_sim::TABLE).await?.commit(&head, lock).await?;
        let started_at = tokio::time::Instant::now();
        assert_eq!(client.change_rows(set_column([1], 0, 1), Some(0)).await, 1);
        assert!((2 * SECOND..4 * SECOND).contains(&started_at.elapsed()));
        assert_eq!(client.change_rows(set_column([1], 0, 2), Some(1)).await, 1);
        assert_eq!([CONFLICTS, LOCKS].map(|name| simulation.get_counter(name)), [1, 1]);
        Ok(())
    });
}
