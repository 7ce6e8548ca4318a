//! Activates and upgrades the tables that an earlier release has left in the store.
//!
//! The first node that finds no live node of an earlier release writes the *upgrade list*, which names
//! the tables of the store at that time. Any node then activates those of them that are no backups. A
//! table that is copied in later is not in the list, and one that is restored later has a record already.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use vlake_cluster::{has_earlier_node_run, list_earlier_nodes};
use vlake_core::envelope::Format;
use vlake_core::{Error, ErrorKind, Result};
use vlake_storage::Store;

use super::ActivationMode;
use crate::TableWriter;
use crate::commit::Attempt;
use crate::log::names::{has_log, list_root_names};
use crate::log::objects::{FORMAT_VERSION, REQUEST_CONCURRENCY};
use crate::reader::activation::put_or_read;
use crate::state::paths;

/// No table's name starts with an underscore.
const LIST_PATH: &str = "_active/_upgrade";
const LIST_FORMAT: Format = Format { name: "upgrade list", magic: *b"VLUP", version: 1 };

/// The earlier releases count a node as dead after this time.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(20);
/// A write waits this long for the upgrade of its table, which leaves it time to commit.
const WRITE_WAIT_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Serialize, Deserialize)]
pub(crate) struct UpgradeList {
    pub table_names: BTreeSet<String>,
    /// False for a location to which only backups have written.
    has_earlier_node_run: bool,
}

impl UpgradeList {
    async fn read(store: &dyn Store) -> Result<Option<Self>> {
        let content = store.get_or_confirm_absence(LIST_PATH).await?;
        content.map(|content| Self::decode(&content)).transpose()
    }

    fn decode(content: &bytes::Bytes) -> Result<Self> {
        LIST_FORMAT.decode_tagged(content).map_err(|error| error.with_context(LIST_PATH))
    }

    /// Fails with `Unavailable` while an earlier node is live, because that may still create tables.
    pub async fn read_or_create(store: &dyn Store) -> Result<Self> {
        if let Some(list) = Self::read(store).await? {
            return Ok(list);
        }
        check_earlier_nodes(store).await?;
        let names = stream::iter(list_root_names(store).await?.0);
        let find_log =
            |name: String| async move { Ok(has_log(store, &name).await?.then_some(name)) };
        let names = names.map(find_log).buffered(REQUEST_CONCURRENCY).boxed();
        let names: Result<Vec<_>> = names.try_collect().await;
        let table_names = names?.into_iter().flatten().collect();
        let list = Self { table_names, has_earlier_node_run: has_earlier_node_run(store).await? };
        Self::decode(&put_or_read(store, LIST_PATH, LIST_FORMAT.encode_tagged(&list)).await?)
    }
}

/// Fails with `Unavailable` while a node of an earlier release is live.
pub(super) async fn check_earlier_nodes(store: &dyn Store) -> Result<()> {
    let paths = list_earlier_nodes(store, HEARTBEAT_TIMEOUT).await?;
    let Some(path) = paths.first() else { return Ok(()) };
    Err(Error::unavailable(format!(
        "the upgrade waits until all nodes of earlier releases have stopped, and {path} is the \
         heartbeat of one"
    )))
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
            UpgradeList::read_or_create(&*table.inner.log.objects.store).await?;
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
        if entry.rules_version >= FORMAT_VERSION
            || log.is_backup_end(head_id).await?
            || !store.list_all(&self.format_record_directory()).await?.is_empty()
        {
            return Ok(false);
        }
        // Until the list exists, an earlier node is live.
        let Some(list) = UpgradeList::read(store).await? else { return Ok(true) };
        if !list.table_names.contains(self.get_name()) {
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
