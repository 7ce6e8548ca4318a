//! What a reference records about its object beside the path. `legacy::references` compares an object of
//! format version 1 or 2 with it.

use std::ops::Range;
use std::sync::Arc;

use vlake_core::{FileId, SnapshotId};

use crate::state::State;
use crate::state::checkpoint::{FileChunk, TombstoneChunk};
use crate::state::keys::{Key, KeyRun};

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

/// What a [`KeyRun`] records about one of its chunks.
#[derive(Clone, Debug)]
pub(crate) struct KeyChunkBounds {
    pub first_key: Key,
    /// The first key of the next chunk.
    pub end_key: Option<Key>,
    pub run_chunk_count: usize,
    pub run_record_count: usize,
    pub last_snapshot: SnapshotId,
}

impl KeyRun {
    pub fn get_reference(&self, index: usize) -> Reference {
        Reference::Keys(KeyChunkBounds {
            first_key: self.chunks[index].0,
            end_key: self.chunks.get(index + 1).map(|(key, _)| *key),
            run_chunk_count: self.chunks.len(),
            run_record_count: self.record_count,
            last_snapshot: self.last_snapshot,
        })
    }

    pub fn list_references(&self) -> Vec<(Arc<str>, Reference)> {
        let chunks = self.chunks.iter().enumerate();
        chunks.map(|(index, (_, path))| (path.clone(), self.get_reference(index))).collect()
    }
}
