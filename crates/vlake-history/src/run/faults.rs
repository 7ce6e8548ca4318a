//! The schedule of faults.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt};
use tokio::time::{Instant, sleep, sleep_until};

use super::node::Node;
use super::workload::Workload;
use crate::history::{CacheState, Direction, Episode, Fault, Request, Search, WriteKind};
use crate::proxy::ProxyFault;
use crate::vectors::Query;

const SECONDS_PER_DAY: i64 = 86_400;
/// A snapshot expires at the latest this long after its retention period, given a GC round.
const EXPIRY_MARGIN: Duration = Duration::from_secs(4);
/// Longer than the latency limit, so that a call that waits for a silent connection exceeds it.
const PROXY_FAULT_DURATION: Duration = Duration::from_secs(4);
/// Longer than the latency limit and the time until a node next loads a run.
const HUNG_DISK_DURATION: Duration = Duration::from_secs(8);

const FAULTS: [Fault; 14] = [
    Fault::Kill(CacheState::Intact),
    Fault::Kill(CacheState::Empty),
    Fault::Kill(CacheState::Old),
    Fault::Kill(CacheState::Corrupt),
    Fault::Terminate,
    Fault::Pause,
    Fault::CutFromPeers(Direction::Incoming),
    Fault::CutFromPeers(Direction::Outgoing),
    Fault::CutFromPeers(Direction::Both),
    Fault::CutFromStore,
    Fault::CutFromAll,
    Fault::StoreErrors,
    Fault::ClockOffset { seconds: SECONDS_PER_DAY },
    Fault::ClockOffset { seconds: -SECONDS_PER_DAY },
];

struct Plan {
    faults: Vec<(usize, Fault)>,
    minimum_duration: Duration,
}

/// Runs rounds of episodes until `duration` has passed, and at least one round.
pub async fn inject_faults(
    workload: &Workload,
    nodes: &mut [Node],
    duration: Duration,
) -> Result<()> {
    let deadline = Instant::now() + duration;
    let mut rng = workload.create_session().rng;
    let retention = workload.recorder.tables[0].retention;
    let serving_node_count = workload.recorder.get_node_count();
    loop {
        let mut plans = plan_round(nodes.len(), serving_node_count, retention, &mut rng);
        if nodes.iter().all(|node| node.store_proxy.is_some()) {
            plans.extend(plan_proxy_faults(nodes.len(), serving_node_count, &mut rng));
        }
        // The nodes share a disk, whose journal stalls all of them at once.
        let faults = (0..serving_node_count).map(|node| (node, Fault::HungDisk)).collect();
        plans.push(Plan { faults, minimum_duration: HUNG_DISK_DURATION });
        for plan in plans {
            nodes.iter().try_for_each(Node::save_cache)?;
            sleep(Duration::from_millis(rng.random_range(100..700))).await;
            run_episode(workload, nodes, plan, &mut rng).await?;
        }
        if Instant::now() >= deadline {
            return Ok(());
        }
    }
}

/// A round subjects a serving node to each fault, half of the time with other faults on other
/// nodes. It also pauses all nodes but one beyond the retention period, kills all nodes, and ends
/// with a slow disk on one node.
fn plan_round(
    node_count: usize,
    serving_node_count: usize,
    retention: Duration,
    rng: &mut impl Rng,
) -> Vec<Plan> {
    let mut plans = Vec::new();
    for fault in FAULTS {
        let target = rng.random_range(0..serving_node_count);
        let mut faults = vec![(target, fault)];
        for node in (0..node_count).filter(|&node| node != target) {
            if rng.random_bool(0.2) {
                faults.push((node, *FAULTS.choose(rng).expect("FAULTS is not empty")));
            }
        }
        let minimum_duration = Duration::from_millis(rng.random_range(200..1500));
        plans.push(Plan { faults, minimum_duration });
    }
    let survivor = rng.random_range(0..serving_node_count);
    let paused_nodes = (0..node_count).filter(|&node| node != survivor);
    plans.push(Plan {
        faults: paused_nodes.map(|node| (node, Fault::Pause)).collect(),
        minimum_duration: retention + EXPIRY_MARGIN,
    });
    plans.push(Plan {
        faults: (0..node_count).map(|node| (node, Fault::Kill(CacheState::Intact))).collect(),
        minimum_duration: Duration::ZERO,
    });
    plans.shuffle(rng);
    plans.push(Plan {
        faults: vec![(rng.random_range(0..serving_node_count), Fault::SlowDisk)],
        minimum_duration: Duration::from_secs(2),
    });
    plans
}

/// Each fault of the store's network hits all nodes at once, half of the time beside a node with another
/// fault. Then each serving node is cut off in turn, because any of them may be the committer.
fn plan_proxy_faults(
    node_count: usize,
    serving_node_count: usize,
    rng: &mut impl Rng,
) -> Vec<Plan> {
    use ProxyFault::{CutRequests, LateRequests, LostResponses, Partition, Throttling};
    let mut fault_sets = Vec::new();
    for fault in [LostResponses, CutRequests, LateRequests, Throttling] {
        let mut faults: Vec<_> = (0..node_count).map(|node| (node, Fault::Proxy(fault))).collect();
        if rng.random() {
            faults[rng.random_range(0..node_count)].1 =
                *FAULTS.choose(rng).expect("FAULTS is not empty");
        }
        fault_sets.push(faults);
    }
    fault_sets.extend((0..serving_node_count).map(|node| vec![(node, Fault::Proxy(Partition))]));
    let create_plan = |faults| Plan { faults, minimum_duration: PROXY_FAULT_DURATION };
    fault_sets.into_iter().map(create_plan).collect()
}

/// Holds the faults until every available node has completed a write and a search, so that a
/// blocked node is detected without a latency limit.
async fn run_episode(
    workload: &Workload,
    nodes: &mut [Node],
    Plan { faults, minimum_duration }: Plan,
    rng: &mut impl Rng,
) -> Result<()> {
    let recorder = &workload.recorder;
    let started_at = recorder.get_time();
    let mut episode =
        Episode { faults, started_at, held: started_at..started_at, recovered_at: Duration::MAX };
    let episode_index = recorder.lock_history().episodes.len();
    // The episode is recorded first, in case the run is aborted in the middle of it.
    recorder.lock_history().episodes.push(episode.clone());
    for &(node, fault) in &episode.faults {
        nodes[node].inject_fault(fault).await?;
    }
    episode.held.start = recorder.get_time();
    let deadline = Instant::now() + minimum_duration;
    let serving_nodes = 0..recorder.get_node_count();
    probe_nodes(workload, serving_nodes.clone().filter(|&node| episode.is_available(node))).await?;
    sleep_until(deadline).await;
    episode.held.end = recorder.get_time();
    for &(node, fault) in &episode.faults {
        nodes[node].remove_fault(fault, rng).await?;
    }
    try_join_all(nodes.iter_mut().map(Node::wait_until_ready)).await?;
    probe_nodes(workload, serving_nodes.filter(|&node| !episode.is_available(node))).await?;
    episode.recovered_at = recorder.get_time();
    recorder.lock_history().episodes[episode_index] = episode;
    Ok(())
}

/// Retries a write and a search on each of `nodes` until they succeed or time out.
pub async fn probe_nodes(workload: &Workload, nodes: impl Iterator<Item = usize>) -> Result<()> {
    let probe_node = async |node| {
        let mut session = workload.create_session_on([node]);
        let write = workload.prepare_write(0, WriteKind::Upsert, 5, true, &mut session.rng).await?;
        session.send_with_retries(&write.message).await;
        let search = Search::new(Query::Similar(session.rng.random_range(0..1000)));
        session.request_with_retries(0, Request::Search(search)).await;
        anyhow::Ok(())
    };
    try_join_all(nodes.map(probe_node)).await.map(drop)
}
