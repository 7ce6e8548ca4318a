//! A replacement leaves out the unchanged removed files of an added directory, as the inputs of a
//! compaction. An export or a rollback leaves the same directory, so the rows must confirm it.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use vlake_catalog::{DataFile, Snapshot};
use vlake_core::{Error, Result, RowIdRef};

use super::Writer;
use super::fingerprints::Compared;
use super::replacement::ReplacementPlan;
use crate::Reader;

const FINGERPRINT_ROW_COUNT: usize = 4096;

impl Writer {
    /// Fails unless the added files hold the live rows of the removed files in `skipped_paths`. If an
    /// earlier commit has removed one of those paths, they must hold the live rows of all removed files.
    pub(super) async fn check_skipped_files(
        &self,
        head: &Snapshot,
        plan: &ReplacementPlan,
        skipped_paths: &BTreeSet<String>,
    ) -> Result<()> {
        if skipped_paths.is_empty() {
            return Ok(());
        }
        let mut earlier_paths = skipped_paths.clone();
        plan.removed_files.values().for_each(|file| _ = earlier_paths.remove(&*file.path));
        // Ids suffice only if every removed row has a successor. Otherwise an added id may be another file's.
        if self.find_unmatched_file(head, plan, false, |_| true).await?.is_none() {
            return Ok(());
        }
        let is_skipped = |path: &str| skipped_paths.contains(path) || !earlier_paths.is_empty();
        let Some(path) = self.find_unmatched_file(head, plan, true, is_skipped).await? else {
            return Ok(());
        };
        let skipped_path = skipped_paths.get(&*path).or(earlier_paths.first());
        let skipped_path = skipped_path.expect("is_skipped has selected the file");
        Err(Error::invalid_argument(format!(
            "an added directory holds the removed file {skipped_path:?} with unchanged content, and \
             the other added files may lack rows of {path:?}. Also name {skipped_path:?} to register \
             it again, or name only the new files instead of the directory to leave it out"
        )))
    }

    /// The path of the first selected removed file that is lost, or has a live row that the added files lack.
    async fn find_unmatched_file(
        &self,
        head: &Snapshot,
        plan: &ReplacementPlan,
        compares_vectors: bool,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<Option<Arc<str>>> {
        let mut added_keys = Vec::new();
        for file in &plan.files {
            added_keys.extend(self.read_row_keys(head, file, compares_vectors, |_, _| true).await?);
        }
        added_keys.sort_unstable();
        // For the first of equal keys, how many of them are matched.
        let mut match_counts = vec![0u32; added_keys.len()];
        let mut match_key = |key: u64| {
            let start = added_keys.partition_point(|added| *added < key);
            let Some(count) = match_counts.get_mut(start) else { return false };
            *count += 1;
            added_keys.get(start + *count as usize - 1) == Some(&key)
        };
        let mut deletion_vectors = plan.read_deletion_vectors(head).await?;
        for (&file_id, file) in &plan.removed_files {
            if !is_selected(&file.path) {
                continue;
            }
            let deleted_rows = deletion_vectors.remove(&file_id).unwrap_or_default();
            let snapshot = head.clone();
            let is_live = move |row, id: RowIdRef<'_>| {
                !deleted_rows.contains(row) && !snapshot.is_hidden(id, file_id, row)
            };
            let is_matched = match self.read_row_keys(head, file, compares_vectors, is_live).await {
                Err(error) if error.is_damage() => false,
                keys => keys?.into_iter().all(&mut match_key),
            };
            if !is_matched {
                return Ok(Some(file.path.clone()));
            }
        }
        Ok(None)
    }

    /// Hashes the id of each selected row with the Hive partitions of `file`, because ids may repeat
    /// across partitions, and with its vector if `includes_vectors`.
    async fn read_row_keys(
        &self,
        head: &Snapshot,
        file: &DataFile,
        includes_vectors: bool,
        is_selected: impl Fn(u32, RowIdRef<'_>) -> bool + Send + Sync + 'static,
    ) -> Result<Vec<u64>> {
        let mut partition_hasher = DefaultHasher::new();
        let partitions = file.path.rsplit('/').skip(1).filter(|segment| segment.contains('='));
        partitions.for_each(|segment| segment.hash(&mut partition_hasher));
        let compute_key = move |row, id: RowIdRef<'_>| {
            let mut hasher = partition_hasher.clone();
            id.hash(&mut hasher);
            is_selected(row, id).then(|| (row, hasher.finish()))
        };
        let reader = self.create_reader(head);
        let pieces = reader.split_id_rows(file)?;
        let sizes = pieces.iter().map(|rows| Reader::estimate_id_read_memory_bytes(file, rows));
        let size_bytes = sizes.max().unwrap_or(0);
        let buffers = self.memory_budget.reserve(size_bytes).await;
        let selected = reader.select_ids(file, compute_key).await?;
        drop(buffers);
        let (rows, mut keys): (Vec<u32>, Vec<u64>) = selected.into_iter().unzip();
        if includes_vectors {
            let key_chunks = keys.chunks_mut(FINGERPRINT_ROW_COUNT);
            for (rows, keys) in rows.chunks(FINGERPRINT_ROW_COUNT).zip(key_chunks) {
                let fingerprints =
                    self.read_fingerprints(head, file, rows, Compared::Vector).await?;
                for (key, fingerprint) in keys.iter_mut().zip(fingerprints) {
                    fingerprint.into_values().for_each(|hash| *key ^= hash);
                }
            }
        }
        Ok(keys)
    }
}
