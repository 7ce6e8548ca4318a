//! Activates and upgrades the tables that an earlier release has left in the store.
//!
//! The first node that finds no live node of an earlier release writes the *upgrade list*, which names
//! the tables of the store at that time. Any node then upgrades those of them that are active.
//!
//! The tables from before version 4 have no activation. A node activates those that are no backups, and
//! that are in the store's first list, which may be that of version 4. A table that is copied in later is not
//! in that list, and one that is restored later no longer has the stamp of its first entry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use vlake_cluster::has_earlier_node_run;
use vlake_core::envelope::Format;
use vlake_core::{Error, ErrorKind, Result};
use vlake_storage::Store;

use super::ActivationMode;
use crate::TableWriter;
use crate::commit::Attempt;
use crate::legacy::FIRST_TAGGED_VERSION;
use crate::log::names::{has_log, list_root_names};
use crate::log::objects::{Objects, REQUEST_CONCURRENCY};
use crate::reader::activation::stamp::Stamp;
use crate::reader::activation::{put_or_read, tag_unused_record};
use crate::state::paths;

/// No table's name starts with an underscore.
const FIRST_LIST_PATH: &str = "_active/_upgrade";
const LIST_PATH: &str = "_active/_upgrade-5";
const LIST_FORMAT: Format = Format { name: "upgrade list", magic: *b"VLUP", version: 1 };

/// A write waits this long for the upgrade of its table, which leaves it time to commit.
const WRITE_WAIT_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Serialize, Deserialize)]
pub(crate) struct UpgradeList {
    pub table_names: BTreeSet<String>,
    /// False for a location to which only backups have written.
    has_earlier_node_run: bool,
    /// By table, from [`read_log_stamp`]. The first list has none, because version 4 reads it too.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    log_stamps: BTreeMap<String, Stamp>,
}

/// The stamp of the first entry of table `name` that exists. A restore changes it, and a commit or the
/// repair of another object does not.
async fn read_log_stamp(store: &dyn Store, name: &str) -> Result<Option<Stamp>> {
    match Stamp::read(store, &paths::format_entry_path(name, 1)).await? {
        None => Stamp::read(store, &paths::format_entry_path(name, 2)).await,
        stamp => Ok(stamp),
    }
}

impl UpgradeList {
    async fn read(store: &dyn Store, path: &str) -> Result<Option<Self>> {
        let content = store.get_or_confirm_absence(path).await?;
        content.map(|content| Self::decode(path, &content)).transpose()
    }

    fn decode(path: &str, content: &bytes::Bytes) -> Result<Self> {
        LIST_FORMAT.decode_tagged(content).map_err(|error| error.with_context(path))
    }

    /// Fails with `Unavailable` while an earlier node is live, because that may still create tables.
    pub async fn read_or_create(objects: &Objects) -> Result<Self> {
        let store = &*objects.store;
        if let Some(list) = Self::read(store, LIST_PATH).await? {
            return Ok(list);
        }
        objects.earlier_nodes.check_stopped().await?;
        let names = stream::iter(list_root_names(store).await?.0);
        let find_log = |name: String| async move {
            if !has_log(store, &name).await? {
                if paths::validate_table_name(&name).is_ok() {
                    tag_unused_record(store, &name).await?;
                }
                return Ok(None);
            }
            Ok(read_log_stamp(store, &name).await?.map(|stamp| (name, stamp)))
        };
        let stamps = names.map(find_log).buffered(REQUEST_CONCURRENCY).boxed();
        let stamps: Result<Vec<_>> = stamps.try_collect().await;
        let log_stamps = BTreeMap::from_iter(stamps?.into_iter().flatten());
        let list = Self {
            table_names: log_stamps.keys().cloned().collect(),
            has_earlier_node_run: has_earlier_node_run(store).await?,
            log_stamps: BTreeMap::new(),
        };
        put_or_read(store, FIRST_LIST_PATH, LIST_FORMAT.encode_tagged(&list)).await?;
        let content = LIST_FORMAT.encode_tagged(&Self { log_stamps, ..list });
        Self::decode(LIST_PATH, &put_or_read(store, LIST_PATH, content).await?)
    }

    /// Whether table `name` still has the log that the latest list has found, or that list is yet to be written.
    async fn has_listed_log(store: &dyn Store, name: &str) -> Result<bool> {
        let Some(list) = Self::read(store, LIST_PATH).await? else { return Ok(true) };
        let stamps = list.log_stamps.get(name).zip(read_log_stamp(store, name).await?);
        Ok(stamps.is_some_and(|(listed, current)| listed.matches_token(&current)))
    }
}

impl TableWriter {
    /// For a write to a table that is not writable.
    pub(crate) async fn wait_for_upgrade(&self) -> Result<()> {
        self.check_upgrade_is_automatic().await?;
        let error = match timeout(WRITE_WAIT_TIMEOUT, self.attempt_upgrade()).await {
            Ok(Err(error)) if error.kind() != ErrorKind::TableInactive => error,
            Ok(result) => return result,
            Err(_) => Error::unavailable("the upgrade is running"),
        };
        Err(Error::unavailable(format!(
            "table {:?} is read-only until it is upgraded: {error}",
            self.get_name()
        )))
    }

    pub(crate) fn attempt_upgrade(&self) -> Attempt {
        let table = self.clone();
        let work = async move {
            table.refresh_head().await?;
            if table.is_writable().await? {
                return Ok(());
            }
            UpgradeList::read_or_create(&table.inner.log.objects).await?;
            table.check_upgrade_is_automatic().await?;
            table.run_activation(ActivationMode::Automatic).await
        };
        self.join_attempt(work).0
    }

    /// Fails with `TableInactive` if only [`Self::activate`] may make the table writable.
    async fn check_upgrade_is_automatic(&self) -> Result<()> {
        if self.inner.head.get_id() == 0 {
            self.refresh_head().await?;
        }
        // The second condition is read last, because another node may activate the table meanwhile.
        if self.is_live_table_of_earlier_release().await? || self.is_active().await? {
            return Ok(());
        }
        Err(self.create_inactive_error())
    }

    async fn is_live_table_of_earlier_release(&self) -> Result<bool> {
        let (log, head_id) = (&self.inner.log, self.inner.head.get_id());
        let store = &*log.objects.store;
        let entry = log.read(head_id).await?;
        if entry.rules_version >= FIRST_TAGGED_VERSION
            || log.is_backup_end(head_id).await?
            || !store.list_all(&self.format_record_directory()).await?.is_empty()
        {
            return Ok(false);
        }
        // Until the list exists, an earlier node is live.
        let Some(list) = UpgradeList::read(store, FIRST_LIST_PATH).await? else { return Ok(true) };
        if !list.table_names.contains(self.get_name())
            || !UpgradeList::has_listed_log(store, self.get_name()).await?
        {
            return Ok(false);
        }
        // The release of format version 2 wrote backups without a record, and copied no markers. They
        // may end with an entry of version 1, which has no `rules_version` either.
        let may_be_backup = entry.rules_version == 0;
        let marker_directory = paths::format_marker_directory(self.get_name());
        Ok(!may_be_backup
            || list.has_earlier_node_run
            || store.list(&marker_directory).try_next().await?.is_some()
            || self.was_written_in_place().await?)
    }
}
