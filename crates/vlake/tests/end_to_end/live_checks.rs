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
