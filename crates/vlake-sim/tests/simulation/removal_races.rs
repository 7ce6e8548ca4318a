//! Replacements and purges, against deletes, upserts, folds, rebuilds and lost files.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use vlake_catalog::Snapshot;
use vlake_cluster::Role;
use vlake_sim::{Config, Machine, Query, Replacement, Simulation, Write};
use vlake_storage::{Request, RequestKind};

use crate::support::*;

const REGISTERED_IDS: Range<i64> = 1000..1100;
const REPLANS: &str = "vlake_replanned_replacements_total";

/// Folds retire each tombstone at once, so that a replacement cannot rely on it.
fn fold_at_once(config: &mut Config) {
    config.options.indexer.max_tombstone_age = Duration::from_millis(1);
    config.table.retention_seconds = 60;
}

/// By default, a build begins again when the table grows during it.
fn run_with_and_without_restarts(
    configure: fn(&mut Config),
    scenario: impl AsyncFn(&Simulation) -> Result<()>,
) {
    run_scenario(configure, &scenario);
    let disable_restarts = |config: &mut Config| {
        configure(config);
        config.options.indexer.restart_growth_factor = f64::INFINITY;
    };
    run_scenario(disable_restarts, &scenario);
}

/// A compaction of [`REGISTERED_IDS`] then waits for a rebuild.
fn limit_backlog(config: &mut Config) {
    let indexer = &mut config.options.indexer;
    indexer.max_uncovered_value_count = 16 * config.table.dimension as u64;
    indexer.min_bulk_size_bytes = 0;
    indexer.bulk_stall_timeout = 4 * SECOND;
    config.client_timeout = 60 * SECOND;
}

/// Registers [`REGISTERED_IDS`] in two files, and returns their compaction.
async fn register_files(simulation: &Simulation) -> Result<Replacement> {
    for start in REGISTERED_IDS.step_by(50) {
        simulation.write(Write::Register(simulation.generate_rows(start..start + 50))).await;
    }
    simulation.wait_until_settled().await?;
    let (removed_paths, rows): (_, Vec<_>) = simulation.list_registered_files().into_iter().unzip();
    let rows = rows.concat().into_iter().rev().collect();
    Ok(Replacement { removed_paths, rows, ..Replacement::default() })
}

async fn count_live_rows(simulation: &Simulation) -> Result<usize> {
    simulation.search_every_machine().await?;
    Ok(simulation.get_machine(1).search(Query::default()).await?.results.len())
}

fn count_entries(head: &Snapshot) -> u64 {
    head.get_generation().map_or(0, |it| it.count_base_rows() + it.count_delta_rows())
}

fn is_data_read(machine: &Machine, request: Request<'_>) -> bool {
    machine.index == 0 && request.kind != RequestKind::Put && request.path.starts_with("imports/")
}

/// Deletes and upserts three of `ids` through machine 1. If `is_retired`, waits for their fold.
async fn hide_rows(simulation: &Simulation, ids: Range<i64>, is_retired: bool) -> Result<()> {
    let machine = simulation.get_machine(1);
    machine.write_once(Write::Delete(vec![ids.start + 1, ids.end - 1])).await?;
    machine.write_once(Write::Upsert(simulation.generate_rows([ids.start + 2]))).await?;
    if is_retired {
        simulation.wait_until_settled().await?;
    }
    Ok(())
}

#[test]
fn rows_that_are_deleted_while_a_replacement_is_planned_stay_deleted() {
    for is_retired in [false, true] {
        let configure: fn(&mut Config) = if is_retired { fold_at_once } else { |_| {} };
        run_with_and_without_restarts(configure, async |simulation| {
            let replacement = register_files(simulation).await?;
            delete_rows(simulation, 1000..1001).await;
            let (trap, machine) =
                (simulation.set_pause_trap(is_data_read), simulation.get_machine(0));
            let interfere = async {
                trap.wait_for_hit().await?;
                hide_rows(simulation, REGISTERED_IDS, is_retired).await?;
                machine.resume();
                anyhow::Ok(())
            };
            let (snapshot, outcome) =
                futures::join!(machine.write_once(Write::Replace(replacement)), interfere);
            outcome.and(Ok(snapshot?))?;
            assert_eq!(simulation.get_counter(REPLANS), u64::from(is_retired));
            assert_eq!(count_live_rows(simulation).await?, 297);
            assert_eq!(count_entries(&simulation.wait_until_settled().await?), 297);
            assert_eq!(count_live_rows(simulation).await?, 297);
            Ok(())
        });
    }
}

#[test]
fn replacement_commits_when_the_deletion_vectors_of_its_first_snapshot_are_collected() {
    let is_deletions_read = |machine: &Machine, request: Request<'_>| {
        machine.index == 0 && request.path.ends_with(".deletions")
    };
    let configure = |config: &mut Config| {
        config.options.indexer.max_tombstone_age = Duration::from_millis(1);
        config.options.catalog.cache_size_bytes = 0;
        // Machine 0 is no committer, so only the replacement reads deletion vectors there.
        config.roles[0] = vec![Role::Query];
        config.client_timeout = 120 * SECOND;
    };
    for is_paused_request in [is_data_read, is_deletions_read] {
        run_scenario(configure, async |simulation| {
            let replacement = register_files(simulation).await?;
            delete_rows(simulation, 1000..1001).await;
            let paths = simulation.wait_until_settled().await?.list_object_paths();
            let path = paths.iter().find(|path| path.ends_with(".deletions")).unwrap();
            let (trap, machine) =
                (simulation.set_pause_trap(is_paused_request), simulation.get_machine(0));
            let interfere = async {
                trap.wait_for_hit().await?;
                hide_rows(simulation, REGISTERED_IDS, true).await?;
                collect_object(simulation, &simulation.get_machine(1), path).await?;
                machine.resume();
                anyhow::Ok(())
            };
            let (snapshot, outcome) =
                futures::join!(machine.write_once(Write::Replace(replacement)), interfere);
            outcome.and(Ok(snapshot?))?;
            assert_eq!(count_live_rows(simulation).await?, 297);
            Ok(())
        });
    }
}

#[test]
fn delete_before_a_replacement_takes_effect_hides_its_copies_and_none_of_its_new_rows() {
    for phase in ["planned", "retired", "pending", "released"] {
        let configure: fn(&mut Config) = match phase {
            "planned" => |_| {},
            "retired" => fold_at_once,
            _ => limit_backlog,
        };
        run_with_and_without_restarts(configure, async |simulation| {
            let mut replacement = register_files(simulation).await?;
            replacement.new_rows = simulation.generate_rows([0]);
            replacement.rows.extend(replacement.new_rows.clone());
            let (build_trap, hold) = hold_request(simulation, match_put("/builds/", ".base"));
            let trap = match phase {
                "planned" | "retired" => simulation.set_pause_trap(is_data_read),
                _ => build_trap,
            };
            let interfere = async {
                trap.wait_for_hit().await?;
                simulation.get_machine(1).write_once(Write::Delete(vec![0, 1000])).await?;
                match phase {
                    "retired" => drop(simulation.wait_until_settled().await?),
                    "released" => {
                        [2, 3].into_iter().for_each(|it| simulation.get_machine(it).crash())
                    }
                    _ => {}
                }
                simulation.get_machine(0).resume();
                drop(hold);
                anyhow::Ok(())
            };
            let machine = simulation.get_machine(0);
            let (snapshot, outcome) =
                futures::join!(machine.write_once(Write::Replace(replacement)), interfere);
            outcome.and(Ok(snapshot?))?;
            assert_eq!(machine.search(Query::default()).await?.results.len(), 299, "{phase}");
            let released_count = simulation.get_counter("vlake_released_rows_total");
            assert_eq!(released_count > 0, phase == "released");
            simulation.clear_faults();
            simulation.request_rebuild().await;
            simulation.wait_until_settled().await?;
            assert_eq!(count_live_rows(simulation).await?, 299, "{phase}");
            delete_rows(simulation, 0..1).await;
            assert_eq!(count_live_rows(simulation).await?, 298, "{phase}");
            Ok(())
        });
    }
}

#[test]
fn rows_that_are_deleted_while_a_purge_copies_their_file_stay_deleted() {
    for is_retired in [false, true] {
        let configure: fn(&mut Config) = if is_retired { fold_at_once } else { |_| {} };
        run_with_and_without_restarts(configure, async |simulation| {
            delete_rows(simulation, 0..1).await;
            let (trap, machine) = (
                simulation.set_pause_trap(match_put("/data/", ".parquet")),
                simulation.get_machine(0),
            );
            let interfere = async {
                trap.wait_for_hit().await?;
                hide_rows(simulation, LOADED_IDS, is_retired).await?;
                machine.resume();
                anyhow::Ok(())
            };
            let (report, outcome) = futures::join!(machine.purge_table(), interfere);
            assert_eq!(outcome.and(Ok(report?))?.erased_row_count, 1);
            assert_eq!(count_live_rows(simulation).await?, 197);
            simulation.wait_until_settled().await?;
            assert_eq!(count_live_rows(simulation).await?, 197);
            Ok(())
        });
    }
}

#[test]
fn purge_rejects_the_copy_that_an_earlier_purge_commits_under_it() {
    let configure = |config: &mut Config| config.options.catalog.staging_grace = 60 * SECOND;
    run_scenario(configure, async |simulation| {
        let [first, second] = [0, 1].map(|index| simulation.get_machine(index));
        delete_rows(simulation, 0..1).await;
        let first_trap = simulation.set_pause_trap(match_put("/data/", ".parquet"));
        let first_purge = async {
            let report = first.purge_table().await;
            second.resume();
            report
        };
        let second_purge = async {
            first_trap.wait_for_hit().await?;
            second.write_once(Write::Delete(vec![1])).await?;
            let is_copy = match_put("/data/", ".parquet");
            let trap = simulation.set_pause_trap(move |machine, request| {
                machine.index == 1 && is_copy(machine, request)
            });
            let resume_first = async { trap.wait_for_hit().await.map(|_| first.resume()) };
            let (report, outcome) = futures::join!(second.purge_table(), resume_first);
            outcome.and(Ok(report?))
        };
        let (first_report, second_report) = futures::join!(first_purge, second_purge);
        // The first one's copy had the second one's row, so the first purge has copied the file again.
        assert_eq!([first_report?.erased_row_count, second_report?.erased_row_count], [2, 0]);
        assert_eq!(simulation.read_head().await?.get_row_count(), 198);
        simulation.require_erasure().await
    });
}

#[test]
fn replacement_commits_while_folds_keep_retiring_deletes_of_its_rows() {
    run_with_and_without_restarts(fold_at_once, async |simulation| {
        let replacement = register_files(simulation).await?;
        // Background work may read the registered files, but only the replacement reads its new one.
        let registered_paths = replacement.removed_paths.clone();
        let trap = simulation.set_pause_trap(move |machine, request| {
            is_data_read(machine, request)
                && registered_paths.iter().all(|it| **it != *request.path)
        });
        let delete = async {
            let (paused_machine, _) = trap.wait_for_hit().await?;
            for id in REGISTERED_IDS {
                // Reading its files takes as long as many folds.
                if id == REGISTERED_IDS.start + 30 {
                    let has_fold = |head: &Snapshot| head.get_tombstone_count() < 30;
                    simulation.wait_for_head("a delete is retired", has_fold).await?;
                    paused_machine.resume();
                }
                simulation.get_machine(1).write_once(Write::Delete(vec![id])).await?;
                sleep(SECOND / 50).await;
            }
            anyhow::bail!("the replacement has outlasted the deletes")
        };
        let machine = simulation.get_machine(0);
        tokio::select! {
            biased;
            snapshot = machine.write_once(Write::Replace(replacement)) => { snapshot?; }
            outcome = delete => return outcome,
        }
        let replan_count = simulation.get_counter(REPLANS);
        assert!((1..=3).contains(&replan_count), "{replan_count}");
        simulation.search_every_machine().await
    });
}

#[test]
fn large_compaction_becomes_visible_with_a_generation_that_lacks_its_inputs() {
    run_scenario(limit_backlog, async |simulation| {
        let replacement = register_files(simulation).await?;
        let (trap, hold) = hold_request(simulation, match_put("/builds/", ".base"));
        let interfere = async {
            trap.wait_for_hit().await?;
            hide_rows(simulation, REGISTERED_IDS, false).await?;
            assert!(simulation.read_head().await?.get_removed_files().is_empty());
            assert_eq!(count_live_rows(simulation).await?, 298);
            drop(hold);
            anyhow::Ok(())
        };
        let ((snapshot, _), outcome) =
            futures::join!(simulation.write(Write::Replace(replacement)), interfere);
        outcome?;
        let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
        let published =
            node.get_catalog().open_table(vlake_sim::TABLE).await?.get_snapshot(snapshot).await?;
        assert_eq!((count_entries(&published), published.get_uncovered_row_count()), (301, 0));
        assert_eq!(published.get_hidden_row_count(), 0);
        assert_eq!(simulation.get_counter("vlake_released_rows_total"), 0);
        assert_eq!(count_live_rows(simulation).await?, 298);
        Ok(())
    });
}

#[test]
fn released_compaction_keeps_its_deletes_under_the_new_file_ids() {
    run_scenario(limit_backlog, async |simulation| {
        let replacement = register_files(simulation).await?;
        delete_rows(simulation, 1000..1001).await;
        let (trap, _hold) = hold_request(simulation, match_put("/builds/", ".base"));
        let interfere = async {
            trap.wait_for_hit().await?;
            hide_rows(simulation, REGISTERED_IDS, false).await?;
            [2, 3].into_iter().for_each(|index| simulation.get_machine(index).crash());
            anyhow::Ok(())
        };
        let machine = simulation.get_machine(0);
        let (snapshot, outcome) =
            futures::join!(machine.write_once(Write::Replace(replacement)), interfere);
        outcome.and(Ok(snapshot?))?;
        assert_eq!(simulation.get_counter("vlake_released_rows_total"), 100);
        assert_eq!(machine.search(Query::default()).await?.results.len(), 297);
        simulation.clear_faults();
        assert_eq!(count_entries(&simulation.wait_until_settled().await?), 297);
        Ok(())
    });
}

#[test]
fn build_or_fold_completes_although_its_files_are_replaced_and_deleted() {
    for (directory, extension) in
        [("/builds/", ".model"), ("/builds/", ".base"), ("/staged/", ".base")]
    {
        run_with_and_without_restarts(fold_at_once, async |simulation| {
            let replacement = register_files(simulation).await?;
            let (trap, hold) = hold_request(simulation, match_put(directory, extension));
            delete_rows(simulation, 1000..1001).await;
            if directory == "/builds/" {
                simulation.request_rebuild().await;
            }
            trap.wait_for_hit().await?;
            simulation.write(Write::Replace(replacement.clone())).await;
            for path in &replacement.removed_paths {
                simulation.vacuum_file(path).await;
            }
            assert_eq!(count_live_rows(simulation).await?, 299);
            drop(hold);
            assert_eq!(count_entries(&simulation.wait_until_settled().await?), 299);
            assert_eq!(simulation.get_counter("vlake_indexer_commits_total/abandon_build"), 0);
            assert_eq!(count_live_rows(simulation).await?, 299);
            Ok(())
        });
    }
}

#[test]
fn deltas_resume_when_a_lost_uncovered_file_is_removed() {
    run_with_and_without_restarts(fold_at_once, async |simulation| {
        [2, 3].into_iter().for_each(|index| simulation.get_machine(index).crash());
        let rows = simulation.generate_rows(1000..1010);
        simulation.get_machine(0).write_once(Write::Register(rows.clone())).await?;
        let removed_paths = Vec::from_iter(simulation.list_registered_files().into_keys());
        simulation.vacuum_file(&removed_paths[0]).await;
        simulation.clear_faults();
        let has_failed = async || {
            Ok((simulation.get_counter("vlake_indexer_failures_total/delta") > 0).then_some(()))
        };
        simulation.wait_until("a delta has failed", has_failed).await?;

        let (rows, dropped_rows) = (rows[..5].to_vec(), rows[5..].to_vec());
        simulation
            .write(Write::Replace(Replacement {
                removed_paths,
                rows,
                dropped_rows,
                ..Replacement::default()
            }))
            .await;
        let head = simulation.wait_until_settled().await?;
        assert_eq!((get_generation_number(&head), count_entries(&head)), (1, 205));
        assert_eq!(count_live_rows(simulation).await?, 205);
        Ok(())
    });
}
