//! Rebuild requests and garbage collection.

use vlake_api::{GcResponse, RebuildResponse};
use vlake_catalog::Operation;
use vlake_core::Result;

use crate::Node;
use crate::tables::create_key;

impl Node {
    pub async fn request_rebuild(
        &self,
        table: &str,
        idempotency_key: Option<String>,
    ) -> Result<RebuildResponse> {
        let key = create_key(idempotency_key, "rebuild");
        let (_, receipt) = self.commit_operation(table, Operation::RequestRebuild, key).await?;
        Ok(RebuildResponse { snapshot: receipt.snapshot })
    }

    pub async fn collect_garbage(&self, table: &str) -> Result<GcResponse> {
        let report = self.shared.catalog.open_table(table).await?.collect_garbage().await?;
        Ok(GcResponse {
            oldest_snapshot: report.oldest_snapshot,
            deleted_object_count: report.deleted_object_count,
        })
    }
}
