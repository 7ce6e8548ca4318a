//! Adds many entries to the log of a copy in one atomic step.
//!
//! Between the heads of two backups lie expired snapshots, whose objects the copy never gets. So no
//! reader may take one of those entries for the head, and no node may commit among them.
//!
//! 1. The backup stores the entries in *bundles*, and names the next entry in the copy's *record*.
//! 2. It creates that entry as a *placeholder*, by put-if-absent. This is the commit: it either wins
//!    against a node that runs on the copy, or leaves the log as it was.
//! 3. Whoever finds the placeholder writes the entries of the bundles, and then replaces it by the
//!    real entry. All of them write the same bytes, so any number may do so at once.
//!
//! A reader that follows the log meets the placeholder before the later entries. One that searches for
//! the head can skip it, and therefore reads the record.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES};
use vlake_core::{Error, ErrorKind, Result, SnapshotId};
use vlake_storage::PutOutcome;

use crate::log::Log;
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::state::State;
use crate::state::paths;

const RECORD_FORMAT: Format = Format { name: "backup record", magic: *b"VLBK", version: 1 };
const PLACEHOLDER_FORMAT: Format = Format { name: "placeholder", magic: *b"VLPH", version: 1 };
const BUNDLE_FORMAT: Format = Format { name: "entry bundle", magic: *b"VLBU", version: 1 };

/// A bundle ends with the entry that reaches one of these limits.
const BUNDLE_ENTRY_COUNT: usize = 256;
const BUNDLE_SIZE_BYTES: usize = 1 << 20;

/// What the backups to a store have recorded about their copy of a table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupRecord {
    /// The only entry that can be a placeholder.
    pub placeholder_id: SnapshotId,
    /// The head of the last backup.
    pub snapshot: SnapshotId,
    /// That backup has the objects of the snapshots from this one on. It is above the log's watermark
    /// if the table had lost an object of an earlier snapshot.
    pub oldest_snapshot: SnapshotId,
}

#[derive(Serialize, Deserialize)]
struct Placeholder {
    record: BackupRecord,
    /// Tells its bundles from those of a concurrent backup.
    nonce: u64,
    bundle_count: u64,
    entry: Bytes,
}

type Bundle = Vec<(SnapshotId, Bytes)>;

/// The entries that a backup has staged for a copy.
pub struct Import<'a> {
    log: &'a Log,
    placeholder: Placeholder,
    bundle: Bundle,
    bundle_size_bytes: usize,
    /// The content of entry `placeholder.record.snapshot`.
    last_entry: Bytes,
}

impl<'a> Import<'a> {
    pub(crate) fn new(log: &'a Log, record: BackupRecord) -> Self {
        let nonce = log.objects.environment.generate_u64();
        let placeholder = Placeholder { record, nonce, bundle_count: 0, entry: Bytes::new() };
        Self {
            log,
            placeholder,
            bundle: Bundle::new(),
            bundle_size_bytes: 0,
            last_entry: Bytes::new(),
        }
    }

    pub async fn add_entry(&mut self, id: SnapshotId, content: Bytes) -> Result<()> {
        if id == self.placeholder.record.snapshot {
            self.last_entry = content.clone();
        }
        if id == self.placeholder.record.placeholder_id {
            self.placeholder.entry = content;
            return Ok(());
        }
        self.bundle_size_bytes += content.len();
        self.bundle.push((id, content));
        if self.bundle.len() == BUNDLE_ENTRY_COUNT
            || self.bundle_size_bytes >= BUNDLE_SIZE_BYTES
            || id == self.placeholder.record.snapshot
        {
            let path = self.log.get_bundle_path(&self.placeholder, self.placeholder.bundle_count);
            let content = BUNDLE_FORMAT.encode(&std::mem::take(&mut self.bundle));
            self.log.objects.store.put(&path, content).await?;
            self.placeholder.bundle_count += 1;
            self.bundle_size_bytes = 0;
        }
        Ok(())
    }

    /// Fails with `Conflict` if the log of the copy has grown since the backup read it. `check` runs once the
    /// record names the placeholder, so either it sees an activation, or the activation sees the record.
    pub async fn commit(self, check: impl Future<Output = Result<()>>) -> Result<()> {
        let (log, placeholder_id) = (self.log, self.placeholder.record.placeholder_id);
        if !log.contains(placeholder_id).await? {
            let previous = log.read_backup_record().await?.unwrap_or_default();
            log.write_backup_record(BackupRecord { placeholder_id, ..previous }).await?;
            check.await?;
            let (path, content) =
                (log.get_path(placeholder_id), PLACEHOLDER_FORMAT.encode(&self.placeholder));
            if log.objects.store.put_if_absent(&path, content).await? == PutOutcome::Created
                || log.read_rejected_entry(&path).await? == self.placeholder.entry
                    && self.is_imported().await?
            {
                return log.write_bundled_entries(self.placeholder).await;
            }
        }
        // The winner may be a repeat of this put, which needs the bundles.
        if log.read_if_present(placeholder_id).await?.is_some() {
            log.delete_bundles(placeholder_id).await?;
        }
        Err(Error::conflict(format!(
            "another writer has created entry {placeholder_id} of the copy"
        )))
    }

    /// A reader can replace the placeholder before its put has returned, which then reports a rejection. Each
    /// entry has the nonce of its predecessor, so the last one identifies the history.
    async fn is_imported(&self) -> Result<bool> {
        let (log, record) = (self.log, self.placeholder.record);
        let path = log.get_path(record.snapshot);
        Ok(log.objects.store.get_if_present(&path).await?.is_some_and(|it| it == self.last_entry)
            && log.read_backup_record().await? == Some(record))
    }
}

impl Log {
    /// A tool that copies the table in the order of its paths, or its log last, copies this before any entry.
    fn get_record_path(&self) -> String {
        format!("{}/data/backup-record", self.table)
    }

    fn get_bundle_directory(&self) -> String {
        format!("{}/bundles", paths::format_log_directory(&self.table))
    }

    fn get_bundle_path(&self, placeholder: &Placeholder, index: u64) -> String {
        let Placeholder { record, nonce, .. } = placeholder;
        format!("{}/{}-{nonce:016x}-{index}", self.get_bundle_directory(), record.placeholder_id)
    }

    /// `None` unless the table is a copy. A damaged record must not make a whole copy unreadable.
    pub async fn read_backup_record(&self) -> Result<Option<BackupRecord>> {
        let record = match self.fetch_backup_record().await?.transpose() {
            Err(error) if error.is_damage() => {
                tracing::warn!(path = self.get_record_path(), %error, "ignoring the backup record");
                None
            }
            record => record?,
        };
        *self.backup_record.lock() = record;
        Ok(record)
    }

    /// Whether a backup may have written entry `id`, and no node has committed after it.
    pub async fn is_backup_end(&self, id: SnapshotId) -> Result<bool> {
        let record = self.fetch_backup_record().await?;
        Ok(record.is_some_and(|it| it.ok().is_none_or(|it| id <= it.snapshot)))
    }

    /// The problem that `verify` reports if [`Self::read_backup_record`] ignores the record.
    pub async fn describe_backup_record_damage(&self) -> Result<Option<String>> {
        match self.fetch_backup_record().await?.transpose() {
            Err(error) if error.is_damage() => Ok(Some(format!(
                "{}: {error}. The objects of earlier snapshots were not read. Repeat the backup or, if \
                 the table is restored, delete this object",
                self.get_record_path()
            ))),
            record => record.map(|_| None),
        }
    }

    /// The outer error is that of the store, and the inner one that of the decoding.
    async fn fetch_backup_record(&self) -> Result<Option<Result<BackupRecord>>> {
        let content = self.get_or_confirm_absence(&self.get_record_path()).await?;
        Ok(content.map(|content| RECORD_FORMAT.decode(&content)))
    }

    pub(crate) async fn write_backup_record(&self, record: BackupRecord) -> Result<()> {
        // On some stores, an overwrite that is cancelled destroys the object.
        if self.read_backup_record().await? != Some(record) {
            self.objects.store.put(&self.get_record_path(), RECORD_FORMAT.encode(&record)).await?;
        }
        *self.backup_record.lock() = Some(record);
        Ok(())
    }

    /// Expires the snapshots that a backup could not copy. No rule of `apply` reads that watermark.
    pub fn expire_incomplete_snapshots(&self, mut state: State) -> State {
        if let Some(record) = self.backup_record.lock().filter(|it| it.snapshot <= state.id) {
            let oldest_snapshot = &mut state.watermarks.oldest_snapshot;
            *oldest_snapshot = record.oldest_snapshot.max(*oldest_snapshot);
        }
        state
    }

    /// Completes the last import, unless entry `known` follows it. If a search for the head that
    /// has found `known` may have seen only a part of it, returns an entry that the log must have.
    pub async fn complete_last_import(&self, known: SnapshotId) -> Result<Option<SnapshotId>> {
        let record = self.read_backup_record().await?;
        let Some(record) = record.filter(|it| known < it.snapshot || known == it.placeholder_id)
        else {
            return Ok(None);
        };
        let path = self.get_path(record.placeholder_id);
        let content = self.get_or_confirm_absence(&path);
        self.resolve_placeholder(content.await?).await?;
        Ok(Some(record.snapshot))
    }

    /// Fails unless the log has entry `id`, with which a backup has ended.
    pub async fn check_backup_end(&self, id: SnapshotId) -> Result<()> {
        let path = self.get_path(id);
        if self.run_request(&path, self.objects.store.confirm_presence(&path)).await? {
            return Ok(());
        }
        Err(Error::corrupt(format!(
            "log entry {path} of this backup is missing. Complete the copy of the table, or repeat the \
             backup. To accept the loss of its last commits, delete {}",
            self.get_record_path()
        )))
    }

    /// Returns the stored `content` of an entry or, if that is a placeholder, completes its import
    /// and returns the entry.
    pub async fn resolve_placeholder(&self, content: Option<Bytes>) -> Result<Option<Bytes>> {
        let sealed = content.as_ref().filter(|content| is_placeholder(content));
        let Some(sealed) = sealed else { return Ok(content) };
        let placeholder: Placeholder = PLACEHOLDER_FORMAT.decode(sealed)?;
        let entry = placeholder.entry.clone();
        Box::pin(self.write_bundled_entries(placeholder)).await?;
        Ok(Some(entry))
    }

    /// Deletes each bundle after its entries, so a call that is cancelled leaves less to the next.
    async fn write_bundled_entries(&self, placeholder: Placeholder) -> Result<()> {
        let store = &self.objects.store;
        self.write_backup_record(placeholder.record).await?;
        let paths = (0..placeholder.bundle_count).map(|it| self.get_bundle_path(&placeholder, it));
        let find_bundle =
            |path: String| async move { Ok(store.confirm_presence(&path).await?.then_some(path)) };
        let found = stream::iter(Vec::from_iter(paths)).map(find_bundle);
        let found: Result<Vec<_>> = found.buffered(REQUEST_CONCURRENCY).boxed().try_collect().await;
        let mut written_count = 0;
        for path in found?.into_iter().flatten() {
            let Some(content) = store.get_or_confirm_absence(&path).await? else { continue };
            written_count += 1;
            let bundle: Bundle =
                BUNDLE_FORMAT.decode(&content).map_err(|error| error.with_context(&path))?;
            let writes = stream::iter(bundle).map(|(id, entry)| self.create_entry_copy(id, entry));
            writes.buffer_unordered(REQUEST_CONCURRENCY).boxed().try_collect::<()>().await?;
            store.delete(&path).await?;
        }
        let path = self.get_path(placeholder.record.placeholder_id);
        if store.get(&path).await? == placeholder.entry {
            return store.sync(&path).await;
        }
        if written_count < placeholder.bundle_count {
            self.check_imported_entries(&placeholder.record).await?;
        }
        store.put(&path, placeholder.entry).await
    }

    /// A bundle is absent after its entries were written, but also in a directory that is still being copied.
    /// Only the placeholder names it, so that must stay until all entries exist.
    async fn check_imported_entries(&self, record: &BackupRecord) -> Result<()> {
        let (mut directory, mut listed_paths) = (String::new(), BTreeSet::new());
        for path in (record.placeholder_id + 1..=record.snapshot).map(|id| self.get_path(id)) {
            let (parent, _) = path.rsplit_once('/').expect("an entry is in a directory");
            if parent != directory {
                let listing = self.objects.store.list_all(parent).await?;
                listed_paths = listing.into_iter().map(|object| object.path).collect();
                directory = parent.to_owned();
            }
            if !listed_paths.contains(&path) && !self.objects.store.confirm_presence(&path).await? {
                return Err(Error::corrupt(format!(
                    "log entry {path} of this backup is missing, and so is its bundle. Complete the copy \
                     of the table, or repeat the backup"
                )));
            }
        }
        Ok(())
    }

    /// Ends an import whose bundles are lost, for a backup that will write the missing entries.
    pub(crate) async fn discard_placeholder(&self) -> Result<()> {
        let Some(record) = self.read_backup_record().await? else { return Ok(()) };
        let path = self.get_path(record.placeholder_id);
        let content = self.get_or_confirm_absence(&path).await?;
        let Some(content) = content.filter(|content| is_placeholder(content)) else {
            return Ok(());
        };
        let placeholder: Placeholder = PLACEHOLDER_FORMAT.decode(&content)?;
        self.objects.store.put(&path, placeholder.entry).await
    }

    /// Only [`Store::get`](vlake_storage::Store::get) finds an object whose writer was killed.
    async fn read_rejected_entry(&self, path: &str) -> Result<Bytes> {
        self.objects.store.get(path).await.map_err(|error| match error.kind() {
            ErrorKind::ObjectNotFound => {
                Error::unavailable(format!("another request is writing {path}"))
            }
            _ => error,
        })
    }

    /// Succeeds if the entry has `content` already.
    pub(crate) async fn create_entry_copy(&self, id: SnapshotId, content: Bytes) -> Result<()> {
        let (store, path) = (&self.objects.store, self.get_path(id));
        if store.put_if_absent(&path, content.clone()).await? == PutOutcome::Created {
            return Ok(());
        }
        let stored = self.read_rejected_entry(&path).await?;
        if is_placeholder(&stored) {
            // That read has repaired it, so the next round finds it and completes its import.
            return Err(Error::conflict(format!("{path} is the placeholder of another backup")));
        }
        if stored != content {
            return Err(Error::corrupt(format!("{path} differs from the entry of the backup")));
        }
        store.sync(&path).await
    }

    /// Deletes the bundles of the imports that have failed, given that entry `last_id` is real.
    pub(crate) async fn delete_bundles(&self, last_id: SnapshotId) -> Result<()> {
        for object in self.objects.store.list_all(&self.get_bundle_directory()).await? {
            let parse_id = || object.path.rsplit_once('/')?.1.split_once('-')?.0.parse().ok();
            if parse_id().is_some_and(|id: SnapshotId| id <= last_id) {
                self.objects.store.delete(&object.path).await?;
            }
        }
        Ok(())
    }
}

fn is_placeholder(content: &[u8]) -> bool {
    let trailer = content.last_chunk::<TRAILER_SIZE_BYTES>();
    trailer.is_some_and(|trailer| trailer.starts_with(&PLACEHOLDER_FORMAT.magic))
}
