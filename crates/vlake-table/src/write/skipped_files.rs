//! A replacement leaves out the unchanged removed files of an added directory, as the inputs of a
//! compaction. An export or a rollback leaves the same directory, so the rows must confirm it.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use futures::StreamExt;
use vlake_catalog::{DataFile, DeletionVectors, Snapshot};
use vlake_core::{Error, FileId, Result, RowIdRef};

use super::Writer;
use super::file_change::FileChange;
use super::fingerprints::Compared;
use super::hashed_rows::{Files, HashedRow, PartitionedRows, RowSelector};
use super::replacement::ReplacementPlan;

const FINGERPRINT_ROW_COUNT: usize = 4096;

impl Writer {
    /// Fails unless the added files hold the live rows of the removed files in `skipped_paths`. If an
    /// earlier commit has removed one of those paths, they must hold the live rows of all removed files, and
    /// at least one row.
    pub(super) async fn check_skipped_files(
        &self,
        head: &Snapshot,
        plan: &ReplacementPlan,
        change: &FileChange,
    ) -> Result<()> {
        let skipped_paths = &change.skipped_paths;
        if skipped_paths.is_empty() {
            return Ok(());
        }
        let mut earlier_paths = skipped_paths.clone();
        plan.removed_files.values().for_each(|file| _ = earlier_paths.remove(&*file.path));
        if let Some(path) = &change.unused_directory_file {
            let reason = "no file of the table, as after the rollback of an export";
            return Err(create_skipped_file_error(path, reason));
        }
        // Ids suffice only if every removed row has a successor. Otherwise an added id may be another file's.
        if self.find_unmatched_file(head, plan, false, |_| true).await?.is_none() {
            let adds_no_row = plan.files.iter().all(|file| file.row_count == 0);
            return match earlier_paths.first().filter(|_| adds_no_row) {
                Some(path) => Err(create_skipped_file_error(path, "the call adds no other row")),
                None => Ok(()),
            };
        }
        let is_skipped = |path: &str| skipped_paths.contains(path) || !earlier_paths.is_empty();
        let Some(path) = self.find_unmatched_file(head, plan, true, is_skipped).await? else {
            return Ok(());
        };
        let skipped_path = skipped_paths.get(&*path).or(earlier_paths.first());
        let skipped_path = skipped_path.expect("is_skipped has selected the file");
        let reason = format!("the other added files may lack rows of {path:?}");
        Err(create_skipped_file_error(skipped_path, &reason))
    }

    /// The path of the first selected removed file that is lost, or has a live row that the added files lack.
    async fn find_unmatched_file(
        &self,
        head: &Snapshot,
        plan: &ReplacementPlan,
        compares_vectors: bool,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<Option<Arc<str>>> {
        let added_files: Files = (0..).zip(plan.files.clone()).collect();
        let mut removed_files = plan.removed_files.clone();
        removed_files.retain(|_, file| is_selected(&file.path));
        let count = self.count_partitions(added_files.values().chain(removed_files.values()));
        let [mut added, mut removed] = [(); 2].map(|()| PartitionedRows::new(self, head, count));
        let damage = self.read_row_keys(head, &added_files, None, compares_vectors, &mut added);
        if let Some((_, error)) = damage.await? {
            return Err(error);
        }
        let vectors = Some(plan.read_deletion_vectors(head).await?);
        let damage =
            self.read_row_keys(head, &removed_files, vectors, compares_vectors, &mut removed);
        let mut first_file_id = damage.await?.map(|(file_id, _)| file_id);
        for _ in 0..count {
            let mut added = added.read_partition(|_| true).await?.into_iter().peekable();
            for (key, (file_id, _), _) in removed.read_partition(|_| true).await? {
                while added.next_if(|row| row.0 < key).is_some() {}
                if added.next_if(|row| row.0 == key).is_none() {
                    first_file_id = Some(first_file_id.map_or(file_id, |first| first.min(file_id)));
                }
            }
        }
        Ok(first_file_id.map(|file_id| removed_files[&file_id].path.clone()))
    }

    /// Hashes the id of each row with the Hive partitions of its file, because ids may repeat across
    /// partitions, and with its vector if `includes_vectors`. With `deletion_vectors`, it takes only the
    /// live rows. It stops at the first damaged file, and returns that with its error.
    async fn read_row_keys(
        &self,
        head: &Snapshot,
        files: &Files,
        deletion_vectors: Option<DeletionVectors>,
        includes_vectors: bool,
        output: &mut PartitionedRows<'_>,
    ) -> Result<Option<(FileId, Error)>> {
        let hashers: BTreeMap<FileId, DefaultHasher> =
            files.iter().map(|(file_id, file)| (*file_id, hash_partitions(&file.path))).collect();
        let snapshot = head.clone();
        let select: RowSelector = Arc::new(move |(file_id, row), id| {
            let (id, mut hasher) = (RowIdRef::from(id), hashers[&file_id].clone());
            let is_deleted = deletion_vectors.as_ref().is_some_and(|vectors| {
                vectors.get(&file_id).is_some_and(|rows| rows.contains(row))
                    || snapshot.is_hidden(id, file_id, row)
            });
            id.hash(&mut hasher);
            (!is_deleted).then(|| ([0, hasher.finish()], (file_id, row), false))
        });
        let (mut pieces, mut damage) = (self.stream_hashed_rows(head, files.clone(), select), None);
        while let Some(((file_id, _), keys)) = pieces.next().await {
            let keys = match keys {
                Ok(keys) if includes_vectors => {
                    self.hash_vectors(head, &files[&file_id], keys).await
                }
                keys => keys,
            };
            match keys {
                Err(error) if error.is_damage() => {
                    damage = Some((file_id, error));
                    break;
                }
                keys => output.add_rows(keys?).await?,
            }
        }
        output.finish_input().await?;
        Ok(damage)
    }

    /// Adds each row's vector to its key.
    async fn hash_vectors(
        &self,
        head: &Snapshot,
        file: &DataFile,
        mut keys: Vec<HashedRow>,
    ) -> Result<Vec<HashedRow>> {
        for keys in keys.chunks_mut(FINGERPRINT_ROW_COUNT) {
            let rows = Vec::from_iter(keys.iter().map(|(_, (_, row), _)| *row));
            let fingerprints = self.read_fingerprints(head, file, &rows, Compared::Vector).await?;
            for ((key, _, _), fingerprint) in keys.iter_mut().zip(fingerprints) {
                fingerprint.into_values().for_each(|hash| key[1] ^= hash);
            }
        }
        Ok(keys)
    }
}

fn hash_partitions(path: &str) -> DefaultHasher {
    let mut hasher = DefaultHasher::new();
    let partitions = path.rsplit('/').skip(1).filter(|segment| segment.contains('='));
    partitions.for_each(|segment| segment.hash(&mut hasher));
    hasher
}

fn create_skipped_file_error(path: &str, reason: &str) -> Error {
    Error::invalid_argument(format!(
        "an added directory holds the removed file {path:?} with unchanged content, and {reason}. \
         Also name {path:?} to register it again, or name only the new files instead of the \
         directory to leave it out"
    ))
}
