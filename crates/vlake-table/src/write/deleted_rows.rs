//! Relates the rows of a replacement's added files to those of its removed files: which are copies of
//! deleted rows, which are new, and in which order the copies with one id were committed.
//!
//! The added files come from another program, in any order, so all ids of both sides are read. If they do
//! not fit in memory, each of several passes takes one partition of their hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use rustc_hash::FxHashSet;
use vlake_catalog::{
    DataFile, DeletionVectors, IdFilter, IdHash, RowOrigins, RowPosition, Snapshot, hash_id,
};
use vlake_core::{Error, ErrorKind, FileId, Priority, Result, RowIdRef};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::Writer;
use super::file_change::MIN_CONCURRENT_FILE_COUNT;
use super::fingerprints::{Compared, Fingerprint};
use super::replacement::{ReplacementPlan, explain_lost_file};
use super::row_matching::{Group, Location, Match, Matcher, Side};
use crate::Reader;

/// The rows of one pass may take one part in this many of the memory for writes.
const MEMORY_DIVISOR: usize = 4;
/// A row's hash and location, with its match or the spare capacity of their vector.
const ROW_SIZE_BYTES: usize = 48;
/// The fingerprints of this many groups are in memory at a time.
const COMPARED_GROUP_COUNT: usize = 4096;
const FILE_PAGE_SIZE: FileId = 1024;

type Files = BTreeMap<FileId, DataFile>;

/// The hash of a row's id, its location, and whether it is deleted.
type RemovedRows = Vec<(IdHash, Location, bool)>;

type RowSelector<T> = Arc<dyn Fn(Location, RowIdRef<'_>) -> Option<T> + Send + Sync>;

#[derive(Clone, Copy)]
struct Partition {
    index: u64,
    count: u64,
}

impl Partition {
    fn select_hash(self, id: RowIdRef<'_>) -> Option<IdHash> {
        Some(hash_id(id)).filter(|hash| hash[1] % self.count == self.index)
    }
}

struct Comparison<'a> {
    writer: &'a Writer,
    head: &'a Snapshot,
    /// A lost file has the path of its restored copy.
    removed_files: &'a mut Files,
    /// By index.
    added_files: Files,
    /// Those of `removed_files` that cannot be read.
    lost_files: BTreeMap<FileId, Arc<str>>,
    /// The added ids that only `lost_files` may have.
    ambiguous_ids: IdFilter,
    /// Of `removed_files`. The passes add the rows that tombstones hide.
    deleted_rows: DeletionVectors,
    origin_files: RangeInclusive<FileId>,
}

impl Writer {
    /// Deletes the rows of the added files that `head` has deleted in the removed ones, and sets the
    /// origins of the others.
    pub(super) async fn carry_deletes(
        &self,
        head: &Snapshot,
        plan: &mut ReplacementPlan,
    ) -> Result<()> {
        let ranges = plan.removed_files.iter().map(|(id, file)| file.compute_origin_files(*id));
        let range = ranges.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()));
        let Some(origin_files) = range.filter(|_| !plan.files.is_empty()) else { return Ok(()) };
        // After every origin of the removed files, so a copy that needs an earlier one is an exception.
        let start = RowPosition { file_id: *origin_files.end(), row: u32::MAX };
        let mut origins = vec![RowOrigins::from_start(start); plan.files.len()];

        let max_row_count =
            self.memory_budget.get_capacity_bytes() / MEMORY_DIVISOR / ROW_SIZE_BYTES;
        let files = plan.files.iter().chain(plan.removed_files.values());
        let row_count: u64 = files.map(|file| u64::from(file.row_count)).sum();
        let count = row_count.div_ceil(max_row_count.max(1) as u64);
        let mut comparison = Comparison {
            writer: self,
            head,
            deleted_rows: plan.read_deletion_vectors(head).await?,
            added_files: (0..).zip(plan.files.clone()).collect(),
            removed_files: &mut plan.removed_files,
            lost_files: BTreeMap::new(),
            ambiguous_ids: IdFilter::default(),
            origin_files,
        };
        for index in 0..count {
            for ((file_index, row), found) in
                comparison.match_rows(Partition { index, count }).await?
            {
                let origins = &mut origins[file_index as usize];
                match found {
                    Match::Deleted => {
                        plan.replacement
                            .deleted_added_rows
                            .entry(file_index)
                            .or_default()
                            .insert(row);
                    }
                    // It may be a copy of a lost row.
                    Match::New if !comparison.lost_files.is_empty() => {}
                    Match::New => drop(Arc::make_mut(&mut origins.new_rows).insert(row)),
                    Match::Live(original) => {
                        origins.exceptions.push((row, comparison.find_origin(original)));
                    }
                }
            }
            if origins.iter().map(|origins| origins.exceptions.len()).sum::<usize>() > max_row_count
            {
                let message = format!(
                    "more than {max_row_count} rows of remove share their id with another row, which is \
                     all that the node's memory limit allows: replace fewer files at once"
                );
                return Err(Error::new(ErrorKind::TooLarge, message));
            }
        }
        let Comparison { deleted_rows, ambiguous_ids, .. } = comparison;
        plan.set_checked_snapshot(head, deleted_rows);
        if let Some(carried) = &mut plan.replacement.carried_deletes {
            carried.ambiguous_ids = ambiguous_ids;
        }
        for (file, mut origins) in plan.files.iter_mut().zip(origins) {
            origins.exceptions.sort_unstable();
            Arc::make_mut(&mut origins.new_rows).optimize();
            file.origins = Some(Arc::new(origins));
        }
        Ok(())
    }

    fn stream_rows<'a, T: Send + 'static>(
        &'a self,
        head: &'a Snapshot,
        files: Files,
        select: RowSelector<T>,
    ) -> BoxStream<'a, (FileId, Result<Vec<T>>)> {
        let reads = stream::iter(files).map(move |(file_id, file)| {
            let select = select.clone();
            async move { (file_id, self.read_rows(head, file_id, &file, select).await) }
        });
        reads.buffered(MIN_CONCURRENT_FILE_COUNT).boxed()
    }

    async fn read_rows<T: Send + 'static>(
        &self,
        head: &Snapshot,
        file_id: FileId,
        file: &DataFile,
        select: RowSelector<T>,
    ) -> Result<Vec<T>> {
        let _buffers = self.memory_budget.reserve(Reader::estimate_read_memory_bytes(file)).await;
        self.create_reader(head).select_ids(file, move |row, id| select((file_id, row), id)).await
    }
}

impl Comparison<'_> {
    fn find_origin(&self, (file_id, row): Location) -> RowPosition {
        self.removed_files[&file_id].find_origin(RowPosition { file_id, row })
    }

    async fn match_rows(&mut self, partition: Partition) -> Result<Vec<(Location, Match)>> {
        let compute = self.writer.environment.get_compute();
        let mut removed = self.read_removed_rows(partition).await?;
        let sort_rows = move || {
            removed.sort_unstable();
            Arc::new(removed)
        };
        let removed = compute.run(Priority::Background, sort_rows).await;
        let added = self.read_added_rows(partition, removed.clone()).await?;
        let shared_ids = self.find_shared_ids(partition, removed.clone()).await?;
        let has_lost_files = !self.lost_files.is_empty();
        let mut ambiguous_ids = std::mem::take(&mut self.ambiguous_ids);
        let match_ids = move || {
            for (hash, _) in added.iter().filter(|_| has_lost_files) {
                if find_rows(&removed, *hash).next().is_none() {
                    ambiguous_ids.insert_hash(*hash);
                }
            }
            (Matcher::match_ids(&removed, added, &shared_ids), ambiguous_ids)
        };
        let mut matcher;
        (matcher, self.ambiguous_ids) = compute.run(Priority::Background, match_ids).await;

        for group in &mut matcher.undecided_groups {
            group.live.sort_by_key(|row| self.find_origin(*row));
        }
        for compared in [Compared::Vector, Compared::OtherColumns] {
            let mut groups = std::mem::take(&mut matcher.undecided_groups);
            // Neighboring rows share reads.
            groups.sort_unstable_by_key(|group| group.added[0]);
            while !groups.is_empty() {
                let groups = groups.split_off(groups.len().saturating_sub(COMPARED_GROUP_COUNT));
                self.split_groups(&mut matcher, groups, compared).await?;
            }
        }
        for group in std::mem::take(&mut matcher.undecided_groups) {
            matcher.match_in_order(&group);
        }
        Ok(matcher.matches)
    }

    async fn read_removed_rows(&mut self, partition: Partition) -> Result<RemovedRows> {
        let (writer, head) = (self.writer, self.head);
        let (vectors, snapshot) = (self.deleted_rows.clone(), head.clone());
        let select: RowSelector<_> = Arc::new(move |(file_id, row), id| {
            let hash = partition.select_hash(id)?;
            let is_deleted = vectors.get(&file_id).is_some_and(|rows| rows.contains(row))
                || snapshot.is_hidden(id, file_id, row);
            Some((hash, (file_id, row), is_deleted))
        });
        let mut files = self.removed_files.clone();
        files.retain(|file_id, _| !self.lost_files.contains_key(file_id));
        let (mut files, mut removed) =
            (writer.stream_rows(head, files, select.clone()), Vec::new());
        while let Some((file_id, mut rows)) = files.next().await {
            let file = self.removed_files.get_mut(&file_id).expect("it was listed");
            // A restored copy passes the checksums of the lost file.
            for copy in self.added_files.values() {
                if copy.size_bytes == file.size_bytes && rows.as_ref().is_err_and(Error::is_damage)
                {
                    let copy = DataFile { path: copy.path.clone(), ..file.clone() };
                    match writer.read_rows(head, file_id, &copy, select.clone()).await {
                        Err(error) if error.is_damage() => {}
                        copy_rows => (*file, rows) = (copy, copy_rows),
                    }
                }
            }
            match rows {
                Err(error) if error.is_damage() && !self.deleted_rows.contains_key(&file_id) => {
                    self.lost_files.insert(file_id, file.path.clone());
                }
                rows => removed.extend(rows.map_err(|error| explain_lost_file(error, file))?),
            }
        }
        for (_, (file_id, row), _) in removed.iter().filter(|(_, _, is_deleted)| *is_deleted) {
            self.deleted_rows.entry(*file_id).or_default().insert(*row);
        }
        Ok(removed)
    }

    /// Fails if only a lost file could tell whether one of the rows is deleted.
    async fn read_added_rows(
        &self,
        partition: Partition,
        removed: Arc<RemovedRows>,
    ) -> Result<Vec<(IdHash, Location)>> {
        let (head, lost_files) = (self.head.clone(), self.lost_files.clone());
        let select: RowSelector<_> = Arc::new(move |location, id| {
            let hash = partition.select_hash(id)?;
            // A tombstone hides its id in all older files, whether or not they have it.
            let is_hidden = |(file_id, _): &(&FileId, _)| head.is_hidden(id, **file_id, u32::MAX);
            let lost_file = lost_files.first_key_value().and_then(|first| {
                match find_rows(&removed, hash).any(|(_, _, is_deleted)| *is_deleted) {
                    true => Some(first),
                    false => head.has_tombstone(id).then(|| lost_files.iter().find(is_hidden))?,
                }
            });
            Some(lost_file.map_or(Ok((hash, location)), |(_, path)| {
                Err(Error::invalid_argument(format!(
                    "id {id} was deleted or upserted, and the earlier content of {path:?} cannot be read \
                     to tell whether the added row with that id is the deleted one. Restore that content \
                     and add the new rows at another path, or remove the file in a request without \
                     paths, add the new files, and repeat the deletes of their rows"
                )))
            }))
        });
        let mut files = self.writer.stream_rows(self.head, self.added_files.clone(), select);
        let mut added = Vec::new();
        while let Some((_, rows)) = files.next().await {
            added.extend(rows?.into_iter().collect::<Result<Vec<_>>>()?);
        }
        Ok(added)
    }

    /// The ids of `removed` that the other files with origins in `origin_files` have too.
    async fn find_shared_ids(
        &self,
        partition: Partition,
        removed: Arc<RemovedRows>,
    ) -> Result<FxHashSet<IdHash>> {
        let (head, mut shared_ids) = (self.head, FxHashSet::default());
        let (first, last) = self.origin_files.clone().into_inner();
        let are_originals = self.removed_files.values().all(|file| file.origins.is_none());
        if are_originals && self.removed_files.len() == (last - first) as usize + 1 {
            return Ok(shared_ids);
        }
        let select: RowSelector<_> = Arc::new(move |_, id| {
            partition.select_hash(id).filter(|hash| find_rows(&removed, *hash).next().is_some())
        });
        // No row's origin is after its own position.
        let end = head.get_next_file_id();
        for start in (first..end).step_by(FILE_PAGE_SIZE as usize) {
            let page = head.get_files(start..end.min(start.saturating_add(FILE_PAGE_SIZE))).await?;
            let mut files: Files = (start..).zip(page).collect();
            files.retain(|file_id, file| {
                let origin_files = file.compute_origin_files(*file_id);
                let is_pending = head.get_pending_writes().find_write(*file_id).is_some();
                (head.is_file_visible(*file_id) || is_pending)
                    && !self.removed_files.contains_key(file_id)
                    && (*origin_files.start() <= last && first <= *origin_files.end())
            });
            let mut files = self.writer.stream_rows(head, files, select.clone());
            while let Some((_, ids)) = files.next().await {
                match ids {
                    // The order of rows that cannot be read does not matter.
                    Err(error) if error.is_damage() => {}
                    ids => shared_ids.extend(ids?),
                }
            }
        }
        Ok(shared_ids)
    }

    async fn split_groups(
        &self,
        matcher: &mut Matcher,
        groups: Vec<Group>,
        compared: Compared,
    ) -> Result<()> {
        let mut rows_by_file: BTreeMap<(Side, FileId), BTreeSet<u32>> = BTreeMap::new();
        for (side, (file_id, row)) in groups.iter().flat_map(Group::iterate_rows) {
            rows_by_file.entry((side, file_id)).or_default().insert(row);
        }
        let reads = stream::iter(rows_by_file).map(|((side, file_id), rows)| async move {
            let files = if side == Side::Added { &self.added_files } else { &*self.removed_files };
            let (file, rows) = (&files[&file_id], Vec::from_iter(rows));
            let fingerprints =
                self.writer.read_fingerprints(self.head, file, &rows, compared).await;
            let fingerprints = fingerprints.map_err(|error| explain_lost_file(error, file))?;
            Ok::<_, Error>(
                rows.into_iter().map(move |row| (side, (file_id, row))).zip(fingerprints),
            )
        });
        let mut reads = reads.buffered(compared.get_concurrent_file_count()).boxed();
        let mut fingerprints: BTreeMap<(Side, Location), Fingerprint> = BTreeMap::new();
        while let Some(rows) = reads.next().await {
            fingerprints.extend(rows?);
        }
        for group in groups {
            // The other program may have added or dropped columns, so those of one side do not count.
            let list_names = |side| {
                let rows = group.iterate_rows().filter(|row| row.0 == side);
                BTreeSet::from_iter(rows.flat_map(|row| fingerprints[&row].keys()))
            };
            let names = &list_names(Side::Added) & &list_names(Side::Removed);
            // A column that a row's file lacks is null.
            let null_hash = xxh3_64(b"null");
            let hash_values = |side, location| {
                let (fingerprint, mut hasher) = (&fingerprints[&(side, location)], Xxh3::new());
                for name in &names {
                    hasher.update(&fingerprint.get(*name).unwrap_or(&null_hash).to_le_bytes());
                }
                hasher.digest()
            };
            if let Err(location) = matcher.split_group(group, hash_values) {
                return Err(self.create_ambiguity_error(location).await?);
            }
        }
        Ok(())
    }

    async fn create_ambiguity_error(&self, (index, row): Location) -> Result<Error> {
        let file = &self.added_files[&index];
        let ids = self.writer.create_reader(self.head).read_ids(file, vec![row]).await?;
        Ok(Error::invalid_argument(format!(
            "a row of {:?} has id {} and equals no row of remove, so it may be a new row or a changed \
             copy of a deleted row with that id. First replace the files by copies without their \
             deleted_rows, or add that row in a request of its own",
            file.path,
            RowIdRef::from(&ids[0])
        )))
    }
}

/// `rows` are sorted.
fn find_rows(rows: &RemovedRows, hash: IdHash) -> impl Iterator<Item = &(IdHash, Location, bool)> {
    rows[rows.partition_point(|row| row.0 < hash)..].iter().take_while(move |row| row.0 == hash)
}
