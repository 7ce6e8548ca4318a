//! Holds the requests of [`crate::Delivery::Batched`] until their time, and then writes them to each connection at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::frames::Frame;
use super::{CONTINUATION_FLAG, Connection, Tasks};

/// One task of the peer handles a batch, so this many requests bound the wait of a response for the others.
const MAX_BATCH_SIZE: usize = 8;

type Request = (Arc<Connection>, Frame);

/// The requests that wait, by their time. Each entry has a task that sends it.
#[derive(Default)]
pub(super) struct Batches(Mutex<BTreeMap<Instant, Vec<Request>>>);

impl Batches {
    pub fn add_request(
        self: &Arc<Self>,
        tasks: &Tasks,
        send_at: Instant,
        connection: Arc<Connection>,
        frame: Frame,
    ) {
        let mut entries = self.0.lock();
        let requests = entries.entry(send_at).or_default();
        requests.push((connection, frame));
        if requests.len() == 1 {
            drop(entries);
            let batches = self.clone();
            tasks.spawn(async move {
                sleep_until(send_at).await;
                let requests = batches.0.lock().remove(&send_at);
                send_requests(requests.unwrap_or_default());
            });
        }
    }
}

/// Leaves out the requests whose callers have given up.
fn send_requests(mut requests: Vec<Request>) {
    requests
        .retain(|(connection, frame)| connection.calls.lock().waiters.contains_key(&frame.call_id));
    requests.sort_by_key(|(connection, _)| Arc::as_ptr(connection));
    for requests in requests.chunk_by_mut(|left, right| Arc::ptr_eq(&left.0, &right.0)) {
        for batch in requests.chunks_mut(MAX_BATCH_SIZE) {
            batch.iter_mut().rev().skip(1).for_each(|(_, it)| it.call_id |= CONTINUATION_FLAG);
        }
        let connection = requests[0].0.clone();
        connection.outbox.send(requests.iter_mut().map(|(_, frame)| std::mem::take(frame)));
    }
}
