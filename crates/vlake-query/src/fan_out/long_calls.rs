//! Calls whose duration grows with the table, and which therefore have no timeout.
//!
//! The caller waits for as long as the peer is reachable and confirms that its handler still runs. It
//! is the handler's job to fail when its work stops.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::sleep;
use vlake_cluster::{Address, Cluster, Delivery, Service};
use vlake_core::{Error, Result};

use super::Peers;

const IS_RUNNING: Service<CallId, bool> = Service::new("query.is_running.v1");

/// The interval between two confirmations, and the timeout of one.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(10);
/// One confirmation may be lost, or may overtake the response.
const MAX_UNCONFIRMED_COUNT: usize = 2;

/// The caller's address, and its count of earlier calls.
type CallId = (Address, u64);

pub(crate) type LongService<Request, Response> = Service<(CallId, Request), Response>;

#[derive(Default)]
pub(super) struct LongCalls {
    sent_count: AtomicU64,
    running_ids: Mutex<FxHashSet<CallId>>,
}

impl LongCalls {
    pub fn start(cluster: &Cluster) -> Arc<Self> {
        let calls = Arc::new(Self::default());
        let handler_calls = calls.clone();
        cluster.register(&IS_RUNNING, move |id| {
            std::future::ready(Ok(handler_calls.running_ids.lock().contains(&id)))
        });
        calls
    }
}

struct RunningCall(Arc<LongCalls>, CallId);

impl Drop for RunningCall {
    fn drop(&mut self) {
        self.0.running_ids.lock().remove(&self.1);
    }
}

impl Peers {
    /// As [`Self::register_handler`], for [`Self::call_until_done`].
    pub fn register_long_handler<State, Request, Response, Reply>(
        &self,
        service: &LongService<Request, Response>,
        state: &Arc<State>,
        handler: impl Fn(Arc<State>, Request) -> Reply + Send + Sync + 'static,
    ) where
        State: Send + Sync + 'static,
        Request: DeserializeOwned,
        Response: Serialize,
        Reply: Future<Output = Result<Response>> + Send + 'static,
    {
        let calls = self.long_calls.clone();
        self.register_handler(service, state, move |state, (id, request): (CallId, Request)| {
            calls.running_ids.lock().insert(id.clone());
            let (running_call, reply) = (RunningCall(calls.clone(), id), handler(state, request));
            async move {
                let _running_call = running_call;
                reply.await
            }
        });
    }

    /// A peer that dies or pauses costs only the time that its detection takes.
    pub async fn call_until_done<Request: Serialize, Response: DeserializeOwned>(
        &self,
        peer: &Address,
        service: &LongService<Request, Response>,
        request: Request,
    ) -> Result<Response> {
        let number = self.long_calls.sent_count.fetch_add(1, Ordering::Relaxed);
        let request = ((self.cluster.get_address().clone(), number), request);
        let call = self.cluster.call_with_delivery(peer, service, &request, Delivery::Control);
        tokio::select! {
            biased;
            response = self.cluster.run_while_reachable(peer, call) => response,
            () = self.wait_until_unconfirmed(peer, &request.0) => {
                Err(Error::unavailable(format!("request to {peer} or its response was lost")))
            }
        }
    }

    async fn wait_until_unconfirmed(&self, peer: &Address, id: &CallId) {
        let mut unconfirmed_count = 0;
        while unconfirmed_count < MAX_UNCONFIRMED_COUNT {
            sleep(CONFIRMATION_INTERVAL).await;
            match self.cluster.call(peer, &IS_RUNNING, id, CONFIRMATION_INTERVAL).await {
                Ok(true) => unconfirmed_count = 0,
                _ => unconfirmed_count += 1,
            }
        }
    }
}
