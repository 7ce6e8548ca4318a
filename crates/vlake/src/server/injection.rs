//! Latency and faults that a running node injects into itself, for benchmarks and fault tests.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use vlake_api::{Faults, LatencyProfile};
use vlake_cluster::{Cluster, Partition};
use vlake_core::{Error, ErrorKind, Host, Result, abort_on_panic};
use vlake_storage::{DiskCache, Fault, InstrumentedStore};

/// How long after its failure a delayed write takes effect.
const LATE_WRITE_DELAY: Duration = Duration::from_millis(500);

/// The real machine, with an offset on its wall clock.
#[derive(Default)]
pub struct SkewableHost {
    clock_offset_seconds: AtomicI64,
}

impl Host for SkewableHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(abort_on_panic(task));
    }

    fn get_unix_time(&self) -> Duration {
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let offset_seconds = self.clock_offset_seconds.load(Ordering::Relaxed);
        Duration::new(time.as_secs().saturating_add_signed(offset_seconds), time.subsec_nanos())
    }

    #[cfg(target_os = "linux")]
    fn get_suspended_duration(&self) -> Duration {
        use rustix::time::{ClockId, clock_gettime};
        let read_clock = |id| Duration::try_from(clock_gettime(id)).unwrap_or_default();
        read_clock(ClockId::Boottime).saturating_sub(read_clock(ClockId::Monotonic))
    }
}

pub struct Injector {
    pub store: InstrumentedStore,
    pub cluster: Cluster,
    pub host: Arc<SkewableHost>,
    pub disk_cache: Option<DiskCache>,
    /// Lets tests and benchmarks inject latency and faults into this node. Off by default, because a client could
    /// then disable the node. Turn it on only in a test cluster. See journal/history-check.md.
    pub allows_faults: bool,
}

impl Injector {
    pub fn set_store_latency(&self, profile: LatencyProfile) -> Result<()> {
        self.check_permission()?;
        tracing::info!(?profile, "store latency set");
        self.store.set_latency(get_latency(profile));
        Ok(())
    }

    fn check_permission(&self) -> Result<()> {
        if self.allows_faults {
            return Ok(());
        }
        let message = "the node runs without --allow-fault-injection";
        Err(Error::new(ErrorKind::PermissionDenied, message))
    }

    pub fn set_faults(&self, faults: &Faults) -> Result<()> {
        self.check_permission()?;
        let error_rate = faults.store_error_rate;
        if !(0.0..=1.0).contains(&error_rate) {
            let message = format!("store_error_rate {error_rate} is not between 0 and 1");
            return Err(Error::invalid_argument(message));
        }
        let delay_ms = faults.disk_read_delay_ms;
        match &self.disk_cache {
            Some(cache) => {
                cache.set_read_delay(Duration::from_millis(delay_ms.into()));
                cache.set_write_hang(faults.disk_writes_hang);
            }
            None if faults.disk_writes_hang => {
                return Err(Error::invalid_argument(
                    "disk_writes_hang needs a node with --cache-dir",
                ));
            }
            None if delay_ms > 0 => {
                let message =
                    format!("disk_read_delay_ms {delay_ms} needs a node with --cache-dir");
                return Err(Error::invalid_argument(message));
            }
            None => {}
        }
        tracing::warn!(?faults, "faults set");
        self.store.set_outage(faults.store_unreachable);
        self.store.set_fault_hook(move |_| rand::random_bool(error_rate).then(choose_store_fault));
        self.cluster.set_partition(Partition {
            blocks_incoming: faults.drop_incoming_peer_calls,
            blocks_outgoing: faults.drop_outgoing_peer_calls,
        });
        self.host.clock_offset_seconds.store(faults.clock_offset_seconds, Ordering::Relaxed);
        Ok(())
    }
}

pub fn get_latency(profile: LatencyProfile) -> Option<vlake_storage::LatencyProfile> {
    match profile {
        LatencyProfile::None => None,
        LatencyProfile::S3 => Some(vlake_storage::LatencyProfile::S3),
    }
}

fn choose_store_fault() -> Fault {
    match rand::random_range(0..4) {
        0 => Fault::Fail,
        1 => Fault::FailAfterApply,
        2 => Fault::ApplyLater(LATE_WRITE_DELAY),
        _ => Fault::Reject,
    }
}
