//! Membership and calls between nodes.
//!
//! A node creates one [`Cluster`], registers a handler for each [`Service`] that it offers, and
//! joins. The [`View`] says which nodes exist and which of them own a key. Views differ between
//! nodes and may be stale: they decide who does work, never whether a result is correct. A call is
//! served only by a process that has proved to use the caller's store.

mod address;
mod cluster;
mod earlier_releases;
mod heartbeat;
mod leases;
mod local;
mod membership;
mod peers;
mod proof;
mod secret;
mod service;
mod tcp;
mod transport;
mod view;
mod zones;

pub use address::{Address, PEER_PORT_OFFSET, get_api_address, join_addresses};
pub use cluster::{Cluster, ClusterOptions, Partition};
pub use earlier_releases::{EarlierNodes, has_earlier_node_run};
pub use heartbeat::HeartbeatObserver;
pub use leases::{Lease, LeaseHolder, LiveLease, MAX_LEASE_DURATION, list_live_leases};
pub use local::LocalNetwork;
pub use service::Service;
pub use tcp::TcpTransport;
pub use transport::{Delivery, Handler, Transport};
pub use view::{Member, MemberState, Role, View, Zone};
