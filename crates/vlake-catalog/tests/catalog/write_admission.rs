//! Admission by the committer, on a store whose requests all wait in the queue of one link.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_catalog::{CatalogOptions, Operation};
use vlake_cluster::{Partition, Role};
use vlake_core::{Deadline, ErrorKind, Result};
use vlake_storage::Fault;

use crate::harness::*;

const LINK_BYTES_PER_SECOND: f64 = 60e6;
const LOAD_DURATION: Duration = Duration::from_secs(20);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone)]
struct Link {
    idle_at: Arc<Mutex<Instant>>,
    latency: Duration,
}

impl Link {
    async fn transfer(self, size_bytes: u64) {
        let transfer_time = Duration::from_secs_f64(size_bytes as f64 / LINK_BYTES_PER_SECOND);
        let idle_at = {
            let mut idle_at = self.idle_at.lock();
            *idle_at = Instant::now().max(*idle_at) + transfer_time;
            *idle_at
        };
        sleep_until(idle_at + self.latency).await;
    }
}

struct Bench {
    nodes: Vec<Node>,
    link: Link,
}

impl Bench {
    async fn start(latency: Duration) -> Self {
        let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
        let nodes = join_all((0..12).map(|_| fixture.start_member(&[Role::Ingest]))).await;
        sleep(6 * SECOND).await;
        let link = Link { idle_at: Arc::new(Mutex::new(Instant::now())), latency };
        for store in nodes.iter().flat_map(|node| [&node.store, &node.heartbeat_store]) {
            let link = link.clone();
            store.set_fault_hook(move |_| {
                Some(Fault::PauseBefore(link.clone().transfer(0).boxed()))
            });
        }
        Self { nodes, link }
    }

    async fn write(&self, index: usize, size_bytes: u64) -> Result<()> {
        let (table, deadline) =
            (&self.nodes[index % self.nodes.len()].table, Deadline::start_call());
        let permit = table.admit_write(size_bytes, deadline).await?;
        self.link.clone().transfer(size_bytes).await;
        drop(permit);
        let head = table.get_cached_head()?;
        table.commit_with_deadline(&head, Operation::RequestRebuild, None, deadline).await.map(drop)
    }

    /// Sends `count` writes at a constant rate. Returns the number of those that were refused.
    async fn run_load(&self, count: usize, size_bytes: u64) -> usize {
        let write = async |index: usize| {
            sleep(LOAD_DURATION * index as u32 / count as u32).await;
            let error_kind = get_error_kind(self.write(index, size_bytes).await);
            assert!(matches!(error_kind, None | Some(ErrorKind::Overloaded)), "{error_kind:?}");
            usize::from(error_kind.is_some())
        };
        join_all((0..count).map(write)).await.into_iter().sum()
    }
}

fn compute_capacity(size_bytes: u64) -> usize {
    (LINK_BYTES_PER_SECOND * LOAD_DURATION.as_secs_f64() / size_bytes as f64) as usize
}

#[tokio::test(start_paused = true)]
async fn overload_is_refused_in_time_and_keeps_the_goodput() {
    for (size_bytes, latency) in [(1 << 20, 10), (13 << 20, 10), (1 << 20, 300)] {
        let bench = Bench::start(Duration::from_millis(latency)).await;
        // Without this put, the committer first meets the store under load.
        if latency > 10 {
            bench.nodes[0].delete(&[1]).await;
        }
        let capacity = compute_capacity(size_bytes);
        let loads = (bench.run_load(3 * capacity, size_bytes), bench.run_load(80, 1000));
        let (refused_count, small_refused_count) = join(loads.0, loads.1).await;
        let accepted_count = 3 * capacity - refused_count;
        assert!(10 * accepted_count >= 9 * capacity, "{accepted_count} of {capacity}");
        assert_eq!(small_refused_count, 0);

        sleep(SECOND).await;
        assert_eq!(bench.run_load(capacity * 7 / 10, size_bytes).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn burst_is_refused_although_no_upload_has_ended_yet() {
    let bench = Bench::start(Duration::from_millis(10)).await;
    // Other traffic keeps the link busy for a second.
    let other_traffic = bench.link.clone().transfer(LINK_BYTES_PER_SECOND as u64);
    let writes = join_all((0..500).map(|index| bench.write(index, 1 << 20)));
    let accepted_count = join(other_traffic, writes).await.1.into_iter().flatten().count();
    assert!((1..50).contains(&accepted_count), "{accepted_count}");
}

#[tokio::test(start_paused = true)]
async fn committer_that_is_slow_or_cut_off_refuses_no_write() {
    for is_cut_off in [false, true] {
        let bench = Bench::start(Duration::from_millis(10)).await;
        bench.nodes[0].delete(&[1]).await;
        let is_committer = |node: &&Node| count_log_puts(node) > 0;
        let committer = bench.nodes.iter().find(is_committer).unwrap();
        if is_cut_off {
            let partition = Partition { blocks_incoming: true, blocks_outgoing: true };
            committer.cluster.as_ref().unwrap().set_partition(partition);
        } else {
            committer.store.set_fault_hook(|_| Some(Fault::PauseBefore(sleep(SECOND / 3).boxed())));
        }
        assert_eq!(bench.run_load(compute_capacity(1 << 20) / 2, 1 << 20).await, 0);
    }
}

fn count_log_puts(node: &Node) -> u64 {
    node.store.get_totals(vlake_storage::RequestKind::PutIfAbsent).request_count
}
