//! A network inside one process, for tests, the simulator and single-node use.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use vlake_core::{Environment, Error, Result};

use crate::{Address, Delivery, Handler, Transport};

type LinkHook = Arc<dyn Fn(&str, &str) -> Option<Duration> + Send + Sync>;

/// Clones share their nodes.
#[derive(Clone, Default)]
pub struct LocalNetwork {
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    listeners: FxHashMap<Address, (Environment, Handler)>,
    link_hook: Option<LinkHook>,
}

impl LocalNetwork {
    pub fn new() -> Self {
        Self::default()
    }

    /// The transport of the node at `address`, whose handlers run as tasks of `environment`. It
    /// replaces an earlier node at that address, as a restart does.
    pub fn create_transport(&self, environment: &Environment, address: &str) -> Arc<dyn Transport> {
        let (network, environment) = (self.clone(), environment.clone());
        Arc::new(LocalTransport { network, environment, address: address.into() })
    }

    /// `hook(source, destination)` gives the delay of each request and response. `None` loses the
    /// message.
    pub fn set_link_hook(
        &self,
        hook: impl Fn(&str, &str) -> Option<Duration> + Send + Sync + 'static,
    ) {
        self.state.lock().link_hook = Some(Arc::new(hook));
    }

    fn get_delay(&self, source: &str, destination: &str) -> Option<Duration> {
        let hook = self.state.lock().link_hook.clone();
        hook.map_or(Some(Duration::ZERO), |hook| hook(source, destination))
    }
}

struct LocalTransport {
    network: LocalNetwork,
    environment: Environment,
    address: Address,
}

#[async_trait]
impl Transport for LocalTransport {
    fn listen(&self, handler: Handler) {
        let listener = (self.environment.clone(), handler);
        self.network.state.lock().listeners.insert(self.address.clone(), listener);
    }

    async fn call(&self, address: &str, request: Bytes, delivery: Delivery) -> Result<Bytes> {
        if let Delivery::Batched(send_at) = delivery {
            tokio::time::sleep_until(send_at).await;
        }
        let create_error = || Error::unavailable(format!("no node listens at {address}"));
        let listener = self.network.state.lock().listeners.get(address).cloned();
        let (environment, handler) = listener.ok_or_else(create_error)?;
        let request_delay = self.network.get_delay(&self.address, address);
        if request_delay.is_none() {
            return std::future::pending().await;
        }
        // The receiver's task holds the request in flight, so that it arrives even if the caller
        // gives up or crashes meanwhile.
        let (mut sender, receiver) = oneshot::channel();
        environment.spawn(async move {
            wait_for_delivery(request_delay).await;
            tokio::select! {
                biased;
                response = handler(request) => drop(sender.send(response)),
                () = sender.closed(), if delivery != Delivery::Control => {}
            }
        });
        let response = receiver.await;
        wait_for_delivery(self.network.get_delay(address, &self.address)).await;
        response.map_err(|_| create_error())
    }
}

async fn wait_for_delivery(delay: Option<Duration>) {
    match delay {
        Some(Duration::ZERO) => {}
        Some(delay) => tokio::time::sleep(delay).await,
        None => std::future::pending().await,
    }
}
