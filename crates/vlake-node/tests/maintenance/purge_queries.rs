//! A query from before a purge may be the vector of an erased row, so no node stores it afterwards.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use rand::RngExt;
use serde_json::json;
use tokio::sync::watch;
use tokio::time::sleep;
use vlake_api::{CalibrateRequest, PurgePhase, PurgeRequest, RowFormat, SearchRequest};
use vlake_cluster::Role;
use vlake_core::{Compute, Environment, Host};
use vlake_node::NodeOptions;

use crate::purge::wait_for_phase;
use crate::support::*;

/// So many such queries fit in one traffic report, and suffice for a class.
const VECTOR_COUNT: usize = 1000;
const DIMENSION: usize = 64;

/// No task runs while the value is true.
#[derive(Default)]
struct PausableHost(watch::Sender<bool>);

impl Host for PausableHost {
    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let sender = self.0.clone();
        Environment::for_test(0).spawn(async move {
            let mut is_paused = sender.subscribe();
            while is_paused.wait_for(|is_paused| !is_paused).await.is_ok() {
                tokio::select! {
                    biased;
                    _ = is_paused.changed() => {}
                    () = &mut task => return,
                }
            }
        });
    }

    fn get_unix_time(&self) -> Duration {
        Environment::for_test(0).get_unix_time()
    }

    fn get_suspended_duration(&self) -> Duration {
        Duration::ZERO
    }
}

async fn start_indexed_node() -> TestNode {
    let node = TestStore::new().start_node(&Role::ALL, 2).await;
    let request = json!({"name": TABLE, "dimension": DIMENSION, "metric": "l2", "retention_seconds": RETENTION.as_secs()});
    node.node.create_table(serde_json::from_value(request).unwrap(), None).await.unwrap();
    let rows =
        (0..).zip(generate_vectors(4)).map(|(id, vector)| json!({"id": id, "vector": vector}));
    let content = json!({"rows": Vec::from_iter(rows)}).to_string().into();
    node.node.append(TABLE, RowFormat::Json, content, None).await.unwrap();
    node.rebuild_index().await;
    node
}

fn generate_vectors(seed: u64) -> Vec<Vec<f32>> {
    let mut rng = Environment::for_test(seed).create_rng();
    (0..VECTOR_COUNT).map(|_| (0..DIMENSION).map(|_| rng.random()).collect()).collect()
}

async fn purge_index(node: &TestNode) {
    node.node.purge_table(TABLE, PurgeRequest::default()).await.unwrap();
    wait_for_phase(node, PurgePhase::Retention).await;
}

async fn has_stored_queries(node: &TestNode) -> bool {
    !node.store.list_paths(".class-samples").await.is_empty()
}

#[tokio::test(start_paused = true)]
async fn resumed_node_stores_its_sampled_queries_unless_a_purge_has_begun() {
    for is_purged in [false, true] {
        let (node, host) = (start_indexed_node().await, Arc::new(PausableHost::default()));
        let mut options =
            NodeOptions { is_standalone: true, ..create_options("node-3:1", &[Role::Query]) };
        options.query.slow_search_cpu_time = Duration::ZERO;
        let environment = Environment::new(host.clone(), 3, Compute::inline());
        let reader = node.store.start_node_in_environment(options, environment).await;
        reader.node.wait_until_ready().await;
        for query in generate_vectors(5) {
            reader.node.search(TABLE, SearchRequest::new(query, 10)).await.unwrap();
        }
        host.0.send_replace(true);
        assert!(!has_stored_queries(&node).await);
        if is_purged {
            purge_index(&node).await;
        }
        host.0.send_replace(false);
        sleep(RETENTION / 2).await;
        assert_eq!(has_stored_queries(&node).await, !is_purged);
        reader.node.stop().await;
        node.node.stop().await;
    }
}

#[tokio::test(start_paused = true)]
async fn calibration_that_began_before_a_purge_stores_no_query() {
    let node = start_indexed_node().await;
    let table = node.node.get_catalog().open_table(TABLE).await.unwrap();
    let earlier_head = table.get_fresh_head().await.unwrap();
    purge_index(&node).await;
    for (head, is_stored) in [(earlier_head, false), (table.get_fresh_head().await.unwrap(), true)]
    {
        let vectors = generate_vectors(5).into_iter().map(Into::into).collect();
        let request = CalibrateRequest { vectors, k: 10, filter: None };
        let result = node.node.get_query_engine().learn_queries(&head, request).await;
        assert_eq!((result.is_ok(), has_stored_queries(&node).await), (is_stored, is_stored));
    }
}

/// An open bug: see journal/bugs/purge/paused-node-keeps-cache-after-purge.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the paused node still caches rows")]
async fn purge_is_done_only_when_a_paused_node_caches_nothing() {
    let (node, host) = (start_indexed_node().await, Arc::new(PausableHost::default()));
    let environment = Environment::new(host.clone(), 3, Compute::inline());
    let options = create_options("node-3:1", &[Role::Query]);
    let options = NodeOptions { is_standalone: true, ..options };
    let reader = node.store.start_node_in_environment(options, environment).await.node;
    reader.search(TABLE, SearchRequest::new(vec![0.5; DIMENSION], 1)).await.unwrap();
    host.0.send_replace(true);
    node.delete_rows(7..8).await;
    purge_index(&node).await;
    wait_for_phase(&node, PurgePhase::Done).await;
    let usage = reader.get_query_engine().get_memory_usage();
    assert!(usage == Default::default(), "the paused node still caches rows");
}
