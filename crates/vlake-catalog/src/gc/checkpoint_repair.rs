//! Replaces the damaged objects of a checkpoint.

use std::collections::BTreeSet;
use std::sync::Arc;

use vlake_core::{Deadline, ErrorKind, Result};

use crate::log::checkpoint::ReuseLimits;
use crate::log::objects::StoredObject;
use crate::state::State;
use crate::state::checkpoint::Checkpoint;
use crate::state::command::Change;
use crate::{Operation, Snapshot, TableWriter};

impl TableWriter {
    /// Commits checkpoints until the head needs no root or tombstone chunk in `damaged_paths`. That takes
    /// two, because a checkpoint keeps its parent.
    pub async fn replace_damaged_roots(&self, damaged_paths: &BTreeSet<Arc<str>>) -> Result<()> {
        let needs_damaged_object = |head: &Snapshot| {
            let State { checkpoint, recovery_objects, tombstone_chunks, .. } = head.get_state();
            (checkpoint.root.iter().chain(recovery_objects.iter().map(|it| &it.1)))
                .chain(tombstone_chunks.iter().map(|chunk| &chunk.path))
                .any(|path| !path.ends_with(Change::EXTENSION) && damaged_paths.contains(path))
        };
        let mut head = self.get_cached_head()?;
        if !needs_damaged_object(&head) || !self.is_writable().await? {
            return Ok(());
        }
        while needs_damaged_object(&head) {
            let (objects, state) = (&self.inner.log.objects, head.get_state());
            let chunks = state.tombstone_chunks.iter();
            let intact_count = chunks.take_while(|it| !damaged_paths.contains(&it.path)).count();
            let limits = ReuseLimits { tombstone_chunk_count: intact_count, ..ReuseLimits::ALL };
            let checkpoint = Checkpoint::write_with(objects, state, limits).await?;
            match self.submit(&head, Change::Checkpoint(checkpoint), None, Deadline::NONE).await {
                Err(error) if error.kind() != ErrorKind::Conflict => return Err(error),
                _ => head = self.get_fresh_head().await?,
            }
        }
        // An idle table expires only the snapshots before its last operation.
        let operation = Operation::UpdateSettings { retention_seconds: None, attributes: None };
        self.commit(&head, operation).await.map(drop)
    }
}
