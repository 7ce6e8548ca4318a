//! Queries against commits, generation swaps, expiry and deletes.

use tokio::time::sleep;
use vlake_cluster::Role;
use vlake_core::{ErrorKind, Result, SnapshotId};
use vlake_sim::{Config, Machine, Query, Simulation, TABLE, Write};
use vlake_storage::{Request, RequestKind};

use crate::support::*;

const PEER_SCANS: &str = "vlake_query_peer_scans_total";

/// Machine 1 owns every shard. Machine 0 commits, and coordinates without shards of its own.
fn separate_owner_from_coordinator(config: &mut Config) {
    config.roles = vec![vec![Role::Ingest], vec![Role::Query], vec![Role::Index]];
    config.table.retention_seconds = 30;
    config.options.catalog.poll_interval = 30 * SECOND;
}

async fn get_cached_snapshot(machine: &Machine) -> SnapshotId {
    let table = machine.get_node().unwrap().get_catalog().open_table(TABLE).await.unwrap();
    table.get_cached_head().unwrap().get_id()
}

#[test]
fn owner_that_is_behind_the_coordinator_catches_up_before_it_answers() {
    run_scenario(separate_owner_from_coordinator, async |simulation| {
        let (committer, owner, coordinator) =
            (simulation.get_machine(0), simulation.get_machine(1), simulation.get_machine(2));
        simulation.search_every_machine().await?;
        simulation.cut_link(committer.index, owner.index);
        let deleted = committer.write_once(Write::Delete(vec![1, 2, 3])).await?;
        assert!(get_cached_snapshot(&owner).await < deleted);
        let scan_count = simulation.get_counter(PEER_SCANS);
        coordinator.search(Query::default()).await?;
        assert!(simulation.get_counter(PEER_SCANS) > scan_count);
        assert!(get_cached_snapshot(&owner).await >= deleted);
        Ok(())
    });
}

#[test]
fn owner_that_is_on_a_newer_generation_answers_for_the_requested_snapshot() {
    run_scenario(separate_owner_from_coordinator, async |simulation| {
        let old_snapshot = simulation.read_head().await?.get_id();
        delete_rows(simulation, 0..100).await;
        append_rows(simulation, 200..300).await;
        simulation.request_rebuild().await;
        wait_for_generation(simulation, 2).await?;
        assert_eq!(simulation.get_machine(1).search(Query::default()).await?.generation, Some(2));

        let scan_count = simulation.get_counter(PEER_SCANS);
        let pinned = Query { snapshot: Some(old_snapshot), ..Query::default() };
        assert_eq!(simulation.get_machine(0).search(pinned).await?.generation, Some(1));
        assert!(simulation.get_counter(PEER_SCANS) > scan_count);
        Ok(())
    });
}

#[test]
fn node_that_paused_for_longer_than_the_retention_answers_on_a_fresh_snapshot() {
    run_scenario(
        |_| {},
        async |simulation| {
            let (paused, other) = (simulation.get_machine(1), simulation.get_machine(0));
            let stale_snapshot = paused.search(Query::default()).await?.snapshot;
            let model_path =
                simulation.read_head().await?.get_generation().unwrap().model.path.clone();
            simulation.isolate_machine(paused.index);
            paused.pause();
            delete_rows(simulation, 0..100).await;
            simulation.request_rebuild().await;
            collect_object(simulation, &other, &model_path).await?;
            assert!(
                get_cached_snapshot(&paused).await
                    < simulation.read_head().await?.get_oldest_snapshot()
            );

            paused.resume();
            let pinned = Query { snapshot: Some(stale_snapshot), ..Query::default() };
            let (newest, expired) =
                futures::join!(paused.search(Query::default()), paused.search(pinned));
            assert_eq!(newest?.generation, Some(2));
            assert_eq!(expired.unwrap_err().kind(), ErrorKind::SnapshotExpired);
            Ok(())
        },
    );
}

/// Searches on a cold node, whose first read of a base run waits until GC has deleted that run.
async fn search_while_snapshot_expires(
    simulation: &Simulation,
    query: Query,
) -> anyhow::Result<Result<Option<u64>>> {
    let coordinator = simulation.get_machine(0);
    simulation.cut_link(coordinator.index, 1);
    sleep(2 * SECOND).await;
    let (trap, hold) = hold_request(simulation, |machine, Request { kind, path, .. }| {
        machine.index == 0 && kind == RequestKind::Get && path.ends_with(".base")
    });
    let expire = async {
        let (_, path) = trap.wait_for_hit().await?;
        coordinator.record_disturbance(10 * SECOND);
        simulation.request_rebuild().await;
        collect_object(simulation, &simulation.get_machine(2), &path).await.map(|()| drop(hold))
    };
    let (response, expiry) = futures::join!(coordinator.search(query), expire);
    expiry.map(|()| response.map(|response| response.generation))
}

fn shorten_retention(config: &mut Config) {
    separate_owner_from_coordinator(config);
    config.table.retention_seconds = 1;
    // The search must outlast a rebuild and the collection of its run.
    config.options.query.call_timeout = config.client_timeout;
    // The held read must be the search's: it does not wait for those of the recall monitor.
    config.options.query.monitor_cpu_share = 0.0;
}

#[test]
fn pinned_query_whose_snapshot_expires_under_it_is_refused() {
    run_scenario(shorten_retention, async |simulation| {
        let snapshot = Some(append_rows(simulation, 200..201).await);
        let outcome =
            search_while_snapshot_expires(simulation, Query { snapshot, ..Query::default() })
                .await?;
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::SnapshotExpired);
        Ok(())
    });
}

#[test]
fn query_whose_snapshot_expires_under_it_starts_again_on_the_newest() {
    run_scenario(shorten_retention, async |simulation| {
        assert_eq!(search_while_snapshot_expires(simulation, Query::default()).await??, Some(2));
        Ok(())
    });
}

#[test]
fn wrong_clocks_neither_shorten_nor_extend_the_retention() {
    for offset_seconds in [86_400, -86_400] {
        run_scenario(
            |config| config.table.retention_seconds = 20,
            async |simulation| {
                let reader = simulation.get_machine(0);
                let snapshot = Some(append_rows(simulation, 200..201).await);
                (1..4).for_each(|index| {
                    simulation.get_machine(index).set_clock_offset(offset_seconds)
                });
                simulation.get_machine(1).write_once(Write::Delete(vec![0])).await?;
                let search_after = async |duration| {
                    sleep(duration).await;
                    simulation.get_machine(2).collect_garbage().await?;
                    reader.search(Query { snapshot, ..Query::default() }).await
                };
                search_after(19 * SECOND).await?;
                assert_eq!(
                    search_after(4 * SECOND).await.unwrap_err().kind(),
                    ErrorKind::SnapshotExpired
                );
                Ok(())
            },
        );
    }
}

#[test]
fn search_finds_the_nearest_live_rows_behind_10000_deleted_ones() {
    let configure = |config: &mut Config| {
        let indexer = &mut config.options.indexer;
        *indexer = indexer.clone().with_small_thresholds(12_000, config.table.dimension);
        indexer.first_generation_row_count = 1;
    };
    run_scenario(configure, async |simulation| {
        let mut rows = simulation.generate_rows(200..12_000);
        simulation.write(Write::Append(rows.clone())).await;
        simulation.request_rebuild().await;
        wait_for_generation(simulation, 2).await?;

        // For the query (1, 0, 0, ...), the cosine is the first component of the unit vector.
        let compute_cosine =
            |vector: &[f32]| vector[0] / vector.iter().map(|x| x * x).sum::<f32>().sqrt();
        rows.sort_by(|a, b| compute_cosine(&b.vector).total_cmp(&compute_cosine(&a.vector)));
        let ids = LOADED_IDS.chain(rows[..10_000].iter().map(|row| row.id));
        let (trap, hold) = hold_request(simulation, match_put("/staged/", ".base"));
        simulation.write(Write::Delete(ids.collect())).await;
        trap.wait_for_hit().await?;

        let search_deleted_region = async || {
            for _ in 0..20 {
                let mut vector: Vec<f32> =
                    simulation.generate_vector().iter().map(|x| x / 100.0).collect();
                vector[0] = 1.0;
                simulation
                    .choose_machine()
                    .search(Query { vector: Some(vector), k: 10, ..Query::default() })
                    .await?;
            }
            anyhow::Ok(simulation.read_head().await?.get_tombstone_count())
        };
        assert_eq!(search_deleted_region().await?, 10_200);
        drop(hold);
        simulation.wait_until_settled().await?;
        assert_eq!(search_deleted_region().await?, 0);
        Ok(())
    });
}

#[test]
fn table_whose_rows_were_all_deleted_finds_the_rows_appended_later() {
    run_scenario(
        |_| {},
        async |simulation| {
            delete_rows(simulation, LOADED_IDS).await;
            simulation.search_every_machine().await?;
            let head = simulation.wait_until_settled().await?;
            assert!(head.get_generation().unwrap().bases.iter().all(|base| base.row_count == 0));
            simulation.request_rebuild().await;
            wait_for_generation(simulation, 2).await?;
            assert_eq!(simulation.choose_machine().search(Query::default()).await?.results, []);

            append_rows(simulation, 100..250).await;
            assert_eq!(
                simulation.choose_machine().search(Query::default()).await?.results.len(),
                150
            );
            Ok(())
        },
    );
}
