//! Finds rows of a replacement's lost files in the id index, which has every row that no deletion vector has.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use vlake_catalog::{IdRun, RowPosition, Snapshot, hash_id};
use vlake_core::{FileId, Result};
use vlake_storage::is_damaged_or_unreadable;

use super::Writer;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
use super::hashed_rows::{Files, HashedRow};
use super::row_matching::Location;
use crate::{IdBranch, IdEntry, IdLeaf, compute_id_key, select_keys};

/// The ids of this many rows are in memory at a time.
const LOOKUP_ROW_COUNT: usize = 1024;

type LostFiles = BTreeMap<FileId, Arc<str>>;

impl Writer {
    /// The rows of `lost_files` that have the id of one of `locations`, which are sorted rows of `added_files`.
    /// `lost_files` have no deletion vectors. Returns `None` if the id index does not cover them, or is damaged.
    pub(super) async fn find_lost_rows(
        &self,
        head: &Snapshot,
        lost_files: &LostFiles,
        added_files: &Files,
        locations: &[Location],
    ) -> Result<Option<Vec<HashedRow>>> {
        if lost_files.keys().any(|id| head.get_id_index_end() < RowPosition::at_file(id + 1)) {
            return Ok(None);
        }
        let (mut batches, mut lost_rows) = (Vec::new(), Vec::new());
        for file_locations in locations.chunk_by(|left, right| left.0 == right.0) {
            batches.extend(file_locations.chunks(LOOKUP_ROW_COUNT));
        }
        for batch in batches {
            let rows = RoaringBitmap::from_iter(batch.iter().map(|location| location.1));
            let ids = self.read_ids(head, &added_files[&batch[0].0], rows).await?;
            let ids_by_key =
                BTreeMap::from_iter(ids.iter().map(|id| (compute_id_key(id.into()), id)));
            let keys = Vec::from_iter(ids_by_key.keys().copied());
            for run in head.get_id_runs() {
                let entries = match self.search_id_run(run, lost_files, &keys).await {
                    Err(error) if is_damaged_or_unreadable(&error) => return Ok(None),
                    entries => entries?,
                };
                for IdEntry { key, position: RowPosition { file_id, row } } in entries {
                    let id = ids_by_key[&key].into();
                    lost_rows.push((hash_id(id), (file_id, row), head.is_hidden(id, file_id, row)));
                }
            }
        }
        Ok(Some(lost_rows))
    }

    /// The entries of `run` that are in `lost_files` and have one of the ascending `keys`.
    async fn search_id_run(
        &self,
        run: &IdRun,
        lost_files: &LostFiles,
        keys: &[u64],
    ) -> Result<Vec<IdEntry>> {
        let (keys, mut entries) = (select_keys(keys, &run.keys), Vec::new());
        let file_ids = run.positions.start.file_id..=run.positions.end.file_id;
        if keys.is_empty() || lost_files.range(file_ids).next().is_none() {
            return Ok(entries);
        }
        let read_node = |range: Range<u64>| {
            vlake_storage::read_envelopes(&*self.store, &run.object.path, range)
        };
        let is_selected = |IdEntry { position, .. }: &IdEntry| {
            run.positions.contains(position) && lost_files.contains_key(&position.file_id)
        };
        let root = IdBranch::decode(&read_node(run.object.get_directory_range()).await?)?;
        root.check_root_keys(run)?;
        for (range, keys) in root.find_children(keys) {
            let leaves = &IdBranch::decode(&read_node(range).await?)?.find_children(keys);
            let search_leaf = |index: usize| async move {
                let (range, keys) = &leaves[index];
                let leaf = IdLeaf::decode(&read_node(range.clone()).await?)?;
                leaf.check_positions(run)?;
                let entries = keys.iter().flat_map(|key| leaf.find_entries(*key));
                Result::<_>::Ok(Vec::from_iter(entries.filter(is_selected)))
            };
            let searches = stream::iter(0..leaves.len()).map(search_leaf);
            entries.extend(searches.buffered(MIN_CONCURRENT_FILE_COUNT).try_concat().await?);
        }
        Ok(entries)
    }
}
