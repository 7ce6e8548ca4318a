//! The file list and the deletion vectors: chunks that a checkpoint wrote, and the state's tail.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use roaring::RoaringBitmap;
use vlake_core::envelope::Format;
use vlake_core::{Error, FileId, Result, SnapshotId};
use vlake_storage::is_damaged_or_unreadable;

use crate::DeletionVectors;
use crate::log::keys;
use crate::log::objects::{FORMAT_VERSION, Objects, REQUEST_CONCURRENCY, StoredObject};
use crate::log::path_table::PathTable;
use crate::log::shared_deletions::{SharedDeletionVectors, UnionKey};
use crate::state::State;
use crate::state::checkpoint::{DeletionMerge, FileChunk};
use crate::state::keys::{Key, KeyRecord};
use crate::state::paths::{Scope, find_staged_snapshot};
use crate::state::references::Reference;
use crate::{DataFile, ObjectRef};

impl StoredObject for DeletionVectors {
    const FORMAT: Format =
        Format { name: "deletion vectors", magic: *b"VLDV", version: FORMAT_VERSION };
    const EXTENSION: &'static str = "deletions";
    const MEMORY_FACTOR: u64 = 4;
}

impl StoredObject for Vec<DataFile> {
    const FORMAT: Format = Format { name: "file chunk", magic: *b"VLFC", version: FORMAT_VERSION };
    const EXTENSION: &'static str = "files";
    const MEMORY_FACTOR: u64 = 2;
}

impl FileChunk {
    /// Stages the chunk of `file_ids`, which are in the tail of `state`.
    pub async fn write(objects: &Objects, state: &State, file_ids: Range<FileId>) -> Result<Self> {
        // File indexes below the watermark stay recorded: older snapshots still reference them.
        let files: Vec<DataFile> = iterate_tail(state, &file_ids).cloned().collect();
        Self::write_files(objects, state, file_ids, files).await
    }

    /// Stages a chunk of `files`, without deletion vectors.
    pub async fn write_files(
        objects: &Objects,
        state: &State,
        file_ids: Range<FileId>,
        files: Vec<DataFile>,
    ) -> Result<Self> {
        let staged_snapshots = compute_staged_snapshots(&files);
        let row_count = Some(files.iter().map(|file| u64::from(file.row_count)).sum());
        let paths = Arc::new(PathTable::new(&files));
        let writes = (objects.stage(state, Arc::new(files)), objects.stage(state, paths));
        let (files, paths) = future::try_join(writes.0, writes.1).await?;
        Ok(Self { file_ids, files, paths, deletion_vectors: None, staged_snapshots, row_count })
    }
}

pub(crate) fn compute_staged_snapshots(files: &[DataFile]) -> Range<SnapshotId> {
    let index_paths = files.iter().filter_map(|file| Some(&file.index.as_ref()?.path));
    let paths = files.iter().map(|file| &file.path).chain(index_paths);
    let staged = paths.filter_map(|path| find_staged_snapshot(path)).map(|seen| seen..seen + 1);
    staged.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default()
}

/// The chunks that hold any of `file_ids`.
fn select_chunks<'a>(state: &'a State, file_ids: &Range<FileId>) -> &'a [FileChunk] {
    let chunks = &state.file_chunks;
    let start = chunks.partition_point(|chunk| chunk.file_ids.end <= file_ids.start);
    let end = chunks.partition_point(|chunk| chunk.file_ids.start < file_ids.end);
    chunks.get(start..end).filter(|_| !file_ids.is_empty()).unwrap_or_default()
}

fn check_file_ids(state: &State, file_ids: &Range<FileId>) -> Result<()> {
    let (snapshot, file_count) = (state.id, state.next_file_id);
    if file_ids.start <= file_ids.end && file_ids.end <= file_count {
        return Ok(());
    }
    let message =
        format!("file_ids {file_ids:?} exceeds {file_count} files of snapshot {snapshot}");
    Err(Error::internal(message))
}

fn iterate_tail<'a>(state: &'a State, ids: &Range<FileId>) -> impl Iterator<Item = &'a DataFile> {
    let start = state.get_tail_start();
    (ids.start.max(start)..ids.end).map(move |id| &*state.tail_files[(id - start) as usize])
}

pub(crate) async fn get_files(
    objects: &Objects,
    state: &State,
    file_ids: Range<FileId>,
) -> Result<Vec<DataFile>> {
    check_file_ids(state, &file_ids)?;
    let (start, end) = (file_ids.start, file_ids.end);
    let read_chunk = move |chunk: FileChunk| async move {
        if end - start == 1
            && let Some(file) = read_record(objects, state, &chunk, start).await?
        {
            return Ok(vec![file]);
        }
        let files =
            objects.load::<Vec<DataFile>>(&chunk.files, || Reference::Files(chunk.clone())).await?;
        let Range { start: chunk_start, end: chunk_end } = chunk.file_ids;
        let indexes = start.saturating_sub(chunk_start)..end.min(chunk_end) - chunk_start;
        let selected = files.get(indexes.start as usize..indexes.end as usize);
        selected.map(<[_]>::to_vec).ok_or_else(|| create_short_chunk_error(&chunk.files))
    };
    let chunks = stream::iter(select_chunks(state, &file_ids).to_vec());
    let mut files =
        chunks.map(read_chunk).buffered(REQUEST_CONCURRENCY).boxed().try_concat().await?;
    files.extend(iterate_tail(state, &file_ids).cloned());
    for (_, file) in (start..state.file_index_start).zip(&mut files) {
        file.index = None;
    }
    Ok(files)
}

/// Reads only the block of the record, if the table's chunks would not fit in the cache. Returns
/// `None` if the caller must read the whole chunk.
async fn read_record(
    objects: &Objects,
    state: &State,
    chunk: &FileChunk,
    id: FileId,
) -> Result<Option<DataFile>> {
    let paths = load_paths(objects, chunk).await?;
    let chunk_memory_bytes = paths.get_chunk_size_bytes() * <Vec<DataFile>>::MEMORY_FACTOR;
    let is_large = chunk_memory_bytes * state.file_chunks.len() as u64
        > objects.options.cache_size_bytes as u64 / 2;
    let record = paths.find_record((id - chunk.file_ids.start) as usize).filter(|_| is_large);
    let Some((block, index)) = record else { return Ok(None) };
    let Range { start, end } = block.byte_range;
    let key: Arc<str> = format!("{}#{start}", chunk.files).into();
    if let Some(files) = objects.find_cached::<Vec<DataFile>>(&key) {
        return Ok(files.get(index).cloned());
    }
    let content = match objects.store.get_range(&chunk.files, start.into()..end.into()).await {
        Err(error) if error.is_damage() => return Ok(None),
        content => content?,
    };
    let Some(files) = block.decode(&content).map(Arc::new) else { return Ok(None) };
    objects.insert(key, files.clone());
    Ok(files.get(index).cloned())
}

pub(crate) async fn get_file_path(objects: &Objects, state: &State, id: FileId) -> Result<String> {
    let file_ids = id..id.wrapping_add(1);
    check_file_ids(state, &file_ids)?;
    let Some(chunk) = select_chunks(state, &file_ids).first() else {
        return Ok(state.tail_files[(id - state.get_tail_start()) as usize].path.to_string());
    };
    let paths = load_paths(objects, chunk).await?;
    let path = paths.get_path((id - chunk.file_ids.start) as usize);
    path.ok_or_else(|| create_short_chunk_error(&chunk.paths))
}

/// A damaged path table is computed from its file chunk.
pub(crate) async fn load_paths(objects: &Objects, chunk: &FileChunk) -> Result<Arc<PathTable>> {
    match objects.load::<PathTable>(&chunk.paths, || Reference::Paths(chunk.clone())).await {
        Err(error) if is_damaged_or_unreadable(&error) => {
            let files: Vec<DataFile> =
                Box::pin(objects.read(&chunk.files, Reference::Files(chunk.clone()))).await?;
            tracing::warn!(%error, "computed a path table from its file chunk");
            let paths = Arc::new(PathTable::new(&files));
            objects.insert(chunk.paths.clone(), paths.clone());
            Ok(paths)
        }
        result => result,
    }
}

/// Loads the newest path tables, until the cache is three quarters full.
pub(crate) async fn prefetch_paths(objects: &Objects, state: &State) -> Result<()> {
    let chunks = state.file_chunks.iter().rev().cloned().collect::<Vec<_>>().into_iter();
    let max_size_bytes = objects.options.cache_size_bytes as u64 / 4 * 3;
    let chunks = chunks.take_while(|_| objects.get_cache_size_bytes() < max_size_bytes);
    let load = move |chunk| async move { load_paths(objects, &chunk).await.map(drop) };
    stream::iter(chunks).map(load).buffer_unordered(REQUEST_CONCURRENCY).boxed().try_collect().await
}

fn create_short_chunk_error(path: &str) -> Error {
    Error::corrupt(format!("{path} has fewer files than its checkpoint records"))
}

/// Caches the paths that `next` has moved from the tail into chunks, so that no query reads them.
pub(crate) fn cache_sealed_paths(objects: &Objects, previous: &State, next: &State) {
    let sealed = previous.get_tail_start()..next.get_tail_start();
    if sealed.end <= previous.next_file_id {
        for chunk in select_chunks(next, &sealed) {
            let files: Vec<DataFile> = iterate_tail(previous, &chunk.file_ids).cloned().collect();
            objects.insert(chunk.paths.clone(), Arc::new(PathTable::new(&files)));
        }
    }
}

pub(crate) async fn get_deletion_vectors(
    objects: &Objects,
    state: &State,
    file_ids: Range<FileId>,
) -> Result<DeletionVectors> {
    load_deletion_vectors(objects, state, select_retired_ids(state, file_ids)).await
}

/// As [`get_deletion_vectors`], but callers with the same `file_ids` and stored objects share one copy.
pub(crate) async fn share_deletion_vectors(
    objects: &Objects,
    state: &State,
    file_ids: Range<FileId>,
) -> Result<SharedDeletionVectors> {
    let file_ids = select_retired_ids(state, file_ids);
    if file_ids.is_empty() {
        return Ok(SharedDeletionVectors::default());
    }
    let references = state.list_deletion_references(select_chunks(state, &file_ids));
    let key = UnionKey::new(references.iter().map(|(path, _)| &**path), &file_ids);
    objects.deletion_unions.get_or_load(key, load_union(objects, references, file_ids)).await
}

/// The tombstones of later files are all live, so `is_hidden` reports their deleted rows.
fn select_retired_ids(state: &State, file_ids: Range<FileId>) -> Range<FileId> {
    file_ids.start..file_ids.end.min(state.retired_file_id_end)
}

pub(crate) async fn load_deletion_vectors(
    objects: &Objects,
    state: &State,
    file_ids: Range<FileId>,
) -> Result<DeletionVectors> {
    if file_ids.is_empty() {
        return Ok(DeletionVectors::new());
    }
    load_union(objects, state.list_deletion_references(select_chunks(state, &file_ids)), file_ids)
        .await
}

/// The latest file at each of `paths` that the table has or had, unless it is void.
pub(crate) async fn find_file_ids(
    objects: &Objects,
    state: &State,
    paths: &[String],
) -> Result<Vec<Option<FileId>>> {
    let keys: Vec<Key> = paths.iter().map(|path| Key::for_path(path)).collect();
    let records = keys::find_records(objects, state, &keys, 0).await?;
    let mut file_ids: BTreeMap<&str, FileId> = BTreeMap::new();
    // The key index has no file id for the files that vlake wrote, or that version 1 registered.
    let (mut missing, mut staged_snapshots) = (BTreeSet::new(), Some(BTreeSet::new()));
    for (path, key) in paths.iter().zip(&keys) {
        match (records.get(key), state.get_namespace().parse_scope(path)) {
            (Some(KeyRecord::File { file_id, .. }), _) => drop(file_ids.insert(path, *file_id)),
            (Some(_), _) => (_, staged_snapshots) = (missing.insert(&**path), None),
            (None, Some(Scope::Staged(seen))) => {
                missing.insert(path);
                staged_snapshots.as_mut().map(|snapshots| snapshots.insert(seen));
            }
            (None, _) => {}
        }
    }
    let tail = state.tail_files.iter().zip(state.get_tail_start()..state.next_file_id);
    file_ids.extend(tail.filter_map(|(file, id)| Some((*missing.get(&*file.path)?, id))));
    missing.retain(|path| !file_ids.contains_key(path));
    for chunk in state.file_chunks.iter().rev() {
        if !missing.is_empty() && chunk.may_have_staged(staged_snapshots.as_ref()) {
            let table = load_paths(objects, chunk).await?;
            for (index, file_id) in chunk.file_ids.clone().enumerate().rev() {
                let path = table.get_path(index).and_then(|path| missing.take(&*path));
                file_ids.extend(path.map(|path| (path, file_id)));
            }
        }
    }
    Ok(paths.iter().map(|path| file_ids.get(&**path).copied()).collect())
}

async fn load_union(
    objects: &Objects,
    references: Vec<(Arc<str>, Reference)>,
    file_ids: Range<FileId>,
) -> Result<DeletionVectors> {
    let load = move |(path, reference)| async move {
        objects.load::<DeletionVectors>(&path, || reference).await
    };
    let mut parts = stream::iter(references).map(load).buffered(REQUEST_CONCURRENCY).boxed();
    let mut union = DeletionVectors::new();
    while let Some(part) = parts.try_next().await? {
        for (file_id, rows) in part.range(file_ids.clone()) {
            *union.entry(*file_id).or_default() |= rows;
        }
    }
    Ok(union)
}

impl DeletionMerge {
    /// Distributes the deletion vectors of `state` over `chunks`.
    pub async fn write(objects: &Objects, state: &State, chunks: &[FileChunk]) -> Result<Self> {
        let mut added =
            load_union(objects, state.list_deletion_references(&[]), 0..FileId::MAX).await?;
        let is_kept =
            |file_id: &FileId, _: &mut RoaringBitmap| !state.removals.files.contains(*file_id);
        added.retain(is_kept);
        let tail_vectors = added.split_off(&chunks.last().map_or(0, |chunk| chunk.file_ids.end));
        let mut parts = Vec::new();
        for (index, chunk) in chunks.iter().enumerate().rev() {
            let part = added.split_off(&chunk.file_ids.start);
            if !part.is_empty() {
                parts.push((index, part));
            }
        }
        let merge_chunk = move |(index, mut part): (usize, DeletionVectors)| async move {
            if let Some(path) = &chunks[index].deletion_vectors {
                let reference = Reference::DeletionsOfFiles(chunks[index].file_ids.clone());
                for (file_id, rows) in objects.read::<DeletionVectors>(path, reference).await? {
                    *part.entry(file_id).or_default() |= rows;
                }
                part.retain(is_kept);
            }
            Ok::<_, Error>((index, objects.stage(state, Arc::new(part)).await?))
        };
        let merges = stream::iter(parts).map(merge_chunk).buffered(REQUEST_CONCURRENCY);
        let chunks = merges.boxed().try_collect().await?;
        let mut tail = None;
        if !tail_vectors.is_empty() {
            let path = objects.create_path::<DeletionVectors>(state);
            let size_bytes = objects.write(&path, Arc::new(tail_vectors)).await?;
            tail = Some(ObjectRef { path, size_bytes });
        }
        Ok(Self { merged_count: state.deletion_vectors.len(), chunks, tail })
    }
}
