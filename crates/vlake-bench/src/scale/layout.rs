//! The role and the addresses of each host.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::ops::Range;

use anyhow::{Result, ensure};
use vlake_test_store::StoreAddresses;

pub const STORE_PORT: u16 = 9000;
pub const NODE_PORT: u16 = 7700;
/// Of the index node that a query host runs with `--separate-indexers`.
pub const INDEXER_PORT: u16 = 7701;

/// In the order of the hosts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// Host 0. It sends the load, and writes the results.
    Coordinator,
    Record,
    Chunk,
    Query,
    Index,
}

#[derive(clap::Args)]
pub struct Layout {
    /// The names of all hosts. The first one is the coordinator, and the record, chunk, query and
    /// index hosts follow in this order.
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// This host's index in --hosts.
    #[arg(long)]
    pub host_index: usize,
    /// They store the keys and the small objects. Of several, the first one has only the log.
    #[arg(long, default_value = "2")]
    record_hosts: NonZeroUsize,
    /// They store the content of large objects.
    #[arg(long)]
    chunk_hosts: NonZeroUsize,
    /// They run nodes with the query and ingest roles. All remaining hosts run index nodes.
    #[arg(long)]
    query_hosts: NonZeroUsize,
    /// Successive query hosts are in successive zones.
    #[arg(long, default_value = "2")]
    zones: NonZeroUsize,
}

impl Layout {
    pub fn get_host_count(&self) -> usize {
        self.hosts.len()
    }

    pub fn get_host_indexes(&self, role: Role) -> Range<usize> {
        let counts = [1, self.record_hosts.get(), self.chunk_hosts.get(), self.query_hosts.get()];
        let start = counts[..role as usize].iter().sum();
        start..counts.get(role as usize).map_or(self.hosts.len(), |count| start + count)
    }

    /// Also validates the flags.
    pub fn get_own_role(&self) -> Result<Role> {
        let (host_count, min_count) =
            (self.hosts.len(), self.get_host_indexes(Role::Index).start + 1);
        ensure!(
            host_count >= min_count,
            "--hosts has {host_count} names, but the roles and one index host need {min_count}"
        );
        let index = self.host_index;
        ensure!(index < host_count, "--host-index {index} is not below the {host_count} --hosts");
        let mut roles = [Role::Coordinator, Role::Record, Role::Chunk, Role::Query].into_iter();
        Ok(roles.find(|&role| self.get_host_indexes(role).contains(&index)).unwrap_or(Role::Index))
    }

    pub fn get_own_zone(&self) -> String {
        format!("zone{}", (self.host_index - self.get_host_indexes(Role::Query).start) % self.zones)
    }

    pub fn get_own_address(&self, port: u16) -> String {
        format!("{}:{port}", self.hosts[self.host_index])
    }

    /// Hosts that are loopback addresses share a machine, so each listens only on its own.
    pub fn get_listen_address(&self, port: u16) -> String {
        match self.hosts[self.host_index].parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => self.get_own_address(port),
            _ => format!("0.0.0.0:{port}"),
        }
    }

    pub fn get_addresses(&self, role: Role, port: u16) -> Vec<String> {
        self.hosts[self.get_host_indexes(role)].iter().map(|it| format!("{it}:{port}")).collect()
    }

    pub fn get_store_addresses(&self) -> StoreAddresses {
        StoreAddresses {
            record_nodes: self.get_addresses(Role::Record, STORE_PORT),
            chunk_nodes: self.get_addresses(Role::Chunk, STORE_PORT),
        }
    }
}
