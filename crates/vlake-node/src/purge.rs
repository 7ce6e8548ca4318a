//! Erases deleted rows.
//!
//! The call rewrites the data files, in parts, and then records the purge. Background work does the
//! rest: a rebuild, the expiry of the earlier snapshots, and the eviction from the caches. See
//! journal/purge.md.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use vlake_api::{PurgePhase, PurgeRequest, PurgeResponse, PurgeStatus, UnpurgedFile};
use vlake_catalog::{DataFile, Operation, Purge, Snapshot, Table};
use vlake_core::{Error, ErrorKind, FileId, InactivityTimer, Result, SnapshotId};
use vlake_table::PurgedFile;

use crate::files::{READ_CONCURRENCY, read_deletion_vector};
use crate::{Node, Shared, run_call};

/// A part ends with the file that reaches one of these limits. It is one commit.
const PART_FILE_COUNT: usize = 1024;
const PART_SIZE_BYTES: u64 = 256 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
struct Cursor {
    /// Between two parts, an alias may change, or another table may get the name.
    table_uuid: u128,
    /// The purge erases the rows that are deleted in this snapshot.
    snapshot: SnapshotId,
    /// The end of that snapshot's files.
    file_id_end: FileId,
    next_file_id: FileId,
}

impl Cursor {
    fn parse(text: &str) -> Result<Self> {
        let mut fields = text.splitn(4, '-');
        let mut parse_fields = || {
            let snapshot = fields.next()?.parse().ok()?;
            let (file_id_end, next_file_id) =
                (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
            let table_uuid = u128::from_str_radix(fields.next()?, 16).ok()?;
            Some(Self { table_uuid, snapshot, file_id_end, next_file_id })
        };
        parse_fields().ok_or_else(|| {
            Error::invalid_argument(format!(
                "cursor {text:?} is neither \"start\" nor a next_cursor"
            ))
        })
    }

    fn format(self) -> String {
        let Self { table_uuid, snapshot, file_id_end, next_file_id } = self;
        format!("{snapshot}-{file_id_end}-{next_file_id}-{table_uuid:032x}")
    }

    /// No file that vlake wrote passes `may_have_deleted_rows` of the result, so its parts rewrite nothing.
    fn select_registered_files(self) -> Self {
        Self { snapshot: 0, file_id_end: 0, ..self }
    }

    /// A later file can hold such rows too, if another purge copied it before the snapshot, or if a
    /// replacement has registered it. A registered file is only listed, so it may be pending.
    fn may_have_deleted_rows(self, head: &Snapshot, file_id: FileId, file: &DataFile) -> bool {
        head.find_staging_snapshot(&file.path).is_none_or(|seen| {
            head.is_file_visible(file_id) && (file_id < self.file_id_end || seen < self.snapshot)
        })
    }
}

impl Node {
    pub async fn purge_table(&self, name: &str, request: PurgeRequest) -> Result<PurgeResponse> {
        self.open_writable_table(name).await?;
        let mut cursor = match request.cursor.as_deref() {
            None | Some("start") => self.start_purge(name).await?,
            Some(text) => Cursor::parse(text)?,
        };
        let mut response = PurgeResponse::default();
        let start_snapshot = cursor.snapshot;
        loop {
            response
                .add_part(self.purge_next_part(name, start_snapshot, &mut cursor, &request).await?);
            if response.next_cursor.is_none() {
                break;
            }
            if request.cursor.is_some() {
                return Ok(response);
            }
        }
        // The purge moves the fence past all other objects that no snapshot has.
        Box::pin(self.open_snapshot(name, None).await?.0.delete_orphans()).await?;
        response.snapshot =
            self.commit_operation(name, Operation::RequestPurge, None).await?.1.snapshot;
        // A replacement may have copied deleted rows since the last part began.
        let mut cursor = cursor.select_registered_files();
        loop {
            let part = self.purge_next_part(name, start_snapshot, &mut cursor, &request).await?;
            response.add_registered_files(part.registered_files);
            if part.next_cursor.is_none() {
                break;
            }
        }
        if request.wait {
            self.wait_for_purge(name, response.snapshot).await?;
        }
        Ok(response)
    }

    /// Repeats the part at `cursor` until it has no conflict, and advances `cursor` past it.
    async fn purge_next_part(
        &self,
        name: &str,
        start_snapshot: SnapshotId,
        cursor: &mut Cursor,
        request: &PurgeRequest,
    ) -> Result<PurgeResponse> {
        loop {
            let (table, head) = self.open_snapshot(name, None).await?;
            if head.get_uuid() != cursor.table_uuid || head.get_id() < start_snapshot {
                return Err(create_drop_error(name));
            }
            match InactivityTimer::run_call(
                "the purge",
                self.purge_part(&table, &head, *cursor, request),
            )
            .await
            {
                Ok((part, next_cursor)) => {
                    *cursor = next_cursor;
                    return Ok(part);
                }
                Err(error) => match table.explain_read_error(&head, error).await {
                    error if error.kind() == ErrorKind::Conflict => {
                        _ = self.flush_writes(name).await?
                    }
                    error
                        if matches!(
                            error.kind(),
                            ErrorKind::Fenced | ErrorKind::SnapshotExpired
                        ) => {}
                    error => return Err(error),
                },
            }
        }
    }

    async fn wait_for_purge(&self, name: &str, snapshot: SnapshotId) -> Result<()> {
        loop {
            let status = self.get_purge_status(name).await?;
            if status.completed_snapshot >= Some(snapshot) {
                return Ok(());
            }
            if status.phase == PurgePhase::None {
                return Err(create_drop_error(name));
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn get_purge_status(&self, name: &str) -> Result<PurgeStatus> {
        let (_, head) = self.open_snapshot(name, None).await?;
        let completed_snapshot = head.get_completed_purge();
        let phase = match head.get_purge() {
            None => PurgePhase::None,
            Some(Purge { indexed_snapshot: None, .. }) => PurgePhase::Rebuild,
            Some(Purge { is_collected: false, .. }) => PurgePhase::Retention,
            Some(purge) if completed_snapshot >= Some(purge.snapshot) => PurgePhase::Done,
            Some(_) => PurgePhase::Caches,
        };
        let mut waiting_nodes = Vec::new();
        if let Some(purge) = head.get_collected_purge()
            && completed_snapshot < Some(purge.snapshot)
        {
            let evictions = &self.shared.evictions;
            let listing = evictions.lease.list_waiting_nodes(head.get_uuid(), purge.snapshot);
            waiting_nodes = run_call("reading the cache leases", listing).await?;
            if waiting_nodes.is_empty() {
                evictions.completion_requests.notify_waiters();
            }
        }
        let snapshot = head.get_purge().map(|it| it.snapshot);
        Ok(PurgeStatus { snapshot, phase, waiting_nodes, completed_snapshot })
    }

    /// Declares that a node is gone for good, so that no purge waits for its cache lease.
    pub async fn release_node(&self, name: &str) -> Result<()> {
        let evictions = &self.shared.evictions;
        run_call("releasing the node", evictions.lease.release_node(name)).await?;
        evictions.completion_requests.notify_waiters();
        Ok(())
    }

    /// After its commit, no copy of a deleted row enters the table. Pending files can have deleted rows, and
    /// only visible ones can be replaced.
    async fn start_purge(&self, name: &str) -> Result<Cursor> {
        let (table, _) = self.commit_operation(name, Operation::BeginPurge, None).await?;
        let head = run_call("reading the head", table.get_fresh_head()).await?;
        self.shared.index_gate.flush_writes(&table, &head).await?;
        // A released write has new file ids.
        let file_id_end = table.get_cached_head()?.get_next_file_id();
        Ok(Cursor {
            table_uuid: head.get_uuid(),
            snapshot: head.get_id(),
            file_id_end,
            next_file_id: 0,
        })
    }

    /// Also returns the cursor at the end of the part.
    async fn purge_part(
        &self,
        table: &Table,
        head: &Snapshot,
        cursor: Cursor,
        request: &PurgeRequest,
    ) -> Result<(PurgeResponse, Cursor)> {
        let mut next_file_id = head.get_next_file_id();
        let file_ids = cursor.next_file_id.min(next_file_id)..next_file_id;
        let mut files = head.get_visible_or_pending_files(file_ids, PART_FILE_COUNT + 1).await?;
        next_file_id = files.get(PART_FILE_COUNT).map_or(next_file_id, |(file_id, _)| *file_id);
        files.retain(|(id, file)| {
            *id < next_file_id && cursor.may_have_deleted_rows(head, *id, file)
        });
        let files =
            stream::iter(files).map(|(id, record)| self.inspect_file(head, id, record, request));
        let mut files = files.buffered(READ_CONCURRENCY).boxed();

        let mut part = PurgeResponse { snapshot: head.get_id(), ..PurgeResponse::default() };
        let (mut purged_files, mut size_bytes) = (Vec::new(), 0);
        let (mut registered_files, mut deleted_row_counts) = (BTreeMap::new(), Vec::new());
        while let Some((file, needs_copy)) = files.try_next().await? {
            if size_bytes >= PART_SIZE_BYTES {
                next_file_id = file.id;
                break;
            }
            let (path, deleted_row_count) = (&file.record.path, file.deleted_rows.len());
            if head.find_staging_snapshot(path).is_none() {
                deleted_row_counts.push(deleted_row_count);
                registered_files.insert(file.id, file.record);
            } else if needs_copy {
                size_bytes += file.record.size_bytes;
                part.rewritten_file_count += 1;
                part.erased_row_count += deleted_row_count;
                purged_files.push(file);
            }
        }
        drop(files);
        let Shared { writer, index_gate, .. } = &*self.shared;
        let skipped_row_counts =
            Box::pin(writer.count_deleted_skipped_rows(head, &registered_files)).await?;
        for ((file_id, file), row_count) in registered_files.into_iter().zip(deleted_row_counts) {
            let deleted_row_count = row_count + skipped_row_counts.get(&file_id).unwrap_or(&0);
            let file = UnpurgedFile { path: file.path.to_string(), deleted_row_count };
            part.registered_files.extend((deleted_row_count > 0).then_some(file));
        }
        let has_later_files = next_file_id != head.get_next_file_id();
        if !purged_files.is_empty() {
            let receipt = writer.rewrite_files(table, head, purged_files, index_gate).await?;
            part.snapshot = index_gate
                .wait_for_acknowledgement(table, receipt, false, Instant::now())
                .await?
                .snapshot;
        }
        let cursor = Cursor { next_file_id, ..cursor };
        part.next_cursor = has_later_files.then(|| cursor.format());
        Ok((part, cursor))
    }

    /// Also returns whether the purge must replace the file by a copy.
    async fn inspect_file(
        &self,
        head: &Snapshot,
        id: FileId,
        record: DataFile,
        request: &PurgeRequest,
    ) -> Result<(PurgedFile, bool)> {
        let is_registered = head.find_staging_snapshot(&record.path).is_none();
        let deleted_rows = match self.find_deleted_rows(head, id, &record).await {
            // A registered file that its owner has deleted or rewritten must not stop the purge.
            Err(error) if error.is_damage() && is_registered => {
                read_deletion_vector(head, id).await?
            }
            deleted_rows => deleted_rows?,
        };
        let (writer, keeps_parameters) = (&self.shared.writer, request.keep_extension_parameters);
        let needs_copy = !is_registered
            && (writer.may_hold_foreign_values(&record, keeps_parameters).await?
                || !deleted_rows.is_empty()
                || record.skipped_row_count > 0);
        Ok((PurgedFile { id, record, deleted_rows }, needs_copy))
    }
}

fn create_drop_error(name: &str) -> Error {
    Error::new(
        ErrorKind::TableNotFound,
        format!(
            "the table of the purge is not {name:?}: it was dropped during the purge, or its alias has changed"
        ),
    )
}
