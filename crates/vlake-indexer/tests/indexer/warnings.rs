//! What a build tells the operator.

use std::io::{Read, Seek};
use std::sync::Arc;

use tracing::subscriber::NoSubscriber;
use tracing::{Dispatch, Level};
use vlake_indexer::IndexerOptions;

use crate::harness::{Harness, create_manual_options};

#[tokio::test(start_paused = true)]
async fn build_warns_if_the_cell_map_does_not_fit_its_memory() {
    // With only one subscriber, a thread of another test could disable the event for all threads.
    let _other_subscriber = Dispatch::new(NoSubscriber::new());
    for (memory_bytes, is_omitted) in [(1 << 30, false), (512 << 10, true)] {
        let mut log_file = Arc::new(tempfile::tempfile().unwrap());
        let subscriber = tracing_subscriber::fmt().with_max_level(Level::WARN);
        let _guard =
            tracing::subscriber::set_default(subscriber.with_writer(log_file.clone()).finish());
        let mut harness = Harness::new(8).await;
        harness.append(2000).await;
        let mut options = IndexerOptions { memory_bytes, ..create_manual_options() };
        options.build.index.cluster_row_count = 4;
        options.build.index.cell_row_count = 4;
        let _node = harness.start_node(options).await;
        harness.wait_for_generation(1).await;
        assert_eq!(harness.get_generation().cell_map.is_none(), is_omitted);
        let mut log = String::new();
        log_file.rewind().unwrap();
        log_file.read_to_string(&mut log).unwrap();
        assert_eq!(log.contains("the build omits the cell map"), is_omitted, "{log}");
    }
}
