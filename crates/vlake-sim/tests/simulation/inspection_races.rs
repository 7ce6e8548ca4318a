//! Listings and `verify` against drops and expiry.

use vlake_api::ListFilesRequest;
use vlake_core::ErrorKind;
use vlake_sim::TABLE;
use vlake_storage::{Request, RequestKind};

use crate::support::*;

#[test]
fn verify_of_a_table_that_is_created_again_meanwhile_reports_the_drop() {
    run_scenario(
        |_| {},
        async |simulation| {
            for id in 200..210 {
                append_rows(simulation, id..id + 1).await;
            }
            simulation.wait_until_settled().await?;
            let (trap, hold) = hold_request(simulation, |machine, Request { kind, path, .. }| {
                machine.index == 0 && kind == RequestKind::Get && path.ends_with(".parquet")
            });
            let machine = simulation.get_machine(0);
            let recreate = async {
                trap.wait_for_hit().await?;
                simulation.recreate_table(|| machine.clone()).await;
                drop(hold);
                anyhow::Ok(())
            };
            let (outcome, recreation) = futures::join!(machine.verify_table(), recreate);
            recreation?;
            assert_eq!(outcome.unwrap_err().kind(), ErrorKind::TableNotFound);
            Ok(())
        },
    );
}

#[test]
fn listing_of_the_newest_snapshot_that_expires_under_it_can_be_retried() {
    run_scenario(
        |_| {},
        async |simulation| {
            delete_rows(simulation, 0..50).await;
            simulation.wait_until_settled().await?;
            let (trap, hold) = hold_request(simulation, |machine, Request { path, .. }| {
                machine.index == 0 && path.ends_with(".deletions")
            });
            let expire = async {
                let (_, path) = trap.wait_for_hit().await?;
                delete_rows(simulation, 50..100).await;
                simulation.request_rebuild().await;
                collect_object(simulation, &simulation.get_machine(2), &path).await?;
                drop(hold);
                anyhow::Ok(())
            };
            let node = simulation.get_machine(0).get_node().unwrap();
            let listing = node.list_files(TABLE, ListFilesRequest::default());
            let (outcome, expiry) = futures::join!(listing, expire);
            expiry?;
            assert_eq!(outcome.unwrap_err().kind(), ErrorKind::Unavailable);
            Ok(())
        },
    );
}
