//! A search of the cached head, against each kind of commit that its freshness probe then finds.

use anyhow::Result;
use tokio::time::sleep;
use vlake_api::SearchResponse;
use vlake_catalog::Snapshot;
use vlake_core::RowId;
use vlake_sim::{Config, Query, Replacement, Row, Simulation, TABLE, Write};

use crate::support::*;

/// The result of one race.
struct Outcome {
    /// Whether the answer was computed before the change.
    is_kept: bool,
    ids: Vec<i64>,
}

/// An isolated machine learns of a commit only by the probe of a search. Tombstones stay for 20 s.
fn disable_polling(config: &mut Config) {
    config.options.catalog.poll_interval = 600 * SECOND;
    config.options.query.monitor_cpu_share = 0.0;
    config.options.indexer.max_tombstone_age = 20 * SECOND;
    config.table.retention_seconds = 40;
}

fn list_ids(response: &SearchResponse) -> Vec<i64> {
    let get_id = |id: &RowId| match id {
        RowId::Int64(id) => *id,
        RowId::String(id) => panic!("id {id:?} is not an integer"),
    };
    response.results.iter().map(|result| get_id(&result.id)).collect()
}

/// Searches `vector` on machine 0, whose cached head lacks the commits of `change`. That gets the ids of the earlier results.
async fn race_search(
    simulation: &Simulation,
    vector: &[f32],
    change: impl AsyncFnOnce(&[i64]) -> Result<()>,
) -> Result<Outcome> {
    let (machine, query) = (
        simulation.get_machine(0),
        Query { vector: Some(vector.to_vec()), k: 5, ..Query::default() },
    );
    simulation.isolate_machine(0);
    sleep(2 * SECOND).await;
    let earlier = machine.search(query.clone()).await?;
    // Its background tasks would refresh the head.
    machine.pause();
    change(&list_ids(&earlier)).await?;
    machine.resume();
    let response = machine.search(query.clone()).await?;
    assert!(response.snapshot > earlier.snapshot);
    let exact =
        machine.search(Query { snapshot: Some(response.snapshot), exact: true, ..query }).await?;
    assert_eq!(list_ids(&response)[0], list_ids(&exact)[0]);
    simulation.clear_faults();
    Ok(Outcome {
        is_kept: response.stats.searched_snapshot == Some(earlier.snapshot),
        ids: list_ids(&response),
    })
}

async fn commit_write(simulation: &Simulation, write: Write) -> Result<()> {
    simulation.get_machine(1).write_once(write).await?;
    Ok(())
}

fn find_other_id(result_ids: &[i64]) -> i64 {
    LOADED_IDS.rev().find(|id| !result_ids.contains(id)).expect("the table has more rows")
}

#[test]
fn answer_is_kept_across_a_delete_unless_it_has_the_deleted_row() {
    run_scenario(disable_polling, async |simulation| {
        let vector = simulation.generate_vector();
        let delete_other_row = async |ids: &[i64]| {
            commit_write(simulation, Write::Delete(vec![find_other_id(ids)])).await
        };
        let kept = race_search(simulation, &vector, delete_other_row).await?;
        assert!(kept.is_kept);
        let delete_result =
            async |ids: &[i64]| commit_write(simulation, Write::Delete(vec![ids[4]])).await;
        let repeated = race_search(simulation, &vector, delete_result).await?;
        assert!(!repeated.is_kept && !repeated.ids.contains(&kept.ids[4]));
        Ok(())
    });
}

#[test]
fn kept_answer_has_the_upserted_row_and_never_the_one_that_it_replaces() {
    run_scenario(disable_polling, async |simulation| {
        let vector = simulation.generate_vector();
        let _hold = hold_request(simulation, match_put("/staged/", ".delta"));
        let mut moved_id = 0;
        let move_other_row_to_query = async |ids: &[i64]| {
            moved_id = find_other_id(ids);
            commit_write(
                simulation,
                Write::Upsert(vec![Row { id: moved_id, vector: vector.clone() }]),
            )
            .await
        };
        let kept = race_search(simulation, &vector, move_other_row_to_query).await?;
        assert!(kept.is_kept && kept.ids[0] == moved_id);
        let opposite_row =
            Row { id: moved_id, vector: vector.iter().map(|value| -value).collect() };
        let move_result =
            async |_: &[i64]| commit_write(simulation, Write::Upsert(vec![opposite_row])).await;
        let repeated = race_search(simulation, &vector, move_result).await?;
        assert!(!repeated.is_kept && !repeated.ids.contains(&moved_id));
        Ok(())
    });
}

#[test]
fn answer_is_kept_across_a_delta_unless_that_covers_a_file_which_the_search_lacked() {
    run_scenario(disable_polling, async |simulation| {
        let vector = simulation.generate_vector();
        let (trap, hold) = hold_request(simulation, match_put("/staged/", ".delta"));
        commit_write(simulation, Write::Append(vec![Row { id: 1000, vector: vector.clone() }]))
            .await?;
        trap.wait_for_hit().await?;
        let publish_delta = async |_: &[i64]| {
            drop(hold);
            wait_until_covered(simulation).await.map(drop)
        };
        let kept = race_search(simulation, &vector, publish_delta).await?;
        assert!(kept.is_kept && kept.ids[0] == 1000);

        let vector = simulation.generate_vector();
        let append_and_cover = async |_: &[i64]| {
            commit_write(simulation, Write::Append(vec![Row { id: 1001, vector: vector.clone() }]))
                .await?;
            wait_until_covered(simulation).await.map(drop)
        };
        let repeated = race_search(simulation, &vector, append_and_cover).await?;
        assert!(!repeated.is_kept && repeated.ids[0] == 1001);
        Ok(())
    });
}

#[test]
fn answer_is_kept_across_a_replacement_unless_it_has_a_row_that_leaves_or_moves() {
    for (is_near, is_compaction) in [(false, false), (false, true), (true, false), (true, true)] {
        run_scenario(disable_polling, async |simulation| {
            let rows = simulation.generate_rows(1000..1002);
            simulation.write(Write::Register(rows.clone())).await;
            simulation.wait_until_settled().await?;
            let path = simulation.list_registered_files().into_keys().next().unwrap();
            let replacement = match is_compaction {
                true => Replacement {
                    removed_paths: vec![path],
                    rows: rows.clone(),
                    ..Replacement::default()
                },
                false => {
                    let new_rows = simulation.generate_rows([1002]);
                    Replacement {
                        rows: new_rows.clone(),
                        new_rows,
                        other_position: Some((path, 0)),
                        dropped_rows: rows[..1].to_vec(),
                        ..Replacement::default()
                    }
                }
            };
            let compute_far_value = |(left, right): (&f32, &f32)| -left - right;
            let far_vector =
                rows[0].vector.iter().zip(&rows[1].vector).map(compute_far_value).collect();
            let vector = if is_near { rows[0].vector.clone() } else { far_vector };
            let _hold = hold_request(simulation, match_put("/staged/", ".delta"));
            let replace =
                async |_: &[i64]| commit_write(simulation, Write::Replace(replacement)).await;
            let outcome = race_search(simulation, &vector, replace).await?;
            assert_eq!(
                (outcome.is_kept, outcome.ids.contains(&1000)),
                (!is_near, is_near && is_compaction)
            );
            Ok(())
        });
    }
}

#[test]
fn answer_is_kept_across_a_fold_unless_that_retires_a_tombstone_which_the_search_lacked() {
    run_scenario(disable_polling, async |simulation| {
        let vector = simulation.generate_vector();
        let wait_for_fold = async || {
            simulation
                .wait_for_head("the tombstones retire", |head| head.get_tombstone_count() == 0)
                .await
                .map(drop)
        };
        delete_rows(simulation, 0..1).await;
        let kept =
            race_search(simulation, &vector, async |_: &[i64]| wait_for_fold().await).await?;
        assert!(kept.is_kept);
        let delete_and_fold = async |ids: &[i64]| {
            commit_write(simulation, Write::Delete(vec![ids[0]])).await?;
            wait_for_fold().await
        };
        let repeated = race_search(simulation, &vector, delete_and_fold).await?;
        assert!(!repeated.is_kept && !repeated.ids.contains(&kept.ids[0]));
        Ok(())
    });
}

#[test]
fn search_is_repeated_after_a_swap_and_after_a_purge_of_the_file_of_its_results() {
    run_scenario(disable_polling, async |simulation| {
        let (vector, node) =
            (simulation.generate_vector(), simulation.get_machine(1).get_node().unwrap());
        let swap_generation = async |_: &[i64]| {
            node.request_rebuild(TABLE, None).await?;
            wait_for_generation(simulation, 2).await.map(drop)
        };
        let swapped = race_search(simulation, &vector, swap_generation).await?;
        assert!(!swapped.is_kept);
        simulation.write(Write::Delete(vec![find_other_id(&swapped.ids)])).await;
        let purge =
            async |_: &[i64]| Ok(simulation.get_machine(1).purge_table().await.map(drop)?);
        assert!(!race_search(simulation, &vector, purge).await?.is_kept);
        Ok(())
    });
}

#[test]
fn search_is_repeated_when_the_files_of_a_pending_write_become_visible() {
    let limit_backlog = |config: &mut Config| {
        disable_polling(config);
        let indexer = &mut config.options.indexer;
        indexer.max_uncovered_value_count = 16 * config.table.dimension as u64;
        indexer.min_bulk_size_bytes = 0;
        indexer.bulk_stall_timeout = 30 * SECOND;
        config.client_timeout = 60 * SECOND;
    };
    run_scenario(limit_backlog, async |simulation| {
        let rows = simulation.generate_rows(1000..1040);
        let vector = rows[0].vector.clone();
        let (trap, hold) = hold_request(simulation, match_put("/staged/", ".delta"));
        let race = async {
            trap.wait_for_hit().await?;
            assert_eq!(simulation.read_head().await?.get_pending_writes().get_row_count(), 40);
            let publish_delta = async |_: &[i64]| {
                drop(hold);
                let is_visible = |head: &Snapshot| head.get_row_count() == 240;
                simulation.wait_for_head("the rows are visible", is_visible).await.map(drop)
            };
            race_search(simulation, &vector, publish_delta).await
        };
        let (outcome, result) = futures::join!(race, commit_write(simulation, Write::Append(rows)));
        let outcome = result.and(outcome)?;
        assert!(!outcome.is_kept && outcome.ids[0] == 1000);
        Ok(())
    });
}
