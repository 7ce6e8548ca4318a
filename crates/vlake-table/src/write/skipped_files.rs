//! A replacement leaves out the unchanged removed files of an added directory, as the inputs of a
//! compaction. An export or a rollback leaves the same directory, so the rows must confirm it.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use futures::StreamExt;
use roaring::RoaringBitmap;
use vlake_catalog::{DataFile, DeletionVectors, Snapshot};
use vlake_core::{Error, FileId, Result, RowIdRef};

use super::Writer;
use super::file_change::FileChange;
use super::fingerprints::{Compared, combine_hashes};
use super::hashed_rows::{Files, HashedRow, PartitionedRows, RowSelector};
use super::replacement::ReplacementPlan;

const FINGERPRINT_ROW_COUNT: usize = 4096;

/// What the key of a row covers besides its id and its Hive partitions.
#[derive(Clone, Default)]
struct KeyScope {
    /// With these columns, it covers the vector too.
    column_names: Option<BTreeSet<Arc<str>>>,
    /// Leaves out the rows whose truncated id key it lacks.
    selected_ids: Option<Arc<RoaringBitmap>>,
}

struct KeyComparison {
    /// The first removed file that is lost, or has a live row that the added files lack.
    unmatched_path: Option<Arc<str>>,
    /// The truncated keys that several removed files have.
    repeated_keys: RoaringBitmap,
}

impl Writer {
    /// Fails unless the added files hold the live rows of the removed files in `skipped_paths`. If an
    /// earlier commit has removed one of those paths, they must hold the live rows of all removed files, and
    /// at least one row.
    pub(super) async fn check_skipped_files(
        &self,
        head: &Snapshot,
        plan: &ReplacementPlan,
        change: &FileChange,
        deletion_vectors: &DeletionVectors,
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
        // An id suffices only if every removed row has a successor, and no other removed file has that id.
        // Otherwise the added row may succeed another file's.
        let ids = self
            .compare_keys(head, plan, &plan.removed_files, deletion_vectors, &KeyScope::default())
            .await?;
        let has_all_ids = ids.unmatched_path.is_none();
        if let Some(path) = earlier_paths.first()
            && has_all_ids
            && plan.files.iter().all(|file| file.row_count == 0)
        {
            return Err(create_skipped_file_error(path, "the call adds no other row"));
        }
        if has_all_ids && ids.repeated_keys.is_empty() {
            return Ok(());
        }
        let mut files = plan.removed_files.clone();
        files.retain(|_, file| skipped_paths.contains(&*file.path) || !earlier_paths.is_empty());
        let scope = KeyScope {
            column_names: Some(self.list_column_names(head, &files).await?),
            selected_ids: has_all_ids.then(|| Arc::new(ids.repeated_keys)),
        };
        let Some(path) =
            self.compare_keys(head, plan, &files, deletion_vectors, &scope).await?.unmatched_path
        else {
            return Ok(());
        };
        let skipped_path = skipped_paths.get(&*path).or(earlier_paths.first());
        let skipped_path = skipped_path.expect("files has only skipped ones otherwise");
        let reason = format!("the other added files may lack rows of {path:?}");
        Err(create_skipped_file_error(skipped_path, &reason))
    }

    async fn list_column_names(
        &self,
        head: &Snapshot,
        files: &Files,
    ) -> Result<BTreeSet<Arc<str>>> {
        let (reader, mut names) = (self.create_reader(head), BTreeSet::new());
        for file in files.values() {
            match reader.list_columns(file).await {
                // `compare_keys` reports the file.
                Err(error) if error.is_damage() => {}
                columns => names.extend(columns?.iter().map(|it| Arc::<str>::from(&*it.name))),
            }
        }
        Ok(names)
    }

    /// Looks for the live rows of `removed_files` in the added files of `plan`.
    async fn compare_keys(
        &self,
        head: &Snapshot,
        plan: &ReplacementPlan,
        removed_files: &Files,
        deletion_vectors: &DeletionVectors,
        scope: &KeyScope,
    ) -> Result<KeyComparison> {
        let added_files: Files = (0..).zip(plan.files.clone()).collect();
        let count = self.count_partitions(added_files.values().chain(removed_files.values()));
        let [mut added, mut removed] = [(); 2].map(|()| PartitionedRows::new(self, head, count));
        let damage = self.read_row_keys(head, &added_files, None, scope, &mut added);
        if let Some((_, error)) = damage.await? {
            return Err(error);
        }
        let vectors = Some(deletion_vectors.clone());
        let damage = self.read_row_keys(head, removed_files, vectors, scope, &mut removed);
        let mut first_file_id = damage.await?.map(|(file_id, _)| file_id);
        let (mut repeated_keys, mut previous) = (RoaringBitmap::new(), None);
        for _ in 0..count {
            let mut added = added.read_partition(|_| true).await?.into_iter().peekable();
            for (key, (file_id, _), _) in removed.read_partition(|_| true).await? {
                if previous.replace((key, file_id)).is_some_and(|it| it.0 == key && it.1 != file_id)
                {
                    repeated_keys.insert(truncate_key(key[1]));
                }
                while added.next_if(|row| row.0 < key).is_some() {}
                if added.next_if(|row| row.0 == key).is_none() {
                    first_file_id = Some(first_file_id.map_or(file_id, |first| first.min(file_id)));
                }
            }
        }
        let unmatched_path = first_file_id.map(|file_id| removed_files[&file_id].path.clone());
        Ok(KeyComparison { unmatched_path, repeated_keys })
    }

    /// Hashes the id of each row with the Hive partitions of its file, because ids may repeat across
    /// partitions, and with the values in `scope`. With `deletion_vectors`, it takes only the
    /// live rows. It stops at the first damaged file, and returns that with its error.
    async fn read_row_keys(
        &self,
        head: &Snapshot,
        files: &Files,
        deletion_vectors: Option<DeletionVectors>,
        scope: &KeyScope,
        output: &mut PartitionedRows<'_>,
    ) -> Result<Option<(FileId, Error)>> {
        let hashers: BTreeMap<FileId, DefaultHasher> =
            files.iter().map(|(file_id, file)| (*file_id, hash_partitions(&file.path))).collect();
        let (snapshot, selected_ids) = (head.clone(), scope.selected_ids.clone());
        let select: RowSelector = Arc::new(move |(file_id, row), id| {
            let (id, mut hasher) = (RowIdRef::from(id), hashers[&file_id].clone());
            let is_deleted = deletion_vectors.as_ref().is_some_and(|vectors| {
                vectors.get(&file_id).is_some_and(|rows| rows.contains(row))
                    || snapshot.is_hidden(id, file_id, row)
            });
            id.hash(&mut hasher);
            let key = hasher.finish();
            let is_selected =
                selected_ids.as_ref().is_none_or(|ids| ids.contains(truncate_key(key)));
            (is_selected && !is_deleted).then_some(([0, key], (file_id, row), false))
        });
        let (mut pieces, mut damage) = (self.stream_hashed_rows(head, files.clone(), select), None);
        while let Some(((file_id, _), keys)) = pieces.next().await {
            let keys = match (keys, &scope.column_names) {
                (Ok(keys), Some(names)) => {
                    self.hash_values(head, &files[&file_id], names, keys).await
                }
                (keys, _) => keys,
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

    /// Adds each row's vector and its columns in `names` to its key.
    async fn hash_values(
        &self,
        head: &Snapshot,
        file: &DataFile,
        names: &BTreeSet<Arc<str>>,
        mut keys: Vec<HashedRow>,
    ) -> Result<Vec<HashedRow>> {
        for keys in keys.chunks_mut(FINGERPRINT_ROW_COUNT) {
            let rows = Vec::from_iter(keys.iter().map(|(_, (_, row), _)| *row));
            let vectors = self.read_fingerprints(head, file, &rows, Compared::Vector).await?;
            let columns = self.read_fingerprints(head, file, &rows, Compared::OtherColumns).await?;
            for (((key, _, _), vector), columns) in keys.iter_mut().zip(vectors).zip(columns) {
                vector.into_values().for_each(|hash| key[1] ^= hash.exact);
                key[1] ^= combine_hashes(&columns, names, |hash| hash.normalized);
            }
        }
        Ok(keys)
    }
}

/// Keeps 24 bits, so a set of them takes at most 2 MiB.
fn truncate_key(key: u64) -> u32 {
    (key >> 40) as u32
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
