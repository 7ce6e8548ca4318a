//! The checks of the live load, which `demo` and the benchmarks rely on.

use std::sync::Arc;

use vlake_workload::Dataset;
use vlake_workload::live::{LiveTable, Target};

use crate::support::*;

#[test]
fn row_check_reports_an_acknowledged_row_that_the_table_has_lost() {
    let server = Server::start(&["--small-thresholds"]);
    let addresses = vec![server.url.trim_start_matches("http://").to_owned()];
    let target = Target { addresses, token: None, table: "t".to_owned() };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let dataset = Arc::new(Dataset::generate(1, 32));
    let mut table = runtime.block_on(LiveTable::create(target, dataset)).unwrap();
    runtime.block_on(table.load_rows(0..500, 100)).unwrap();
    server.build_index();
    // The history of `table` does not have this delete.
    server.run_json_command("delete t 123");

    let report = runtime.block_on(table.find_missing_rows(1)).unwrap();
    assert_eq!(report.checked_row_count, 500);
    assert_eq!(report.violations, ["acknowledged id 123 is missing from an exact search"]);
}

#[test]
fn write_check_reports_each_difference_from_the_acknowledged_writes() {
    let server = Server::start(&[]);
    let addresses = vec![server.url.trim_start_matches("http://").to_owned()];
    let target = Target { addresses, token: None, table: "t".to_owned() };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let dataset = Arc::new(Dataset::generate(1, 32));
    let mut table = runtime.block_on(LiveTable::create(target.clone(), dataset.clone())).unwrap();
    runtime.block_on(table.load_rows(0..900, 100)).unwrap();
    let report = runtime.block_on(table.check_writes(200, 100)).unwrap();
    assert_eq!((report.checked_id_count, report.violations.len()), (702, 0));

    // The history lacks these writes, and has a delete that the table lacks.
    let mut history = table.get_history().clone();
    history.record_delete(50, 1);
    server.run_json_command("delete t 101 300 400");
    runtime.block_on(table.load_rows(899..900, 1)).unwrap();
    let other_dataset = Arc::new(Dataset::generate(2, 32));
    let mut other_table = LiveTable::open(target.clone(), other_dataset, history.clone()).unwrap();
    runtime.block_on(other_table.load_rows(399..401, 2)).unwrap();
    let table = LiveTable::open(target, dataset, history).unwrap();
    let expected = [
        "duplicate row (2 times): id 399",
        "lost delete (1 times): id 50",
        "lost row (2 times): id 101",
        "wrong row count (1 times): 903, expected 900",
        "wrong vector (1 times): id 400",
    ];
    assert_eq!(runtime.block_on(table.check_writes(200, 100)).unwrap().violations, expected);
}
