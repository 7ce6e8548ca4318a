//! One client's view of the cluster.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::TaskTracker;

use super::recorder::{CALL_TIMEOUT, Message, Recorder};
use crate::history::{Request, Response};

/// After this time a client stops waiting for a call, which stays in flight and is still recorded.
/// A paused node thus answers late, and a write is repeated while its first attempt is pending.
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(300);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Sends each message to a random node, with at most one call in flight on each node.
pub struct Session {
    pub rng: Xoshiro256PlusPlus,
    recorder: Arc<Recorder>,
    pending_calls: TaskTracker,
    permits_by_node: Vec<(usize, Arc<Semaphore>)>,
}

impl Session {
    pub fn new(
        recorder: Arc<Recorder>,
        pending_calls: TaskTracker,
        nodes: impl IntoIterator<Item = usize>,
        rng: Xoshiro256PlusPlus,
    ) -> Self {
        let permits_by_node = nodes.into_iter().map(|node| (node, Arc::new(Semaphore::new(1))));
        Self { rng, recorder, pending_calls, permits_by_node: permits_by_node.collect() }
    }

    /// Starts a call on a node that has none in flight.
    pub async fn start_call(&mut self, message: &Message) -> tokio::task::JoinHandle<Response> {
        self.permits_by_node.shuffle(&mut self.rng);
        let acquisitions = self.permits_by_node.iter().map(|(node, permits)| {
            Box::pin(async move { (*node, permits.clone().acquire_owned().await) })
        });
        let ((node, permit), ..) = futures::future::select_all(acquisitions).await;
        let (recorder, message) = (self.recorder.clone(), message.clone());
        self.pending_calls.spawn(async move {
            let _permit = permit;
            recorder.call_node(node, &message).await
        })
    }

    /// Returns `None` if the response takes longer than [`FAILOVER_TIMEOUT`].
    pub async fn send_once(&mut self, message: &Message) -> Option<Response> {
        let call = self.start_call(message).await;
        timeout(FAILOVER_TIMEOUT, call).await.ok()?.ok()
    }

    pub async fn send_and_wait(&mut self, message: &Message) -> Response {
        self.start_call(message).await.await.expect("a call does not panic")
    }

    /// Repeats `message` until it gets a final response, also while earlier attempts are pending.
    pub async fn send_with_failover(&mut self, message: &Message) -> Option<Response> {
        let deadline = Instant::now() + 2 * CALL_TIMEOUT;
        let mut attempts = futures::stream::FuturesUnordered::new();
        while Instant::now() < deadline {
            attempts.push(self.start_call(message).await);
            match timeout(FAILOVER_TIMEOUT, attempts.next()).await {
                Ok(Some(Ok(response))) if !response.is_transient_failure() => {
                    return Some(response);
                }
                _ => sleep(RETRY_INTERVAL).await,
            }
        }
        None
    }

    /// Repeats `message` until it gets a final response, with one attempt in flight at a time.
    pub async fn send_with_retries(&mut self, message: &Message) -> Option<Response> {
        let deadline = Instant::now() + 2 * CALL_TIMEOUT;
        while Instant::now() < deadline {
            match self.send_and_wait(message).await {
                response if !response.is_transient_failure() => return Some(response),
                _ => sleep(RETRY_INTERVAL).await,
            }
        }
        None
    }

    pub async fn request_once(&mut self, table: usize, request: Request) -> Option<Response> {
        self.send_once(&self.recorder.prepare_request(table, request)).await
    }

    pub async fn request_and_wait(&mut self, table: usize, request: Request) -> Response {
        self.send_and_wait(&self.recorder.prepare_request(table, request)).await
    }

    pub async fn request_with_retries(
        &mut self,
        table: usize,
        request: Request,
    ) -> Option<Response> {
        self.send_with_retries(&self.recorder.prepare_request(table, request)).await
    }
}
