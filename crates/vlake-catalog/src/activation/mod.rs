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
//! token, which no copy keeps, and counts only while the token has it.

mod check;
mod stamp;
pub(crate) mod upgrade;

use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::future::{self, BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use vlake_core::envelope::Format;
use vlake_core::{Error, ErrorKind, Result, SnapshotId};
use vlake_storage::{PutOutcome, Store};
use xxhash_rust::xxh3::xxh3_128;

use self::stamp::Stamp;
use crate::Table;

pub(crate) const ACTIVATION_DIRECTORY: &str = "_active";
const TOKEN_FORMAT: Format = Format { name: "write token", magic: *b"VLWT", version: 1 };

/// The result of an activation or an upgrade, for each caller that waits for it.
type Attempt = Shared<BoxFuture<'static, Result<()>>>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ActivationMode {
    /// By the upgrade. No operator has stated that the table is complete.
    Automatic,
    Requested,
    Forced,
}

#[derive(Default)]
pub(crate) struct Activation {
    is_active: AtomicBool,
    /// The attempt that is running.
    attempt: Mutex<Option<Attempt>>,
}

impl Activation {
    /// For a caller that has written the record, or knows that a peer has committed.
    pub fn set_active(&self) {
        self.is_active.store(true, Ordering::Relaxed);
    }
}

impl Table {
    /// Whether the table accepts commits now. Background work skips a table that does not.
    pub async fn is_writable(&self) -> Result<bool> {
        Ok(!self.needs_upgrade() && self.is_active().await?)
    }

    /// As [`Self::is_writable`], but false if the write token is damaged, which `verify` reports once.
    pub async fn accepts_repairs(&self) -> Result<bool> {
        map_corrupt_to_false(self.is_writable().await)
    }

    /// Returns once the table accepts commits, which may take its upgrade. Fails with `TableInactive` if
    /// that needs [`Self::activate`], and with `Unavailable` while the upgrade is pending.
    pub async fn ensure_writable(&self) -> Result<()> {
        if self.is_writable().await? {
            return Ok(());
        }
        Box::pin(self.wait_for_upgrade()).await
    }

    /// Makes the table writable if it passes the checks of [`check`], and returns its head. The work
    /// continues if the future is dropped. With `force`, missing objects and the heartbeats of earlier
    /// releases do not prevent it.
    pub async fn activate(&self, force: bool) -> Result<SnapshotId> {
        self.refresh_head().await?;
        let mode = if force { ActivationMode::Forced } else { ActivationMode::Requested };
        // The cached activation may be that of a directory which a restore has replaced.
        while self.needs_upgrade() || !self.has_intact_activation().await? {
            let table = self.clone();
            let (attempt, is_own) =
                self.join_attempt(async move { table.run_activation(mode).await });
            // The attempt of another caller may have had other preconditions.
            if let Err(error) = attempt.await
                && is_own
            {
                return Err(error);
            }
        }
        Ok(self.inner.head.get_id())
    }

    /// Returns the attempt that is running, or starts `work` as one and then returns true too.
    fn join_attempt(
        &self,
        work: impl Future<Output = Result<()>> + Send + 'static,
    ) -> (Attempt, bool) {
        let mut running = self.inner.activation.attempt.lock();
        if let Some(attempt) = &*running {
            return (attempt.clone(), false);
        }
        let (table, (sender, receiver)) = (self.clone(), tokio::sync::oneshot::channel());
        self.get_environment().spawn(async move {
            let result = work.await;
            table.inner.activation.attempt.lock().take();
            sender.send(result).ok();
        });
        let result = receiver
            .map(|it| it.unwrap_or_else(|_| Err(Error::unavailable("node is shutting down"))));
        (running.insert(result.boxed().shared()).clone(), true)
    }

    /// Each step can be repeated, so the next attempt continues that of a node that was killed.
    async fn run_activation(&self, mode: ActivationMode) -> Result<()> {
        let force = mode == ActivationMode::Forced;
        self.refresh_head().await?;
        if !force && self.needs_upgrade() {
            upgrade::check_earlier_nodes(&*self.inner.log.objects.store).await?;
        }
        if !self.has_intact_activation().await? {
            self.check_completeness(force).await?;
            if mode == ActivationMode::Automatic {
                self.check_later_objects().await?;
                self.write_activation().await?;
            } else {
                self.replace_activation().await?;
            }
            tracing::info!(table = self.get_name(), "activated the table");
        }
        if self.needs_upgrade() { self.upgrade(force).await } else { Ok(()) }
    }

    fn needs_upgrade(&self) -> bool {
        self.inner.head.get().snapshot.is_some_and(|head| head.needs_upgrade())
    }

    /// Sends no request after it has returned true.
    pub(crate) async fn is_active(&self) -> Result<bool> {
        if self.inner.activation.is_active.load(Ordering::Relaxed) {
            return Ok(true);
        }
        Box::pin(self.read_activation()).await
    }

    /// The condition for the put of a log entry.
    pub(crate) async fn check_active(&self) -> Result<()> {
        if self.is_active().await? { Ok(()) } else { Err(self.create_inactive_error()) }
    }

    /// For an activation, which replaces a damaged token.
    async fn has_intact_activation(&self) -> Result<bool> {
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
        TOKEN_FORMAT.open(&token).map_err(|error| {
            let (path, name) = (self.format_token_path(), self.get_name());
            Error::corrupt(format!("{path}: {error}. To replace it, run `vlake activate {name}`"))
        })?;
        let (store, token_path) = (&*log.objects.store, self.format_token_path());
        let record_path = self.format_record_path(&token);
        let read_record = log.get_or_confirm_absence(&record_path);
        let (record, stamp) =
            future::try_join(read_record, Stamp::read(store, &token_path)).await?;
        let Some(recorded) = record.and_then(|it| Stamp::decode(&it)) else { return Ok(false) };
        let is_active = recorded.matches_token(&stamp);
        if is_active {
            self.inner.activation.set_active();
        }
        Ok(is_active)
    }

    /// Concurrent callers agree on one token.
    pub(crate) async fn write_activation(&self) -> Result<()> {
        let store = &*self.inner.log.objects.store;
        let token = put_or_read(store, &self.format_token_path(), self.generate_token()).await?;
        self.write_record(&token).await
    }

    /// Also replaces a token that came with a copy.
    async fn replace_activation(&self) -> Result<()> {
        let (log, token_path) = (&self.inner.log, self.format_token_path());
        if log.get_or_confirm_absence(&token_path).await?.is_none() {
            return self.write_activation().await;
        }
        let token = self.generate_token();
        log.objects.store.put(&token_path, token.clone()).await?;
        self.write_record(&token).await
    }

    async fn write_record(&self, token: &[u8]) -> Result<()> {
        let (store, path) = (&*self.inner.log.objects.store, self.format_record_path(token));
        let record = Stamp::read(store, &self.format_token_path()).await?.encode();
        // A copy of a store can have the record of a table whose creation had not committed.
        if put_or_read(store, &path, record.clone()).await? != record {
            store.put(&path, record).await?;
        }
        self.inner.activation.set_active();
        Ok(())
    }

    fn generate_token(&self) -> Bytes {
        TOKEN_FORMAT.encode(&self.get_environment().generate_id())
    }

    /// It sorts after the other objects of the table, so a copy in the order of the paths writes it last.
    fn format_token_path(&self) -> String {
        format!("{}/write-token", self.get_name())
    }

    fn format_record_directory(&self) -> String {
        format!("{ACTIVATION_DIRECTORY}/{}", self.get_name())
    }

    fn format_record_path(&self, token: &[u8]) -> String {
        format!("{}/{:032x}", self.format_record_directory(), xxh3_128(token))
    }

    fn create_inactive_error(&self) -> Error {
        let name = self.get_name();
        let message = format!(
            "table {name:?} is read-only, because it is a backup or a copy that has not been activated \
             in this store. Once it is complete, run `vlake activate {name}`"
        );
        Error::new(ErrorKind::TableInactive, message)
    }
}

fn map_corrupt_to_false(result: Result<bool>) -> Result<bool> {
    match result {
        Err(error) if error.kind() == ErrorKind::Corrupt => Ok(false),
        result => result,
    }
}

/// Creates the object unless it exists, and returns its durable content.
async fn put_or_read(store: &dyn Store, path: &str, content: Bytes) -> Result<Bytes> {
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
