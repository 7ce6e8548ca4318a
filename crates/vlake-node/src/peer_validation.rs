//! The call with which a registration has its files validated by the other ingest nodes.

use std::sync::Arc;

use async_trait::async_trait;
use vlake_catalog::DataFile;
use vlake_cluster::{Cluster, Delivery, Member, MemberState, Role, Service};
use vlake_core::{Error, Result};
use vlake_table::{ValidationPeers, ValidationRequest};

use crate::Node;

const VALIDATE_FILE: Service<ValidationRequest, DataFile> = Service::new("table.validate_file.v1");

pub struct IngestPeers(pub Cluster);

#[async_trait]
impl ValidationPeers for IngestPeers {
    fn list_addresses(&self, key: u64) -> Vec<String> {
        let is_usable = |member: &&Member| {
            member.address != *self.0.get_address()
                && member.is_reachable
                && !member.is_degraded
                && member.state != MemberState::Draining
        };
        let view = self.0.get_view();
        let members = view.rank_members(Role::Ingest, key).into_iter().filter(is_usable);
        members.map(|member| member.address.to_string()).collect()
    }

    async fn validate_file(&self, address: &str, request: &ValidationRequest) -> Result<DataFile> {
        let call =
            self.0.call_with_delivery(address, &VALIDATE_FILE, request, Delivery::Cancellable);
        self.0.run_while_reachable(address, call).await
    }
}

impl Node {
    pub(crate) fn register_validation_service(&self) {
        let shared = Arc::downgrade(&self.shared);
        self.shared.cluster.register(&VALIDATE_FILE, move |request| {
            let shared = shared.upgrade().ok_or_else(|| Error::unavailable("the node has stopped"));
            async move { shared?.writer.validate_for_peer(request).await }
        });
    }
}
