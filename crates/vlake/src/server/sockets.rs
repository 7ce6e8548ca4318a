//! Binds a node's two ports: the HTTP API's, and the one for other nodes.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use vlake_cluster::{PEER_PORT_OFFSET, join_addresses};

use super::ServeArguments;

/// Open-loop clients connect in bursts. The kernel lowers this to its own limit.
const BACKLOG: u32 = 16_384;
const FREE_PORT_ATTEMPT_COUNT: usize = 100;

pub struct Sockets {
    pub http: TcpListener,
    pub peer: TcpListener,
}

impl Sockets {
    pub async fn bind(arguments: &ServeArguments) -> Result<Self> {
        let address = resolve_address("--listen", &arguments.listen).await?;
        let peer_address = match &arguments.peer_listen {
            Some(listen) => Some(resolve_address("--peer-listen", listen).await?),
            None => None,
        };
        let mut result = Self::bind_pair(address, peer_address);
        for _ in 0..FREE_PORT_ATTEMPT_COUNT {
            if result.is_ok() || address.port() != 0 {
                break;
            }
            result = Self::bind_pair(address, peer_address);
        }
        result
    }

    fn bind_pair(address: SocketAddr, peer_address: Option<SocketAddr>) -> Result<Self> {
        let http = bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        let port = http.local_addr()?.port();
        let default_address =
            port.checked_add(PEER_PORT_OFFSET).map(|port| SocketAddr::new(address.ip(), port));
        let peer_address = peer_address.or(default_address).with_context(|| {
            format!("port {port} + {PEER_PORT_OFFSET} exceeds 65535: pass --peer-listen HOST:PORT")
        })?;
        let peer = bind_listener(peer_address)
            .with_context(|| format!("cannot listen for other nodes on {peer_address}"))?;
        Ok(Self { http, peer })
    }

    /// The node's [`Address`](vlake_cluster::Address).
    pub fn get_node_address(&self, arguments: &ServeArguments) -> Result<String> {
        let (http, peer) = (self.http.local_addr()?, self.peer.local_addr()?);
        ensure!(
            arguments.advertise.is_some() || !http.ip().is_unspecified(),
            "other nodes cannot connect to --listen {http}: pass --advertise HOST:PORT"
        );
        let api_address = arguments.advertise.clone().unwrap_or_else(|| http.to_string());
        let host = parse_host("--advertise", &api_address)?;
        let peer_address = match (&arguments.peer_advertise, &arguments.peer_listen) {
            (Some(address), _) => {
                parse_host("--peer-advertise", address).map(|_| address.clone())?
            }
            (None, Some(_)) if peer.ip().is_unspecified() => format!("{host}:{}", peer.port()),
            (None, Some(_)) => peer.to_string(),
            (None, None) => return Ok(api_address),
        };
        Ok(join_addresses(&api_address, &peer_address))
    }
}

async fn resolve_address(flag: &str, text: &str) -> Result<SocketAddr> {
    let addresses =
        lookup_host(text).await.with_context(|| format!("{flag} {text:?} is not HOST:PORT"))?;
    addresses
        .min_by_key(SocketAddr::is_ipv6)
        .with_context(|| format!("{flag} {text:?} has no address"))
}

fn parse_host<'a>(flag: &str, address: &'a str) -> Result<&'a str> {
    let is_valid = |(host, port): &(&str, &str)| {
        !host.is_empty() && !host.contains(['/', '+']) && port.parse::<u16>().is_ok()
    };
    let parts = address.rsplit_once(':').filter(is_valid);
    Ok(parts.with_context(|| format!("{flag} {address:?} is not HOST:PORT"))?.0)
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
