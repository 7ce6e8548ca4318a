//! A standalone node whose wall clock is behind the store's.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::sleep;
use vlake_cluster::Role;
use vlake_core::{Compute, Environment, Host};
use vlake_node::NodeOptions;

use crate::support::*;

struct SlowClockHost;

impl Host for SlowClockHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        Environment::for_test(0).spawn(task);
    }

    fn get_unix_time(&self) -> Duration {
        Duration::from_secs(1_700_000_000)
    }
}

#[tokio::test(start_paused = true)]
async fn standalone_node_with_a_slow_clock_indexes_only_after_the_heartbeats_end() {
    let (store, wait_time) = (TestStore::new(), Duration::from_secs(120));
    let member = store.create_handle().start_node(&[Role::Ingest], 2).await;
    member.create_table(TABLE).await;
    member.append_rows(0..300).await;
    member.node.request_rebuild(TABLE, None).await.unwrap();
    let options = create_options("standalone:1", &[Role::Ingest, Role::Index]);
    let options = NodeOptions { is_standalone: true, ..options };
    let environment = Environment::new(Arc::new(SlowClockHost), 3, Compute::inline());
    let standalone = store.start_node_in_environment(options, environment).await;
    sleep(wait_time).await;
    assert_eq!(standalone.get_status().await.generation, None);
    member.store.0.set_outage(true);
    sleep(wait_time).await;
    assert!(standalone.get_status().await.generation.is_some());
}
