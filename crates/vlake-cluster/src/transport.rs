//! The contract between a node and the network.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::Instant;
use vlake_core::Result;

/// Turns a request into its response.
pub type Handler = Arc<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

/// The class of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The request does not queue behind those of searches, and its handler runs to the end. For the
    /// few and small calls on which commits and membership depend.
    Control,
    /// The peer drops the handler if the caller gives up.
    Cancellable,
    /// As `Cancellable`, but the request leaves at the given time. The requests for one peer and time share a write,
    /// and so do the responses that their handlers have at once. See journal/call-batches.md.
    Batched(Instant),
}

/// Carries requests and responses between nodes, in any order.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Starts to pass incoming requests to `handler`. A handler that waits delays no other. Called once.
    fn listen(&self, handler: Handler);

    /// Delivers `request` at most once. After an error, or when the future is dropped, the peer
    /// may still handle it. Unless `delivery` is `Control`, dropping the future may also drop the
    /// peer's handler. There is no timeout: a call to a paused peer never returns.
    async fn call(&self, address: &str, request: Bytes, delivery: Delivery) -> Result<Bytes>;
}
