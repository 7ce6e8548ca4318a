//! A node commits to a table, and deletes its objects, only if the table is *active* in this store. So
//! nothing writes to a backup, or to a directory that is still being copied. See journal/activation.md.
//!
//! A table is active if both of these objects exist:
//!
//! - The *write token* `TABLE/write-token`, which is random. No backup has one.
//! - The *activation record* `_active/TABLE/HASH`, which is named after the token's content. No copy of
//!   the table's directory has it.
//!
//! A restore replaces the directory, and thereby invalidates the record of the table that was there. The
//! first creation of a table writes both objects before its log entry. They belong to the log, so they
//! outlast a drop, and a node reads them only until it has found them. The activation of a copy replaces its
//! token, so that the copy is not active if it returns to the store from which it came.
//!
//! A copy of a whole store has both objects, and may lack any other. So the record holds the *stamp* of the
//! token, which no copy keeps, and counts only while the token has it. A put that replaces a token can reach
//! the store again at any time, and change its stamp. So such a token has the stamp of another object,
//! `TABLE/write-token-HASH`, which is created by put-if-absent.
//!
//! A creation that fails leaves both objects without a log, and a copy can bring another log. So the record of a
//! creation has a *tag*, and counts only for a table that has the tag as the low 64 bits of its uuid.

pub(crate) mod stamp;

use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::future;
use parking_lot::Mutex;
use vlake_core::envelope::{Format, read_version};
use vlake_core::{Error, ErrorKind, Result, SnapshotId};
use vlake_storage::{PutOutcome, Store};
use xxhash_rust::xxh3::xxh3_128;

use self::stamp::{Stamp, compute_creation_tag};
use crate::TableReader;
use crate::log::Body;

pub(crate) const ACTIVATION_DIRECTORY: &str = "_active";
const TOKEN_FORMAT: Format = Format { name: "write token", magic: *b"VLWT", version: 1 };
/// Of a token that has replaced another one.
const REPLACEMENT_FORMAT: Format = Format { version: 2, ..TOKEN_FORMAT };

#[derive(Default)]
pub(crate) struct Activation {
    is_active: AtomicBool,
    /// Of the last record that this node has read or written.
    creation_tag: Mutex<Option<u64>>,
}

impl Activation {
    /// For a caller that has written the record, or knows that a peer has committed.
    pub fn set_active(&self) {
        self.is_active.store(true, Ordering::Relaxed);
    }
}

impl TableReader {
    /// Whether the table accepts commits now. Background work skips a table that does not.
    pub async fn is_writable(&self) -> Result<bool> {
        Ok(!self.needs_upgrade() && self.is_active().await?)
    }

    /// As [`Self::is_writable`], but false if the write token is damaged, which `verify` reports once.
    pub async fn accepts_repairs(&self) -> Result<bool> {
        map_corrupt_to_false(self.is_writable().await)
    }

    pub(crate) fn needs_upgrade(&self) -> bool {
        self.inner.head.get().snapshot.is_some_and(|head| head.needs_upgrade())
    }

    /// Sends no request after it has returned true for a log with an entry.
    pub(crate) async fn is_active(&self) -> Result<bool> {
        if self.inner.activation.is_active.load(Ordering::Relaxed) {
            return Ok(true);
        }
        let tag = *self.inner.activation.creation_tag.lock();
        Box::pin(async {
            Ok(tag.is_some() && self.apply_record(tag).await? || self.read_activation().await?)
        })
        .await
    }

    /// The condition for the put of a log entry.
    pub(crate) async fn check_active(&self) -> Result<()> {
        if self.is_active().await? { Ok(()) } else { Err(self.create_inactive_error()) }
    }

    /// For an activation, which replaces a damaged token.
    pub(crate) async fn has_intact_activation(&self) -> Result<bool> {
        map_corrupt_to_false(self.read_activation().await)
    }

    /// Caches the activation for the first write, which repeats a read that has failed.
    pub(crate) async fn prefetch_activation(&self) {
        self.is_active().await.ok();
    }

    async fn read_activation(&self) -> Result<bool> {
        let log = &self.inner.log;
        let Some(token) = log.get_or_confirm_absence(&self.format_token_path()).await? else {
            return Ok(false);
        };
        REPLACEMENT_FORMAT.open_any_version(&token).map_err(|error| {
            let (path, name) = (self.format_token_path(), self.get_name());
            Error::corrupt(format!("{path}: {error}. To replace it, run `vlake activate {name}`"))
        })?;
        let (store, stamp_path) = (&*log.objects.store, self.format_stamp_path(&token));
        let record_path = self.format_record_path(&token);
        let read_record = log.get_or_confirm_absence(&record_path);
        let (record, stamp) =
            future::try_join(read_record, Stamp::read(store, &stamp_path)).await?;
        let stamps = record.as_ref().and_then(|it| Stamp::decode(it)).zip(stamp);
        match record
            .filter(|_| stamps.is_some_and(|(recorded, stamp)| recorded.matches_token(&stamp)))
        {
            Some(record) => self.apply_record(compute_creation_tag(&token, &record)).await,
            None => Ok(false),
        }
    }

    /// Whether a record with the token's stamp and with `tag` holds for the cached head.
    async fn apply_record(&self, tag: Option<u64>) -> Result<bool> {
        *self.inner.activation.creation_tag.lock() = tag;
        if let Some(tag) = tag {
            let head = self.inner.head.get();
            let uuid = match &head.snapshot {
                Some(snapshot) => Some(snapshot.get_uuid()),
                // Only a creation can follow, but a copy can still bring another log.
                None if head.id == 0 => return Ok(true),
                None => self.read_dropped_uuid(head.id).await?,
            };
            if uuid.is_some_and(|uuid| uuid as u64 != tag) {
                return Ok(false);
            }
        }
        self.inner.activation.set_active();
        Ok(true)
    }

    /// Returns `None` if the entry that has created the table is damaged, which must not block its name.
    async fn read_dropped_uuid(&self, drop_id: SnapshotId) -> Result<Option<u128>> {
        let log = &self.inner.log;
        let read_uuid = async {
            let Body::DropTable { created_snapshot, .. } = log.read(drop_id).await?.body else {
                return Ok(None);
            };
            let Body::CreateTable { uuid, .. } = log.read(created_snapshot).await?.body else {
                return Ok(None);
            };
            Ok(Some(uuid))
        };
        read_uuid
            .await
            .or_else(|error: Error| if error.is_damage() { Ok(None) } else { Err(error) })
    }

    /// For the creation of a table after a drop. A node that knows the activation from a peer lacks the tag.
    pub(crate) async fn load_creation_tag(&self) -> Result<()> {
        if self.inner.activation.creation_tag.lock().is_some() {
            return Ok(());
        }
        self.has_intact_activation().await.map(drop)
    }

    /// Returns the uuid of a new table. Follows [`Self::write_creation_record`] or [`Self::load_creation_tag`].
    pub(crate) fn add_creation_tag(&self, uuid: u128) -> u128 {
        let tag = *self.inner.activation.creation_tag.lock();
        tag.map_or(uuid, |tag| uuid >> 64 << 64 | u128::from(tag))
    }

    /// Distinguishes the table in this store from its original and from its activated copies, whose logs may
    /// have diverged from this one. It is 0 if the token is lost.
    pub async fn read_activation_id(&self) -> Result<u128> {
        let token = self.inner.log.get_or_confirm_absence(&self.format_token_path()).await?;
        Ok(token.map_or(0, |token| xxh3_128(&token)))
    }

    /// For a log that exists.
    pub(crate) async fn write_activation(&self) -> Result<()> {
        self.write_record(&self.create_token().await?).await?;
        self.inner.activation.set_active();
        Ok(())
    }

    /// Precedes the first entry of a log.
    pub(crate) async fn write_creation_record(&self) -> Result<()> {
        let (store, token) = (&*self.inner.log.objects.store, self.create_token().await?);
        let (path, stamp) = (self.format_record_path(&token), self.create_stamp(&token).await?);
        let stored = put_or_read(store, &path, stamp.encode_for_creation()).await?;
        // A copy of a store can have the record of a table whose creation had not committed.
        let recorded = Stamp::decode(&stored).filter(|recorded| recorded.matches_token(&stamp));
        let record = recorded.unwrap_or(stamp).encode_for_creation();
        if record != stored {
            store.put(&path, record.clone()).await?;
        }
        self.apply_record(compute_creation_tag(&token, &record)).await.map(drop)
    }

    /// Concurrent callers agree on one token.
    async fn create_token(&self) -> Result<Bytes> {
        let token = TOKEN_FORMAT.encode(&self.get_environment().generate_id());
        put_or_read(&*self.inner.log.objects.store, &self.format_token_path(), token).await
    }

    /// Also replaces a token that came with a copy.
    pub(crate) async fn replace_activation(&self) -> Result<()> {
        let (log, token_path) = (&self.inner.log, self.format_token_path());
        if log.get_or_confirm_absence(&token_path).await?.is_none() {
            return self.write_activation().await;
        }
        let token = REPLACEMENT_FORMAT.encode(&self.get_environment().generate_id());
        // The record comes first, so the late put of an attempt that has failed leaves the table active.
        self.write_record(&token).await?;
        log.objects.store.put(&token_path, token).await?;
        self.inner.activation.set_active();
        Ok(())
    }

    async fn write_record(&self, token: &Bytes) -> Result<()> {
        let (store, path) = (&*self.inner.log.objects.store, self.format_record_path(token));
        let record = self.create_stamp(token).await?.encode();
        if put_or_read(store, &path, record.clone()).await? != record {
            store.put(&path, record).await?;
        }
        Ok(())
    }

    async fn create_stamp(&self, token: &Bytes) -> Result<Stamp> {
        let (store, stamp_path) = (&*self.inner.log.objects.store, self.format_stamp_path(token));
        if stamp_path != self.format_token_path() {
            put_or_read(store, &stamp_path, token.clone()).await?;
        }
        let stamp = Stamp::read(store, &stamp_path).await?;
        stamp.ok_or_else(|| Error::unavailable(format!("{stamp_path} is absent")))
    }

    /// The object whose stamp the record of `token` holds.
    fn format_stamp_path(&self, token: &[u8]) -> String {
        match read_version(token) == Some(REPLACEMENT_FORMAT.version) {
            true => format!("{}-{:032x}", self.format_token_path(), xxh3_128(token)),
            false => self.format_token_path(),
        }
    }

    fn format_token_path(&self) -> String {
        crate::state::paths::format_token_path(self.get_name())
    }

    pub(crate) fn format_record_directory(&self) -> String {
        format!("{ACTIVATION_DIRECTORY}/{}", self.get_name())
    }

    fn format_record_path(&self, token: &[u8]) -> String {
        format_record_path(self.get_name(), token)
    }

    pub(crate) fn create_inactive_error(&self) -> Error {
        let name = self.get_name();
        let message = format!(
            "table {name:?} is read-only, because it is a backup or a copy that has not been activated \
             in this store. Once it is complete, run `vlake activate {name}`"
        );
        Error::new(ErrorKind::TableInactive, message)
    }
}

fn format_record_path(table: &str, token: &[u8]) -> String {
    format!("{ACTIVATION_DIRECTORY}/{table}/{:032x}", xxh3_128(token))
}

/// Adds the tag to the record that a failed creation of an earlier release has left for `table`, which has
/// no log. A concurrent creation writes the same bytes.
pub(crate) async fn tag_unused_record(store: &dyn Store, table: &str) -> Result<()> {
    let token_path = crate::state::paths::format_token_path(table);
    let Some(token) = store.get_or_confirm_absence(&token_path).await? else { return Ok(()) };
    let path = format_record_path(table, &token);
    let Some(stored) = store.get_or_confirm_absence(&path).await? else { return Ok(()) };
    match Stamp::decode(&stored).map(|stamp| stamp.encode_for_creation()) {
        Some(record) if record != stored => store.put(&path, record).await,
        _ => Ok(()),
    }
}

fn map_corrupt_to_false(result: Result<bool>) -> Result<bool> {
    match result {
        Err(error) if error.kind() == ErrorKind::Corrupt => Ok(false),
        result => result,
    }
}

/// Creates the object unless it exists, and returns its durable content.
pub(crate) async fn put_or_read(store: &dyn Store, path: &str, content: Bytes) -> Result<Bytes> {
    if store.put_if_absent(path, content.clone()).await? == PutOutcome::Created {
        return Ok(content);
    }
    // Only `Store::get` repairs an object whose writer was killed.
    let stored = store.get(path).await.map_err(|error| match error.kind() {
        ErrorKind::ObjectNotFound => {
            Error::unavailable(format!("another request is writing {path}"))
        }
        _ => error,
    })?;
    store.sync(path).await.map(|()| stored)
}
