//! The world of one run: the store, the network, the machines and the clients' history.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use vlake_catalog::{Catalog, Snapshot};
use vlake_cluster::LocalNetwork;
use vlake_core::{Compute, Environment};
use vlake_storage::{Fault, MemoryStore, Request, RequestKind, Store};

use crate::bandwidth::Interfaces;
use crate::history::History;
use crate::host::SimulatedHost;
use crate::machine::{MachineState, Process};
use crate::scheduler::Scheduler;
use crate::{Config, Machine, StoreCondition, trace};

/// The name of the only table.
pub const TABLE: &str = "rows";

const MAX_RUN_DURATION: Duration = Duration::from_secs(3600);
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A power failure can undo this many of the latest deletions.
const UNSYNCED_DELETION_COUNT: usize = 16;

#[derive(Debug)]
pub struct Report {
    /// Covers every store request, message, log event and answer, with its time.
    pub digest: u64,
    /// Empty if every promise held.
    pub violations: Vec<String>,
    /// The nodes' and the simulator's counters.
    pub counters: BTreeMap<String, u64>,
}

/// Starts the machines of `config`, creates the table, runs `scenario`, and checks all answers.
pub fn simulate(config: Config, scenario: impl AsyncFnOnce(&Simulation) -> Result<()>) -> Report {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().expect("a runtime can be built");
    runtime.block_on(async {
        trace::start(config.is_verbose);
        let Config { roles, table, latency, options, .. } = &config;
tracing::debug!(?roles, ?table, ?latency, ?options.catalog, ?options.indexer, ?options.query, "configuration");
let simulation = Simulation::new(config);
        let run = async {
            simulation.clear_faults();
            simulation.create_table(|| simulation.choose_machine()).await;
            scenario(&simulation).await
        };
        let run =
            simulation.world.scheduler.run(timeout(MAX_RUN_DURATION, run), simulation.create_rng());
        // The trace has recorded a panic already.
        match AssertUnwindSafe(run).catch_unwind().await {
            Ok(Ok(Err(error))) => trace::report_violation(format_args!("{error:#}")),
            Ok(Err(_)) => trace::report_violation(format_args!("the scenario did not end")),
            Ok(Ok(Ok(()))) | Err(_) => {}
        }
        simulation.list_machines().for_each(|machine| machine.crash());
        simulation.world.traps.lock().clear();
        simulation.world.scheduler.drop_tasks();
        simulation.check_history().await;
        let trace = trace::finish();
        let counters = trace::read_counters(&trace);
        Report { digest: trace.digest.digest(), violations: trace.violations, counters }
    })
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Simulation {
    pub(crate) world: Arc<World>,
}

pub(crate) struct World {
    pub config: Config,
    pub scheduler: Arc<Scheduler>,
    /// For tasks and randomness that belong to no machine.
    pub environment: Environment,
    pub store: MemoryStore,
    pub network: LocalNetwork,
    pub links: Arc<Mutex<Links>>,
    pub interfaces: Option<Arc<Interfaces>>,
    pub machines: Vec<MachineState>,
    pub history: Mutex<History>,
    traps: Mutex<Vec<TrapHook>>,
    recent_deletions: Mutex<Vec<(String, Bytes)>>,
    /// Reads the store without latency or faults. It syncs what it reads, as every node does.
    observer: Catalog,
}

#[derive(Default)]
pub(crate) struct Links {
    /// Source and destination.
    pub cut: BTreeSet<(usize, usize)>,
    /// The share of messages that are lost. The same share is delayed by up to 8 s.
    pub loss_rate: f64,
}

/// Returns `Some` when it has fired, and is then removed.
type TrapHook = Box<dyn FnMut(&Machine, Request<'_>) -> Option<Option<Fault>> + Send>;

/// Fires once, on a store request. Dropping it disarms it.
pub struct Trap {
    hit: oneshot::Receiver<(Machine, String)>,
}

impl Trap {
    /// Returns the machine and the path of the request.
    pub async fn wait_for_hit(self) -> Result<(Machine, String)> {
        let Ok(Ok(hit)) = timeout(WAIT_TIMEOUT, self.hit).await else {
            bail!("no request hit the trap within {WAIT_TIMEOUT:?}");
        };
        Ok(hit)
    }
}

impl Simulation {
    fn new(config: Config) -> Self {
        let (scheduler, store) = (Arc::<Scheduler>::default(), MemoryStore::new());
        let host = SimulatedHost::new(None, scheduler.clone(), store.clone());
        let environment = Environment::new(Arc::new(host), config.seed, Compute::inline());
        let (network, links) = (LocalNetwork::new(), Arc::<Mutex<Links>>::default());
        let (hook_links, hook_environment) = (links.clone(), environment.clone());
        network.set_link_hook(move |source, destination| {
            let [source, destination] = [source, destination].map(parse_machine_index);
            let delay = hook_links.lock().draw_delay(
                source,
                destination,
                &mut hook_environment.create_rng(),
            );
            trace::record_digest((source, destination, delay));
            delay
        });
        let observer = Catalog::new(
            environment.clone(),
            Arc::new(store.clone()),
            None,
            config.options.catalog.clone(),
        );
        let world = World {
            machines: config.roles.iter().map(|_| MachineState::default()).collect(),
            interfaces: config
                .bandwidth
                .map(|rates| Arc::new(Interfaces::new(rates, config.roles.len()))),
            history: Mutex::default(),
            traps: Mutex::default(),
            recent_deletions: Mutex::default(),
            config,
            scheduler,
            environment,
            store,
            network,
            links,
            observer,
        };
        Self { world: Arc::new(world) }
    }

    pub fn get_config(&self) -> &Config {
        &self.world.config
    }

    pub fn get_store(&self) -> &MemoryStore {
        &self.world.store
    }

    pub fn create_rng(&self) -> impl RngExt + use<> {
        self.world.environment.create_rng()
    }

    pub fn get_machine(&self, index: usize) -> Machine {
        Machine { simulation: self.clone(), index }
    }

    pub fn list_machines(&self) -> impl Iterator<Item = Machine> {
        (0..self.world.machines.len()).map(|index| self.get_machine(index))
    }

    pub fn choose_machine(&self) -> Machine {
        self.get_machine(self.create_rng().random_range(0..self.world.machines.len()))
    }

    /// Loses all messages between machine `index` and its peers.
    pub fn isolate_machine(&self, index: usize) {
        let links = (0..self.world.machines.len()).flat_map(|peer| [(index, peer), (peer, index)]);
        self.world.links.lock().cut.extend(links);
    }

    /// Loses the messages of one direction.
    pub fn cut_link(&self, source: usize, destination: usize) {
        self.world.links.lock().cut.insert((source, destination));
    }

    /// Loses the share `loss_rate` of all messages, and delays the same share by up to 8 s.
    pub fn set_loss_rate(&self, loss_rate: f64) {
        self.world.links.lock().loss_rate = loss_rate;
    }

    /// Ends every fault, and starts the machines that are down.
    pub fn clear_faults(&self) {
        *self.world.links.lock() = Links::default();
        for machine in self.list_machines() {
            machine.set_store_condition(StoreCondition::Healthy);
            machine.start();
            while machine.get_process().is_some_and(|process| !process.host.is_running()) {
                machine.resume();
            }
        }
    }

    /// Crashes every machine, loses the unsynced objects, and undoes some recent deletions.
    /// Returns the paths of the lost objects.
    pub fn fail_power(&self) -> Vec<String> {
        self.list_machines().for_each(|machine| machine.crash());
        let lost_paths = self.world.store.lose_unsynced_objects();
        tracing::info!(?lost_paths, "power failure");
        metrics::counter!("lost_unsynced_objects").increment(lost_paths.len() as u64);
        for (path, content) in self.world.recent_deletions.lock().drain(..) {
            if self.create_rng().random_bool(0.5) {
                self.world.store.put_if_absent(&path, content).now_or_never();
            }
        }
        lost_paths
    }

    /// Makes the object of a put visible but not durable, as it is between link and fsync.
    pub fn link_without_sync(&self, request: Request<'_>) {
        if let (RequestKind::Put | RequestKind::PutIfAbsent, Some(content)) =
            (request.kind, request.content)
        {
            let _ = self.world.store.put_if_absent_unsynced(request.path, content.clone());
        }
    }

    /// Runs `action` on the next store request, of any machine, that `condition` accepts.
    pub fn set_trap(
        &self,
        mut condition: impl FnMut(&Machine, Request<'_>) -> bool + Send + 'static,
        action: impl FnOnce(&Machine, Request<'_>) -> Option<Fault> + Send + 'static,
    ) -> Trap {
        let (sender, hit) = oneshot::channel();
        let mut armed = Some((sender, action));
        self.world.traps.lock().push(Box::new(move |machine, request| {
            if armed.as_ref()?.0.is_closed() {
                return Some(None);
            }
            let (sender, action) = armed.take_if(|_| condition(machine, request))?;
            tracing::info!(kind = ?request.kind, path = request.path, "trap");
            sender.send((machine.clone(), request.path.to_owned())).ok();
            Some(action(machine, request))
        }));
        Trap { hit }
    }

    /// Pauses the machine that sends the request, before the request takes effect.
    pub fn set_pause_trap(
        &self,
        condition: impl FnMut(&Machine, Request<'_>) -> bool + Send + 'static,
    ) -> Trap {
        self.set_trap(condition, |machine, _| {
            machine.pause();
            Some(Fault::PauseBefore(sleep(Duration::from_millis(1)).boxed()))
        })
    }

    pub(crate) fn inspect_request(&self, machine: &Machine, request: Request<'_>) -> Option<Fault> {
        if request.kind == RequestKind::Delete
            && let Some(Ok(content)) = self.world.store.get(request.path).now_or_never()
        {
            let mut deletions = self.world.recent_deletions.lock();
            let excess_count = deletions.len().saturating_sub(UNSYNCED_DELETION_COUNT - 1);
            deletions.drain(..excess_count);
            deletions.push((request.path.to_owned(), content));
        }
        if let Some(content) = request.content.filter(|_| request.path.ends_with(".parquet")) {
            self.world.history.lock().data_files.insert(request.path.to_owned(), content.clone());
        }
        let mut fault = None;
        self.world.traps.lock().retain_mut(|hook| {
            fault.is_some() || hook(machine, request).map(|fired| fault = fired).is_none()
        });
        fault
    }

    /// Runs `call` as a task of `process`. The receiver fails if the process crashes first.
    pub(crate) fn spawn_call<T: Send + 'static>(
        &self,
        process: &Process,
        call: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let host = process.host.clone();
        process.environment.spawn(async move {
            let output = call.await;
            if !host.is_crashed() {
                sender.send(output).ok();
            }
        });
        receiver
    }

    /// The newest snapshot in the store.
    pub async fn read_head(&self) -> Result<Snapshot> {
        Ok(self.world.observer.open_table(TABLE).await?.get_fresh_head().await?)
    }

    pub(crate) async fn read_oldest_snapshot(&self) -> Result<Snapshot> {
        let table = self.world.observer.open_table(TABLE).await?;
        Ok(table.get_snapshot(table.get_fresh_head().await?.get_oldest_snapshot()).await?)
    }

    /// Returns the first head seen for which `condition` holds. `description` completes "until".
    pub async fn wait_for_head(
        &self,
        description: &str,
        condition: impl Fn(&Snapshot) -> bool,
    ) -> Result<Snapshot> {
        self.wait_until(description, async || Ok(Some(self.read_head().await?).filter(&condition)))
            .await
    }

    /// Polls `probe` until it returns a value.
    pub async fn wait_until<T>(
        &self,
        description: &str,
        mut probe: impl AsyncFnMut() -> Result<Option<T>>,
    ) -> Result<T> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(value) = probe().await? {
                return Ok(value);
            }
            sleep(POLL_INTERVAL).await;
        }
        bail!("no progress: waited {WAIT_TIMEOUT:?} until {description}")
    }

    /// Waits until a node has logged `text`.
    pub async fn wait_for_log(&self, text: &str) -> Result<()> {
        let probe = async || Ok(trace::with_trace(|trace| trace.log.find(text)).flatten());
        self.wait_until(&format!("the log has {text:?}"), probe).await.map(drop)
    }

    /// The sum of a counter over all nodes. A label's value follows the name after a slash.
    pub fn get_counter(&self, name: &str) -> u64 {
        trace::with_trace(|trace| trace::read_counters(trace).get(name).copied())
            .flatten()
            .unwrap_or(0)
    }
}

impl Links {
    fn draw_delay(
        &self,
        source: usize,
        destination: usize,
        rng: &mut impl RngExt,
    ) -> Option<Duration> {
        if self.cut.contains(&(source, destination)) || rng.random_bool(self.loss_rate) {
            return None;
        }
        let max_delay_millis = if rng.random_bool(self.loss_rate) { 8000 } else { 2 };
        Some(Duration::from_millis(rng.random_range(0..=max_delay_millis)))
    }
}

pub(crate) fn parse_machine_index(address: &str) -> usize {
    address["machine:".len()..].parse().expect("the simulator names all addresses")
}
