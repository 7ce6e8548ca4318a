//! Discovery, failure detection and ownership, in simulated time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use vlake_cluster::{
    Cluster, ClusterOptions, Lease, LeaseHolder, LocalNetwork, Member, MemberState, Partition,
    Role, Service, View, list_live_leases,
};
use vlake_core::{Environment, Error, ErrorKind};
use vlake_storage::{
    CloudOptions, Fault, InstrumentedStore, LatencyProfile, MemoryStore, RequestKind, Store,
    open_store,
};

const SECOND: Duration = Duration::from_secs(1);
const HALVE: Service<u32, u32> = Service::new("halve");
const ISOLATED: Partition = Partition { blocks_incoming: true, blocks_outgoing: true };

struct Fixture {
    environment: Environment,
    network: LocalNetwork,
    store: MemoryStore,
}

struct Node {
    cluster: Cluster,
    store: InstrumentedStore,
}

impl Fixture {
    fn new() -> Self {
        Self {
            environment: Environment::for_test(0),
            network: LocalNetwork::new(),
            store: MemoryStore::new(),
        }
    }

    /// A fixture on the same network whose store is a copy of this one's.
    async fn create_copy(&self) -> Self {
        let (environment, network) = (self.environment.clone(), self.network.clone());
        let copy = Self { environment, network, store: MemoryStore::new() };
        copy_objects(&self.store, &copy.store).await;
        copy
    }

    async fn start_node(&self, index: usize) -> Node {
        self.start_node_with_latency(index, None).await
    }

    async fn start_node_with_latency(&self, index: usize, latency: Option<LatencyProfile>) -> Node {
        let (environment, address) = (&self.environment, format!("host:{index:03}"));
        let store = InstrumentedStore::new(Arc::new(self.store.clone()), environment.clone());
        store.set_latency(latency);
        let transport = self.network.create_transport(environment, &address);
        let options = ClusterOptions::default();
        let cluster = Cluster::new(
            environment.clone(),
            Arc::new(store.clone()),
            transport,
            &address,
            &Role::ALL,
            options,
        );
        cluster.register(&HALVE, async |number| match number % 2 {
            0 => Ok(number / 2),
            _ => Err(Error::invalid_argument("number is odd")),
        });
        cluster.join(MemberState::Ready).await;
        Node { cluster, store }
    }

    async fn start_nodes(&self, node_count: usize) -> Vec<Node> {
        join_all((0..node_count).map(|index| self.start_node(index))).await
    }
}

async fn copy_objects(source: &MemoryStore, target: &MemoryStore) {
    for object in source.list_all("").await.unwrap() {
        if let Some(content) = source.get_if_present(&object.path).await.unwrap() {
            target.put(&object.path, content).await.unwrap();
        }
    }
}

impl Node {
    /// `None` if `peer` is not in this node's view.
    fn is_reachable(&self, peer: &Node) -> Option<bool> {
        Some(self.cluster.get_view().find_member(peer.cluster.get_address())?.is_reachable)
    }

    async fn call(&self, peer: &Node, number: u32) -> vlake_core::Result<u32> {
        self.cluster.call(peer.cluster.get_address(), &HALVE, &number, SECOND / 20).await
    }
}

#[tokio::test(start_paused = true)]
async fn call_returns_the_response_or_error_of_the_handler() {
    let nodes = Fixture::new().start_nodes(2).await;
    for peer in &nodes {
        assert_eq!(nodes[0].call(peer, 6).await.unwrap(), 3);
        assert_eq!(nodes[0].call(peer, 7).await.unwrap_err().kind(), ErrorKind::InvalidArgument);
    }
    let call = async |service: Service<(), ()>| {
        nodes[0].cluster.call("host:001", &service, &(), SECOND).await
    };
    assert!(call(Service::new("unknown")).await.unwrap_err().to_string().contains("no service"));
    assert!(call(Service::new("halve")).await.unwrap_err().to_string().contains("malformed"));
}

#[tokio::test(start_paused = true)]
async fn panic_of_a_handler_fails_only_its_call() {
    const DIVIDE: Service<(u32, u32), u32> = Service::new("divide");
    let nodes = Fixture::new().start_nodes(2).await;
    nodes[1].cluster.register(&DIVIDE, |(first, second)| {
        let quotient = 12 / first;
        async move { Ok(quotient / second) }
    });
    let call = async |divisors| nodes[0].cluster.call("host:001", &DIVIDE, &divisors, SECOND).await;
    for divisors in [(0, 1), (1, 0)] {
        assert_eq!(call(divisors).await.unwrap_err().kind(), ErrorKind::Internal);
    }
    assert_eq!(call((2, 3)).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn join_state_change_and_leave_are_known_when_they_return() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(3).await;
    let joined = fixture.start_node(3).await;
    assert_eq!(joined.cluster.get_view().members.len(), 4);
    assert!(nodes.iter().all(|node| node.is_reachable(&joined) == Some(true)));

    joined.cluster.set_state(MemberState::Draining).await;
    assert!(
        nodes.iter().all(|node| node.cluster.get_view().members[3].state == MemberState::Draining)
    );
    joined.cluster.leave().await;
    assert!(nodes.iter().all(|node| node.is_reachable(&joined).is_none()));
    sleep(SECOND / 100).await;
    assert_eq!(fixture.store.list_all("").await.unwrap().len(), 3);

    let restarted = fixture.start_node(3).await;
    assert!(nodes.iter().all(|node| node.is_reachable(&restarted) == Some(true)));
}

#[tokio::test(start_paused = true)]
async fn cut_off_peer_is_suspected_quickly_removed_later_and_readmitted_at_once() {
    let one_way = [(true, false), (false, true)]
        .map(|(blocks_incoming, blocks_outgoing)| Partition { blocks_incoming, blocks_outgoing });
    for partition in [ISOLATED, one_way[0], one_way[1]] {
        let nodes = Fixture::new().start_nodes(50).await;
        let (observer, peer) = (&nodes[0], &nodes[49]);
        peer.cluster.set_partition(partition);
        assert_eq!(observer.call(peer, 2).await.unwrap_err().kind(), ErrorKind::Unavailable);
        sleep(SECOND * 6 / 10).await;
        assert_eq!(observer.is_reachable(peer), Some(false));
        sleep(11 * SECOND).await;
        assert_eq!(observer.is_reachable(peer), None);

        peer.cluster.set_partition(Partition::default());
        sleep(SECOND * 6 / 10).await;
        assert_eq!(observer.is_reachable(peer), Some(true));
        assert_eq!(peer.is_reachable(observer), Some(true));
    }
}

#[tokio::test(start_paused = true)]
async fn peer_without_the_store_is_avoided_and_its_heartbeat_expires() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(2).await;
    nodes[1].store.set_outage(true);
    sleep(6 * SECOND).await;
    assert_eq!(nodes[0].is_reachable(&nodes[1]), Some(false));
    sleep(25 * SECOND).await;
    let version = nodes[0].cluster.get_view().version;
    assert_eq!(nodes[0].is_reachable(&nodes[1]), None);
    sleep(200 * SECOND).await;
    assert_eq!(nodes[0].cluster.get_view().version, version);
    assert_eq!(fixture.store.list_all("").await.unwrap().len(), 1);

    nodes[1].store.set_outage(false);
    sleep(6 * SECOND).await;
    assert_eq!(nodes[0].is_reachable(&nodes[1]), Some(true));
}

#[tokio::test(start_paused = true)]
async fn nodes_on_a_copy_of_the_store_form_their_own_cluster() {
    // Whether a sync runs from the live store to the copy, and in the other direction.
    for directions in [[false, false], [true, false], [false, true]] {
        let live = Fixture::new();
        // Slower than the sync, so that it copies every challenge and response in time.
        live.network.set_link_hook(|_, _| Some(SECOND / 20));
        let live_nodes = live.start_nodes(2).await;
        let copy = live.create_copy().await;
        let stores = [live.store.clone(), copy.store.clone()];
        let _sync = live.environment.spawn_scoped(async move {
            while let Some(source) = directions.iter().position(|is_enabled| *is_enabled) {
                copy_objects(&stores[source], &stores[1 - source]).await;
                sleep(SECOND / 50).await;
            }
        });
        let copy_nodes = [copy.start_node(2).await, copy.start_node(3).await];
        for _ in 0..300 {
            for (node, stranger) in live_nodes.iter().zip(&copy_nodes) {
                assert_eq!(
                    (node.is_reachable(stranger), stranger.is_reachable(node)),
                    (None, None)
                );
            }
            sleep(SECOND / 10).await;
        }
        for nodes in [&live_nodes[..], &copy_nodes] {
            assert_eq!(nodes[0].is_reachable(&nodes[1]), Some(true));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn member_that_restarts_on_a_copy_of_the_store_serves_no_call_of_its_old_peers() {
    let live = Fixture::new();
    let nodes = live.start_nodes(2).await;
    nodes[1].cluster.stop();
    let restarted = live.create_copy().await.start_node(1).await;
    for (caller, callee) in [(&nodes[0], &restarted), (&restarted, &nodes[0])] {
        assert_eq!(caller.call(callee, 2).await.unwrap_err().kind(), ErrorKind::Unavailable);
    }
    sleep(SECOND).await;
    assert_eq!(nodes[0].is_reachable(&restarted), None);
}

#[tokio::test(start_paused = true)]
async fn outage_of_the_whole_store_moves_no_key() {
    let nodes = Fixture::new().start_nodes(3).await;
    nodes.iter().for_each(|node| node.store.set_outage(true));
    sleep(60 * SECOND).await;
    nodes.iter().for_each(|node| node.store.set_outage(false));
    for _ in 0..2000 {
        assert!(nodes.iter().all(|node| node.cluster.get_view().members.len() == 3));
        sleep(SECOND / 100).await;
    }
    assert_eq!(nodes[0].is_reachable(&nodes[1]), Some(true));
}

#[tokio::test(start_paused = true)]
async fn peers_stay_reachable_while_the_heartbeats_of_all_fail() {
    let (fixture, mut nodes) = (Fixture::new(), Vec::new());
    for index in 0..3 {
        nodes.push(fixture.start_node(index).await);
        // Their heartbeats then fail and recover at different times.
        sleep(3 * SECOND / 2).await;
    }
    for has_outage in [true, false] {
        nodes.iter().for_each(|node| node.store.set_outage(has_outage));
        for _ in 0..3000 {
            for node in &nodes {
                assert!(nodes.iter().all(|peer| node.is_reachable(peer) == Some(true)));
            }
            sleep(SECOND / 100).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn idle_traffic_of_a_node_is_bounded_in_a_cluster_of_200() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(200).await;
    assert!(nodes.iter().all(|node| node.cluster.get_view().members.len() == 200));
    let kinds = [RequestKind::Put, RequestKind::List, RequestKind::Get];
    let count_requests = || kinds.map(|kind| nodes[0].store.get_totals(kind).request_count);
    let [put_count, list_count, get_count] = count_requests();
    let message_count = Arc::new(AtomicUsize::new(0));
    let counter = message_count.clone();
    fixture.network.set_link_hook(move |_, _| {
        counter.fetch_add(1, Ordering::Relaxed);
        Some(Duration::ZERO)
    });
    sleep(10 * SECOND + SECOND / 20).await;
    let pings_per_node_second = message_count.load(Ordering::Relaxed) / 2 / 200 / 10;
    assert_eq!(pings_per_node_second, 20);
    assert_eq!(count_requests(), [put_count + 2, list_count + 2, get_count]);
}

/// Only a proof deletes an object, until a dead node's heartbeat has expired.
fn count_deletions(nodes: &[Node]) -> u64 {
    nodes.iter().map(|node| node.store.get_totals(RequestKind::Delete).request_count).sum()
}

#[tokio::test(start_paused = true)]
async fn proofs_grow_linearly_with_the_nodes() {
    const NODE_COUNT: usize = 130;
    let fixture = Fixture::new();
    fixture.network.set_link_hook(|_, _| Some(SECOND / 1000));
    let start_node = |index| fixture.start_node_with_latency(index, Some(LatencyProfile::S3));
    let mut nodes = join_all((0..NODE_COUNT).map(start_node)).await;
    assert!(nodes.iter().all(|node| node.cluster.get_view().members.len() == NODE_COUNT));
    sleep(2 * SECOND).await;
    let proof_count = count_deletions(&nodes);
    assert!((NODE_COUNT - 1..4 * NODE_COUNT).contains(&(proof_count as usize)), "{proof_count}");

    // All others ping the address of a dead node, and so meet its successor before it has joined.
    nodes[7].cluster.stop();
    join_all(nodes.iter().map(|node| node.call(&nodes[7], 2))).await;
    sleep(SECOND).await;
    nodes.push(start_node(7).await);
    assert!(nodes[8..].iter().all(|node| node.is_reachable(&nodes[7]) == Some(true)));
    sleep(2 * SECOND).await;
    assert_eq!(count_deletions(&nodes), proof_count + 1);
}

#[tokio::test(start_paused = true)]
async fn peer_whose_store_hangs_does_not_keep_a_new_node_from_the_others() {
    let fixture = Fixture::new();
    let nodes = fixture.start_nodes(3).await;
    nodes[0].store.set_fault_hook(|_| Some(Fault::PauseBefore(Box::pin(std::future::pending()))));
    let joined = fixture.start_node(3).await;
    assert!(nodes[1..].iter().all(|node| joined.is_reachable(node) == Some(true)));
}

#[tokio::test(start_paused = true)]
async fn one_node_deletes_each_expired_object() {
    const OBJECT_COUNT: u64 = 100;
    let fixture = Fixture::new();
    for index in 0..OBJECT_COUNT {
        fixture.store.put(&format!("_cluster/proofs/{index}"), "".into()).await.unwrap();
    }
    let start_node = |index| fixture.start_node_with_latency(index, Some(LatencyProfile::S3));
    let nodes = join_all((0..10).map(start_node)).await;
    sleep(10 * SECOND).await;
    let proof_count = count_deletions(&nodes);
    sleep(230 * SECOND).await;
    assert_eq!(fixture.store.list_all("_cluster/proofs").await.unwrap(), []);
    assert_eq!(count_deletions(&nodes) - proof_count, OBJECT_COUNT);
}

#[tokio::test]
async fn future_timestamp_of_another_object_ends_no_lease() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path().to_str().unwrap(), &CloudOptions::default()).unwrap();
    store.put("_cluster/secret", "".into()).await.unwrap();
    let lease = Lease { duration: 600 * SECOND, purges: Default::default() };
    LeaseHolder::new("node:1", 1).write_lease(&*store, &lease).await.unwrap();
    let secret = std::fs::File::open(directory.path().join("_cluster/secret")).unwrap();
    secret.set_modified(secret.metadata().unwrap().modified().unwrap() + 3600 * SECOND).unwrap();
    assert_eq!(list_live_leases(&*store).await.unwrap().len(), 1);
}

fn create_view(states: &[MemberState]) -> View {
    let create_member = |(index, &state)| Member {
        version: "".into(),
        address: format!("host:{index}").into(),
        roles: vec![Role::Query],
        zone: None,
        state,
        is_reachable: true,
        is_degraded: false,
        tombstone_limit_bytes: usize::MAX,
    };
    View { version: 0, members: states.iter().enumerate().map(create_member).collect() }
}

fn list_owners(view: &View, key: u64) -> Vec<String> {
    view.select_owners(Role::Query, key, 2)
        .iter()
        .map(|member| member.address.to_string())
        .collect()
}

#[test]
fn keys_spread_evenly_and_only_move_to_a_new_member() {
    let (before, after) =
        (create_view(&[MemberState::Ready; 7]), create_view(&[MemberState::Ready; 8]));
    let mut key_counts = [0; 8];
    for key in 0..8000 {
        let (old_owner, new_owner) =
            (list_owners(&before, key).remove(0), list_owners(&after, key).remove(0));
        assert!(new_owner == old_owner || new_owner == "host:7");
        key_counts[new_owner["host:".len()..].parse::<usize>().unwrap()] += 1;
    }
    assert!(key_counts.iter().all(|count| (900..1100).contains(count)), "{key_counts:?}");
    assert_eq!(before.select_leader(Role::Index, 0), None);
}

#[test]
fn holders_include_the_owners_before_and_after_each_transition() {
    use MemberState::{Draining, Ready, Warming};
    let view = create_view(&[Ready, Ready, Ready, Warming, Draining]);
    let later_views = [&[Ready, Ready, Ready, Ready, Draining][..], &[Ready; 4]].map(create_view);
    for key in 0..200 {
        assert!(!list_owners(&view, key).contains(&"host:3".to_owned()));
        let holders = view.select_holders(Role::Query, key, 2);
        for owner in later_views.iter().chain([&view]).flat_map(|view| list_owners(view, key)) {
            assert!(holders.iter().any(|holder| *holder.address == owner));
        }
    }
}

#[test]
fn assignees_do_not_depend_on_which_members_have_finished_warming() {
    use MemberState::{Ready, Warming};
    let ready_view = create_view(&[Ready; 5]);
    for states in [[Warming; 5], [Ready, Warming, Warming, Ready, Warming]] {
        let view = create_view(&states);
        for key in 0..200 {
            let assignees = view.select_assignees(Role::Query, key, 2);
            let addresses: Vec<_> = assignees.iter().map(|it| it.address.to_string()).collect();
            assert_eq!(addresses, list_owners(&ready_view, key));
        }
    }
}

#[test]
fn unreachable_owner_keeps_its_key_but_is_tried_last() {
    let mut view = create_view(&[MemberState::Ready; 4]);
    let owners = list_owners(&view, 0);
    view.members.iter_mut().for_each(|member| member.is_reachable = *member.address != owners[0]);
    assert_eq!(list_owners(&view, 0), [owners[1].clone(), owners[0].clone()]);
    assert_eq!(*view.select_leader(Role::Query, 0).unwrap().address, owners[1]);
}

#[tokio::test(start_paused = true)]
async fn degraded_member_is_an_outlier_only_while_most_are_healthy() {
    let nodes = Fixture::new().start_nodes(4).await;
    let count_outliers = || {
        let view = nodes[3].cluster.get_view();
        view.members.iter().filter(|member| view.is_outlier(Role::Query, &member.address)).count()
    };
    assert_eq!(count_outliers(), 0);
    nodes[0].cluster.set_degraded(true).await;
    assert_eq!(count_outliers(), 1);
    nodes[1].cluster.set_degraded(true).await;
    assert_eq!(count_outliers(), 0);
    nodes[0].cluster.set_degraded(false).await;
    assert_eq!(count_outliers(), 1);
    nodes[2].cluster.set_state(MemberState::Draining).await;
    assert_eq!(count_outliers(), 0);
}
