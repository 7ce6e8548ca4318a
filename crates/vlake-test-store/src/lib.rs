//! An S3 server for benchmarks whose data is larger than the disks of their machines.
//!
//! Each machine runs a [`Gateway`] on its loopback, which speaks the part of the S3 protocol that
//! vlake uses. It computes the content of [`GeneratedFiles`] itself, and keeps every other object on
//! the [`StoreNode`]s:
//!
//! - An object's *record* is on one record node, which makes put-if-absent a local transaction.
//! - The content of a large object is in *chunks*, which are spread over the chunk nodes by hash.
//!
//! A node syncs a write before it acknowledges it. Nothing is replicated, and no request is
//! authenticated, so the nodes belong on a private network. See journal/scale-run.md.
#![allow(clippy::disallowed_methods)]

mod gateway;
mod generated;
mod latency;
mod listing;
mod local;
mod node;
mod objects;
mod protocol;
mod uploads;
mod xml;

pub use gateway::Gateway;
pub use generated::{FileGenerator, GeneratedFiles};
pub use latency::DelayedKeys;
pub use local::start_local_store;
pub use node::StoreNode;
pub use objects::StoreAddresses;

async fn serve_router(
    listener: tokio::net::TcpListener,
    router: axum::Router,
) -> anyhow::Result<()> {
    use axum::serve::ListenerExt;
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    Ok(axum::serve(listener, router.layer(axum::extract::DefaultBodyLimit::disable())).await?)
}
