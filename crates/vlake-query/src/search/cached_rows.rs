//! Takes the columns of a `get` or a scan from the [`AttributeCache`], if all are attributes.

use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future, stream};
use rustc_hash::FxHashMap;
use vlake_catalog::{DataFile, Snapshot};
use vlake_core::{FileId, Priority, Result};
use vlake_filter::{Attribute, AttributeBatch, ID_ATTRIBUTE, ScatteredRows};
use vlake_table::{Reader, expand_columns};

use super::Searcher;
use super::criteria::find_column_attribute;
use super::data_files::reserve_read;
use crate::admission::Context;
use crate::cache::{AttributeCache, TableState, View};

/// Decoding a piece costs several times as much as reading a few of its rows. So a call that lacks more rows than
/// this reads only its own, and has the pieces loaded in the background.
const MAX_LOADED_ROW_COUNT: usize = 1 << 17;
/// The background task holds its snapshot's view, so it ends after this many pieces.
const MAX_PREFETCHED_PIECE_COUNT: usize = 64;
const CONCURRENT_READ_COUNT: usize = 64;

struct Piece {
    file_id: FileId,
    file: DataFile,
    rows: Range<u32>,
}

/// The values of `columns` at `positions`, and with `includes_ids` also the ids. Returns `None` if the caller must read
/// them from the data files.
pub(super) async fn read_cached_rows(
    searcher: &Searcher,
    context: &Context<'_>,
    table: &TableState,
    view: &Arc<View>,
    positions: &[(FileId, u32)],
    columns: &[String],
    includes_ids: bool,
) -> Result<Option<Arc<ScatteredRows>>> {
    let attributes = list_attributes(&view.snapshot, columns, includes_ids);
    let Some(attributes) = attributes.filter(|it| !it.is_empty()) else { return Ok(None) };
    let cache = AttributeCache::new(&view.loader, &table.handle, &view.snapshot);
    let Some(files) = read_file_records(&view.snapshot, &cache, positions, &attributes).await?
    else {
        return Ok(None);
    };
    let (mut pieces, mut indexes) = (Vec::new(), FxHashMap::default());
    let locate_row = |&(file_id, row): &(FileId, u32)| {
        let rows = AttributeCache::find_piece(&files[&file_id], row);
        let offset = (row - rows.start) as usize;
        let index = indexes.entry((file_id, rows.start)).or_insert_with(|| {
            pieces.push(Piece { file_id, file: files[&file_id].clone(), rows });
            pieces.len() - 1
        });
        (*index, offset)
    };
    let rows = positions.iter().map(locate_row).collect();
    let cached =
        Vec::from_iter(pieces.iter().map(|it| cache.get_batch(it.file_id, &it.rows, &attributes)));
    let mut missing_pieces =
        Vec::from_iter(pieces.into_iter().zip(&cached).filter(|it| it.1.is_none()).map(|it| it.0));
    if missing_pieces.iter().map(|piece| piece.rows.len()).sum::<usize>() > MAX_LOADED_ROW_COUNT {
        missing_pieces.truncate(MAX_PREFETCHED_PIECE_COUNT);
        start_prefetch(searcher, view, cache, missing_pieces, attributes);
        return Ok(None);
    }
    let loads =
        missing_pieces.into_iter().map(|it| load_piece(context, view, &cache, it, &attributes));
    let loads = stream::iter(Vec::from_iter(loads)).buffered(CONCURRENT_READ_COUNT);
    let mut loaded = loads.try_collect::<Vec<_>>().await?.into_iter();
    let batches = cached.into_iter().filter_map(|batch| batch.or_else(|| loaded.next())).collect();
    Ok(Some(Arc::new(ScatteredRows { batches, rows })))
}

/// Returns `None` if one of `columns` is neither an attribute nor the id.
fn list_attributes(
    snapshot: &Snapshot,
    columns: &[String],
    includes_ids: bool,
) -> Option<Vec<Attribute>> {
    let id_attribute = snapshot.get_settings().create_id_attribute();
    let mut names = expand_columns(snapshot, columns).ok()?;
    let has_id = names.extract_if(.., |name| **name == *id_attribute.name).count() > 0;
    let attributes = names.iter().map(|name| find_column_attribute(snapshot, name).cloned());
    attributes.chain((includes_ids || has_id).then_some(Some(id_attribute))).collect()
}

/// Returns `None` unless `cache` can hold the `attributes` of each file of `positions`.
async fn read_file_records(
    snapshot: &Snapshot,
    cache: &AttributeCache,
    positions: &[(FileId, u32)],
    attributes: &[Attribute],
) -> Result<Option<FxHashMap<FileId, DataFile>>> {
    let mut file_ids = Vec::from_iter(positions.iter().map(|position| position.0));
    file_ids.sort_unstable();
    file_ids.dedup();
    let read_record = |file_id| future::join(future::ready(file_id), snapshot.get_file(file_id));
    let mut records = stream::iter(file_ids).map(read_record).buffered(CONCURRENT_READ_COUNT);
    let mut files = FxHashMap::default();
    while let Some((file_id, file)) = records.next().await {
        let file = file?;
        if !cache.can_hold(&file, attributes)? {
            return Ok(None);
        }
        files.insert(file_id, file);
    }
    Ok(Some(files))
}

async fn load_piece(
    context: &Context<'_>,
    view: &View,
    cache: &AttributeCache,
    Piece { file_id, file, rows }: Piece,
    attributes: &[Attribute],
) -> Result<AttributeBatch> {
    let stored = Vec::from_iter(attributes.iter().filter(|it| it.id != ID_ATTRIBUTE).cloned());
    let size_bytes = Reader::estimate_id_read_memory_bytes(&file, &rows)
        + Reader::estimate_attribute_memory_bytes(&file, &stored, rows.len() as u32);
    let _buffers = reserve_read(context, view, size_bytes).await?;
    context.count_reads(1);
    context.expect_transfer(size_bytes as u64);
    let reader = view.reader.clone().with_priority(context.priority).with_attributes(&stored);
    cache.load_batch(&reader, (file_id, &file), &rows, attributes).await
}

/// Does nothing while the node has such a task. A later call then finds the same pieces missing.
fn start_prefetch(
    searcher: &Searcher,
    view: &Arc<View>,
    cache: AttributeCache,
    pieces: Vec<Piece>,
    attributes: Vec<Attribute>,
) {
    let Ok(permit) = searcher.attribute_prefetch.clone().try_acquire_owned() else { return };
    let (resources, view) = (searcher.resources.clone(), view.clone());
    searcher.resources.spawn_background(async move {
        let (context, _permit) = (Context::new(&resources, Priority::Background), permit);
        for piece in pieces {
            // A call that needs the file reports its error.
            if load_piece(&context, &view, &cache, piece, &attributes).await.is_err() {
                break;
            }
        }
    });
}
