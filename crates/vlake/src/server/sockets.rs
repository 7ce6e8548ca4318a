//! Binds a node's two ports: the HTTP API's, and the one for other nodes.

use std::io;
use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use tokio::net::{TcpListener, TcpSocket, lookup_host};
use vlake_cluster::PEER_PORT_OFFSET;

/// Open-loop clients connect in bursts. The kernel lowers this to its own limit.
const BACKLOG: u32 = 16_384;
const FREE_PORT_ATTEMPT_COUNT: usize = 100;

pub struct Sockets {
    pub http: TcpListener,
    pub peer: TcpListener,
}

impl Sockets {
    pub async fn bind(listen: &str) -> Result<Self> {
        let addresses = lookup_host(listen).await;
        let addresses =
            addresses.with_context(|| format!("--listen {listen:?} is not HOST:PORT"))?;
        let address = addresses
            .min_by_key(SocketAddr::is_ipv6)
            .with_context(|| format!("--listen {listen:?} has no address"))?;
        let mut result = Self::bind_pair(address);
        for _ in 0..FREE_PORT_ATTEMPT_COUNT {
            if result.is_ok() || address.port() != 0 {
                break;
            }
            result = Self::bind_pair(address);
        }
        result
    }

    fn bind_pair(address: SocketAddr) -> Result<Self> {
        let http = bind_listener(address).with_context(|| format!("cannot listen on {address}"))?;
        let port = http.local_addr()?.port();
        let peer_port = port
            .checked_add(PEER_PORT_OFFSET)
            .with_context(|| format!("port {port} + {PEER_PORT_OFFSET} exceeds 65535"))?;
        let peer_address = SocketAddr::new(address.ip(), peer_port);
        let peer = bind_listener(peer_address)
            .with_context(|| format!("cannot listen for other nodes on {peer_address}"))?;
        Ok(Self { http, peer })
    }

    pub fn get_advertised_address(&self, advertise: Option<&str>) -> Result<String> {
        let local_address = self.http.local_addr()?;
        let Some(advertise) = advertise else {
            ensure!(
                !local_address.ip().is_unspecified(),
                "other nodes cannot connect to --listen {local_address}: pass --advertise HOST:PORT"
            );
            return Ok(local_address.to_string());
        };
        let is_valid = advertise.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()
        });
        ensure!(is_valid, "--advertise {advertise:?} is not HOST:PORT");
        Ok(advertise.to_owned())
    }
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
