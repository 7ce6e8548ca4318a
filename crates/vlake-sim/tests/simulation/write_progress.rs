//! Writes that must not be refused for work that is slow, or that nobody has begun.

use std::ops::Range;

use anyhow::{Result, ensure};
use tokio::time::sleep;
use vlake_api::{CreateTableRequest, RowFormat};
use vlake_core::RowId;
use vlake_sim::{Config, Simulation, Write, simulate};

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
fn slow_rebuild_of_an_outgrown_model_refuses_no_append() {
    let configure = |config: &mut Config| {
        limit_scan_budget(config);
        config.options.indexer.rebuild_growth_factor = 2.0;
        config.options.indexer.max_rebuild_row_rate = Some(20.0);
    };
    run_scenario(configure, async |simulation| {
        let (_trap, _hold) = hold_request(simulation, match_put("/builds/", ".model"));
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
            let status = node.get_table_status("small-0").await?;
            ensure!(status.tombstone_count == 0, "the limit was not approached");
            Ok(())
        });
    }
}
