//! The name of a node, which also tells how to reach it.

use std::sync::Arc;

/// The advertised `HOST:PORT` of a node's API, followed by `+HOST:PORT` if it takes the connections
/// of other nodes elsewhere than at `PORT + PEER_PORT_OFFSET`. It identifies the node across restarts,
/// so a restarted node owns the keys that its disk cache holds.
pub type Address = Arc<str>;

pub const PEER_PORT_OFFSET: u16 = 1000;

pub fn join_addresses(api_address: &str, peer_address: &str) -> String {
    format!("{api_address}+{peer_address}")
}

pub fn get_api_address(address: &str) -> &str {
    address.split_once('+').map_or(address, |(api_address, _)| api_address)
}

/// Returns `None` if `address` has no valid port.
pub(crate) fn get_peer_address(address: &str) -> Option<String> {
    if let Some((_, peer_address)) = address.split_once('+') {
        return Some(peer_address.to_owned());
    }
    let (host, port) = address.rsplit_once(':')?;
    Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(PEER_PORT_OFFSET)?))
}
