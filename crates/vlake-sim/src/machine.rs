//! One address of the cluster, and the process that currently runs there.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::time::{Instant, sleep};
use vlake_cluster::Transport;
use vlake_core::{Compute, Environment};
use vlake_node::Node;
use vlake_storage::{Fault, InstrumentedStore, Latency, LatencyProfile, Request, RequestKind};

use crate::bandwidth::{Endpoint, LimitedTransport};
use crate::cpu::Cpu;
use crate::host::SimulatedHost;
use crate::{Simulation, trace};

/// A request that the store has delayed ends within this time, unless its sender has timed out.
const MAX_REQUEST_DELAY: Duration = Duration::from_secs(3);
/// A put that reported a failure can take effect until much later.
const MAX_LATE_WRITE_DELAY: Duration = Duration::from_secs(12);

/// How the store behaves toward one machine. It outlasts a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum StoreCondition {
    #[default]
    Healthy,
    Unreachable,
    /// This share of requests fail, stall, take effect late or are falsely rejected.
    Flaky(f64),
    /// Latency is multiplied by this factor.
    Slow(u32),
}

#[derive(Clone)]
pub(crate) struct Process {
    pub host: SimulatedHost,
    pub environment: Environment,
    store: InstrumentedStore,
    /// Empty while the node starts.
    pub node: Arc<OnceLock<Node>>,
}

#[derive(Clone)]
pub struct Machine {
    pub(crate) simulation: Simulation,
    pub index: usize,
}

pub(crate) type MachineState = Mutex<State>;

#[derive(Default)]
pub(crate) struct State {
    process: Option<Process>,
    store_condition: StoreCondition,
    /// The end of the last pause, restart or store fault, with the requests that it delayed.
    disturbed_until: Option<Instant>,
}

impl Machine {
    /// Starts a process with empty caches, unless one is running.
    pub fn start(&self) {
        if self.get_process().is_some() {
            return;
        }
        tracing::info!(machine = self.index, "start");
        let world = &self.simulation.world;
        let mut host =
            SimulatedHost::new(Some(self.index), world.scheduler.clone(), world.store.clone());
        host.cpu = world.config.cpu_costs.map(Cpu::new);
        if let Some(cpu) = host.cpu.clone() {
            let scheduler = world.scheduler.clone();
            world.environment.spawn(async move { cpu.run(|id| scheduler.poll_task(id)).await });
        }
        let compute = host.cpu.clone().map_or_else(Compute::inline, Cpu::create_compute);
        let environment =
            Environment::new(Arc::new(host.clone()), world.environment.generate_u64(), compute);
        // With the world's environment, a late write survives a crash of its sender.
        let store =
            InstrumentedStore::new(Arc::new(world.store.clone()), world.environment.clone());
        let (machine, hook_host) = (self.clone(), host.clone());
        store.set_fault_hook(move |request| machine.intercept_request(&hook_host, request));

        let options = world.config.create_node_options(self.index);
        let transport = world.network.create_transport(&environment, &options.address);
        let transport = self.limit_bandwidth(&store, transport);
        let start = Node::start(environment.clone(), Arc::new(store.clone()), transport, options);
        let node = Arc::new(OnceLock::new());
        let (machine, started_node) = (self.clone(), node.clone());
        environment.spawn(async move {
            started_node.set(start.await.expect("the options are valid")).ok();
            machine.record_disturbance(Duration::ZERO);
        });
        self.lock_state().process = Some(Process { host, environment, store, node });
        self.apply_store_condition();
    }

    pub fn crash(&self) {
        let process = self.lock_state().process.take();
        if let Some(process) = process {
            tracing::info!(machine = self.index, "crash");
            process.host.crash();
            process.store.clear_fault_hook();
        }
    }

    /// Hands over the node's shards and leaves the cluster, as after SIGTERM.
    pub async fn shut_down(&self) {
        let Some(process) = self.get_process() else { return };
        let Some(node) = process.node.get().cloned() else { return self.crash() };
        let stop = self.simulation.spawn_call(&process, async move {
            node.drain(Duration::from_secs(2)).await;
            node.stop().await;
        });
        if stop.await.is_ok() {
            self.crash();
        }
    }

    pub fn pause(&self) {
        tracing::info!(machine = self.index, "pause");
        self.get_process().inspect(|process| process.host.pause());
    }

    pub fn resume(&self) {
        if let Some(process) = self.get_process().filter(|process| !process.host.is_running()) {
            tracing::info!(machine = self.index, "resume");
            process.host.resume();
            self.record_disturbance(Duration::ZERO);
        }
    }

    /// Pauses the process for 0.4 s of every 0.5 s, which is too short for its peers to remove it.
    pub async fn stall_for(&self, duration: Duration) {
        let ends_at = Instant::now() + duration;
        while Instant::now() < ends_at {
            self.pause();
            sleep(Duration::from_millis(400)).await;
            self.resume();
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub fn set_clock_offset(&self, offset_seconds: i64) {
        self.get_process().inspect(|process| process.host.set_clock_offset(offset_seconds));
    }

    pub fn set_store_condition(&self, condition: StoreCondition) {
        if std::mem::replace(&mut self.lock_state().store_condition, condition) != condition {
            tracing::info!(machine = self.index, ?condition, "store condition");
            self.record_disturbance(MAX_REQUEST_DELAY);
            self.apply_store_condition();
        }
    }

    /// `None` while the machine is down or starting.
    pub fn get_node(&self) -> Option<Node> {
        self.get_process()?.node.get().cloned()
    }

    /// Whether the node has been running, with a healthy store, from `instant` until now. Faults
    /// of other machines and of the network do not count: a node must work in spite of them.
    pub(crate) fn is_healthy_since(&self, instant: Instant) -> bool {
        let state = self.lock_state();
        let process = state.process.as_ref();
        process.is_some_and(|process| process.node.get().is_some() && process.host.is_running())
            && state.store_condition == StoreCondition::Healthy
            && state.disturbed_until <= Some(instant)
    }

    pub(crate) fn get_process(&self) -> Option<Process> {
        self.lock_state().process.clone()
    }

    /// Exempts the node from the promised response time until `duration` has passed.
    pub fn record_disturbance(&self, duration: Duration) {
        let mut state = self.lock_state();
        state.disturbed_until = state.disturbed_until.max(Some(Instant::now() + duration));
    }

    fn limit_bandwidth(
        &self,
        store: &InstrumentedStore,
        transport: Arc<dyn Transport>,
    ) -> Arc<dyn Transport> {
        let Some(interfaces) = self.simulation.world.interfaces.clone() else { return transport };
        let (store_interfaces, machine) = (interfaces.clone(), Endpoint::Machine(self.index));
        store.set_transfer_hook(move |kind, size_bytes| {
            let is_read = matches!(kind, RequestKind::Get | RequestKind::List);
            let (sent_bytes, received_bytes) =
                if is_read { (0, size_bytes) } else { (size_bytes, 0) };
            let interfaces = store_interfaces.clone();
            Box::pin(async move {
                interfaces.transfer(machine, Endpoint::Store, sent_bytes).await;
                interfaces.transfer(Endpoint::Store, machine, received_bytes).await;
            })
        });
        Arc::new(LimitedTransport { inner: transport, interfaces, machine_index: self.index })
    }

    fn lock_state(&self) -> parking_lot::MutexGuard<'_, State> {
        self.simulation.world.machines[self.index].lock()
    }

    fn apply_store_condition(&self) {
        let Some(Process { store, .. }) = self.get_process() else { return };
        let condition = self.lock_state().store_condition;
        let factor = if let StoreCondition::Slow(factor) = condition { factor } else { 1 };
        let scale =
            |Latency { median, p99 }| Latency { median: median * factor, p99: p99 * factor };
        let base = self.simulation.world.config.latency;
        let (miss, read, write) = (scale(base.miss), scale(base.read), scale(base.write));
        store.set_latency(Some(LatencyProfile { miss, read, write, ..base }));
        store.set_outage(condition == StoreCondition::Unreachable);
    }

    fn intercept_request(&self, host: &SimulatedHost, request: Request<'_>) -> Option<Fault> {
        let Request { kind, path, content } = request;
        let size_bytes = content.map_or(0, |content| content.len());
        trace::record_event(
            (kind as u8, path, content),
            format_args!("{kind:?} {path} {size_bytes}"),
        );
        // The rest of the poll in which the process crashed.
        if host.is_crashed() {
            return Some(Fault::PauseBefore(std::future::pending().boxed()));
        }
        if let Some(fault) = self.simulation.inspect_request(self, request) {
            return Some(fault);
        }
        let StoreCondition::Flaky(fault_rate) = self.lock_state().store_condition else {
            return None;
        };
        let rng = &mut self.simulation.create_rng();
        rng.random_bool(fault_rate).then(|| self.draw_store_fault(request, rng))
    }

    fn draw_store_fault(&self, request: Request<'_>, rng: &mut impl RngExt) -> Fault {
        let delay = MAX_REQUEST_DELAY.mul_f64(rng.random::<f64>().powi(2));
        let (name, fault) = match (rng.random_range(0..7), request.kind) {
            (0, _) => ("stall", Fault::PauseBefore(sleep(delay).boxed())),
            (1, _) => ("late_response", Fault::PauseAfter(sleep(delay).boxed())),
            (2, _) => ("applied_but_failed", Fault::FailAfterApply),
            (3, RequestKind::Put | RequestKind::PutIfAbsent | RequestKind::Delete) => {
                let delay = MAX_LATE_WRITE_DELAY.mul_f64(rng.random::<f64>().powi(4));
                ("failed_but_applied_later", Fault::ApplyLater(delay))
            }
            (4, RequestKind::PutIfAbsent) => ("rejected_without_object", Fault::Reject),
            (5, RequestKind::PutIfAbsent) => {
                self.simulation.link_without_sync(request);
                ("rejected_by_own_unsynced_object", Fault::Reject)
            }
            _ => ("failed", Fault::Fail),
        };
        tracing::debug!(kind = ?request.kind, path = request.path, name, "store fault");
        metrics::counter!("store_faults", "kind" => name).increment(1);
        fault
    }
}
