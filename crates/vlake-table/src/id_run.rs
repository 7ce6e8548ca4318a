//! The format of a run of the id index: a static B-tree of three levels, written in one pass. No I/O.
//!
//! ```text
//! | leaf | leaf | ... | branch | leaf | ... | branch | root |
//! ```
//!
//! Each node is an envelope with its own checksum. The entries of one key may span several nodes.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vlake_catalog::{IdRun, RowPosition};
use vlake_core::envelope::{Format, PathTag};
use vlake_core::{Error, Result, RowIdRef};
use xxhash_rust::xxh3::xxh3_64;

const LEAF_FORMAT: Format = Format { name: "id run leaf", magic: *b"VLIL", version: 2 };
const BRANCH_FORMAT: Format = Format { name: "id run branch", magic: *b"VLIB", version: 2 };

/// Preserves the order of integers, so that ascending ids compress well and a lookup skips most runs.
/// Different strings can have one key.
pub fn compute_id_key(id: RowIdRef<'_>) -> u64 {
    match id {
        RowIdRef::Int64(value) => value.cast_unsigned() ^ (1 << 63),
        RowIdRef::String(text) => xxh3_64(text.as_bytes()),
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct IdEntry {
    pub key: u64,
    pub position: RowPosition,
}

/// Ascending entries.
pub struct IdLeaf(pub Vec<IdEntry>);

impl IdLeaf {
    /// Stores the wrapping differences between consecutive entries, as varints.
    fn encode(entries: &[IdEntry]) -> Bytes {
        let mut previous = IdEntry::default();
        let subtract_previous = |entry: &IdEntry| {
            let IdEntry { key, position } = std::mem::replace(&mut previous, *entry);
            let file_step = entry.position.file_id.wrapping_sub(position.file_id).cast_signed();
            (
                entry.key - key,
                file_step,
                entry.position.row.wrapping_sub(position.row).cast_signed(),
            )
        };
        LEAF_FORMAT.encode(&entries.iter().map(subtract_previous).collect::<Vec<_>>())
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut entry = IdEntry::default();
        let add_steps = |(key_step, file_step, row_step): (u64, i32, i32)| {
            entry.key = entry.key.wrapping_add(key_step);
            entry.position.file_id = entry.position.file_id.wrapping_add_signed(file_step);
            entry.position.row = entry.position.row.wrapping_add_signed(row_step);
            entry
        };
        Ok(Self(LEAF_FORMAT.decode::<Vec<_>>(bytes)?.into_iter().map(add_steps).collect()))
    }

    /// Fails for a leaf of another run of the table, whose checksum is valid too. Runs share no position.
    pub fn check_positions(&self, run: &IdRun) -> Result<()> {
        match self.0.first().is_none_or(|entry| run.positions.contains(&entry.position)) {
            true => Ok(()),
            false => Err(create_foreign_node_error(run)),
        }
    }

    pub fn find_entries(&self, key: u64) -> impl Iterator<Item = IdEntry> {
        let entries = &self.0[self.0.partition_point(|entry| entry.key < key)..];
        entries.iter().copied().take_while(move |entry| entry.key == key)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IdChild {
    pub keys: RangeInclusive<u64>,
    /// In the run's object.
    pub range: Range<u64>,
}

/// The root, whose children are branches, or a branch, whose children are leaves.
pub struct IdBranch(pub Vec<IdChild>);

impl IdBranch {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        BRANCH_FORMAT.decode(bytes).map(Self)
    }

    /// Fails for the root of another run, which can lead to no leaf.
    pub fn check_root_keys(&self, run: &IdRun) -> Result<()> {
        match join_keys(&self.0).is_none_or(|keys| keys == run.keys) {
            true => Ok(()),
            false => Err(create_foreign_node_error(run)),
        }
    }

    /// Yields each child that may have one of the ascending `keys`, with those keys.
    pub fn find_children<'a>(&self, keys: &'a [u64]) -> Vec<(Range<u64>, &'a [u64])> {
        let mut children = Vec::new();
        let first_index = self.0.partition_point(|child| Some(child.keys.end()) < keys.first());
        for child in
            self.0[first_index..].iter().take_while(|it| Some(it.keys.start()) <= keys.last())
        {
            let child_keys = select_keys(keys, &child.keys);
            if !child_keys.is_empty() {
                children.push((child.range.clone(), child_keys));
            }
        }
        children
    }
}

fn create_foreign_node_error(run: &IdRun) -> Error {
    Error::corrupt(format!("{} has the entries of another run", run.object.path))
}

/// Those of the ascending `keys` that are within `bounds`.
pub fn select_keys<'a>(keys: &'a [u64], bounds: &RangeInclusive<u64>) -> &'a [u64] {
    let keys = &keys[keys.partition_point(|key| key < bounds.start())..];
    &keys[..keys.partition_point(|key| key <= bounds.end())]
}

/// Takes the entries of a run in ascending order.
pub struct IdRunEncoder {
    /// The most entries of a leaf, and children of a branch.
    fan_out: usize,
    path_tag: PathTag,
    entries: Vec<IdEntry>,
    leaves: Vec<IdChild>,
    branches: Vec<IdChild>,
    output: Vec<u8>,
    size_bytes: u64,
    entry_count: u64,
}

/// What the catalog records about an encoded run.
pub struct IdRunSummary {
    pub size_bytes: u64,
    pub root_size_bytes: u64,
    pub entry_count: u64,
    pub keys: RangeInclusive<u64>,
}

impl IdRunEncoder {
    pub fn new(fan_out: usize, path: &str) -> Self {
        let path_tag = PathTag::from_path(path);
        let (entries, leaves, branches, output) = Default::default();
        Self { fan_out, path_tag, entries, leaves, branches, output, size_bytes: 0, entry_count: 0 }
    }

    pub fn push(&mut self, entry: IdEntry) {
        self.entries.push(entry);
        if self.entries.len() == self.fan_out {
            self.finish_leaf();
            if self.leaves.len() == self.fan_out {
                self.finish_branch();
            }
        }
    }

    /// The next bytes of the object.
    pub fn take_output(&mut self) -> Bytes {
        std::mem::take(&mut self.output).into()
    }

    /// Also returns the last bytes of the object.
    pub fn finish(mut self) -> (IdRunSummary, Bytes) {
        self.finish_leaf();
        self.finish_branch();
        let keys = join_keys(&self.branches).unwrap_or(0..=0);
        let root = self.write_node(BRANCH_FORMAT.encode(&self.branches));
        let (size_bytes, root_size_bytes) = (root.end, root.end - root.start);
        let summary =
            IdRunSummary { size_bytes, root_size_bytes, entry_count: self.entry_count, keys };
        (summary, self.take_output())
    }

    fn finish_leaf(&mut self) {
        let Some((first, last)) = self.entries.first().zip(self.entries.last()) else { return };
        let keys = first.key..=last.key;
        let previous = self.leaves.last().or(self.branches.last());
        assert!(self.entries.is_sorted() && previous.is_none_or(|it| *it.keys.end() <= first.key));
        let range = self.write_node(IdLeaf::encode(&self.entries));
        self.leaves.push(IdChild { keys, range });
        self.entry_count += self.entries.len() as u64;
        self.entries.clear();
    }

    fn finish_branch(&mut self) {
        let Some(keys) = join_keys(&self.leaves) else { return };
        let range = self.write_node(BRANCH_FORMAT.encode(&self.leaves));
        self.branches.push(IdChild { keys, range });
        self.leaves.clear();
    }

    fn write_node(&mut self, node: Bytes) -> Range<u64> {
        let node = self.path_tag.bind_envelope(node);
        self.output.extend_from_slice(&node);
        self.size_bytes += node.len() as u64;
        self.size_bytes - node.len() as u64..self.size_bytes
    }
}

fn join_keys(children: &[IdChild]) -> Option<RangeInclusive<u64>> {
    Some(*children.first()?.keys.start()..=*children.last()?.keys.end())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tree_finds_all_entries_of_keys_that_span_nodes() {
        let create_entry = |index: u32| IdEntry {
            key: compute_id_key(RowIdRef::Int64(3 * i64::from(index.isqrt()) - 40)),
            position: RowPosition { file_id: index, row: u32::MAX * (index % 2) },
        };
        let entries: Vec<_> = (0..1_000).map(create_entry).collect();
        let mut encoder = IdRunEncoder::new(4, "run");
        entries.iter().for_each(|&entry| encoder.push(entry));
        let (summary, object) = encoder.finish();
        assert_eq!((summary.entry_count, summary.keys), (1_000, entries[0].key..=entries[999].key));

        let slice = |range: Range<u64>| &object[range.start as usize..range.end as usize];
        let root = slice(summary.size_bytes - summary.root_size_bytes..summary.size_bytes);
        let keys = [-41, -40, -1, 0, 50, 53, 54].map(|id| compute_id_key(RowIdRef::Int64(id)));
        let mut found = Vec::new();
        for (range, keys) in IdBranch::decode(root).unwrap().find_children(&keys) {
            for (range, keys) in IdBranch::decode(slice(range)).unwrap().find_children(keys) {
                let leaf = IdLeaf::decode(slice(range)).unwrap();
                found.extend(keys.iter().flat_map(|&key| leaf.find_entries(key)));
            }
        }
        let expected: Vec<_> = entries.into_iter().filter(|it| keys.contains(&it.key)).collect();
        assert_eq!((found.len(), found), (128, expected));
    }
}
