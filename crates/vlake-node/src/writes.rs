//! Appends, upserts, registrations and deletes.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, future};
use tokio::time::timeout;
use vlake_api::{DeleteResponse, FlushParameters, FlushResponse, RowFormat, WriteResponse};
use vlake_core::{Error, ErrorKind, Result, RowId};
use vlake_indexer::DeferringGate;
use vlake_table::{FileChange, Write, WriteGate, WriteOptions};

use crate::{Node, Shared};

/// A body that takes longer to arrive costs its write two more reads of the head.
const MAX_UNCHECKED_RECEIVE_DURATION: Duration = Duration::from_millis(2);

impl Node {
    /// Awaits `receive`, which reads the body of a write. Fails if `table` is no longer the table that
    /// had that name when the write began.
    pub async fn receive_write<T>(
        &self,
        table: &str,
        receive: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut receive = pin!(receive);
        if let Ok(body) = timeout(MAX_UNCHECKED_RECEIVE_DURATION, &mut receive).await {
            return body;
        }
        let read_uuid =
            async || Result::<_>::Ok(self.open_snapshot(table, None).await?.1.get_uuid());
        let (body, uuid) = future::try_join(receive, read_uuid().map(Ok)).await?;
        check_same_table(table, uuid?, read_uuid().await?).map(|()| body)
    }

    pub async fn append(
        &self,
        table: &str,
        format: RowFormat,
        content: Bytes,
        options: impl Into<WriteOptions>,
    ) -> Result<WriteResponse> {
        let write = Write::Append { format, content };
        self.write(table, write, options).await
    }

    pub async fn upsert(
        &self,
        table: &str,
        format: RowFormat,
        content: Bytes,
        options: impl Into<WriteOptions>,
    ) -> Result<WriteResponse> {
        let write = Write::Upsert { format, content };
        self.write(table, write, options).await
    }

    pub async fn add_files(
        &self,
        table: &str,
        paths: Vec<String>,
        options: impl Into<WriteOptions>,
    ) -> Result<WriteResponse> {
        self.write(table, Write::add_files(paths), options).await
    }

    /// Fails with `Conflict` if the table is not at the expected version of its source.
    pub async fn change_files(
        &self,
        table: &str,
        mut change: FileChange,
        options: impl Into<WriteOptions>,
    ) -> Result<WriteResponse> {
        let (handle, mut head) = self.open_snapshot(table, None).await?;
        let mut options = options.into();
        if options.load_part.is_some() {
            return Err(Error::invalid_argument("a registration cannot be a part of a load"));
        }
        let mut may_flush = !options.is_dry_run;
        let mut may_expand = change.source.is_none() && !change.remove.is_empty();
        loop {
            let write = Write::ChangeFiles(change.clone());
            let error = match self.write(table, write, options.clone()).await {
                Err(error) => handle.explain_read_error(&head, error).await,
                result => return result,
            };
            match error.kind() {
                // GC has deleted an object of a snapshot that the plan has read. Nothing was committed.
                ErrorKind::SnapshotExpired => {}
                // Another write has changed one of the files. Once it is visible, the outcome is final.
                ErrorKind::Conflict if std::mem::take(&mut may_flush) => {
                    self.flush_writes(table).await?;
                    // That is not so after an update, which leaves the files in the table.
                    may_flush =
                        handle.get_cached_head()?.get_last_row_change_snapshot() > head.get_id();
                }
                // The writer refuses a directory, after it has looked up the idempotency key.
                ErrorKind::InvalidArgument if std::mem::take(&mut may_expand) => {
                    // The commit changes which files of a directory the table lacks.
                    options.request_hash = Some(Write::ChangeFiles(change.clone()).compute_hash());
                    options.listed_snapshot.get_or_insert(head.get_id());
                    let expansion =
                        Box::pin(self.expand_directories(table, change, !options.is_dry_run))
                            .await?;
                    change = expansion.ok_or(error)?;
                }
                _ => return Err(error),
            }
            let previous_head = std::mem::replace(&mut head, handle.get_cached_head()?);
            check_same_table(table, previous_head.get_uuid(), head.get_uuid())?;
        }
    }

    pub async fn delete(
        &self,
        table: &str,
        ids: Vec<RowId>,
        idempotency_key: Option<String>,
    ) -> Result<DeleteResponse> {
        let response = self.write(table, Write::Delete { ids }, idempotency_key).await?;
        Ok(DeleteResponse { snapshot: response.snapshot, row_count: None, filter_snapshot: None })
    }

    /// Returns once the rows are visible or, with `options.is_deferred`, once they are saved.
    async fn write(
        &self,
        table: &str,
        write: Write,
        options: impl Into<WriteOptions>,
    ) -> Result<WriteResponse> {
        let (options, arrived_at) = (options.into(), tokio::time::Instant::now());
        if options.is_dry_run {
            let (_, head) = self.open_snapshot(table, None).await?;
            let row_count =
                self.shared.writer.validate_write(&head, write, options.skips_null_vectors);
            return Ok(WriteResponse {
                snapshot: head.get_id(),
                row_count: Box::pin(row_count).await?,
            });
        }
        let is_deferred = options.is_deferred;
        if is_deferred && matches!(write, Write::Upsert { .. }) {
            let message = "defer is true, but an upsert cannot be deferred: later writes of its ids must come after it";
            return Err(Error::invalid_argument(message));
        }
        let Shared { writer, index_gate, .. } = &*self.shared;
        let table = self.open_writable_table(table).await?;
        let gate: &dyn WriteGate = if is_deferred { &DeferringGate } else { index_gate };
        let call = table.begin_write_call();
        let commit = Box::pin(writer.write_through_gate(&table, write, options, gate));
        let receipt = call.run_commit(commit).await?;
        let receipt =
            index_gate.wait_for_acknowledgement(&table, receipt, is_deferred, arrived_at).await?;
        Ok(WriteResponse { snapshot: receipt.snapshot, row_count: receipt.row_count })
    }

    /// Waits until the rows that are pending now are visible.
    pub async fn flush_writes(&self, table: &str) -> Result<FlushResponse> {
        self.flush_selected_writes(table, FlushParameters::default()).await
    }

    /// As [`Self::flush_writes`], for the writes that `parameters` select.
    pub async fn flush_selected_writes(
        &self,
        table: &str,
        parameters: FlushParameters,
    ) -> Result<FlushResponse> {
        let (table, head) = self.open_snapshot(table, None).await?;
        // A large write without `defer` awaits a rebuild too, but takes effect only with that.
        let flush = self.shared.index_gate.flush_selected_writes(&table, &head, |write| {
            !(parameters.skip_deferred && write.is_deferred && write.is_acknowledged)
        });
        Ok(FlushResponse { snapshot: flush.await? })
    }
}

fn check_same_table(name: &str, first_uuid: u128, uuid: u128) -> Result<()> {
    if uuid == first_uuid {
        return Ok(());
    }
    Err(Error::new(
        ErrorKind::TableNotFound,
        format!("table {name:?} was dropped during the write"),
    ))
}
