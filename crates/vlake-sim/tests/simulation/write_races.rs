//! Writes against drops, GC and power failures, on whole nodes.

use tokio::time::sleep;
use vlake_core::ErrorKind;
use vlake_sim::{CrashMode, Query, Write};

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
