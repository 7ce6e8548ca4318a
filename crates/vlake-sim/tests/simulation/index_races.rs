//! Deltas, merges, folds and rebuilds against writes, GC and each other.

use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use vlake_catalog::{CatalogOptions, Operation, Snapshot};
use vlake_sim::{Config, CrashMode, Machine, Simulation, StoreCondition, TABLE, Write};
use vlake_storage::{LatencyProfile, Request};

use crate::support::*;

const ABANDONMENTS: &str = "vlake_indexer_commits_total/abandon_build";

/// Leaves machine 2 as the only indexer.
fn remove_second_indexer(config: &mut Config) {
    config.roles.pop();
}

/// A stale commit then reaches the rule under test, and the trap can read it.
fn disable_fence_and_side_objects(config: &mut Config) {
    config.options.catalog.staging_grace = 30 * SECOND;
    config.options.catalog.max_inline_size_bytes = usize::MAX;
    // A client that waits for the paused node must not outlast that node's commit timeout.
    config.client_timeout = 3 * SECOND;
}

/// Makes machine 2 the only indexer, and makes it commit directly.
async fn isolate_first_indexer(simulation: &Simulation) {
    simulation.get_machine(3).crash();
    simulation.isolate_machine(2);
    sleep(2 * SECOND).await;
}

#[test]
fn indexer_that_pauses_across_the_fence_and_a_gc_round_is_fenced() {
    run_scenario(remove_second_indexer, async |simulation| {
        let trap = pause_after_request(simulation, match_put("/staged/", ".delta"));
        append_rows(simulation, 200..210).await;
        let (indexer, path) = trap.wait_for_hit().await?;
        sleep(SECOND).await;
        collect_object(simulation, &simulation.get_machine(0), &path).await?;
        indexer.resume();
        simulation.wait_for_log(&format!("{path} was staged under a snapshot below fence")).await
    });
}

#[test]
fn generation_is_published_although_its_calibration_gets_no_answer() {
    for is_paused in [true, false] {
        run_scenario(remove_second_indexer, async |simulation| {
            let reads_ground_truth = |machine: &Machine, request: Request<'_>| {
                machine.index < 2 && request.path.ends_with(".ground-truth")
            };
            let (trap, _hold) = hold_request(simulation, reads_ground_truth);
            simulation.request_rebuild().await;
            let (calibrator, _) = trap.wait_for_hit().await?;
            let other = simulation.get_machine(1 - calibrator.index);
            calibrator.pause();
            match is_paused {
                true => other.pause(),
                false => other.set_store_condition(StoreCondition::Unreachable),
            }
            let previous_effort =
                simulation.read_head().await?.get_generation().unwrap().search_effort;
            let head = wait_for_generation(simulation, 2).await?;
            let generation = head.get_generation().unwrap();
            assert_eq!(
                (generation.search_effort, &generation.calibration.recall),
                (previous_effort, &None)
            );
            Ok(())
        });
    }
}

#[test]
fn builder_that_pauses_across_the_fence_and_a_gc_round_still_publishes() {
    run_scenario(remove_second_indexer, async |simulation| {
        let trap = pause_after_request(simulation, match_put("/builds/", ".base"));
        simulation.request_rebuild().await;
        let (builder, path) = trap.wait_for_hit().await?;
        let build_id = simulation.read_head().await?.get_build().unwrap().id;
        let machine = simulation.get_machine(0);
        while simulation.read_head().await?.get_fence() <= build_id + 1 {
            machine.write_once(Write::Delete(Vec::new())).await?;
            machine.collect_garbage().await?;
            sleep(SECOND).await;
        }
        builder.resume();
        let head = wait_for_generation(simulation, 2).await?;
        assert!(head.get_generation().unwrap().bases.iter().any(|base| *base.object.path == path));
        Ok(())
    });
}

#[test]
fn rows_deleted_during_a_rebuild_stay_deleted_although_the_old_generation_folded_them() {
    run_scenario(remove_second_indexer, async |simulation| {
        // The catch-up comes after every base run of the new generation is written.
        let (trap, hold) = hold_request(simulation, match_put("/builds/", ".delta"));
        simulation.request_rebuild().await;
        simulation.wait_for_head("the build has begun", |head| head.get_build().is_some()).await?;
        append_rows(simulation, 200..202).await;
        trap.wait_for_hit().await?;

        delete_rows(simulation, 0..50).await;
        delete_rows(simulation, 200..201).await;
        let upserted = simulation.write(Write::Upsert(simulation.generate_rows(60..100))).await.0;
        let is_folded = |head: &Snapshot| {
            head.get_generation()
                .unwrap()
                .bases
                .iter()
                .all(|base| base.applied_snapshot >= upserted)
        };
        let head = simulation.wait_for_head("the old generation is folded", is_folded).await?;
        assert!(head.get_build().is_some() && get_generation_number(&head) == 1);
        drop(hold);
        wait_for_generation(simulation, 2).await?;
        simulation.search_every_machine().await
    });
}

#[test]
fn row_deleted_in_an_uncovered_file_stays_deleted_after_a_fold_and_a_rebuild() {
    run_scenario(remove_second_indexer, async |simulation| {
        append_rows(simulation, 200..202).await;
        wait_until_covered(simulation).await?;
        let (trap, hold) = hold_request(simulation, match_put("/staged/", ".delta"));
        append_rows(simulation, 202..220).await;
        trap.wait_for_hit().await?;
        let deleted = delete_rows(simulation, 190..210).await;

        let is_folded = |head: &Snapshot| {
            head.get_generation().unwrap().bases.iter().all(|base| base.applied_snapshot >= deleted)
        };
        let head = simulation.wait_for_head("the fold has ended", is_folded).await?;
        assert_eq!(head.get_uncovered_row_count(), 18);
        simulation.search_every_machine().await?;
        simulation.request_rebuild().await;
        wait_for_generation(simulation, 2).await?;
        drop(hold);
        simulation.search_every_machine().await
    });
}

#[test]
fn builder_that_wakes_after_it_was_abandoned_and_replaced_cannot_publish() {
    run_scenario(disable_fence_and_side_objects, async |simulation| {
        isolate_first_indexer(simulation).await;
        let trap = simulation.set_pause_trap(match_commit("/builds/"));
        simulation.request_rebuild().await;
        let (builder, _) = trap.wait_for_hit().await?;

        let table =
            simulation.get_machine(0).get_node().unwrap().get_catalog().open_table(TABLE).await?;
        let head = table.get_fresh_head().await?;
        let build_id = head.get_build().unwrap().id;
        table.commit(&head, Operation::AbandonBuild { build_id }).await?;
        append_rows(simulation, 200..210).await;

        // The old publication arrives while its replacement is registered.
        let (trap, hold) = hold_request(simulation, match_put("/builds/", ".model"));
        simulation.get_machine(3).start();
        trap.wait_for_hit().await?;
        let retry_count = simulation.get_counter("vlake_catalog_commit_retries_total");
        builder.resume();
        sleep(SECOND).await;
        assert!(simulation.get_counter("vlake_catalog_commit_retries_total") > retry_count);
        drop(hold);
        let head = wait_for_generation(simulation, 2).await?;
        assert!(
            !head.get_generation().unwrap().model.path.contains(&format!("/builds/{build_id}/"))
        );
        Ok(())
    });
}

#[test]
fn task_marker_that_a_later_step_depends_on_survives_a_power_failure() {
    run_scenario(
        |_| {},
        async |simulation| {
            let crash =
                simulation.set_crash_trap(match_put("/tasks/model/", ".done"), CrashMode::Unsynced);
            let next_step = simulation.set_trap(match_put("/tasks/assign/", ".done"), |_, _| None);
            simulation.request_rebuild().await;
            let (_, marker_path) = crash.wait_for_hit().await?;
            next_step.wait_for_hit().await?;
            assert!(!simulation.fail_power().contains(&marker_path));
            Ok(())
        },
    );
}

#[test]
fn second_of_two_indexers_that_publish_one_interval_is_rejected() {
    run_scenario(disable_fence_and_side_objects, async |simulation| {
        simulation.isolate_machine(2);
        sleep(2 * SECOND).await;
        let is_delta = match_put("/staged/", ".delta");
        let [(first_trap, first_hold), (second_trap, second_hold)] = [2, 3].map(|index| {
            hold_request(simulation, move |machine, request| {
                machine.index == index && is_delta(machine, request)
            })
        });
        append_rows(simulation, 200..205).await;
        futures::try_join!(first_trap.wait_for_hit(), second_trap.wait_for_hit())?;
        drop((first_hold, second_hold));
        simulation.wait_for_log("is not a prefix of the uncovered files").await?;
        simulation.search_every_machine().await
    });
}

#[test]
fn delta_of_the_old_generation_is_rejected_after_the_swap() {
    run_scenario(disable_fence_and_side_objects, async |simulation| {
        isolate_first_indexer(simulation).await;
        let trap = simulation.set_pause_trap(match_commit(".delta"));
        append_rows(simulation, 200..205).await;
        let (indexer, _) = trap.wait_for_hit().await?;
        simulation.request_rebuild().await;
        simulation.get_machine(3).start();
        wait_for_generation(simulation, 2).await?;
        indexer.resume();
        simulation.wait_for_log("generation 1 is not current").await
    });
}

#[test]
fn merge_whose_inputs_a_fold_has_taken_is_rejected() {
    let configure = |config: &mut Config| {
        remove_second_indexer(config);
        disable_fence_and_side_objects(config);
        config.options.indexer.max_delta_count = 1;
    };
    run_scenario(configure, async |simulation| {
        // Two deltas, and then their merge.
        let (is_delta, mut ordinals) = (match_put("/staged/", ".delta"), 1..);
        let is_merge = move |machine: &_, request: Request<'_>| {
            is_delta(machine, request) && ordinals.next() == Some(3)
        };
        let (trap, hold) = hold_request(simulation, is_merge);
        for ids in [200..202, 202..204] {
            append_rows(simulation, ids).await;
            wait_until_covered(simulation).await?;
        }
        trap.wait_for_hit().await?;
        delete_rows(simulation, 170..201).await;
        simulation.wait_until_settled().await?;
        drop(hold);
        simulation.wait_for_log("are not the deltas of file_ids").await
    });
}

#[test]
fn deletes_of_one_file_that_several_shards_fold_all_apply_to_exact_search() {
    run_scenario(
        |_| {},
        async |simulation| {
            let (is_deletion, mut ordinals) = (match_put("/staged/", ".deletions"), 1..);
            let second_shard = simulation.set_trap(
                move |machine, request| is_deletion(machine, request) && ordinals.next() == Some(2),
                |_, _| None,
            );
            delete_rows(simulation, 0..100).await;
            second_shard.wait_for_hit().await?;
            let head = simulation.wait_until_settled().await?;
            assert_eq!(head.get_deletion_vectors(0..1).await?[&0].len(), 100);
            simulation.search_every_machine().await
        },
    );
}

#[test]
fn builder_with_ten_times_the_latency_publishes_under_constant_ingest_and_gc() {
    let configure = |config: &mut Config| {
        config.latency = LatencyProfile::S3;
        // A node needs a retention that is longer than its own time to load a snapshot.
        config.table.retention_seconds = 10;
        config.options.catalog =
            CatalogOptions { staging_grace: 10 * SECOND, ..CatalogOptions::default() };
    };
    run_scenario_with_seeds(0..8, configure, async |simulation| {
        for index in [2, 3] {
            simulation.get_machine(index).set_store_condition(StoreCondition::Slow(10));
        }
        let stop = CancellationToken::new();
        let collect_garbage = async {
            while !stop.is_cancelled() {
                simulation.get_machine(0).collect_garbage().await.ok();
            }
        };
        let ingest = async {
            for id in (1000..).step_by(2).take_while(|_| !stop.is_cancelled()) {
                let rows = simulation.generate_rows([id, id % 200]);
                simulation.get_machine(1).write_once(Write::Upsert(rows)).await.unwrap();
            }
        };
        let rebuild = async {
            let _stop = stop.clone().drop_guard();
            simulation.request_rebuild().await;
            let begun = simulation
                .wait_for_head("the build has begun", |head| head.get_build().is_some())
                .await?;
            let published = wait_for_generation(simulation, 2).await?;
            assert!(published.get_next_file_id() > begun.get_next_file_id() + 20);
            assert!(published.get_fence().min(published.get_oldest_snapshot()) > begun.get_id());
            assert_eq!(simulation.get_counter(ABANDONMENTS), 0);
            Ok(())
        };
        futures::join!(collect_garbage, ingest, rebuild).2
    });
}
