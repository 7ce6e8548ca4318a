//! Scripted owners, in simulated time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future;
use tokio_util::sync::DropGuard;
use vlake_cluster::{Cluster, ClusterOptions, LocalNetwork, Role};
use vlake_core::{Deadline, Environment};
use vlake_storage::MemoryStore;

use super::*;
use crate::QueryOptions;
use crate::admission::{MeasurementPriority, Resources};

const ROUND_COUNT: usize = 3;
const PROPAGATION_TIME: Duration = Duration::from_millis(2);

struct Coordinator {
    resources: Arc<Resources>,
    peers: Peers,
    _shutdown_guard: DropGuard,
}

fn start_coordinator() -> Coordinator {
    start_node(Role::Ingest)
}

fn start_node(role: Role) -> Coordinator {
    let (environment, store) = (Environment::for_test(0), Arc::new(MemoryStore::new()));
    let transport = LocalNetwork::new().create_transport(&environment, "coordinator");
    let (roles, options) = ([role], ClusterOptions::default());
    let cluster =
        Cluster::new(environment.clone(), store, transport, "coordinator", &roles, options);
    let (resources, _shutdown_guard) = Resources::start(environment, QueryOptions::default());
    Coordinator { peers: Peers::new(cluster, &resources.options), resources, _shutdown_guard }
}

/// Two owners of every item, whose responses share one link.
struct Owners {
    addresses: [Address; 2],
    transmission_time: Mutex<Duration>,
    idle_at: Mutex<Instant>,
    call_count: AtomicUsize,
    store_read_count: AtomicUsize,
    /// Until then, the owners report that their calls advance.
    hung_at: Instant,
}

impl Owners {
    fn new(transmission_time: Duration) -> Self {
        Self {
            addresses: ["first".into(), "second".into()],
            transmission_time: Mutex::new(transmission_time),
            idle_at: Mutex::new(Instant::now()),
            call_count: AtomicUsize::new(0),
            store_read_count: AtomicUsize::new(0),
            hung_at: Instant::now(),
        }
    }

    async fn run_round(
        &self,
        node: &Coordinator,
        context: &Context<'_>,
        work_time: Duration,
    ) -> Result<()> {
        distribute_work(&node.peers, context, self, vec![(work_time, &self.addresses[..])])
            .await
            .map(drop)
    }

    async fn run_search(&self, node: &Coordinator) -> Result<()> {
        let _permit = node.resources.admission.admit_query()?;
        let context = Context::for_search(&node.resources, Deadline::start_call(), true);
        context.wait_for_admission().await?;
        for _ in 0..ROUND_COUNT {
            self.run_round(node, &context, Duration::ZERO).await?;
        }
        Ok(())
    }

    /// Starts a search every `interval`. Returns the number of answers.
    async fn run_searches(&self, node: &Coordinator, count: u32, interval: Duration) -> usize {
        let search = async |index| {
            sleep(interval * index).await;
            let result = self.run_search(node).await;
            result.inspect_err(|error| assert_eq!(error.kind(), ErrorKind::Overloaded)).is_ok()
        };
        future::join_all((0..count).map(search)).await.into_iter().filter(|it| *it).count()
    }

    fn get_queue_delay(&self) -> Duration {
        self.idle_at.lock().duration_since(Instant::now())
    }

    fn get_store_read_count(&self) -> usize {
        self.store_read_count.load(Ordering::Relaxed)
    }
}

impl Work for Owners {
    /// The time that an owner works on it.
    type Item = Duration;
    type Output = ();

    async fn run_locally(&self, _: Vec<Duration>) -> Result<()> {
        self.store_read_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    async fn run_on_peer(&self, _: &Address, items: Vec<Duration>) -> Result<()> {
        self.call_count.fetch_add(1, Ordering::Relaxed);
        sleep(items[0]).await;
        let sent_at = {
            let mut idle_at = self.idle_at.lock();
            *idle_at = Instant::now().max(*idle_at) + *self.transmission_time.lock();
            *idle_at
        };
        sleep_until(sent_at + PROPAGATION_TIME).await;
        Ok(())
    }

    async fn is_advancing_on_peer(&self, _: &Address) -> bool {
        Instant::now() < self.hung_at
    }
}

#[tokio::test(start_paused = true)]
async fn overload_keeps_the_link_busy_and_its_queue_short() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::from_millis(4)));
    // The link carries 83 searches a second.
    let searches = owners.run_searches(node, 5000, Duration::from_millis(4));
    let measure_queue_delay = async {
        sleep(Duration::from_secs(5)).await;
        let mut max_delay = Duration::ZERO;
        for _ in 0..1000 {
            sleep(Duration::from_millis(10)).await;
            max_delay = max_delay.max(owners.get_queue_delay());
        }
        max_delay
    };
    let (answer_count, queue_delay) = future::join(searches, measure_queue_delay).await;
    assert!(queue_delay < Duration::from_millis(60), "{queue_delay:?}");
    assert!(answer_count > 1600, "{answer_count} answers");
    assert_eq!(owners.get_store_read_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn lasting_overload_keeps_the_queue_shorter_than_the_window() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::from_millis(1)));
    let searches = owners.run_searches(node, 12_000, Duration::from_micros(500));
    let count_searches = async {
        sleep(Duration::from_secs(3)).await;
        let mut max_count = 0;
        for _ in 0..250 {
            sleep(Duration::from_millis(10)).await;
            max_count = max_count.max(node.resources.admission.get_running_count());
        }
        max_count
    };
    let (answer_count, max_count) = future::join(searches, count_searches).await;
    assert!(max_count < 70, "{max_count} searches in flight");
    // The link carries one call a millisecond, and is busy for 99% of the 6 s.
    assert!(answer_count >= 5940 / ROUND_COUNT, "{answer_count} answers");
}

#[tokio::test(start_paused = true)]
async fn burst_below_the_capacity_is_neither_refused_nor_hedged() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::from_micros(500)));
    let interval = Duration::from_millis(3);
    owners.run_searches(node, 200, interval).await;
    owners.call_count.store(0, Ordering::Relaxed);
    let (burst, steady) =
        (owners.run_searches(node, 80, Duration::ZERO), owners.run_searches(node, 300, interval));
    assert_eq!(future::join(burst, steady).await, (80, 300));
    let hedge_count = owners.call_count.load(Ordering::Relaxed) - 380 * ROUND_COUNT;
    assert!(hedge_count < 10, "{hedge_count} hedges");
}

#[tokio::test(start_paused = true)]
async fn hedge_delay_follows_a_growing_queue() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::from_micros(500)));
    owners.run_searches(node, 200, Duration::from_millis(3)).await;
    owners.call_count.store(0, Ordering::Relaxed);
    // These fit in the window, and the last one waits 10 times the median.
    assert_eq!(owners.run_searches(node, 60, Duration::ZERO).await, 60);
    assert_eq!(owners.call_count.load(Ordering::Relaxed), 60 * ROUND_COUNT);
}

#[tokio::test(start_paused = true)]
async fn sudden_overload_is_refused_without_a_store_read() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::from_micros(500)));
    owners.run_searches(node, 200, Duration::from_millis(3)).await;
    // The 64 rounds of the idle window now take longer than `fallback_delay`.
    *owners.transmission_time.lock() = Duration::from_millis(20);
    let answer_count = owners.run_searches(node, 5000, Duration::from_millis(4)).await;
    assert!(answer_count > 200, "{answer_count} answers");
    assert_eq!(owners.get_store_read_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn few_searches_on_a_link_that_other_traffic_fills_are_refused_without_a_store_read() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::ZERO));
    let search = async |(index, queue_delay): (u32, Duration)| {
        sleep(Duration::from_millis(200) * index).await;
        let (_permit, started_at) =
            (node.resources.admission.admit_query().unwrap(), Instant::now());
        let context = Context::for_search(&node.resources, Deadline::start_call(), true);
        let run_rounds = async {
            for _ in 0..8 {
                owners.run_round(node, &context, queue_delay).await?;
            }
            Ok(())
        };
        let result = context.run_until_deadline(run_rounds).await;
        assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());
        result.err().map(|error| error.kind())
    };
    let run_searches = |millis| {
        future::join_all(
            (0..100).map(move |index| (index, Duration::from_millis(millis))).map(&search),
        )
    };
    assert_eq!(run_searches(100).await, [None; 100]);
    assert_eq!(run_searches(400).await, [Some(ErrorKind::Overloaded); 100]);
    assert_eq!(owners.get_store_read_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn wait_between_rounds_does_not_count_towards_the_fallback_delay() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::ZERO));
    let context = Context::new(&node.resources, Priority::Foreground);
    owners.run_round(node, &context, Duration::ZERO).await.unwrap();
    sleep(2 * node.resources.options.fallback_delay).await;
    owners.run_round(node, &context, Duration::from_millis(100)).await.unwrap();
    assert_eq!(owners.get_store_read_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn search_after_a_silence_of_its_owners_waits_for_a_call_of_the_usual_latency() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::from_millis(35)));
    owners.run_searches(node, 60, Duration::from_millis(200)).await;
    let context = Context::new(&node.resources, Priority::Foreground);
    let _unanswered =
        owners.addresses.each_ref().map(|peer| node.peers.loads.start_call(peer, false));
    sleep(2 * node.resources.options.fallback_delay).await;
    owners.run_round(node, &context, Duration::ZERO).await.unwrap();
    assert_eq!(owners.get_store_read_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn background_round_waits_only_for_an_owner_that_answers_other_calls() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::ZERO));
    let (context, work_time) =
        (Context::new(&node.resources, Priority::Background), Duration::from_secs(5));
    let answer_other_calls = async {
        for _ in 0..50 {
            for address in &owners.addresses {
                node.peers.loads.start_call(address, false).record_answer(Priority::Foreground);
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    future::join(owners.run_round(node, &context, work_time), answer_other_calls).await.0.unwrap();
    assert_eq!((owners.call_count.load(Ordering::Relaxed), owners.get_store_read_count()), (1, 0));

    owners
        .run_round(node, &Context::new(&node.resources, Priority::Background), work_time)
        .await
        .unwrap();
    assert_eq!(owners.get_store_read_count(), 1);
}

/// Nodes that each scan one item at a time.
struct Scanners {
    /// With the time that the node takes for an item, and the end of its queue.
    nodes: Mutex<BTreeMap<Address, (Duration, Instant)>>,
    scan_counts: Mutex<BTreeMap<Address, usize>>,
}

impl Scanners {
    fn new(scan_times: &[(&str, Duration)]) -> Self {
        let create_node = |&(name, time): &(&str, _)| (name.into(), (time, Instant::now()));
        let nodes = Mutex::new(scan_times.iter().map(create_node).collect());
        Self { nodes, scan_counts: Mutex::default() }
    }

    fn set_scan_time(&self, name: &str, scan_time: Duration) {
        self.nodes.lock().insert(name.into(), (scan_time, Instant::now()));
    }

    fn take_scan_count(&self, name: &str) -> usize {
        self.scan_counts.lock().remove(name).unwrap_or_default()
    }

    /// Starts a round every `interval`, with an item for each list of owners. Returns the latencies.
    async fn run_rounds(
        &self,
        node: &Coordinator,
        owners: &[&[&str]],
        count: u32,
        interval: Duration,
    ) -> Vec<Duration> {
        let owners: Vec<Vec<Address>> =
            owners.iter().map(|names| names.iter().map(|&name| name.into()).collect()).collect();
        let run_round = async |index| {
            sleep(interval * index).await;
            let (context, started_at) =
                (Context::new(&node.resources, Priority::Foreground), Instant::now());
            let items = owners.iter().map(|owners| ((), &owners[..])).collect();
            distribute_work(&node.peers, &context, self, items).await.unwrap();
            started_at.elapsed()
        };
        future::join_all((0..count).map(run_round)).await
    }
}

impl Work for Scanners {
    type Item = ();
    type Output = ();

    async fn run_locally(&self, items: Vec<()>) -> Result<()> {
        self.run_on_peer(&"coordinator".into(), items).await
    }

    async fn run_on_peer(&self, peer: &Address, items: Vec<()>) -> Result<()> {
        *self.scan_counts.lock().entry(peer.clone()).or_default() += items.len();
        let ended_at = {
            let mut nodes = self.nodes.lock();
            let (scan_time, idle_at) = nodes.get_mut(peer).unwrap();
            *idle_at = Instant::now().max(*idle_at) + *scan_time * items.len() as u32;
            *idle_at
        };
        sleep_until(ended_at + PROPAGATION_TIME).await;
        Ok(())
    }
}

const FAST_SCAN_TIME: Duration = Duration::from_micros(100);
const ROUND_INTERVAL: Duration = Duration::from_millis(1);

#[tokio::test(start_paused = true)]
async fn owner_of_most_items_gets_no_longer_queue_than_the_others() {
    let scan_time = Duration::from_micros(400);
    let scanners = Scanners::new(&["large", "a", "b", "c"].map(|name| (name, scan_time)));
    let node = &start_coordinator();
    // One item needs the large owner in any case, so the others cost it no further call.
    let owners: [&[&str]; 4] = [&["large"], &["large", "a"], &["large", "b"], &["large", "c"]];
    let latencies = scanners.run_rounds(node, &owners, 4000, ROUND_INTERVAL).await;
    let max_latency = latencies[3000..].iter().max().unwrap();
    assert!(*max_latency <= PROPAGATION_TIME + Duration::from_millis(2), "{max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn owner_gets_its_share_again_soon_after_a_short_stall() {
    let scanners = Scanners::new(&[("first", FAST_SCAN_TIME), ("second", FAST_SCAN_TIME)]);
    let node = &start_coordinator();
    let run_rounds =
        |count| scanners.run_rounds(node, &[&["first", "second"]], count, ROUND_INTERVAL);
    run_rounds(200).await;
    scanners.nodes.lock().get_mut("first").unwrap().1 = Instant::now() + Duration::from_millis(15);
    run_rounds(100).await;
    scanners.take_scan_count("first");
    run_rounds(100).await;
    let scan_count = scanners.take_scan_count("first");
    assert!(scan_count > 10, "{scan_count} scans");
}

#[tokio::test(start_paused = true)]
async fn replica_scans_the_items_of_a_coordinator_only_while_its_disk_is_slow() {
    let scanners = Scanners::new(&[("replica", FAST_SCAN_TIME), ("coordinator", FAST_SCAN_TIME)]);
    let (node, owners) = (&start_coordinator(), [&["replica", "coordinator"][..]]);
    scanners.run_rounds(node, &owners, 100, ROUND_INTERVAL).await;
    assert_eq!(scanners.take_scan_count("replica"), 0);

    scanners.set_scan_time("coordinator", Duration::from_millis(200));
    let latencies = scanners.run_rounds(node, &owners, 1000, ROUND_INTERVAL).await;
    let max_latency = latencies.iter().max().unwrap();
    assert!(*max_latency < Duration::from_millis(25), "{max_latency:?}");

    node.peers.cluster.set_degraded(true).await;
    sleep(node.resources.options.peer_penalty).await;
    scanners.take_scan_count("coordinator");
    scanners.run_rounds(node, &owners, 100, ROUND_INTERVAL).await;
    assert_eq!(scanners.take_scan_count("coordinator"), 0);
}

/// Owners that answer no round.
struct HangingOwners;

impl Work for HangingOwners {
    type Item = ();
    type Output = ();

    async fn run_locally(&self, _: Vec<()>) -> Result<()> {
        Ok(())
    }

    async fn run_on_peer(&self, _: &Address, _: Vec<()>) -> Result<()> {
        future::pending().await
    }
}

impl HangingOwners {
    /// Runs a round for each list of `owners`, within the deadline of one search.
    async fn run_search(&self, node: &Coordinator, owners: &[Vec<Address>]) -> Result<()> {
        let context = Context::for_search(&node.resources, Deadline::start_call(), true);
        let run_rounds = async {
            for owners in owners {
                distribute_work(&node.peers, &context, self, vec![((), &owners[..])]).await?;
            }
            Ok(())
        };
        context.run_until_deadline(run_rounds).await
    }
}

#[tokio::test(start_paused = true)]
async fn silent_owners_leave_time_for_the_store_after_late_answers_have_raised_the_median() {
    let node = &start_coordinator();
    node.peers.loads.lock_state().median_latency = Duration::from_secs(6);
    let owners =
        [["a", "b"], ["c", "d"], ["e", "f"]].map(|names| names.map(Address::from).to_vec());
    HangingOwners.run_search(node, &owners).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn owner_that_hangs_in_each_round_and_answers_other_calls_leaves_time_for_the_store() {
    let (node, owner) = (&start_coordinator(), Address::from("owner"));
    let answer_other_calls = async {
        loop {
            sleep(Duration::from_millis(10)).await;
            node.peers.loads.start_call(&owner, false).record_answer(Priority::Foreground);
        }
    };
    let owners = vec![vec![owner.clone()]; 4];
    tokio::select! {
        result = HangingOwners.run_search(node, &owners) => result.unwrap(),
        never = answer_other_calls => never,
    }
}

/// Each item is its own output. A peer takes the time that its address names, in milliseconds.
struct EchoOwners;

impl Work for EchoOwners {
    type Item = u32;
    type Output = Vec<u32>;

    async fn run_locally(&self, items: Vec<u32>) -> Result<Vec<u32>> {
        sleep(Duration::from_millis(50)).await;
        Ok(items)
    }

    async fn run_on_peer(&self, _: &Address, _: Vec<u32>) -> Result<Vec<u32>> {
        unreachable!("the dispatch offers items")
    }

    /// A peer with an odd time declines the odd items, and one with a multiple of 7 fails.
    async fn offer_to_peer(
        &self,
        peer: &Address,
        items: Vec<u32>,
        required_items: Vec<u32>,
    ) -> Result<(Vec<u32>, Vec<u32>)> {
        let millis: u32 = peer.parse().unwrap();
        sleep(Duration::from_millis(millis.into())).await;
        if millis.is_multiple_of(7) {
            return Err(Error::unavailable("injected failure"));
        }
        Ok(items
            .iter()
            .partition(|&item| (millis * item).is_multiple_of(2) || required_items.contains(item)))
    }

    fn get_placement_key(&self, item: u32) -> Option<u64> {
        Some(item.into())
    }
}

#[tokio::test(start_paused = true)]
async fn each_item_is_answered_once_whichever_owners_are_late_fail_or_decline() {
    const LATENCY_MILLIS: [u32; 12] = [1, 2, 7, 11, 12, 13, 14, 30, 31, 1002, 1003, 60_000];
    let environment = Environment::for_test(1);
    let draw_index = |count: usize| environment.generate_u64() as usize % count;
    for _ in 0..500 {
        let node = &start_coordinator();
        let draw_owners = |_| {
            let indexes =
                BTreeSet::from_iter((0..draw_index(4)).map(|_| draw_index(LATENCY_MILLIS.len())));
            Vec::from_iter(
                indexes.iter().map(|&index| Address::from(LATENCY_MILLIS[index].to_string())),
            )
        };
        let owners: Vec<_> = (0..16).map(draw_owners).collect();
        let items = (0..).zip(owners.iter().map(Vec::as_slice)).collect();
        let context = Context::for_search(&node.resources, Deadline::start_call(), true);
        let round = distribute_work(&node.peers, &context, &EchoOwners, items);
        let mut answered_items = context.run_until_deadline(round).await.unwrap().concat();
        answered_items.sort_unstable();
        assert_eq!(answered_items, Vec::from_iter(0..16), "{owners:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn costly_calls_are_not_hedged_and_hold_no_permit_that_searches_need() {
    const COSTLY_COUNT: usize = 100;
    const SEARCH_COUNT: u32 = 400;
    // Far above the hedge delay, and below the time after which an owner counts as silent.
    const WORK_TIME: Duration = Duration::from_millis(100);
    let (node, owners) = (start_coordinator(), Owners::new(Duration::ZERO));
    let run_costly_round = async |_| {
        let context = Context::for_search(&node.resources, Deadline::start_call(), true);
        context.mark_costly(WORK_TIME);
        owners.run_round(&node, &context, WORK_TIME).await.unwrap();
    };
    let (_, answer_count) = future::join(
        future::join_all((0..COSTLY_COUNT).map(run_costly_round)),
        owners.run_searches(&node, SEARCH_COUNT, Duration::from_millis(1)),
    )
    .await;
    assert_eq!(answer_count, SEARCH_COUNT as usize);
    let expected_count = COSTLY_COUNT + answer_count * ROUND_COUNT;
    assert_eq!(owners.call_count.load(Ordering::Relaxed), expected_count);
}

/// Two owners of one item, of which the first refuses every call if `is_refusing`.
struct BusyOwners {
    addresses: [Address; 2],
    is_refusing: bool,
    send_at: Option<Instant>,
    called_owners: Mutex<Vec<Address>>,
}

impl BusyOwners {
    fn new(is_refusing: bool, send_at: Option<Instant>) -> Self {
        let addresses = ["first".into(), "second".into()];
        Self { addresses, is_refusing, send_at, called_owners: Mutex::default() }
    }

    async fn run_round(&self, node: &Coordinator, is_costly: bool) -> Result<()> {
        let context = Context::new(&node.resources, Priority::Foreground);
        if is_costly {
            context.mark_costly(Duration::from_secs(1));
        }
        distribute_work(&node.peers, &context, self, vec![((), &self.addresses[..])])
            .await
            .map(drop)
    }
}

impl Work for BusyOwners {
    type Item = ();
    type Output = ();

    async fn run_locally(&self, _: Vec<()>) -> Result<()> {
        unreachable!("an owner answers or refuses")
    }

    async fn run_on_peer(&self, peer: &Address, _: Vec<()>) -> Result<()> {
        self.called_owners.lock().push(peer.clone());
        sleep_until(self.send_at.unwrap_or_else(Instant::now) + PROPAGATION_TIME).await;
        match self.is_refusing && *peer == self.addresses[0] {
            true => Err(Error::overloaded(vlake_core::Resource::Cpu, "injected refusal")),
            false => Ok(()),
        }
    }

    fn get_send_time(&self) -> Option<Instant> {
        self.send_at
    }
}

#[tokio::test(start_paused = true)]
async fn refused_costly_calls_leave_the_owner_and_the_retry_budget_to_ordinary_ones() {
    let (node, owners) = (&start_coordinator(), BusyOwners::new(true, None));
    let results = future::join_all((0..1000).map(|_| owners.run_round(node, true))).await;
    assert!(results.iter().any(Result::is_err), "the retry budget of costly calls is not empty");
    assert!(
        !node
            .peers
            .loads
            .lock_state()
            .get_status(&owners.addresses[0], Instant::now())
            .is_penalized
    );
    // The owners' cost factors expire.
    sleep(Duration::from_secs(1)).await;
    owners.called_owners.lock().clear();
    future::try_join_all((0..20).map(|_| owners.run_round(node, false))).await.unwrap();
    assert!(owners.called_owners.lock().contains(&owners.addresses[0]));
}

#[tokio::test(start_paused = true)]
async fn wait_for_a_batch_does_not_count_as_the_latency_of_a_call() {
    let node = &start_coordinator();
    let owners = BusyOwners::new(false, Some(Instant::now() + Duration::from_millis(50)));
    owners.run_round(node, false).await.unwrap();
    assert_eq!(owners.called_owners.lock().len(), 1);
    assert_eq!(node.peers.loads.lock_state().last_latency, PROPAGATION_TIME);
}

#[tokio::test(start_paused = true)]
async fn sliced_measurement_waits_for_an_owner_that_runs_slices_and_else_reads_the_store() {
    for (has_running_slices, expected_read_count) in [(true, 0), (false, 1)] {
        let (node, owners) = (&start_coordinator(), Owners::new(Duration::ZERO));
        let owner = &owners.addresses[0];
        let answer_ordinary_calls = async {
            loop {
                sleep(Duration::from_millis(10)).await;
                node.peers.loads.start_call(owner, false).record_answer(Priority::Foreground);
                let load = crate::fan_out::OwnerLoad { utilization: 0.5, has_running_slices };
                node.peers.record_load(owner, load);
            }
        };
        let context = Context::for_measurement(&node.resources, MeasurementPriority::Sliced);
        let items = vec![(Duration::from_secs(2), &owners.addresses[..1])];
        tokio::select! {
            biased;
            outputs = distribute_work(&node.peers, &context, &owners, items) => drop(outputs.unwrap()),
            () = answer_ordinary_calls => {}
        }
        assert_eq!(owners.get_store_read_count(), expected_read_count);
    }
}

#[tokio::test(start_paused = true)]
async fn old_measurement_outlasts_a_short_stall_of_its_owner() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::ZERO));
    let context = Context::for_measurement(&node.resources, MeasurementPriority::Sliced);
    sleep(Duration::from_secs(1)).await;
    for (stall_millis, expected_read_count) in [(300, 0), (700, 1)] {
        let items = vec![(Duration::from_millis(stall_millis), &owners.addresses[..1])];
        distribute_work(&node.peers, &context, &owners, items).await.unwrap();
        assert_eq!(owners.get_store_read_count(), expected_read_count);
    }
}

#[tokio::test(start_paused = true)]
async fn large_search_never_reads_the_store_while_its_silent_owners_report_progress() {
    for owner_count in [1, 2] {
        let (node, mut owners) = (&start_coordinator(), Owners::new(Duration::ZERO));
        owners.hung_at += Duration::from_secs(60);
        let context = Context::for_search(&node.resources, Deadline::NONE, true);
        context.mark_costly(Duration::from_secs(1));
        sleep(Duration::from_secs(2)).await;
        let items = vec![(Duration::from_secs(20), &owners.addresses[..owner_count])];
        distribute_work(&node.peers, &context, &owners, items).await.unwrap();
        assert_eq!(owners.get_store_read_count(), 0);
        assert_eq!(owners.call_count.load(Ordering::Relaxed), owner_count);
        let loads = node.peers.loads.lock_state();
        assert!(
            owners.addresses.iter().all(|it| !loads.get_status(it, Instant::now()).is_penalized)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn small_costly_search_reads_the_store_if_its_reachable_owners_hang() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::ZERO));
    let context = Context::for_search(&node.resources, Deadline::start_call(), true);
    context.mark_costly(MIN_HELD_CPU_TIME / 2);
    let round = owners.run_round(node, &context, Duration::from_secs(20));
    context.run_until_deadline(round).await.unwrap();
    assert_eq!(owners.get_store_read_count(), 1);
}

/// Its owner never answers. The item is its size in the store.
struct SizedItems;

impl Work for SizedItems {
    type Item = u64;
    type Output = ();

    async fn run_locally(&self, _: Vec<u64>) -> Result<()> {
        Ok(())
    }

    async fn run_on_peer(&self, _: &Address, _: Vec<u64>) -> Result<()> {
        future::pending().await
    }

    fn measure_stored_bytes(&self, items: impl Iterator<Item = u64>) -> Option<u64> {
        Some(items.sum())
    }
}

#[tokio::test(start_paused = true)]
async fn costly_search_of_little_stored_data_reads_the_store_if_its_reachable_owner_hangs() {
    let (node, owners) = (&start_coordinator(), [Address::from("owner")]);
    let context = Context::for_search(&node.resources, Deadline::start_call(), true);
    context.mark_costly(2 * MIN_HELD_CPU_TIME);
    let items = vec![(MIN_HELD_SIZE_BYTES - 1, &owners[..])];
    let round = distribute_work(&node.peers, &context, &SizedItems, items);
    assert_eq!(context.run_until_deadline(round).await.unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn large_search_is_answered_if_its_reachable_owners_hang() {
    let (node, owners) = (&start_coordinator(), Owners::new(Duration::ZERO));
    let context = Context::for_search(&node.resources, Deadline::start_call(), true);
    context.mark_costly(2 * MIN_HELD_CPU_TIME);
    let round = owners.run_round(node, &context, Duration::from_secs(3600));
    context.run_until_deadline(round).await.expect("the search beside a hung owner has failed");
}

#[tokio::test(start_paused = true)]
async fn large_search_reads_the_store_once_its_owners_stop_reporting_progress() {
    let (node, mut owners) = (&start_coordinator(), Owners::new(Duration::ZERO));
    owners.hung_at += Duration::from_secs(10);
    let context = Context::for_search(&node.resources, Deadline::NONE, true);
    context.mark_costly(2 * MIN_HELD_CPU_TIME);
    owners.run_round(node, &context, Duration::from_secs(3600)).await.unwrap();
    assert_eq!(owners.get_store_read_count(), 1);
    assert!(owners.hung_at.elapsed() > Duration::ZERO);
    assert!(owners.hung_at.elapsed() < 2 * node.resources.options.fallback_delay);
}

#[tokio::test(start_paused = true)]
async fn owner_reports_progress_only_for_a_call_in_a_queue_that_advances() {
    const KEY: u64 = 7;
    let node = start_node(Role::Query);
    node.peers.register_progress_service(&node.resources);
    let is_advancing = |key| node.peers.is_call_advancing(node.peers.cluster.get_address(), key);
    let create_context =
        |cpu_time| Context::for_peer(&node.resources, Deadline::NONE, Some(cpu_time));
    let (context, other_context) =
        (create_context(Duration::from_secs(60)), create_context(MIN_HELD_CPU_TIME));
    let _call = node.peers.track_served_call(&context, || KEY);
    let mut turn = other_context.wait_for_turn(Duration::ZERO).await;
    let mut wait = pin!(context.wait_for_turn(Duration::ZERO));
    assert!(futures::poll!(&mut wait).is_pending());

    // The other call hangs during its turn.
    sleep(Duration::from_secs(1)).await;
    assert!(!is_advancing(KEY).await);
    drop(turn.take());
    assert_eq!([is_advancing(KEY).await, is_advancing(KEY + 1).await], [true, false]);

    // The call hangs outside the queue, while the other one advances.
    drop(wait.await);
    sleep(Duration::from_secs(1)).await;
    drop(other_context.wait_for_turn(Duration::ZERO).await);
    assert!(!is_advancing(KEY).await);
}
