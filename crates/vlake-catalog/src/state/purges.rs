//! The progress of a table's purges. A further request does not delay the earlier ones.

use vlake_core::{Error, Result, SnapshotId};

use crate::Purge;
use crate::state::State;

impl State {
    /// Oldest first.
    fn iterate_purges(&self) -> impl DoubleEndedIterator<Item = &Purge> {
        self.earlier_purges.iter().chain(&self.purge)
    }

    pub fn find_collected_purge(&self) -> Option<Purge> {
        self.iterate_purges().rfind(|purge| purge.is_collected).copied()
    }

    pub fn find_completed_purge(&self) -> Option<SnapshotId> {
        let collected_snapshot = self.find_collected_purge()?.snapshot;
        Some(self.evicting_after_snapshot.unwrap_or(collected_snapshot)).filter(|id| *id > 0)
    }

    fn update_purges(&mut self, update: impl FnMut(&mut Purge)) {
        self.earlier_purges.iter_mut().chain(&mut self.purge).for_each(update);
    }

    pub fn request_purge(&mut self) {
        let purge = Purge { snapshot: self.id, indexed_snapshot: None, is_collected: false };
        let previous = self.purge.replace(purge);
        // One that no build has taken yet ends together with the new one.
        let served_snapshot = self.build.as_ref().and_then(|build| build.purge_snapshot);
        let is_ahead =
            |it: &Purge| it.indexed_snapshot.is_some() || Some(it.snapshot) == served_snapshot;
        self.earlier_purges.extend(previous.filter(|it| is_ahead(it) && !self.is_entry_before(3)));
        if self.generation.is_some() || self.build.is_some() {
            self.is_rebuild_requested = true;
        } else {
            self.record_purged_index(self.id);
        }
    }

    /// From this snapshot on, the index lacks the rows of the purges up to `purge_snapshot`.
    pub fn record_purged_index(&mut self, purge_snapshot: SnapshotId) {
        let id = self.id;
        self.update_purges(|purge| {
            if purge.snapshot <= purge_snapshot {
                purge.indexed_snapshot.get_or_insert(id);
            }
        });
    }

    /// GC has deleted the objects of the snapshots before `oldest_snapshot`.
    pub fn collect_purges(&mut self, oldest_snapshot: SnapshotId) {
        let completed_snapshot = self.find_completed_purge().unwrap_or(0);
        self.update_purges(|purge| {
            purge.is_collected |= purge.indexed_snapshot.is_some_and(|id| id <= oldest_snapshot);
        });
        let Some(collected) = self.find_collected_purge() else { return };
        self.earlier_purges.retain(|purge| purge.snapshot >= collected.snapshot);
        // Earlier releases committed no completion, and none of their nodes runs after the upgrade.
        if collected.snapshot > completed_snapshot && !self.is_entry_before(4) {
            self.evicting_after_snapshot = Some(completed_snapshot);
        }
    }

    pub fn complete_purge(&mut self, snapshot: SnapshotId) -> Result<()> {
        let collected_snapshot = self.find_collected_purge().map_or(0, |purge| purge.snapshot);
        if snapshot > collected_snapshot || self.find_completed_purge() >= Some(snapshot) {
            return Err(Error::conflict(format!(
                "the purge of snapshot {snapshot} does not wait for the caches"
            )));
        }
        self.evicting_after_snapshot = (snapshot < collected_snapshot).then_some(snapshot);
        Ok(())
    }

    /// The `indexed_snapshot` of the latest purge that waits only for a sweep, given `oldest_snapshot`.
    pub fn find_expired_purge(&self, oldest_snapshot: SnapshotId) -> Option<SnapshotId> {
        let purges = self.iterate_purges().filter(|purge| !purge.is_collected);
        purges.filter_map(|it| it.indexed_snapshot).rfind(|id| *id <= oldest_snapshot)
    }
}
