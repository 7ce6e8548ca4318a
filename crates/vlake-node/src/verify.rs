//! Checks a table's stored objects, in parts whose size does not grow with the table.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, stream};
use vlake_api::{MAX_PROBLEM_COUNT, VerifyRequest, VerifyResponse};
use vlake_backup::{verify_checksums, verify_copied_snapshots};
use vlake_catalog::{DataFile, Operation, Snapshot, Table, VerifyScope};
use vlake_core::{Error, ErrorKind, FileId, InactivityTimer, MemoryBudget, Result};
use vlake_indexer::{RunCursor, verify_id_run, verify_runs};
use vlake_storage::{StallMonitor, is_damaged_or_unreadable, split_source_path};
use vlake_table::Reader;

use crate::{Node, Shared, explain_expiry};

const FILE_CONCURRENCY: usize = 16;
/// The files of all calls take at most this fraction of the memory for writes, unless the repair of a
/// file index needs more.
pub(crate) const MEMORY_DIVISOR: usize = 2;
/// The largest read of [`Reader::verify_file`].
const MAX_READ_SIZE_BYTES: u64 = 8 << 20;
/// A part ends with the object that reaches one of these limits.
const PART_SIZE_BYTES: u64 = 1 << 30;
const PART_FILE_COUNT: usize = 4096;

/// Where a part begins.
#[derive(Clone, Copy)]
enum Cursor {
    Catalog,
    Runs(RunCursor),
    /// The index of an id run.
    IdRuns(u32),
    Files(FileId),
    /// The index of an object that a backup keeps for its earlier snapshots.
    CopiedSnapshots(u32),
}

impl Cursor {
    fn parse(text: &str) -> Result<Self> {
        let numbered = text.split_once('-').and_then(|(kind, id)| Some((kind, id.parse().ok()?)));
        match numbered {
            None if text == "start" => Ok(Self::Catalog),
            Some(("shard", shard)) => Ok(Self::Runs(RunCursor::Base(shard))),
            Some(("delta", file_id)) => Ok(Self::Runs(RunCursor::Delta(file_id))),
            Some(("ids", index)) => Ok(Self::IdRuns(index)),
            Some(("file", file_id)) => Ok(Self::Files(file_id)),
            Some(("copy", index)) => Ok(Self::CopiedSnapshots(index)),
            _ => Err(Error::invalid_argument(format!(
                "cursor {text:?} is neither \"start\" nor a next_cursor"
            ))),
        }
    }

    /// A cursor ends with `.` and the uuid of its table, unless the head of that was unreadable.
    fn parse_with_table(text: &str) -> Result<(Self, Option<u128>)> {
        match text.split_once('.').map(|(start, uuid)| (start, u128::from_str_radix(uuid, 16))) {
            Some((start, Ok(uuid))) => Ok((Self::parse(start)?, Some(uuid))),
            _ => Ok((Self::parse(text)?, None)),
        }
    }

    fn format_with_table(self, uuid: Option<u128>) -> String {
        uuid.map_or_else(|| self.format(), |uuid| format!("{}.{uuid:032x}", self.format()))
    }

    fn format(self) -> String {
        match self {
            Self::Catalog => "start".to_owned(),
            Self::Runs(RunCursor::Base(shard)) => format!("shard-{shard}"),
            Self::Runs(RunCursor::Delta(file_id)) => format!("delta-{file_id}"),
            Self::IdRuns(index) => format!("ids-{index}"),
            Self::Files(file_id) => format!("file-{file_id}"),
            Self::CopiedSnapshots(index) => format!("copy-{index}"),
        }
    }
}

/// The state of one call.
struct Verification<'a> {
    node: &'a Node,
    table: Table,
    response: VerifyResponse,
    /// Reported already, and not read again.
    damaged_paths: BTreeSet<Arc<str>>,
    /// The share of the memory for writes that all calls use.
    memory: MemoryBudget,
    stall_monitor: StallMonitor,
}

impl Node {
    /// Checks that the objects of all retained snapshots exist, and reads those of the newest. In a
    /// backup, it reads those of all.
    pub async fn verify_table(&self, table: &str) -> Result<VerifyResponse> {
        self.verify_part(table, VerifyRequest::default()).await
    }

    /// As [`Self::verify_table`], but only one part if `request` has a cursor.
    pub async fn verify_part(&self, table: &str, request: VerifyRequest) -> Result<VerifyResponse> {
        let (cursor, uuid) =
            request.cursor.as_deref().map(Cursor::parse_with_table).transpose()?.unzip();
        let table =
            InactivityTimer::run_call("verify", self.shared.catalog.open_log(table)).await?;
        let (response, damaged_paths) = Default::default();
        let memory = self.shared.verify_budget.clone();
        let stall_monitor = StallMonitor::new(self.shared.store.clone());
        let verification =
            Verification { node: self, table, response, damaged_paths, memory, stall_monitor };
        verification.run(cursor, uuid.flatten()).await.map_err(|error| explain_expiry(error, None))
    }
}

impl Verification<'_> {
    async fn run(
        mut self,
        first_cursor: Option<Cursor>,
        uuid: Option<u128>,
    ) -> Result<VerifyResponse> {
        let mut next_cursor = first_cursor.or(Some(Cursor::Catalog));
        let head_uuid = match InactivityTimer::run_call("verify", self.table.get_fresh_head()).await
        {
            Err(error)
                if error.kind() == ErrorKind::Unavailable && !is_damaged_or_unreadable(&error) =>
            {
                return Err(error);
            }
            head => head.ok().map(|head| head.get_uuid()),
        };
        let mut seen = uuid.or(head_uuid);
        while let Some(cursor) = next_cursor {
            next_cursor = match cursor {
                Cursor::Catalog => self.check_catalog().await?,
                Cursor::Runs(cursor) => {
                    self.check_runs(&self.read_head(&mut seen).await?, cursor).await?
                }
                Cursor::IdRuns(start) => {
                    self.check_id_runs(&self.read_head(&mut seen).await?, start).await?
                }
                Cursor::Files(start) => {
                    match self.check_files(&self.read_head(&mut seen).await?, start).await? {
                        None => self.table.is_copy().await?.then_some(Cursor::CopiedSnapshots(0)),
                        next_cursor => next_cursor,
                    }
                }
                Cursor::CopiedSnapshots(start) => {
                    self.response.snapshot = self.read_head(&mut seen).await?.get_id();
                    self.check_copied_snapshots(start).await?
                }
            };
            if first_cursor.is_some() || self.response.problems.len() >= MAX_PROBLEM_COUNT {
                break;
            }
        }
        if let Some(uuid) = seen {
            check_uuid(&self.table.get_cached_head()?, uuid)?;
        }
        self.response.problems.truncate(MAX_PROBLEM_COUNT);
        self.response.next_cursor =
            first_cursor.and(next_cursor).map(|it| it.format_with_table(seen));
        Ok(self.response)
    }

    /// `uuid` is that of the call's first head.
    async fn read_head(&self, uuid: &mut Option<u128>) -> Result<Snapshot> {
        let head = self.table.get_fresh_head().await?;
        check_uuid(&head, *uuid.get_or_insert(head.get_uuid()))?;
        Ok(head)
    }

    async fn check_catalog(&mut self) -> Result<Option<Cursor>> {
        let report = self.table.verify_objects(VerifyScope::WithoutDataFiles).await?;
        (self.response.snapshot, self.damaged_paths) = (report.snapshot, report.damaged_paths);
        (self.response.checked_object_count, self.response.problems) =
            (report.object_count, report.problems);
        if let Ok(head) = self.table.get_cached_head() {
            match self.table.check_log_end(head.get_id()).await {
                Err(error) if error.is_damage() => self.response.problems.push(error.to_string()),
                result => result?,
            }
        }
        // A damaged log may have no readable snapshot.
        let is_readable = self.response.problems.is_empty() || self.table.get_cached_head().is_ok();
        if is_readable
            && !self.damaged_paths.is_empty()
            && let Err(error) = self.table.replace_damaged_roots(&self.damaged_paths).await
        {
            tracing::warn!(%error, "a damaged checkpoint root was not replaced");
        }
        Ok(is_readable.then_some(Cursor::Runs(RunCursor::Base(0))))
    }

    async fn check_runs(&mut self, head: &Snapshot, cursor: RunCursor) -> Result<Option<Cursor>> {
        let Shared { environment, store, .. } = &*self.node.shared;
        let (failures, next_cursor) =
            verify_runs(environment, store, &self.table, head, cursor, PART_SIZE_BYTES).await?;
        failures.into_iter().for_each(|(path, error)| self.report_damage(path, &error));
        self.response.snapshot = head.get_id();
        Ok(Some(next_cursor.map_or(Cursor::IdRuns(0), Cursor::Runs)))
    }

    async fn check_id_runs(&mut self, head: &Snapshot, start: u32) -> Result<Option<Cursor>> {
        let mut size_bytes = 0;
        for (index, run) in (0..).zip(head.get_id_runs()).skip(start as usize) {
            if size_bytes >= PART_SIZE_BYTES {
                return Ok(Some(Cursor::IdRuns(index)));
            }
            size_bytes += run.object.size_bytes;
            let Err(error) = verify_id_run(&*self.node.shared.store, run).await else { continue };
            match self.table.explain_read_error(head, error).await {
                error if is_damaged_or_unreadable(&error) => {
                    let path = run.object.path.clone();
                    self.report_damage(path.clone(), &error);
                    if !self.table.accepts_repairs().await? {
                        continue;
                    }
                    // An index node writes it again. This conflicts if the run has left the table.
                    match self.table.commit(head, Operation::TruncateIdRuns { path }).await {
                        Err(error) if error.kind() != ErrorKind::Conflict => return Err(error),
                        _ => {}
                    }
                }
                // A merge has replaced the run.
                error if error.kind() == ErrorKind::SnapshotExpired => {}
                error => return Err(error),
            }
        }
        Ok(Some(Cursor::Files(0)))
    }

    async fn check_copied_snapshots(&mut self, start: u32) -> Result<Option<Cursor>> {
        let check =
            verify_copied_snapshots(&self.table, start, PART_SIZE_BYTES, Reader::create_file_check);
        let (failures, next_index) = match check.await {
            Err(error) if error.is_damage() => {
                let problem = Some(error.to_string());
                let problems = &mut self.response.problems;
                problems.extend(problem.filter(|it| !problems.contains(it)));
                return Ok(None);
            }
            outcome => outcome?,
        };
        failures.into_iter().for_each(|(path, error)| self.report_damage(path, &error));
        Ok(next_index.map(Cursor::CopiedSnapshots))
    }

    fn report_damage(&mut self, path: Arc<str>, error: &Error) {
        // In the words of the first part, so that a client of several parts sees one problem.
        let problem = match error.kind() {
            ErrorKind::ObjectNotFound => format!("{path} does not exist"),
            _ => error.to_string(),
        };
        self.response.problems.extend(self.damaged_paths.insert(path).then_some(problem));
    }

    async fn check_files(&mut self, head: &Snapshot, start: FileId) -> Result<Option<Cursor>> {
        let void_files = head.get_pending_writes().get_void_files();
        let file_ids = void_files.list_gaps(start..head.get_next_file_id());
        let file_ids = file_ids.flat_map(|ids| head.get_removed_files().list_gaps(ids)).flatten();
        let file_ids: Vec<FileId> = file_ids.take(PART_FILE_COUNT).collect();
        let checks = stream::iter(file_ids).map(|id| self.check_file(head.get_uuid(), id));
        let mut checks = checks.buffered(FILE_CONCURRENCY);
        let (mut outcomes, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < PART_SIZE_BYTES
            && let Some(outcome) = checks.next().await
        {
            let (file_id, outcome) = outcome?;
            size_bytes += outcome.as_ref().map_or(0, |size_bytes| *size_bytes);
            outcomes.push((file_id, outcome));
        }
        drop(checks);
        let end = outcomes.last().map_or(head.get_next_file_id(), |(file_id, _)| file_id + 1);
        let response = &mut self.response;
        response.snapshot = head.get_id();
        response.checked_object_count += outcomes.len() as u64;
        for problem in outcomes.into_iter().filter_map(|(_, outcome)| outcome.err()) {
            // All files of a damaged chunk of the file list have the same problem.
            if !response.problems.contains(&problem) {
                response.problems.push(problem);
            }
        }
        Ok((end < head.get_next_file_id()).then_some(Cursor::Files(end)))
    }

    /// Returns the file's size or its problem. Starts again if the head expires meanwhile, and GC
    /// deletes the file index.
    async fn check_file(
        &self,
        uuid: u128,
        file_id: FileId,
    ) -> Result<(FileId, Result<u64, String>)> {
        loop {
            let head = self.table.get_cached_head()?;
            check_uuid(&head, uuid)?;
            let check = async { self.read_file(&head, head.get_file(file_id).await?).await };
            let error = match check.await {
                Ok(size_bytes) => return Ok((file_id, Ok(size_bytes))),
                Err(error) => self.table.explain_read_error(&head, error).await,
            };
            if self.table.get_cached_head()?.get_removed_files().contains(file_id) {
                return Ok((file_id, Ok(0)));
            }
            if error.is_damage() {
                return Ok((file_id, Err(error.to_string())));
            }
            if error.kind() != ErrorKind::SnapshotExpired {
                return Err(error);
            }
        }
    }

    async fn read_file(&self, head: &Snapshot, file: DataFile) -> Result<u64> {
        let reader = self.node.create_reader(head);
        self.table.check_object_size(&file.path, file.size_bytes).await?;
        // A source may stall, so this read must not hold the memory that writes wait for.
        let read_content = || async {
            let _share =
                self.memory.reserve(file.size_bytes.min(MAX_READ_SIZE_BYTES) as usize).await;
            reader.verify_file(&DataFile { index: None, ..file.clone() }).await
        };
        let is_in_source = || split_source_path(&file.path).is_some();
        self.stall_monitor.run_restartable(&file.path, is_in_source, read_content).await?;
        let Some(index) = &file.index else { return Ok(file.size_bytes) };
        // A file index is held both encoded and decoded.
        let memory_bytes = 2 * index.size_bytes as usize;
        let reserve_memory = async || {
            let share = self.memory.reserve(memory_bytes).await;
            (share, self.node.shared.write_budget.reserve(memory_bytes).await)
        };
        let check_index = async {
            if memory_bytes > self.memory.get_capacity_bytes() {
                return verify_checksums(&self.table, index, Reader::create_file_check).await;
            }
            let _reservations = reserve_memory().await;
            self.table.check_object_size(&index.path, index.size_bytes).await?;
            reader.verify_index(&file).await
        };
        let Err(error) = check_index.await else { return Ok(file.size_bytes) };
        // GC may have deleted it with its snapshot, and a purge relies on that.
        let error = self.table.explain_read_error(head, error).await;
        if !error.is_damage() {
            return Err(error);
        }
        if self.table.accepts_repairs().await? {
            let _reservations = reserve_memory().await;
            if let Err(error) = reader.restore_index(&file, index).await {
                tracing::warn!(%error, "a damaged file index was not restored");
            }
        }
        if self.damaged_paths.contains(&index.path) { Ok(file.size_bytes) } else { Err(error) }
    }
}

fn check_uuid(head: &Snapshot, uuid: u128) -> Result<()> {
    if head.get_uuid() != uuid {
        let message = format!(
            "the verified table is not {:?}: it was dropped during verify, or its alias has changed",
            head.get_table_name()
        );
        return Err(Error::new(ErrorKind::TableNotFound, message));
    }
    Ok(())
}
