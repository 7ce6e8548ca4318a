//! Finds the resource for which a search has waited since its arrival. The queues show only the present.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use vlake_core::{Resource, SlowStorePolicy, WaitTime};

use super::Resources;

/// For one search. Its loads are tasks that it shares with others, so the waits are those of the whole node.
pub(super) struct Shortages {
    initial_totals: [Duration; 2],
    /// Whether an owner has kept the search waiting while it answered other calls.
    pub has_busy_owner: AtomicBool,
}

fn read_totals(resources: &Resources) -> [Duration; 2] {
    let store_time = resources.environment.get_slow_store_time();
    [store_time.get_total(), resources.admission.cpu_queue.wait_time.get_total()]
}

impl Shortages {
    pub fn new(resources: &Resources) -> Self {
        Self { initial_totals: read_totals(resources), has_busy_owner: AtomicBool::new(false) }
    }

    pub fn find_shortage(&self, resources: &Resources) -> Option<Resource> {
        if SlowStorePolicy::has_hung_request() {
            return None;
        }
        let totals = read_totals(resources);
        let [lacks_store, lacks_cpu] = [0, 1]
            .map(|index| totals[index] - self.initial_totals[index] >= WaitTime::MIN_SHORTAGE);
        (lacks_store.then_some(Resource::Store))
            .or(self.has_busy_owner.load(Ordering::Relaxed).then_some(Resource::Peers))
            .or(lacks_cpu.then_some(Resource::Cpu))
    }
}
