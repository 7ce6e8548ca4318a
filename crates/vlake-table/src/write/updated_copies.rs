//! Refuses a removal or a replacement of registered files that would leave an update's copy of one of
//! their rows behind. See journal/bugs/updates/updated-row-outlives-its-file.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;
use vlake_catalog::{DataFile, DeletionVectors, Snapshot, hash_id, is_managed_path};
use vlake_core::{Error, FileId, Result, RowIdRef};

use super::Writer;
use super::deleted_rows::{COMPARED_GROUP_COUNT, FILE_PAGE_SIZE, find_rows};
use super::fingerprints::Compared;
use super::hashed_rows::{Files, PartitionedRows, RowSelector};
use super::registered_sources::{decode_sources, encode_sources};
use super::replacement::{ReplacementPlan, read_deletion_vectors};
use super::row_matching::Location;

const KEEP_INSTRUCTION: &str = "To keep the copies as they are, pass --keep-updated-rows (in Python \
                                and over HTTP, keep_updated_rows)";

/// The copies that are not deleted by position. A tombstone may hide them.
#[derive(Clone, Default)]
struct Copies {
    files: Files,
    rows: DeletionVectors,
}

/// A live copy, and the rows of the compared files that have its id.
type CopyMatch = (Location, Vec<Location>);

/// By the index of an added file, the copies that have the id of one of its rows, but another vector.
type DifferentCopies = BTreeMap<FileId, DeletionVectors>;

impl Writer {
    /// Fails if a live copy would outlive its removed file, or hide an added row with another vector, unless `plan`
    /// keeps updated rows. It sets the `registered_sources` of the added files, and follows [`Self::carry_deletes`].
    pub(super) async fn check_updated_copies(
        &self,
        head: &Snapshot,
        plan: &mut ReplacementPlan,
    ) -> Result<()> {
        plan.files.iter_mut().for_each(|file| file.registered_sources = None);
        if head.get_last_row_change_snapshot() == 0 {
            return Ok(());
        }
        match Box::pin(self.compare_copies(head, plan)).await {
            Err(error) if error.is_damage() && plan.keeps_updated_rows => Ok(()),
            result => result,
        }
    }

    async fn compare_copies(&self, head: &Snapshot, plan: &mut ReplacementPlan) -> Result<()> {
        let mut removed_files = plan.removed_files.clone();
        removed_files.retain(|_, file| !is_managed_path(&file.path));
        // An update deletes the rows that it copies.
        let mut source_ids = match read_deletion_vectors(head, &removed_files).await {
            Err(error) if error.is_damage() => BTreeSet::from_iter(removed_files.keys().copied()),
            vectors => vectors?.into_keys().collect(),
        };
        removed_files.retain(|_, file| file.registered_sources.is_some());
        let mut earlier_ids = BTreeSet::new();
        for file in removed_files.values() {
            earlier_ids.extend(decode_sources(file, |_| true)?.into_keys());
        }
        if !plan.files.is_empty() {
            source_ids.append(&mut earlier_ids);
            let copies = find_copies(head, plan, &source_ids).await?;
            let different_copies = Box::pin(self.compare_added_rows(head, plan, &copies)).await?;
            for (index, rows) in different_copies {
                let mut copies = copies.clone();
                copies.files.retain(|file_id, _| rows.contains_key(file_id));
                copies.rows = rows;
                let search = self.find_inherited_copy(head, removed_files.clone(), &copies);
                if let Some(copy) = Box::pin(search).await? {
                    let id = self.format_id(head, &copies, copy).await?;
                    return Err(create_hidden_vector_error(&id, &plan.files[index as usize]));
                }
            }
            return Ok(());
        }
        let copies = find_copies(head, plan, &source_ids).await?;
        let mut location = self.find_live_copy(head, &copies).await?;
        let copies = match location {
            Some(_) => copies,
            None => find_copies(head, plan, &earlier_ids).await?,
        };
        if location.is_none() {
            location = Box::pin(self.find_inherited_copy(head, removed_files, &copies)).await?;
        }
        let Some(location) = location else { return Ok(()) };
        Err(Error::invalid_argument(format!(
            "a file of remove has updated rows, such as id {}, which the table holds as copies. To \
             remove them too, first delete them by id or by filter. {KEEP_INSTRUCTION}",
            self.format_id(head, &copies, location).await?
        )))
    }

    async fn find_live_copy(&self, head: &Snapshot, copies: &Copies) -> Result<Option<Location>> {
        let mut pieces =
            self.stream_hashed_rows(head, copies.files.clone(), copies.create_selector(head));
        while let Some((_, rows)) = pieces.next().await {
            match rows {
                Err(error) if error.is_damage() => {}
                Ok(rows) if rows.is_empty() => {}
                rows => return Ok(Some(rows?[0].1)),
            }
        }
        Ok(None)
    }

    /// A replacement may have divided a source among several files, so only the ids and vectors tell which of
    /// `copies` belong to `files`. If one of those is lost, any may.
    async fn find_inherited_copy(
        &self,
        head: &Snapshot,
        files: Files,
        copies: &Copies,
    ) -> Result<Option<Location>> {
        let mut rows = DeletionVectors::new();
        for (file_id, file) in &files {
            rows.insert(*file_id, unite_rows(decode_sources(file, |_| true)?.values()));
        }
        let select: RowSelector = Arc::new(move |(file_id, row), id| {
            rows[&file_id].contains(row).then(|| (hash_id(id.into()), (file_id, row), false))
        });
        let find_first = async {
            let mut matcher =
                CopyMatcher::read_rows(self, head, copies, files.clone(), select).await?;
            while let Some(matches) = matcher.match_partition().await? {
                for matches in matches.chunks(COMPARED_GROUP_COUNT) {
                    let equal_rows = self.find_equal_rows(head, copies, &files, matches).await?;
                    if let Some((copy, _)) = equal_rows.iter().find(|(_, rows)| !rows.is_empty()) {
                        return Ok(Some(*copy));
                    }
                }
            }
            Result::<_>::Ok(None)
        };
        match find_first.await {
            Err(error) if error.is_damage() => self.find_live_copy(head, copies).await,
            result => result,
        }
    }

    /// An added file may lack the row of a copy, as after a compaction that has dropped the deleted rows.
    /// Returns the different copies of earlier sources, which may belong to a file that `plan` keeps.
    async fn compare_added_rows(
        &self,
        head: &Snapshot,
        plan: &mut ReplacementPlan,
        copies: &Copies,
    ) -> Result<DifferentCopies> {
        let mut different_copies = DifferentCopies::new();
        let deleted_rows = plan.replacement.deleted_added_rows.clone();
        let deleted_ids = plan.replacement.carried_deletes.iter().flat_map(|it| &it.ids);
        let deleted_ids = FxHashSet::from_iter(deleted_ids.map(|id| hash_id(id.into())));
        if deleted_rows.is_empty() && deleted_ids.is_empty() {
            return Ok(different_copies);
        }
        let select: RowSelector = Arc::new(move |(index, row), id| {
            let hash = hash_id(id.into());
            let is_deleted = deleted_rows.get(&index).is_some_and(|rows| rows.contains(row));
            (is_deleted || deleted_ids.contains(&hash)).then_some((hash, (index, row), false))
        });
        let files: Files = (0..).zip(plan.files.clone()).collect();
        let mut matcher = CopyMatcher::read_rows(self, head, copies, files.clone(), select).await?;
        let mut added_sources = vec![DeletionVectors::new(); files.len()];
        while let Some(matches) = matcher.match_partition().await? {
            // The matches are ordered, so each partition decodes the sources of a copy's file once.
            let (mut decoded_file_id, mut sources) = (None, DeletionVectors::new());
            for matches in matches.chunks(COMPARED_GROUP_COUNT) {
                let equal_rows = self.find_equal_rows(head, copies, &files, matches).await?;
                for (copy, rows) in equal_rows {
                    if decoded_file_id.replace(copy.0) != Some(copy.0) {
                        sources = decode_sources(&copies.files[&copy.0], |_| true)?;
                    }
                    let source = sources.iter().find(|(_, rows)| rows.contains(copy.1));
                    let source_id = *source.expect("each copy has a source").0;
                    if rows.is_empty() && !plan.keeps_updated_rows {
                        let (index, _) = matches[matches.partition_point(|it| it.0 < copy)].1[0];
                        if plan.removed_files.contains_key(&source_id) {
                            let id = self.format_id(head, copies, copy).await?;
                            return Err(create_hidden_vector_error(&id, &files[&index]));
                        }
                        let copy_rows = different_copies.entry(index).or_default();
                        copy_rows.entry(copy.0).or_default().insert(copy.1);
                    }
                    for (index, row) in rows {
                        added_sources[index as usize].entry(source_id).or_default().insert(row);
                    }
                }
            }
        }
        for (file, sources) in plan.files.iter_mut().zip(added_sources) {
            file.registered_sources = encode_sources(&sources);
        }
        Ok(different_copies)
    }

    /// Keeps the rows of `matches` that have the vector of their copy. Leaves out a damaged copy.
    async fn find_equal_rows(
        &self,
        head: &Snapshot,
        copies: &Copies,
        files: &Files,
        matches: &[CopyMatch],
    ) -> Result<Vec<CopyMatch>> {
        let rows = BTreeSet::from_iter(matches.iter().map(|it| it.0));
        let copy_hashes = self.hash_row_vectors(head, &copies.files, rows).await?;
        let rows = BTreeSet::from_iter(matches.iter().flat_map(|it| it.1.iter().copied()));
        let hashes = self.hash_row_vectors(head, files, rows).await?;
        let filter_rows = |(copy, rows): &CopyMatch| {
            let hash = copy_hashes.get(copy)?;
            Some((
                *copy,
                rows.iter().copied().filter(|row| hashes.get(row) == Some(hash)).collect(),
            ))
        };
        Ok(matches.iter().filter_map(filter_rows).collect())
    }

    /// Leaves out the rows of a damaged file of the table.
    async fn hash_row_vectors(
        &self,
        head: &Snapshot,
        files: &Files,
        locations: BTreeSet<Location>,
    ) -> Result<BTreeMap<Location, u64>> {
        let mut rows_by_file = BTreeMap::<FileId, Vec<u32>>::new();
        for (file_id, row) in locations {
            rows_by_file.entry(file_id).or_default().push(row);
        }
        let reads = stream::iter(rows_by_file).map(|(file_id, rows)| async move {
            let file = &files[&file_id];
            let fingerprints =
                match self.read_fingerprints(head, file, &rows, Compared::Vector).await {
                    Err(error) if error.is_damage() && is_managed_path(&file.path) => Vec::new(),
                    fingerprints => fingerprints?,
                };
            let hashes = fingerprints.iter().flat_map(|it| it.values()).map(|it| it.exact);
            Result::<_>::Ok(Vec::from_iter(rows.iter().map(|row| (file_id, *row)).zip(hashes)))
        });
        let reads = reads.buffered(Compared::Vector.get_concurrent_file_count()).boxed();
        Ok(reads.try_concat().await?.into_iter().collect())
    }

    async fn format_id(
        &self,
        head: &Snapshot,
        copies: &Copies,
        (file_id, row): Location,
    ) -> Result<String> {
        let ids = self.create_reader(head).read_ids(&copies.files[&file_id], vec![row]).await?;
        Ok(RowIdRef::from(&ids[0]).to_string())
    }
}

impl Copies {
    /// It selects the live ones.
    fn create_selector(&self, head: &Snapshot) -> RowSelector {
        let (head, rows) = (head.clone(), self.rows.clone());
        Arc::new(move |(file_id, row), id| {
            let is_live = rows[&file_id].contains(row) && !head.is_hidden(id.into(), file_id, row);
            is_live.then(|| (hash_id(id.into()), (file_id, row), false))
        })
    }
}

/// Joins the live copies with other rows by id, in partitions that fit in memory.
struct CopyMatcher<'a> {
    copies: PartitionedRows<'a>,
    other_rows: PartitionedRows<'a>,
    unread_partition_count: u64,
}

impl<'a> CopyMatcher<'a> {
    async fn read_rows(
        writer: &'a Writer,
        head: &'a Snapshot,
        copies: &Copies,
        other_files: Files,
        select: RowSelector,
    ) -> Result<Self> {
        let count = writer.count_partitions(copies.files.values().chain(other_files.values()));
        let [copy_rows, other_rows] = [(); 2].map(|()| PartitionedRows::new(writer, head, count));
        let mut matcher = Self { copies: copy_rows, other_rows, unread_partition_count: 0 };
        let mut pieces =
            writer.stream_hashed_rows(head, copies.files.clone(), copies.create_selector(head));
        while let Some((_, rows)) = pieces.next().await {
            match rows {
                // A lost copy hides no row.
                Err(error) if error.is_damage() => {}
                Ok(rows) if rows.is_empty() => {}
                rows => {
                    matcher.copies.add_rows(rows?).await?;
                    matcher.unread_partition_count = count;
                }
            }
        }
        if matcher.unread_partition_count > 0 {
            matcher.copies.finish_input().await?;
            let mut pieces = writer.stream_hashed_rows(head, other_files, select);
            while let Some((_, rows)) = pieces.next().await {
                matcher.other_rows.add_rows(rows?).await?;
            }
            matcher.other_rows.finish_input().await?;
        }
        Ok(matcher)
    }

    /// The matches are ordered by the locations of their copies.
    async fn match_partition(&mut self) -> Result<Option<Vec<CopyMatch>>> {
        let Some(count) = self.unread_partition_count.checked_sub(1) else { return Ok(None) };
        self.unread_partition_count = count;
        let copies = self.copies.read_partition(|_| true).await?;
        let other_rows = self.other_rows.read_partition(|_| true).await?;
        let matches = copies.into_iter().map(|(hash, location, _)| {
            (location, Vec::from_iter(find_rows(&other_rows, hash).map(|row| row.1)))
        });
        let mut matches = Vec::from_iter(matches.filter(|(_, rows)| !rows.is_empty()));
        matches.sort_unstable_by_key(|it| it.0);
        Ok(Some(matches))
    }
}

fn create_hidden_vector_error(id: &str, added_file: &DataFile) -> Error {
    Error::invalid_argument(format!(
        "the row with id {id} was updated, and the table's copy of it would hide its new vector in \
         {:?}. To use the new vectors, first upsert the updated rows with them. {KEEP_INSTRUCTION}",
        added_file.path
    ))
}

fn unite_rows<'a>(bitmaps: impl Iterator<Item = &'a RoaringBitmap>) -> RoaringBitmap {
    bitmaps.fold(RoaringBitmap::new(), |all_rows, rows| all_rows | rows)
}

/// The copies of the rows of `source_ids`, in the visible files that `plan` keeps.
async fn find_copies(
    head: &Snapshot,
    plan: &ReplacementPlan,
    source_ids: &BTreeSet<FileId>,
) -> Result<Copies> {
    let (mut copies, end) = (Copies::default(), head.get_next_file_id());
    // A copy is later than its source.
    for start in (*source_ids.first().unwrap_or(&end)..end).step_by(FILE_PAGE_SIZE as usize) {
        let page = head.get_files(start..end.min(start.saturating_add(FILE_PAGE_SIZE))).await?;
        let mut files: Files = (start..).zip(page).collect();
        files.retain(|file_id, file| {
            file.registered_sources.is_some()
                && is_managed_path(&file.path)
                && head.is_file_visible(*file_id)
                && !plan.removed_files.contains_key(file_id)
        });
        for file in files.values_mut() {
            let sources = decode_sources(file, |source_id| source_ids.contains(&source_id))?;
            file.registered_sources = encode_sources(&sources);
        }
        files.retain(|_, file| file.registered_sources.is_some());
        let deleted_rows = match read_deletion_vectors(head, &files).await {
            Err(error) if error.is_damage() => DeletionVectors::new(),
            vectors => vectors?,
        };
        for (file_id, file) in files {
            let mut rows = unite_rows(decode_sources(&file, |_| true)?.values());
            deleted_rows.get(&file_id).inspect(|deleted_rows| rows -= *deleted_rows);
            if !rows.is_empty() {
                copies.rows.insert(file_id, rows);
                copies.files.insert(file_id, file);
            }
        }
    }
    Ok(copies)
}
