//! The last sweep of a purge, and the paths that no node may write after it.
//! See journal/purge-completion.md.

use std::sync::Arc;

use vlake_core::{Deadline, Error, Result, SnapshotId};
use vlake_storage::PathFilter;

use crate::state::command::Change;
use crate::state::paths::{Namespace, Scope};
use crate::{ObjectKind, Snapshot, TableWriter};

/// The other objects are the catalog's, which have no value of a row except its id.
const VALUE_OBJECT_KINDS: [ObjectKind; 11] = [
    ObjectKind::DataFile,
    ObjectKind::FileIndex,
    ObjectKind::Model,
    ObjectKind::CellMap,
    ObjectKind::BaseRun,
    ObjectKind::DeltaRun,
    ObjectKind::GroundTruth,
    ObjectKind::Classes,
    ObjectKind::ClassSamples,
    ObjectKind::IdRun,
    ObjectKind::RowHashes,
];

impl Snapshot {
    /// Matches the paths whose writers may hold rows of the latest collected purge. No operation can add them.
    pub fn create_purged_path_filter(&self) -> Option<PathFilter> {
        let indexed_snapshot = self.get_collected_purge()?.indexed_snapshot?;
        let fence = indexed_snapshot.min(self.get_fence());
        let build_id = self.get_build().map(|build| build.id);
        let (table, created_snapshot) =
            (self.get_table_name().to_owned(), self.get_created_snapshot());
        Some(Arc::new(move |path| {
            let has_ended = |id| id < indexed_snapshot && Some(id) != build_id;
            let extension = path.rsplit_once('.').map_or("", |(_, extension)| extension);
            let has_values = VALUE_OBJECT_KINDS.iter().any(|it| it.get_extension() == extension);
            let namespace = Namespace { table: &table, created_snapshot };
            match namespace.parse_scope(path) {
                Some(Scope::Staged(seen)) => has_values && seen < fence,
                Some(Scope::Build(id)) => has_values && has_ended(id),
                Some(Scope::Scratch(id)) => has_ended(id),
                None => false,
            }
        }))
    }
}

impl TableWriter {
    /// Durably deletes what was stored since the collection of the purge with `snapshot`, or what a power
    /// failure has brought back, and records that the purge is done. Every node must have evicted its rows
    /// and fenced its writes. Fails with `Conflict` if that purge is done already.
    pub async fn complete_purge(&self, seen: &Snapshot, snapshot: SnapshotId) -> Result<()> {
        self.sweep_purged_objects(seen).await?;
        self.submit(seen, Change::CompletePurge { snapshot }, None, Deadline::NONE).await.map(drop)
    }

    /// Lists all of the table's objects. A success means that it has deleted all garbage, durably.
    pub async fn sweep_purged_objects(&self, seen: &Snapshot) -> Result<()> {
        self.ensure_writable().await?;
        let (swept, _) = self.sweep_with_retries(seen.clone(), 0).await?;
        let indexed_snapshot = seen.get_collected_purge().and_then(|it| it.indexed_snapshot);
        if indexed_snapshot > Some(swept.get_oldest_snapshot()) {
            return Err(Error::unavailable("a backup holds a snapshot from before the purge"));
        }
        let store = &self.inner.log.objects.store;
        store.remove_abandoned_uploads().await?;
        store.sync_all().await
    }
}
