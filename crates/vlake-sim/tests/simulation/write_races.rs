//! Writes against drops, GC and power failures, on whole nodes.

use futures::future::join_all;
use tokio::time::sleep;
use vlake_core::ErrorKind;
use vlake_sim::{CrashMode, Query, StoreCondition, Write};
use vlake_storage::LatencyProfile;

use crate::support::*;

#[test]
fn writer_that_pauses_while_its_table_is_dropped_and_created_again_commits_nothing() {
    run_scenario(
        |_| {},
        async |simulation| {
            let trap = pause_after_request(simulation, match_put("/data/", ".parquet"));
            let writer = simulation.get_machine(1);
            let recreate = async {
                trap.wait_for_hit().await?;
                simulation.recreate_table(|| simulation.get_machine(0)).await;
                writer.resume();
                anyhow::Ok(())
            };
            let write = writer.write_once(Write::Append(simulation.generate_rows(200..210)));
            let (outcome, recreation) = futures::join!(write, recreate);
            recreation?;
            assert_eq!(outcome.unwrap_err().kind(), ErrorKind::TableNotFound);
            assert_eq!(writer.search(Query::default()).await?.results, []);
            Ok(())
        },
    );
}

#[test]
fn writer_that_pauses_after_its_probe_finds_its_table_dropped() {
    run_scenario(
        |_| {},
        async |simulation| {
            let (trap, hold) = hold_request(simulation, match_put("/data/", ".parquet"));
            let writer = simulation.get_machine(1);
            let recreate = async {
                trap.wait_for_hit().await?;
                // The write's probe, which selects its table, runs beside the upload.
                sleep(SECOND / 2).await;
                writer.pause();
                drop(hold);
                simulation.recreate_table(|| simulation.get_machine(0)).await;
                writer.resume();
                anyhow::Ok(())
            };
            let write = writer.write_once(Write::Append(simulation.generate_rows(200..210)));
            let (outcome, recreation) = futures::join!(write, recreate);
            recreation?;
            assert_eq!(outcome.unwrap_err().kind(), ErrorKind::TableNotFound);
            assert_eq!(writer.search(Query::default()).await?.results, []);
            Ok(())
        },
    );
}

#[test]
fn writer_whose_staged_file_was_collected_stages_it_again() {
    run_scenario(
        |config| config.options.catalog.staging_grace = 2 * SECOND,
        async |simulation| {
            let trap = pause_after_request(simulation, match_put("/data/", ".parquet"));
            let writer = simulation.get_machine(1);
            let collect = async {
                let (_, path) = trap.wait_for_hit().await?;
                simulation.isolate_machine(writer.index);
                sleep(SECOND / 2).await;
                collect_object(simulation, &simulation.get_machine(0), &path)
                    .await
                    .map(|()| writer.resume())
            };
            let write = writer.write_once(Write::Append(simulation.generate_rows(200..210)));
            let (outcome, collection) = futures::join!(write, collect);
            collection?;
            outcome?;
            assert_eq!(simulation.get_counter("vlake_fenced_writes_total"), 1);
            Ok(())
        },
    );
}

#[test]
fn retry_that_is_acknowledged_from_an_unsynced_entry_survives_a_power_failure() {
    run_scenario(
        |config| config.options.catalog.max_inline_size_bytes = usize::MAX,
        async |simulation| {
            let trap = simulation.set_crash_trap(match_commit(".parquet"), CrashMode::Unsynced);
            let acknowledged = append_rows(simulation, 200..210).await;
            simulation.fail_power();
            let (_, entry_path) = trap.wait_for_hit().await?;
            assert!(entry_path.ends_with(&format!("/{acknowledged}")));
            simulation.clear_faults();
            simulation.search_every_machine().await
        },
    );
}

#[test]
fn appends_and_upserts_that_are_refused_as_overload_never_take_effect() {
    run_scenario(
        |_| {},
        async |simulation| {
            let writer = simulation.get_machine(1);
            writer.set_store_condition(StoreCondition::Slow(100));
            let create_write = |id| match LOADED_IDS.contains(&id) {
                true => Write::Upsert(simulation.generate_rows([id])),
                false => Write::Append(simulation.generate_rows([id])),
            };
            let ids = (1..LOADED_IDS.end).flat_map(|id| [id, id + LOADED_IDS.end]);
            let outcomes = join_all(ids.map(|id| writer.write_once(create_write(id)))).await;
            let errors = outcomes.iter().filter_map(|outcome| outcome.as_ref().err());
            let refusal_count = errors.filter(|it| it.kind() == ErrorKind::Overloaded).count();
            assert!(refusal_count > outcomes.len() / 4, "{refusal_count} refusals");
            simulation.clear_faults();
            simulation.search_every_machine().await
        },
    );
}

/// An open bug: see journal/bugs/commits/writes-miss-deadline-on-lossy-network.md.
#[test]
#[should_panic(expected = "blocked: write")]
fn writes_beside_pending_writes_end_in_time_on_a_lossy_network() {
    let configure = |config: &mut vlake_sim::Config| {
        *config = config.clone().with_small_scan_budget();
        config.latency = LatencyProfile::S3;
    };
    run_scenario_with_seeds(0..20, configure, async |simulation| {
        simulation.set_loss_rate(0.2);
        let run_writer = async |writer_index: i64| {
            for id in (1000 * writer_index..).take(20) {
                append_rows(simulation, id..id + 1).await;
            }
        };
        join_all((1..=8).map(run_writer)).await;
        Ok(())
    });
}
