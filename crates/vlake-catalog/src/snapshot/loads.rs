//! The loads of a snapshot.

use vlake_core::SnapshotId;

use crate::state::State;
use crate::state::loads::FinishedLoad;
use crate::{Load, LoadPart, Snapshot};

impl Snapshot {
    /// The loads that have not been removed, oldest first, each with its key.
    pub fn iterate_loads(&self) -> impl Iterator<Item = (&str, &Load)> {
        self.get_state().loads.open.iter().map(|(key, load)| (&**key, load))
    }

    pub fn find_load(&self, key: &str) -> Option<&Load> {
        self.iterate_loads().find(|it| it.0 == key).map(|it| it.1)
    }

    /// The records that have not expired, newest first.
    pub fn iterate_finished_loads(&self) -> impl Iterator<Item = &FinishedLoad> {
        let State { loads, watermarks, .. } = self.get_state();
        loads.finished.iter().rev().take_while(|it| it.snapshot >= watermarks.oldest_key_snapshot)
    }

    /// Includes the latest loads whose clients had a key.
    pub fn iterate_loads_finished_after(
        &self,
        snapshot: SnapshotId,
    ) -> impl Iterator<Item = &FinishedLoad> {
        self.get_state().loads.iterate_finished_after(snapshot)
    }

    /// Whether `load` was aborted, or has been idle for as long as idempotency keys are kept.
    pub fn is_load_inactive(&self, load: &Load) -> bool {
        self.get_state().is_load_inactive(load)
    }

    /// Whether the load of `part` lacks rows before it.
    pub fn is_part_early(&self, part: LoadPart) -> bool {
        self.iterate_loads().any(|(_, it)| it.epoch == part.epoch && it.next_row < part.first_row)
    }
}
