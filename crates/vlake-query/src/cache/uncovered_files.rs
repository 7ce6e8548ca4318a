//! Decides which uncovered files this node holds, and loads them.
//!
//! While there are few, every query node of a small cluster holds all of them. Otherwise each has
//! owners, like a shard. A node keeps a file with its vectors while that budget lasts, then with
//! its codes only, and streams the rest from the store for each query.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use vlake_catalog::{DataFile, Snapshot};
use vlake_cluster::Role;
use vlake_core::{FileId, Priority, Reservation, Result};
use vlake_table::{LoadedFile, Reader, Residency};
use xxhash_rust::xxh3::xxh3_64;

use super::Cache;
use super::loader::CONCURRENT_READ_COUNT;
use super::table::View;
use super::weak_map::ObjectKey;
use crate::admission::Context;
use crate::fan_out::is_holder;

#[derive(Default)]
pub(crate) struct FileSlot(OnceCell<(LoadedFile, Reservation)>);

impl FileSlot {
    pub fn get(&self) -> Option<&LoadedFile> {
        self.0.get().map(|(file, _)| file)
    }

    /// Loads the file from `content` or else from the store, unless both budgets are used up.
    pub async fn load(
        &self,
        context: &Context<'_>,
        view: &View,
        file: &DataFile,
        content: Option<Bytes>,
    ) -> Result<()> {
        if self.0.initialized() {
            return Ok(());
        }
        let View { reader, loader, .. } = view;
        let budgets = [
            (Residency::CodesAndVectors, &loader.budgets.file_vectors),
            (Residency::Codes, &loader.budgets.file_codes),
        ];
        let load = || async {
            let (residency, reservation) = budgets
                .into_iter()
                .find_map(|(residency, budget)| {
                    let size = reader.estimate_loaded_size_bytes(file.row_count.into(), residency);
                    Some((residency, budget.try_reserve(size)?))
                })
                .ok_or(None)?;
            // Searches wait for this load, whoever has started it.
            let size_bytes = Reader::estimate_read_memory_bytes(file);
            let _buffers =
                context.resources.read_budget.reserve(Priority::Foreground, size_bytes).await;
            let loaded = match (content, residency) {
                (Some(content), Residency::CodesAndVectors) => {
                    reader.load_content(file, content).await?
                }
                (Some(_), Residency::Codes) => return Err(None),
                (None, _) => reader.load_file(file, residency).await?,
            };
            Ok((loaded, reservation))
        };
        match self.0.get_or_try_init(load).await {
            Ok(_) => context.count_reads(1),
            Err(Some(error)) => return Err(error),
            Err(None) => {}
        }
        Ok(())
    }
}

#[derive(Clone)]
pub(crate) struct UncoveredFile {
    pub id: FileId,
    pub record: DataFile,
    pub slot: Arc<FileSlot>,
}

pub(crate) fn get_file_slot(cache: &Cache, table_uuid: u128, file: &DataFile) -> Arc<FileSlot> {
    // A path may be registered again with other content, which has other checksums.
    let path = format!("{}#{:x}", file.path, xxh3_64(&file.layout)).into();
    cache.files.get_or_default(ObjectKey { table_uuid, path })
}

/// By path, because a writer sends a file to its owners before it has an id.
pub(crate) fn compute_file_key(file: &DataFile) -> u64 {
    xxh3_64(file.path.as_bytes())
}

/// Whether every query node should hold all uncovered files of `snapshot`.
pub(crate) fn is_broadcast(
    cache: &Cache,
    members: &vlake_cluster::View,
    snapshot: &Snapshot,
) -> bool {
    !has_many_query_nodes(cache, members) && has_small_backlog(cache, snapshot)
}

/// Whether the scan of the uncovered files is short, but takes a round trip to their owners.
pub(crate) fn is_short_remote_scan(cache: &Cache, snapshot: &Snapshot) -> bool {
    snapshot.get_uncovered_row_count() > 0
        && has_many_query_nodes(cache, &cache.peers.cluster.get_view())
        && has_small_backlog(cache, snapshot)
}

fn has_many_query_nodes(cache: &Cache, members: &vlake_cluster::View) -> bool {
    members.filter_members(Role::Query).count() > cache.resources.options.max_broadcast_node_count
}

fn has_small_backlog(cache: &Cache, snapshot: &Snapshot) -> bool {
    // An `f32` and a code for each value, twice: the files that were covered last stay loaded.
    2 * 5 * count_uncovered_values(snapshot)
        <= cache.loader.budgets.file_vectors.get_capacity_bytes() as u64
}

pub(crate) fn count_uncovered_values(snapshot: &Snapshot) -> u64 {
    snapshot.get_uncovered_row_count() * snapshot.get_settings().dimension as u64
}

pub(crate) async fn list_files<'a>(cache: &Cache, view: &'a View) -> Result<&'a [UncoveredFile]> {
    if let Some(files) = view.uncovered_files.get() {
        return Ok(files);
    }
    let list = || async {
        let (snapshot, start) = (&view.snapshot, view.snapshot.get_covered_end());
        let (file_ids, limit) =
            (start..snapshot.get_next_file_id(), cache.resources.options.max_cached_file_count);
        let files = snapshot.get_visible_files(file_ids, limit as usize).await?;
        let create_file = |(id, record)| UncoveredFile {
            id,
            slot: get_file_slot(cache, snapshot.get_uuid(), &record),
            record,
        };
        Result::<_>::Ok(files.into_iter().map(create_file).collect())
    };
    Ok(Box::pin(view.uncovered_files.get_or_try_init(list)).await?)
}

/// For a search. If a file does not fit, tables that are not searched give up theirs.
pub(crate) async fn load_files(
    context: &Context<'_>,
    view: &View,
    files: Vec<&UncoveredFile>,
) -> Result<()> {
    load_absent_files(context, view, &files).await?;
    if files.iter().any(|file| file.slot.get().is_none()) {
        view.loader.record_file_shortage();
    }
    Ok(())
}

async fn load_absent_files(
    context: &Context<'_>,
    view: &View,
    files: &[&UncoveredFile],
) -> Result<()> {
    let absent_files = files.iter().filter(|file| file.slot.get().is_none());
    let loads: Vec<_> =
        absent_files.map(|file| file.slot.load(context, view, &file.record, None)).collect();
    stream::iter(loads).buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await
}

/// Loads the uncovered files of `view` that queries will ask this node to scan.
pub(crate) async fn load_held_files(
    cache: &Cache,
    context: &Context<'_>,
    view: &View,
) -> Result<()> {
    let members = cache.peers.cluster.get_view();
    let holds_all = is_broadcast(cache, &members, &view.snapshot);
    let mut files: Vec<_> = list_files(cache, view).await?.iter().collect();
    files.retain(|file| {
        file.slot.get().is_none()
            && (holds_all || is_holder(&cache.peers, &members, compute_file_key(&file.record)))
    });
    load_absent_files(context, view, &files).await
}
