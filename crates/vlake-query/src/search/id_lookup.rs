//! Finds the live rows with given ids: in the runs of the id index, and in the ids of the data files
//! after them. Both only name candidates, and the snapshot decides which of them are live.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_api::MAX_GET_ROW_COUNT;
use vlake_catalog::{DataFile, FileSet, IdRun, Operation, RowPosition, Snapshot};
use vlake_core::{Error, ErrorKind, FileId, IdType, Result, RowId, RowIdRef};
use vlake_storage::is_damaged_or_unreadable;
use vlake_table::{IdBranch, IdEntry, IdLeaf, Reader, compute_id_key, select_keys};

use super::data_files::{read_rows, reserve_read};
use crate::admission::Context;
use crate::cache::{Item, ObjectKey, TableState, View};

/// For each level of each run, and for the data files.
const CONCURRENT_READ_COUNT: usize = 32;
/// The records of the data files without a run are listed in pages of this many.
const FILE_PAGE_SIZE: FileId = 1024;
/// A lookup applies the deletion vectors whenever it holds more rows than this.
const MAX_CANDIDATE_COUNT: usize = 1 << 18;
/// About the rows of a page of string ids.
const ID_GROUP_ROW_COUNT: u32 = 1 << 13;
/// A decoded node is at most this many times larger than its stored form.
const NODE_EXPANSION_FACTOR: usize = 12;

/// The rows of each id that a lookup returns.
#[derive(Clone, Copy)]
pub(super) enum Selection<'a> {
    Live,
    /// The live row that was written last.
    LastLive,
    /// The undeleted rows in these pending files.
    Pending(&'a FileSet),
}

struct Lookup<'a> {
    context: &'a Context<'a>,
    table: &'a TableState,
    view: &'a View,
    ids: &'a [RowId],
    selection: Selection<'a>,
    /// Ascending, each with the index of an id.
    indexed_keys: Vec<(u64, usize)>,
    /// Ascending and distinct.
    keys: Vec<u64>,
    /// The index of an id, and a row that may have it.
    candidates: parking_lot::Mutex<Vec<(usize, RowPosition)>>,
}

/// Returns the selected rows of `ids`, each with the index of its id's first occurrence. They are ordered by
/// that index, and then by their origins.
pub(super) async fn find_rows(
    context: &Context<'_>,
    table: &TableState,
    view: &View,
    ids: &[RowId],
    selection: Selection<'_>,
) -> Result<Vec<(usize, RowPosition)>> {
    let mut indexed_keys: Vec<_> =
        ids.iter().map(|id| compute_id_key(id.into())).zip(0..).collect();
    indexed_keys.sort_by_key(|&(key, index)| (key, &ids[index], index));
    indexed_keys.dedup_by_key(|&mut (_, index)| &ids[index]);
    let mut keys: Vec<u64> = indexed_keys.iter().map(|&(key, _)| key).collect();
    keys.dedup();
    let candidates = Default::default();
    let lookup = Lookup { context, table, view, ids, selection, indexed_keys, keys, candidates };

    let snapshot = &view.snapshot;
    let runs = snapshot.get_id_runs().iter().map(|run| lookup.search_run(run));
    let tail = snapshot.get_id_index_end()..RowPosition::at_file(snapshot.get_next_file_id());
    future::try_join(future::try_join_all(runs), lookup.search_files(tail)).await?;
    let candidates = std::mem::take(&mut *lookup.candidates.lock());
    lookup.select_rows(candidates).await
}

/// `rows` are sorted by index. A copy of a file has a later id than files whose rows are later.
async fn sort_by_origin(view: &View, rows: &mut [(usize, RowPosition)]) -> Result<()> {
    let groups = rows.chunk_by(|left, right| left.0 == right.0).filter(|rows| rows.len() > 1);
    let positions: Vec<_> = groups.flatten().map(|(_, it)| (it.file_id, it.row)).collect();
    let find_origins = |file_id, file: DataFile, rows: Vec<u32>| async move {
        Ok(rows.into_iter().map(|row| file.find_origin(RowPosition { file_id, row })).collect())
    };
    let origins = read_rows(view, positions.clone(), find_origins).await?;
    let order = Box::pin(view.snapshot.read_row_order(origins.clone())).await?;
    let ranks = origins.into_iter().map(|origin| order.get_rank(origin));
    let ranks: BTreeMap<_, _> = positions.into_iter().zip(ranks).collect();
    rows.sort_by_key(|(index, it)| (*index, ranks.get(&(it.file_id, it.row))));
    Ok(())
}

/// Applies the deletion vectors, and sorts the remaining `candidates`.
async fn remove_deleted_rows(
    snapshot: &Snapshot,
    mut candidates: Vec<(usize, RowPosition)>,
) -> Result<Vec<(usize, RowPosition)>> {
    candidates.sort_unstable_by_key(|&(index, position)| (position, index));
    // A damaged run may have reported some of its rows before its files were read.
    candidates.dedup();
    let check_file = |mut rows: Vec<(usize, RowPosition)>| async move {
        let file_id = rows[0].1.file_id;
        let deleted_rows = snapshot.get_deletion_vectors(file_id..file_id + 1).await?;
        rows.retain(|(_, it)| {
            deleted_rows.get(&file_id).is_none_or(|deleted| !deleted.contains(it.row))
        });
        Result::<_>::Ok(rows)
    };
    let files: Vec<_> = candidates
        .chunk_by(|left, right| left.1.file_id == right.1.file_id)
        .map(<[_]>::to_vec)
        .collect();
    let mut rows = stream::iter(files)
        .map(check_file)
        .buffer_unordered(CONCURRENT_READ_COUNT)
        .try_concat()
        .await?;
    rows.sort_unstable();
    Ok(rows)
}

/// What `map` returns for the id of each of `rows`. Reads rows that are near each other together.
pub(super) async fn map_ids<T: Clone>(
    context: &Context<'_>,
    view: &View,
    file: &DataFile,
    rows: &[u32],
    map: impl Fn(RowId) -> T + Copy,
) -> Result<Vec<T>> {
    let mut sorted_rows = rows.to_vec();
    sorted_rows.sort_unstable();
    let pieces = view.reader.split_id_rows(file)?;
    let find_group =
        |row: u32| (row / ID_GROUP_ROW_COUNT, pieces.partition_point(|piece| piece.end <= row));
    let groups = sorted_rows.chunk_by(|left, right| find_group(*left) == find_group(*right));
    let read_group = |group: Vec<u32>| async move {
        let size_bytes =
            Reader::estimate_id_read_memory_bytes(file, &(group[0]..group[group.len() - 1] + 1));
        let _buffers = reserve_read(context, view, size_bytes).await?;
        context.count_reads(1);
        Result::<_>::Ok(Vec::from_iter(
            view.reader.read_ids(file, group).await?.into_iter().map(map),
        ))
    };
    let reads = stream::iter(groups.map(<[_]>::to_vec).collect::<Vec<_>>()).map(read_group);
    let ids: Vec<T> = reads.buffered(CONCURRENT_READ_COUNT).try_concat().await?;
    Ok(rows.iter().map(|row| ids[sorted_rows.partition_point(|it| it < row)].clone()).collect())
}

fn check_count(row_count: usize) -> Result<()> {
    if row_count > MAX_GET_ROW_COUNT {
        let message =
            format!("more than {MAX_GET_ROW_COUNT} rows have these ids; request fewer ids");
        return Err(Error::new(ErrorKind::TooLarge, message));
    }
    Ok(())
}

impl<'a> Lookup<'a> {
    fn is_file_searched(&self, file_id: FileId) -> bool {
        match self.selection {
            Selection::Pending(files) => files.contains(file_id),
            _ => self.view.snapshot.is_file_visible(file_id),
        }
    }

    fn is_last_row_selected(&self) -> bool {
        matches!(self.selection, Selection::LastLive)
    }

    /// The result of [`find_rows`] among `candidates`.
    async fn select_rows(
        &self,
        candidates: Vec<(usize, RowPosition)>,
    ) -> Result<Vec<(usize, RowPosition)>> {
        let Self { context, view, ids, .. } = *self;
        let snapshot = &view.snapshot;
        let mut rows = remove_deleted_rows(snapshot, candidates).await?;
        if !self.is_last_row_selected() {
            check_count(rows.len())?;
        }
        if snapshot.get_settings().id_type == IdType::String {
            let indexed_keys = &self.indexed_keys;
            let find_index = |id: RowId| {
                let key = compute_id_key((&id).into());
                let first = indexed_keys.partition_point(|&(other, _)| other < key);
                let indexes =
                    indexed_keys[first..].iter().take_while(|it| it.0 == key).map(|it| it.1);
                indexes.into_iter().find(|&index| ids[index] == id)
            };
            let read = |_, file: DataFile, rows: Vec<u32>| async move {
                map_ids(context, view, &file, &rows, find_index).await
            };
            let positions = rows.iter().map(|(_, it)| (it.file_id, it.row)).collect();
            let mut stored_indexes = read_rows(view, positions, read).await?.into_iter();
            rows.retain(|&(index, _)| stored_indexes.next() == Some(Some(index)));
        }
        sort_by_origin(view, &mut rows).await?;
        if self.is_last_row_selected() {
            let groups = rows.chunk_by(|left, right| left.0 == right.0);
            rows = groups.filter_map(<[_]>::last).copied().collect();
        }
        Ok(rows)
    }

    async fn add_candidates(
        &self,
        leaf: &IdLeaf,
        keys: &[u64],
        positions: &Range<RowPosition>,
    ) -> Result<()> {
        let (snapshot, mut candidates) = (&self.view.snapshot, Vec::new());
        for IdEntry { key, position } in keys.iter().flat_map(|&key| leaf.find_entries(key)) {
            let first = self.indexed_keys.partition_point(|&(other, _)| other < key);
            for &(_, index) in self.indexed_keys[first..].iter().take_while(|it| it.0 == key) {
                let RowPosition { file_id, row } = position;
                if positions.contains(&position)
                    && self.is_file_searched(file_id)
                    && !snapshot.is_hidden(RowIdRef::from(&self.ids[index]), file_id, row)
                {
                    candidates.push((index, position));
                }
            }
        }
        let max_count =
            if self.is_last_row_selected() { MAX_GET_ROW_COUNT } else { MAX_CANDIDATE_COUNT };
        {
            let mut all_candidates = self.candidates.lock();
            all_candidates.append(&mut candidates);
            if all_candidates.len() <= max_count {
                return Ok(());
            }
            candidates = std::mem::take(&mut all_candidates);
        }
        if self.is_last_row_selected() {
            // Each part leaves one row for each id, and takes the memory of the largest `get`.
            while !candidates.is_empty() {
                let part = candidates.split_off(candidates.len().saturating_sub(max_count));
                let rows = Box::pin(self.select_rows(part)).await?;
                self.candidates.lock().extend(rows);
            }
            return Ok(());
        }
        // The runs keep the rows that upserts have replaced until a merge drops them.
        let rows = remove_deleted_rows(snapshot, candidates).await?;
        check_count(rows.len())?;
        self.candidates.lock().extend(rows);
        Ok(())
    }

    /// If the run is damaged, reads its data files, and has the indexer write it again.
    async fn search_run(&self, run: &IdRun) -> Result<()> {
        let error = match self.search_tree(run).await {
            Err(error) if is_damaged_or_unreadable(&error) => error,
            result => return result,
        };
        let (table, snapshot) = (self.table.handle.clone(), self.view.snapshot.clone());
        let error = table.explain_read_error(&snapshot, error).await;
        if !is_damaged_or_unreadable(&error) {
            return Err(error);
        }
        tracing::error!(table = table.get_name(), %error, "rebuilding a damaged id index");
        let operation = Operation::TruncateIdRuns { path: run.object.path.clone() };
        self.context.resources.spawn_background(async move {
            if table.is_writable().await.unwrap_or(false) {
                // It conflicts if another lookup was first.
                drop(table.commit(&snapshot, operation).await);
            }
        });
        self.search_files(run.positions.clone()).await
    }

    async fn search_tree(&self, run: &IdRun) -> Result<()> {
        let keys = select_keys(&self.keys, &run.keys);
        if keys.is_empty() {
            return Ok(());
        }
        let root = self.load_node(run, run.object.get_directory_range(), IdBranch::decode).await?;
        root.check_root_keys(run)?;
        let branches = stream::iter(root.find_children(keys)).map(|(range, keys)| async move {
            let branch = self.load_node(run, range, IdBranch::decode).await?;
            Result::<_>::Ok(stream::iter(branch.find_children(keys)).map(Ok))
        });
        let leaves = branches.buffer_unordered(CONCURRENT_READ_COUNT).try_flatten().boxed();
        let search_leaf = |(range, keys)| async move {
            let leaf = self.load_node(run, range, IdLeaf::decode).await?;
            leaf.check_positions(run)?;
            self.add_candidates(&leaf, keys, &run.positions).await
        };
        leaves.try_for_each_concurrent(CONCURRENT_READ_COUNT, search_leaf).await
    }

    async fn load_node<Node: Send + Sync + 'static>(
        &self,
        run: &IdRun,
        range: Range<u64>,
        decode: fn(&[u8]) -> Result<Node>,
    ) -> Result<Arc<Node>> {
        let (view, path) = (self.view, &run.object.path);
        let size_bytes = NODE_EXPANSION_FACTOR * range.end.saturating_sub(range.start) as usize;
        let key = self.create_key(path, range.start);
        let load = |context: Arc<Context<'a>>| async move {
            let _buffers = context.reserve_read_buffers(size_bytes).await?;
            context.count_reads(1);
            let decode = |bytes: bytes::Bytes| future::ready(decode(&bytes));
            Ok((view.loader.read(&context, path, range, decode).await?, size_bytes as u64))
        };
        view.loader.sections.get_or_load(self.context, key, load).await
    }

    fn create_key(&self, path: &Arc<str>, offset: u64) -> (ObjectKey, Item) {
        (
            ObjectKey { table_uuid: self.view.snapshot.get_uuid(), path: path.clone() },
            Item::Offset(offset),
        )
    }

    async fn search_files(&self, positions: Range<RowPosition>) -> Result<()> {
        let (view, positions) = (self.view, &positions);
        let file_end = positions.end.file_id + FileId::from(positions.end.row > 0);
        for start in (positions.start.file_id..file_end).step_by(FILE_PAGE_SIZE as usize) {
            let file_ids = start..file_end.min(start.saturating_add(FILE_PAGE_SIZE));
            let mut files = match self.selection {
                Selection::Pending(_) => {
                    view.snapshot.get_visible_or_pending_files(file_ids, usize::MAX).await?
                }
                _ => view.snapshot.get_visible_files(file_ids, usize::MAX).await?,
            };
            files.retain(|(file_id, _)| self.is_file_searched(*file_id));
            let mut searches = Vec::new();
            for (file_id, file) in &files {
                for rows in view.reader.split_id_rows(file)? {
                    let locate = |row| RowPosition { file_id: *file_id, row };
                    if locate(rows.start) < positions.end && positions.start < locate(rows.end) {
                        searches.push(self.search_piece(*file_id, file, rows, positions));
                    }
                }
            }
            stream::iter(searches)
                .buffer_unordered(CONCURRENT_READ_COUNT)
                .try_collect::<()>()
                .await?;
        }
        Ok(())
    }

    async fn search_piece(
        &self,
        file_id: FileId,
        file: &DataFile,
        rows: Range<u32>,
        positions: &Range<RowPosition>,
    ) -> Result<()> {
        let view = self.view;
        // A path can come back under another file id.
        let key = self.create_key(&file.path, u64::from(file_id) << 32 | u64::from(rows.start));
        let load = |context: Arc<Context<'a>>| async move {
            let size_bytes = Reader::estimate_id_read_memory_bytes(file, &rows);
            let _buffers = reserve_read(&context, view, size_bytes).await?;
            context.count_reads(1);
            let entries = view.reader.read_id_entries(file_id, file, rows).await?;
            let size_bytes = size_of_val(&*entries) as u64;
            Ok((IdLeaf(entries), size_bytes))
        };
        let leaf = view.loader.sections.get_or_load(self.context, key, load).await?;
        self.add_candidates(&leaf, &self.keys, positions).await
    }
}
