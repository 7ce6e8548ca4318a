//! Checks an object of format version 1 or 2, which has no hash of its path, against what its reference
//! records. See journal/bug-replaced-deletion-vectors-return-deleted-rows.md.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use vlake_core::FileId;

use crate::log::files::FileChunk;
use crate::log::keys::KeyChunkBounds;
use crate::log::tombstone_chunks::TombstoneChunk;
use crate::state::State;
use crate::state::tombstones::TombstoneBatch;
use crate::{DataFile, DeletionVectors};

#[derive(Clone, Debug)]
pub(crate) enum Reference {
    /// It records only the path.
    Path,
    Keys(KeyChunkBounds),
    Tombstones(TombstoneChunk),
    Files(FileChunk),
    Paths(FileChunk),
    DeletionsOfFiles(Range<FileId>),
    SizeBytes(u64),
}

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

impl State {
    /// The references that record more than a path.
    pub fn list_references(&self) -> Vec<(Arc<str>, Reference)> {
        let mut references = self.list_deletion_references(&self.file_chunks);
        for chunk in self.file_chunks.iter() {
            references.push((chunk.files.clone(), Reference::Files(chunk.clone())));
            references.push((chunk.paths.clone(), Reference::Paths(chunk.clone())));
        }
        for chunk in self.tombstone_chunks.iter() {
            references.push((chunk.path.clone(), Reference::Tombstones(chunk.clone())));
        }
        references.extend(self.key_runs.iter().flat_map(|run| run.list_references()));
        references
    }

    /// The deletion vectors of `chunks`, and those that no checkpoint has merged into a chunk.
    pub fn list_deletion_references(&self, chunks: &[FileChunk]) -> Vec<(Arc<str>, Reference)> {
        let merged = chunks.iter().filter_map(|chunk| {
            let reference = Reference::DeletionsOfFiles(chunk.file_ids.clone());
            Some((chunk.deletion_vectors.clone()?, reference))
        });
        let others = self.deletion_vectors.iter();
        merged
            .chain(others.map(|it| (it.path.clone(), Reference::SizeBytes(it.size_bytes))))
            .collect()
    }
}
