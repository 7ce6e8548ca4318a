//! Lets a coordinator ask an owner whether the call of a large search advances.
//!
//! A request has no id, so both nodes derive a key from its content. Equal searches share a key, and then advance
//! together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use vlake_cluster::{Address, Delivery, Service};

use super::Peers;
use super::distribution::is_large_search;
use crate::admission::{CallProgress, Context, Resources};

const IS_ADVANCING: Service<CallKey, bool> = Service::new("query.is_advancing.v1");

pub(crate) type CallKey = u64;

/// The calls of large searches that this node serves, by their key and their arrival number.
#[derive(Default)]
pub(super) struct ServedCalls {
    arrival_count: AtomicU64,
    calls: Mutex<BTreeMap<(CallKey, u64), CallProgress>>,
}

/// The call's progress is reported until this is dropped.
pub(crate) struct ServedCall<'a>(&'a ServedCalls, (CallKey, u64));

impl Drop for ServedCall<'_> {
    fn drop(&mut self) {
        self.0.calls.lock().remove(&self.1);
    }
}

impl Peers {
    pub fn register_progress_service(&self, resources: &Arc<Resources>) {
        let served_calls = self.served_calls.clone();
        self.register_handler(&IS_ADVANCING, resources, move |resources, key| {
            let has_running_slices = resources.admission.cpu_queue.slices.has_running_slices();
            let calls = served_calls.calls.lock();
            let mut calls = calls.range((key, 0)..=(key, u64::MAX));
            std::future::ready(Ok(calls.any(|(_, call)| call.is_advancing(has_running_slices))))
        });
    }

    /// For the handler of a call that runs in `context`.
    pub fn track_served_call(
        &self,
        context: &Context<'_>,
        compute_key: impl FnOnce() -> CallKey,
    ) -> Option<ServedCall<'_>> {
        is_large_search(context).then(|| {
            let served_calls = &*self.served_calls;
            let id = (compute_key(), served_calls.arrival_count.fetch_add(1, Ordering::Relaxed));
            served_calls.calls.lock().insert(id, context.track_progress().clone());
            ServedCall(served_calls, id)
        })
    }

    /// Never returns if `peer` does not answer. An error counts as progress: a node of an earlier release lacks the
    /// service, and a failed connection also fails the call itself.
    pub async fn is_call_advancing(&self, peer: &Address, key: CallKey) -> bool {
        let report = self.cluster.call_with_delivery(peer, &IS_ADVANCING, &key, Delivery::Control);
        report.await.unwrap_or(true)
    }
}
