//! Rebuild requests, garbage collection and verification.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use vlake_api::{GcResponse, RebuildResponse, VerifyResponse};
use vlake_catalog::{Operation, Table, VerifyReport};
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
        let table = self.shared.catalog.open_log(table).await?;
        let VerifyReport { snapshot, object_count, mut problems, damaged_paths } =
            table.verify().await?;
        // A damaged log may have no readable snapshot.
        let head = match table.get_cached_head() {
            Err(_) if !problems.is_empty() => {
                return Ok(VerifyResponse { snapshot, checked_object_count: 0, problems });
            }
            head => head?,
        };
        let Shared { environment, store, .. } = &*self.shared;
        let failures = verify_index(environment, store, &table, &head).await?;
        let failures = failures.into_iter().filter(|(path, _)| !damaged_paths.contains(path));
        problems.extend(failures.map(|(_, error)| error.to_string()));
        let checks = stream::iter(0..head.get_next_file_id())
            .map(|id| self.verify_file(&table, head.get_uuid(), id, &damaged_paths));
        let mut checks = checks.buffered(READ_CONCURRENCY);
        while problems.len() < MAX_PROBLEM_COUNT
            && let Some(problem) = checks.next().await
        {
            // All files of a damaged chunk of the file list have the same problem.
            problems.extend(problem?.filter(|problem| !problems.contains(problem)));
        }
        problems.truncate(MAX_PROBLEM_COUNT);
        Ok(VerifyResponse { snapshot, checked_object_count: object_count, problems })
    }

    /// Skips `damaged_paths`. Starts again if the head expires meanwhile, and GC deletes the file index.
    async fn verify_file(
        &self,
        table: &Table,
        uuid: u128,
        file_id: FileId,
        damaged_paths: &BTreeSet<Arc<str>>,
    ) -> Result<Option<String>> {
        loop {
            let head = table.get_cached_head()?;
            if head.get_uuid() != uuid {
                let message =
                    format!("table {:?} was dropped during verify", head.get_table_name());
                return Err(Error::new(ErrorKind::TableNotFound, message));
            }
            let check = async {
                let mut file = head.get_file(file_id).await?;
                if damaged_paths.contains(&file.path) {
                    return Ok(());
                }
                file.index.take_if(|index| damaged_paths.contains(&index.path));
                self.create_reader(&head).verify_file(&file).await
            };
            let Err(error) = check.await else { return Ok(None) };
            let error = table.explain_read_error(&head, error).await;
            if error.is_damage() {
                return Ok(Some(error.to_string()));
            }
            if error.kind() != ErrorKind::SnapshotExpired {
                return Err(error);
            }
        }
    }
}
