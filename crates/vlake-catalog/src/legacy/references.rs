//! Checks an object of format version 1 or 2, which has no hash of its path, against what its reference
//! records. Backups, and tables before their upgrade, have such objects.
//! See journal/bugs/lake-tables/replaced-deletion-vectors-return-deleted-rows.md.

use std::any::Any;

use crate::log::files::compute_staged_snapshots;
use crate::log::keys::KeyChunk;
use crate::log::path_table::{BLOCK_PATH_COUNT, PathTable};
use crate::state::State;
use crate::state::checkpoint::FileChunk;
use crate::state::checkpoint::TombstoneChunk;
use crate::state::paths::find_staged_snapshot;
use crate::state::references::{KeyChunkBounds, Reference};
use crate::state::tombstones::TombstoneBatch;
use crate::{DataFile, DeletionVectors};

impl Reference {
    /// Whether `value`, which was decoded from the `size_bytes` at `path`, can be the referenced object.
    pub fn matches_object(&self, path: &str, value: &dyn Any, size_bytes: u64) -> bool {
        let is_match = match self {
            Self::Path => {
                value.downcast_ref().map(|it: &State| it.checkpoint.root.as_deref() == Some(path))
            }
            Self::Keys(bounds) => value.downcast_ref().map(|it| bounds.matches_chunk(it)),
            Self::Tombstones(chunk) => {
                value.downcast_ref::<Vec<TombstoneBatch>>().map(|it| chunk.matches_batches(it))
            }
            Self::Files(chunk) => {
                value.downcast_ref::<Vec<DataFile>>().map(|it| chunk.matches_files(it))
            }
            Self::Paths(chunk) => value.downcast_ref().map(|it| chunk.matches_paths(it)),
            Self::DeletionsOfFiles(file_ids) => (value.downcast_ref())
                .map(|it: &DeletionVectors| it.keys().all(|id| file_ids.contains(id))),
            Self::SizeBytes(expected) => Some(size_bytes == *expected),
        };
        is_match != Some(false)
    }
}

impl FileChunk {
    fn matches_files(&self, files: &[DataFile]) -> bool {
        files.len() == self.file_ids.len()
            && compute_staged_snapshots(files) == self.staged_snapshots
    }

    fn matches_paths(&self, paths: &PathTable) -> bool {
        let is_in_range = |path: String| {
            find_staged_snapshot(&path).is_none_or(|seen| self.staged_snapshots.contains(&seen))
        };
        (0..self.file_ids.len())
            .step_by(BLOCK_PATH_COUNT)
            .chain([self.file_ids.len() - 1])
            .all(|index| paths.get_path(index).is_some_and(is_in_range))
    }
}

impl KeyChunkBounds {
    fn matches_chunk(&self, KeyChunk(records): &KeyChunk) -> bool {
        // All chunks of a run have one length, except that the last may be shorter.
        let (length, other_count) = (records.len(), self.run_chunk_count - 1);
        let rest = self.run_record_count.checked_sub(length);
        let is_length_valid = rest.is_some_and(|rest| match self.end_key {
            Some(_) => length * (other_count - 1) < rest && rest <= length * other_count,
            None => rest >= length * other_count && rest.is_multiple_of(other_count),
        });
        is_length_valid
            && records.first().is_some_and(|(key, _)| *key == self.first_key)
            && records.iter().all(|(key, record)| {
                self.end_key.is_none_or(|end| *key < end)
                    && record.get_snapshot() <= self.last_snapshot
            })
    }
}

impl TombstoneChunk {
    fn matches_batches(&self, batches: &[TombstoneBatch]) -> bool {
        let last = batches.last().map(|batch| (batch.snapshot, batch.file_id_end));
        last == Some((self.last_snapshot, self.last_file_id_end))
    }
}
