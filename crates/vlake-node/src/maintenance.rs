//! Rebuild requests and garbage collection.

use vlake_api::{GcResponse, RebuildResponse};
use vlake_catalog::Operation;
use vlake_core::Result;

use crate::tables::create_key;
use crate::{Node, run_call};

impl Node {
    pub async fn request_rebuild(
        &self,
        table: &str,
        idempotency_key: Option<String>,
    ) -> Result<RebuildResponse> {
        let key = create_key(idempotency_key, "rebuild");
        let commit = async {
            let (table, head) = self.open_snapshot(table, None).await?;
            table.commit_with_key(&head, Operation::RequestRebuild, key.as_ref()).await
        };
        Ok(RebuildResponse { snapshot: run_call("the rebuild request", commit).await?.snapshot })
    }

    pub async fn collect_garbage(&self, table: &str) -> Result<GcResponse> {
        let report = self.shared.catalog.open_table(table).await?.collect_garbage().await?;
        Ok(GcResponse {
            oldest_snapshot: report.oldest_snapshot,
            deleted_object_count: report.deleted_object_count,
        })
    }
}
