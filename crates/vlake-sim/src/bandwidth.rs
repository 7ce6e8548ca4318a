//! The capacity of the network interfaces, which calls between peers and store requests share.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use vlake_cluster::{Delivery, Handler, Transport};
use vlake_core::Result;

use crate::simulation::parse_machine_index;

/// The packet headers of a message.
const HEADER_SIZE_BYTES: usize = 100;

/// In each direction.
#[derive(Clone, Copy, Debug)]
pub struct Bandwidth {
    pub machine_bytes_per_second: f64,
    /// For all machines together.
    pub store_bytes_per_second: f64,
}

/// The end of a transfer.
#[derive(Clone, Copy)]
pub(crate) enum Endpoint {
    Machine(usize),
    Store,
}

/// Each direction of each interface sends its messages in order, from a buffer of any size.
pub(crate) struct Interfaces {
    bandwidth: Bandwidth,
    /// When the sending and the receiving direction become idle, for each machine and then the store.
    idle_times: Mutex<Vec<[Instant; 2]>>,
}

impl Interfaces {
    pub fn new(bandwidth: Bandwidth, machine_count: usize) -> Self {
        Self { bandwidth, idle_times: Mutex::new(vec![[Instant::now(); 2]; machine_count + 1]) }
    }

    /// Queues a message, and returns when it has arrived. Dropping the future does not recall it.
    pub fn transfer(
        &self,
        source: Endpoint,
        destination: Endpoint,
        size_bytes: usize,
    ) -> impl Future<Output = ()> + use<> {
        let (mut idle_times, now) = (self.idle_times.lock(), Instant::now());
        let mut arrival = now;
        for (direction, endpoint) in [source, destination].into_iter().enumerate() {
            let (index, rate) = match endpoint {
                Endpoint::Machine(index) => (index, self.bandwidth.machine_bytes_per_second),
                Endpoint::Store => (idle_times.len() - 1, self.bandwidth.store_bytes_per_second),
            };
            let time = Duration::from_secs_f64((HEADER_SIZE_BYTES + size_bytes) as f64 / rate);
            let idle_at = &mut idle_times[index][direction];
            *idle_at = now.max(*idle_at) + time;
            arrival = arrival.max(*idle_at);
        }
        // The clock would round each short transfer up to a millisecond.
        async move {
            if arrival >= now + Duration::from_millis(1) {
                sleep_until(arrival).await;
            }
        }
    }
}

/// Passes the requests of one machine, and their responses, through the interfaces.
pub(crate) struct LimitedTransport {
    pub inner: Arc<dyn Transport>,
    pub interfaces: Arc<Interfaces>,
    pub machine_index: usize,
}

#[async_trait]
impl Transport for LimitedTransport {
    fn listen(&self, handler: Handler) {
        self.inner.listen(handler);
    }

    async fn call(&self, address: &str, request: Bytes, delivery: Delivery) -> Result<Bytes> {
        let [local, peer] =
            [self.machine_index, parse_machine_index(address)].map(Endpoint::Machine);
        self.interfaces.transfer(local, peer, request.len()).await;
        let response = self.inner.call(address, request, delivery).await?;
        self.interfaces.transfer(peer, local, response.len()).await;
        Ok(response)
    }
}
