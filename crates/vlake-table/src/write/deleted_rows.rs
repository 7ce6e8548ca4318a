//! Relates the rows of a replacement's added files to those of its removed files: which are copies of
//! deleted rows, which are new, and in which order the copies with one id were committed.
//!
//! The added files come from another program, in any order, so all ids of both sides are read. They are
//! compared in [partitions](super::hashed_rows) of their hashes that fit in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashSet;
use vlake_catalog::{
    DataFile, DeletionVectors, IdFilter, IdHash, RowOrigins, RowPosition, Snapshot, hash_id,
};
use vlake_core::{Error, ErrorKind, FileId, Priority, Result, RowId, RowIdRef};

use super::Writer;
use super::filled_rows::FilledRows;
use super::fingerprints::{Compared, Fingerprint, combine_hashes};
use super::hashed_rows::{Files, HashedRow, PartitionedRows, RowSelector};
use super::replacement::{ReplacementPlan, explain_lost_file};
use super::row_matching::{Group, Location, Match, Matcher, Side};

/// The fingerprints of this many groups are in memory at a time.
pub(super) const COMPARED_GROUP_COUNT: usize = 4096;
/// `ambiguous_hashes` may take half as much memory as a partition.
const AMBIGUOUS_HASHES_PER_ROW: usize = 3;
pub(super) const FILE_PAGE_SIZE: FileId = 1024;

/// The rows of the removed files, of the added ones and of those outside the replacement.
type Sides<'a> = [PartitionedRows<'a>; 3];

struct Comparison<'a> {
    writer: &'a Writer,
    head: &'a Snapshot,
    /// A lost file has the path of its restored copy.
    removed_files: &'a mut Files,
    /// By index.
    added_files: &'a Files,
    /// Those of `removed_files` that cannot be read.
    lost_files: BTreeMap<FileId, Arc<str>>,
    /// The added ids that only `lost_files` may have.
    ambiguous_ids: IdFilter,
    /// See [`ReplacementPlan::ambiguous_hashes`].
    ambiguous_hashes: Option<Vec<u64>>,
    /// Of `removed_files`. The partitions add the rows that tombstones hide.
    deleted_rows: DeletionVectors,
    origin_files: RangeInclusive<FileId>,
    partition_count: u64,
}

impl Writer {
    /// Deletes the rows of the added files that `head` has deleted in the removed ones, and sets the
    /// origins of the others. `deletion_vectors` are those of the removed files in `head`.
    pub(super) async fn carry_deletes(
        &self,
        head: &Snapshot,
        plan: &mut ReplacementPlan,
        deletion_vectors: DeletionVectors,
    ) -> Result<()> {
        let ranges = plan.removed_files.iter().map(|(id, file)| file.compute_origin_files(*id));
        let range = ranges.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()));
        let Some(origin_files) = range.filter(|_| !plan.files.is_empty()) else { return Ok(()) };
        // After every origin of the removed files, so a copy that needs an earlier one is an exception.
        let start = RowPosition { file_id: *origin_files.end(), row: u32::MAX };
        let mut origins = vec![RowOrigins::from_start(start); plan.files.len()];

        let max_row_count = self.get_max_hashed_row_count();
        let partition_count =
            self.count_partitions(plan.files.iter().chain(plan.removed_files.values()));
        let added_files = &(0..).zip(plan.files.clone()).collect();
        let mut comparison = Comparison {
            writer: self,
            head,
            deleted_rows: deletion_vectors,
            added_files,
            removed_files: &mut plan.removed_files,
            lost_files: BTreeMap::new(),
            ambiguous_ids: IdFilter::default(),
            ambiguous_hashes: Some(Vec::new()),
            origin_files: head.widen_origin_files(origin_files),
            partition_count,
        };
        let mut sides = comparison.read_sides().await?;
        let mut filled_rows = Box::pin(comparison.read_skipped_rows()).await?;
        for _ in 0..partition_count {
            for ((file_index, row), found) in
                comparison.match_rows(&mut sides, &mut filled_rows).await?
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
        let Comparison { deleted_rows, ambiguous_ids, ambiguous_hashes, .. } = comparison;
        Box::pin(filled_rows.finish_matching(&mut plan.files)).await?;
        plan.has_filled_rows = filled_rows.has_filled_rows;
        plan.ambiguous_hashes = ambiguous_hashes;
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
}

impl<'a> Comparison<'a> {
    fn find_origin(&self, (file_id, row): Location) -> RowPosition {
        self.removed_files[&file_id].find_origin(RowPosition { file_id, row })
    }

    /// Matches the next partition of `sides`.
    async fn match_rows(
        &mut self,
        sides: &mut Sides<'_>,
        filled_rows: &mut FilledRows<'_>,
    ) -> Result<Vec<(Location, Match)>> {
        let (compute, [removed, added, others]) = (self.writer.environment.get_compute(), sides);
        let mut removed =
            removed.read_partition(|row| !self.lost_files.contains_key(&row.1.0)).await?;
        let added = added.read_partition(|_| true).await?;
        let has_unknown_ids = !filled_rows.unknown_file_ids.is_empty();
        Box::pin(self.add_lost_rows(&mut removed, &added, has_unknown_ids)).await?;
        for (_, (file_id, row), _) in removed.iter().filter(|(_, _, is_deleted)| *is_deleted) {
            self.deleted_rows.entry(*file_id).or_default().insert(*row);
        }
        filled_rows.read_partition(&removed, &added).await?;
        let filled_ids = filled_rows.list_filled_ids(&removed);
        let filling_rows = filled_rows.select_candidates(&added);
        let added = Vec::from_iter(added.into_iter().map(|(hash, location, _)| (hash, location)));
        let shared =
            others.read_partition(|row| find_rows(&removed, row.0).next().is_some()).await?;
        let shared_ids: FxHashSet<IdHash> = shared.into_iter().map(|row| row.0).collect();
        let has_lost_files = !self.lost_files.is_empty();
        let mut ambiguous_ids = take(&mut self.ambiguous_ids);
        let match_ids = move || {
            let mut hashes = Vec::new();
            for (hash, _) in added.iter().filter(|_| has_lost_files) {
                if find_rows(&removed, *hash).next().is_none() {
                    ambiguous_ids.insert_hash(*hash);
                    hashes.push(hash[1]);
                }
            }
            hashes.sort_unstable();
            (Matcher::match_ids(&removed, added, &shared_ids, &filled_ids), ambiguous_ids, hashes)
        };
        let (mut matcher, hashes);
        (matcher, self.ambiguous_ids, hashes) = compute.run(Priority::Background, match_ids).await;
        let max_hash_count = self.writer.get_max_hashed_row_count() * AMBIGUOUS_HASHES_PER_ROW;
        self.ambiguous_hashes.take_if(|all| all.len() + hashes.len() > max_hash_count);
        if let Some(all) = &mut self.ambiguous_hashes {
            // The partitions are in ascending order of `hash[1]`.
            all.extend(hashes);
        }

        for group in &mut matcher.undecided_groups {
            group.live.sort_by_key(|row| self.find_origin(*row));
        }
        for compared in [Compared::Vector, Compared::OtherColumns] {
            let mut groups = take(&mut matcher.undecided_groups);
            // Neighboring rows share reads.
            groups.sort_unstable_by_key(|group| group.added[0]);
            while !groups.is_empty() {
                let groups = groups.split_off(groups.len().saturating_sub(COMPARED_GROUP_COUNT));
                self.split_groups(&mut matcher, groups, compared).await?;
            }
        }
        for group in take(&mut matcher.undecided_groups) {
            matcher.match_in_order(&group);
        }
        Box::pin(filled_rows.match_rows(&filling_rows, &mut matcher.matches)).await?;
        Ok(matcher.matches)
    }

    /// A file whose skipped ids are unknown counts as lost.
    async fn read_skipped_rows(&mut self) -> Result<FilledRows<'a>> {
        let Self { writer, head, added_files, partition_count, .. } = *self;
        let is_hidden = |id: &RowId| find_hiding_file(head, &self.lost_files, id).is_some();
        let removed = &*self.removed_files;
        let rows =
            FilledRows::read_files(writer, head, removed, added_files, is_hidden, partition_count)
                .await?;
        let paths = rows.unknown_file_ids.iter().map(|id| (*id, removed[id].path.clone()));
        self.lost_files.extend(paths.filter(|(id, _)| !self.deleted_rows.contains_key(id)));
        Ok(rows)
    }

    async fn read_sides(&mut self) -> Result<Sides<'a>> {
        let mut sides =
            [(); 3].map(|()| PartitionedRows::new(self.writer, self.head, self.partition_count));
        let [removed, added, others] = &mut sides;
        let (first, last) = self.origin_files.clone().into_inner();
        let are_originals = self.removed_files.values().all(|file| file.origins.is_none());
        let is_contiguous = self.removed_files.len() == (last - first) as usize + 1;
        let mut removed_ids = (!are_originals || !is_contiguous).then(IdFilter::default);
        self.read_removed_rows(removed, &mut removed_ids).await?;
        removed.finish_input().await?;
        self.read_added_rows(added).await?;
        added.finish_input().await?;
        if let Some(removed_ids) = removed_ids {
            self.read_other_rows(others, removed_ids).await?;
        }
        others.finish_input().await?;
        Ok(sides)
    }

    /// `output` also gets the readable first pieces of `lost_files`.
    async fn read_removed_rows(
        &mut self,
        output: &mut PartitionedRows<'_>,
        removed_ids: &mut Option<IdFilter>,
    ) -> Result<()> {
        let (writer, head) = (self.writer, self.head);
        let (vectors, snapshot) = (self.deleted_rows.clone(), head.clone());
        let select: RowSelector = Arc::new(move |(file_id, row), id| {
            let is_deleted = vectors.get(&file_id).is_some_and(|rows| rows.contains(row))
                || snapshot.is_hidden(id.into(), file_id, row);
            Some((hash_id(id.into()), (file_id, row), is_deleted))
        });
        let mut files = self.removed_files.clone();
        // The first row of each file that `output` lacks.
        let mut next_rows = BTreeMap::<FileId, u32>::new();
        while !files.is_empty() {
            let mut pieces = writer.stream_hashed_rows(head, take(&mut files), select.clone());
            let mut errors = BTreeMap::new();
            while let Some(((file_id, first_row), rows)) = pieces.next().await {
                let next_row = next_rows.entry(file_id).or_default();
                match rows {
                    _ if first_row != *next_row || errors.contains_key(&file_id) => {}
                    Err(error) if error.is_damage() => drop(errors.insert(file_id, error)),
                    rows => {
                        let rows = rows?;
                        *next_row += rows.len() as u32;
                        if let Some(ids) = removed_ids {
                            rows.iter().for_each(|row| ids.insert_hash(row.0));
                        }
                        output.add_rows(rows).await?;
                    }
                }
            }
            for (file_id, error) in errors {
                let file = &self.removed_files[&file_id];
                if let Some(copy) = self.find_restored_copy(file).await? {
                    self.removed_files.insert(file_id, copy.clone());
                    files.insert(file_id, copy);
                } else if self.deleted_rows.contains_key(&file_id) {
                    return Err(explain_lost_file(error, file));
                } else {
                    self.lost_files.insert(file_id, file.path.clone());
                }
            }
        }
        Ok(())
    }

    /// `file` with the path of an added file that passes the checksums of its ids.
    async fn find_restored_copy(&self, file: &DataFile) -> Result<Option<DataFile>> {
        for added in self.added_files.values() {
            if added.size_bytes != file.size_bytes {
                continue;
            }
            let copy = DataFile { path: added.path.clone(), ..file.clone() };
            let files = Files::from([(0, copy.clone())]);
            let pieces = self.writer.stream_hashed_rows(self.head, files, Arc::new(|_, _| None));
            match pieces.map(|(_, rows)| rows).try_concat().await {
                Err(error) if error.is_damage() => {}
                result => return result.map(|_| Some(copy)),
            }
        }
        Ok(None)
    }

    /// A row counts as hidden if a tombstone hides its id in a lost file.
    async fn read_added_rows(&self, output: &mut PartitionedRows<'_>) -> Result<()> {
        let (head, lost_files) = (self.head.clone(), self.lost_files.clone());
        let select: RowSelector = Arc::new(move |location, id| {
            let is_hidden = find_hiding_file(&head, &lost_files, id).is_some();
            Some((hash_id(id.into()), location, is_hidden))
        });
        let mut pieces =
            self.writer.stream_hashed_rows(self.head, self.added_files.clone(), select);
        while let Some((_, rows)) = pieces.next().await {
            output.add_rows(rows?).await?;
        }
        Ok(())
    }

    /// Adds the rows of `lost_files` that decide whether one of the `added` rows is deleted to `removed`, and
    /// fails if the id index cannot tell them. It has no skipped rows, whose ids `has_unknown_ids` concerns.
    async fn add_lost_rows(
        &self,
        removed: &mut Vec<HashedRow>,
        added: &[HashedRow],
        has_unknown_ids: bool,
    ) -> Result<()> {
        let Some(first_path) = self.lost_files.values().next() else { return Ok(()) };
        let is_ambiguous = |row: &&HashedRow| row.2 || find_rows(removed, row.0).any(|it| it.2);
        let rows = Vec::from_iter(added.iter().filter(is_ambiguous));
        let mut locations = Vec::from_iter(rows.iter().map(|row| row.1));
        locations.sort_unstable();
        let Some(&first_location) = locations.first() else { return Ok(()) };
        // Only the content of a lost row could tell its copy from another added row with its id.
        let repeated_location = rows.windows(2).find(|it| it[0].0 == it[1].0).map(|it| it[0].1);
        if !has_unknown_ids
            && repeated_location.is_none()
            && let Some(lost_rows) = (self.writer)
                .find_lost_rows(self.head, &self.lost_files, self.added_files, &locations)
                .await?
        {
            removed.extend(lost_rows);
            // The stable sort only merges the new rows into the sorted ones.
            removed.sort();
            return Ok(());
        }
        let (index, row) = repeated_location.unwrap_or(first_location);
        let reader = self.writer.create_reader(self.head);
        let id = reader.read_ids(&self.added_files[&index], vec![row]).await?.remove(0);
        let path = find_hiding_file(self.head, &self.lost_files, &id).unwrap_or(first_path);
        Err(Error::invalid_argument(format!(
            "id {} was deleted or upserted, and the earlier content of {path:?} cannot be read \
             to tell whether the added row with that id is the deleted one. Restore that content \
             and add the new rows at another path, or remove the file in a request without \
             paths, add the new files, and repeat the deletes of their rows",
            RowIdRef::from(&id)
        )))
    }

    /// Reads the rows that may have one of `removed_ids`, of the other files with origins in `origin_files`.
    async fn read_other_rows(
        &self,
        output: &mut PartitionedRows<'_>,
        removed_ids: IdFilter,
    ) -> Result<()> {
        let (head, (first, last)) = (self.head, self.origin_files.clone().into_inner());
        let select: RowSelector = Arc::new(move |location, id| {
            let is_selected = removed_ids.may_contain_any(std::iter::once(id));
            is_selected.then(|| (hash_id(id.into()), location, false))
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
            let mut pieces = self.writer.stream_hashed_rows(head, files, select.clone());
            while let Some((_, rows)) = pieces.next().await {
                match rows {
                    // The order of rows that cannot be read does not matter.
                    Err(error) if error.is_damage() => {}
                    rows => output.add_rows(rows?).await?,
                }
            }
        }
        Ok(())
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
            let files = if side == Side::Added { self.added_files } else { &*self.removed_files };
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
                BTreeSet::from_iter(rows.flat_map(|row| fingerprints[&row].keys().cloned()))
            };
            let (added_names, removed_names) = (list_names(Side::Added), list_names(Side::Removed));
            let names = &added_names & &removed_names;
            let hash_normalized =
                |side, row| combine_hashes(&fingerprints[&(side, row)], &names, |it| it.normalized);
            let hash_exact =
                |side, row| combine_hashes(&fingerprints[&(side, row)], &names, |it| it.exact);
            let first_part_index = matcher.undecided_groups.len();
            let (changed, mut result) = match matcher.split_off_equal_rows(group, hash_normalized) {
                Ok(changed) => (changed, Ok(())),
                Err(location) => (Group::default(), Err(location)),
            };
            // NaN differs from null only among added rows that have kept that difference.
            for part in matcher.undecided_groups.split_off(first_part_index) {
                let hashes = part.added.iter().map(|row| hash_exact(Side::Added, *row));
                match BTreeSet::from_iter(hashes).len() {
                    1 => matcher.undecided_groups.push(part),
                    _ => result = result.and(matcher.split_group(part, hash_exact)),
                }
            }
            match compared {
                Compared::OtherColumns if changed.live.len() > 1 => {
                    let names = select_unchanged_names(&changed, &names, &fingerprints);
                    let hash_unchanged = |side, row| {
                        combine_hashes(&fingerprints[&(side, row)], &names, |it| it.normalized)
                    };
                    result = result.and(matcher.split_group(changed, hash_unchanged));
                }
                _ => matcher.match_in_order(&changed),
            }
            // A renamed or changed column may be all that tells a deleted row from the others, or two live rows apart.
            for part in &matcher.undecided_groups[first_part_index..] {
                let has_distinct_rows = |side, names| {
                    let rows = part.iterate_rows().filter(|row| row.0 == side);
                    let hashes =
                        rows.map(|row| combine_hashes(&fingerprints[&row], names, |it| it.exact));
                    BTreeSet::from_iter(hashes).len() > 1
                };
                let hides_row = !part.deleted.is_empty() && part.added.len() > part.live.len();
                let orders_rows = part.live.len() > 1 && matches!(compared, Compared::OtherColumns);
                if (hides_row || orders_rows)
                    && has_distinct_rows(Side::Added, &added_names)
                    && has_distinct_rows(Side::Removed, &removed_names)
                {
                    match hides_row {
                        true => result = result.and(Err(part.added[0])),
                        false => return Err(self.create_order_error(part.added[0]).await?),
                    }
                }
            }
            if let Err(location) = result {
                return Err(self.create_ambiguity_error(location).await?);
            }
        }
        Ok(())
    }

    /// Returns the path and the id of an added row.
    async fn locate_added_row(&self, (index, row): Location) -> Result<(&str, RowId)> {
        let file = &self.added_files[&index];
        let mut ids = self.writer.create_reader(self.head).read_ids(file, vec![row]).await?;
        Ok((&file.path, ids.remove(0)))
    }

    async fn create_order_error(&self, location: Location) -> Result<Error> {
        let (path, id) = self.locate_added_row(location).await?;
        Ok(Error::invalid_argument(format!(
            "several rows with id {} have one vector, and differ only in columns that have other \
             names or values in {path:?} than in remove, so their order cannot be kept. Also keep \
             such a column with its old name and values, or first replace these rows by an upsert",
            RowIdRef::from(&id)
        )))
    }

    async fn create_ambiguity_error(&self, location: Location) -> Result<Error> {
        let (path, id) = self.locate_added_row(location).await?;
        Ok(Error::invalid_argument(format!(
            "a row of {path:?} has id {} and equals no row of remove that lacks a copy, so it may be a \
             new row or a changed copy of a deleted row with that id. First replace the files by \
             copies without their deleted_rows, or add that row in a request of its own",
            RowIdRef::from(&id)
        )))
    }
}

/// Those of `names` in which the added rows of `group` have every value of its live rows.
fn select_unchanged_names(
    group: &Group,
    names: &BTreeSet<Arc<str>>,
    fingerprints: &BTreeMap<(Side, Location), Fingerprint>,
) -> BTreeSet<Arc<str>> {
    let is_unchanged = |name: &&Arc<str>| {
        let names = BTreeSet::from([Arc::clone(name)]);
        let hash_values = |side| {
            let rows = group.iterate_rows().filter(|row| row.0 == side);
            let hashes =
                rows.map(|row| combine_hashes(&fingerprints[&row], &names, |it| it.normalized));
            BTreeSet::from_iter(hashes)
        };
        hash_values(Side::Removed).is_subset(&hash_values(Side::Added))
    };
    names.iter().filter(is_unchanged).cloned().collect()
}

/// The first of `lost_files` in which a tombstone hides `id`, whether or not the file has that id.
fn find_hiding_file<'a>(
    head: &Snapshot,
    lost_files: &'a BTreeMap<FileId, Arc<str>>,
    id: &RowId,
) -> Option<&'a Arc<str>> {
    if lost_files.is_empty() || !head.has_tombstone(id.into()) {
        return None;
    }
    let is_hidden = |(file_id, _): &(&FileId, _)| head.is_hidden(id.into(), **file_id, u32::MAX);
    lost_files.iter().find(is_hidden).map(|(_, path)| path)
}

/// `rows` are sorted.
pub(super) fn find_rows(rows: &[HashedRow], hash: IdHash) -> impl Iterator<Item = &HashedRow> {
    rows[rows.partition_point(|row| row.0 < hash)..].iter().take_while(move |row| row.0 == hash)
}
