//! Rebuild requests, garbage collection and verification.

use futures::{StreamExt, stream};
use vlake_api::{GcResponse, RebuildResponse, VerifyResponse};
use vlake_catalog::{Operation, Table};
use vlake_core::{Error, ErrorKind, FileId, Result};
use vlake_indexer::verify_index;

use crate::files::READ_CONCURRENCY;
use crate::tables::create_key;
use crate::{Node, Shared, explain_expiry};

const MAX_PROBLEM_COUNT: usize = 1_000;

impl Node {
    pub async fn request_rebuild(
        &self,
        table: &str,
        idempotency_key: Option<String>,
    ) -> Result<RebuildResponse> {
        let (table, head) = self.open_snapshot(table, None).await?;
        let key = create_key(idempotency_key, "rebuild");
        let receipt = table.commit_with_key(&head, Operation::RequestRebuild, key.as_ref()).await?;
        Ok(RebuildResponse { snapshot: receipt.snapshot })
    }

    pub async fn collect_garbage(&self, table: &str) -> Result<GcResponse> {
        let report = self.shared.catalog.open_table(table).await?.collect_garbage().await?;
        Ok(GcResponse {
            oldest_snapshot: report.oldest_snapshot,
            deleted_object_count: report.deleted_object_count,
        })
    }

    /// Checks that the objects of all retained snapshots exist, and reads those of the newest.
    pub async fn verify_table(&self, table: &str) -> Result<VerifyResponse> {
        self.verify_head(table).await.map_err(|error| explain_expiry(error, None))
    }

    async fn verify_head(&self, table: &str) -> Result<VerifyResponse> {
        let (table, head) = self.open_snapshot(table, None).await?;
        let report = table.verify().await?;
        let mut problems = report.problems;
        let Shared { environment, store, .. } = &*self.shared;
        problems.extend(verify_index(environment, store, &table, &table.get_cached_head()?).await?);
        let uuid = head.get_uuid();
        let checks =
            stream::iter(0..head.get_next_file_id()).map(|id| self.verify_file(&table, uuid, id));
        let mut checks = checks.buffered(READ_CONCURRENCY);
        while problems.len() < MAX_PROBLEM_COUNT
            && let Some(problem) = checks.next().await
        {
            problems.extend(problem?);
        }
        problems.truncate(MAX_PROBLEM_COUNT);
        Ok(VerifyResponse {
            snapshot: report.snapshot,
            checked_object_count: report.object_count,
            problems,
        })
    }

    /// Starts again if the head expires meanwhile, and GC deletes the file index.
    async fn verify_file(
        &self,
        table: &Table,
        uuid: u128,
        file_id: FileId,
    ) -> Result<Option<String>> {
        loop {
            let head = table.get_cached_head()?;
            if head.get_uuid() != uuid {
                let message =
                    format!("table {:?} was dropped during verify", head.get_table_name());
                return Err(Error::new(ErrorKind::TableNotFound, message));
            }
            let reader = self.create_reader(&head);
            let check = async { reader.verify_file(&head.get_file(file_id).await?).await };
            let Err(error) = check.await else { return Ok(None) };
            let error = table.explain_read_error(&head, error).await;
            match error.kind() {
                ErrorKind::SnapshotExpired => {}
                ErrorKind::ObjectNotFound | ErrorKind::Corrupt => {
                    return Ok(Some(error.to_string()));
                }
                _ => return Err(error),
            }
        }
    }
}
