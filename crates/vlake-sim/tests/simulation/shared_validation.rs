//! A registration whose files the other ingest nodes help to validate.

use anyhow::Result;
use tokio::time::Instant;
use vlake_api::CreateTableRequest;
use vlake_core::{ErrorKind, IdType};
use vlake_sim::{Machine, Simulation, StoreCondition, encode_parquet};
use vlake_storage::{Request, Store};

use crate::support::*;

/// The model has only the simulator's own table.
const OTHER_TABLE: &str = "import";
const FILE_COUNT: i64 = 8;

/// Creates the table on machine 0, and returns the paths of files with 3 rows each.
async fn prepare_files(simulation: &Simulation) -> Result<Vec<String>> {
    let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
    let request = CreateTableRequest::new(OTHER_TABLE, simulation.get_config().table.dimension);
    node.create_table(request, None).await?;
    let mut paths = Vec::new();
    for index in 0..FILE_COUNT {
        let (path, rows) =
            (format!("raw/{index}.parquet"), simulation.generate_rows(3 * index..3 * index + 3));
        simulation.get_store().put(&path, encode_parquet(&rows, IdType::Int64)).await?;
        paths.push(path);
    }
    Ok(paths)
}

fn is_read_by_peer(machine: &Machine, request: Request<'_>) -> bool {
    machine.index == 1 && request.path.starts_with("raw/")
}

#[test]
fn registration_ends_in_time_whatever_happens_to_its_peer() {
    let faults: [fn(&Machine); 4] = [
        |_| {},
        Machine::pause,
        Machine::crash,
        |machine| machine.set_store_condition(StoreCondition::Unreachable),
    ];
    for inject_fault in faults {
        run_scenario(
            |_| {},
            async |simulation| {
                let paths = prepare_files(simulation).await?;
                let (trap, hold) = hold_request(simulation, is_read_by_peer);
                let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
                let disturb_peer = async {
                    let (peer, _) = trap.wait_for_hit().await?;
                    inject_fault(&peer);
                    drop(hold);
                    anyhow::Ok(())
                };
                let started_at = Instant::now();
                let (response, hit) =
                    tokio::join!(node.add_files(OTHER_TABLE, paths.clone(), None), disturb_peer);
                hit?;
                assert_eq!(response?.row_count, 3 * FILE_COUNT as u64);
                assert!(started_at.elapsed() < 3 * SECOND, "{:?}", started_at.elapsed());
                let files = node.list_files(OTHER_TABLE, Default::default()).await?.files;
                assert!(files.iter().map(|file| &file.path).eq(&paths));
                assert_eq!(node.verify_table(OTHER_TABLE).await?.problems, [""; 0]);
                simulation.clear_faults();
                Ok(())
            },
        );
    }
}

#[test]
fn invalid_file_on_a_peer_fails_the_whole_registration() {
    run_scenario(
        |_| {},
        async |simulation| {
            let paths = prepare_files(simulation).await?;
            let mut rows = simulation.generate_rows(3..6);
            rows[2].vector[0] = f32::NAN;
            simulation.get_store().put(&paths[1], encode_parquet(&rows, IdType::Int64)).await?;
            let is_invalid_file = |machine: &Machine, request: Request<'_>| {
                is_read_by_peer(machine, request) && request.path == "raw/1.parquet"
            };
            let trap = simulation.set_trap(is_invalid_file, |_, _| None);
            let node = simulation.get_machine(0).get_node().expect("machine 0 runs");
            let error = node.add_files(OTHER_TABLE, paths, None).await.unwrap_err();
            trap.wait_for_hit().await?;
            assert_eq!(error.kind(), ErrorKind::InvalidArgument);
            assert!(
                ["raw/1.parquet", "row 2"].iter().all(|it| error.to_string().contains(it)),
                "{error}"
            );
            assert_eq!(node.get_table_status(OTHER_TABLE).await?.file_count, 0);
            Ok(())
        },
    );
}
