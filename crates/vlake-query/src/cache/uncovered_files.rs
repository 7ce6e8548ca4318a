//! Decides which uncovered files this node holds, and loads them.
//!
//! While there are few, every query node of a small cluster holds all of them. Otherwise each has
//! owners, like a shard. A node keeps a file with its vectors while that budget lasts, then with
//! its codes only, and streams the rest from the store for each query.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;
use vlake_catalog::{DataFile, Snapshot};
use vlake_cluster::Role;
use vlake_core::{FileId, Priority, Reservation, Result};
use vlake_filter::{Attribute, AttributeBatch};
use vlake_table::{LoadedFile, Reader, Residency};
use xxhash_rust::xxh3::xxh3_64;

use super::Cache;
use super::budgets::Budgets;
use super::loader::CONCURRENT_READ_COUNT;
use super::table::View;
use super::weak_map::ObjectKey;
use crate::admission::Context;
use crate::fan_out::is_holder;

#[derive(Default)]
pub(crate) struct FileSlot {
    file: OnceCell<(LoadedFile, Reservation)>,
    /// They are apart from the file, because the attributes of a table can change.
    attributes: ArcSwapOption<FileAttributes>,
    attribute_lock: tokio::sync::Mutex<()>,
}

struct FileAttributes {
    attributes: Arc<[Attribute]>,
    values: AttributeBatch,
    _reservation: Reservation,
}

impl FileSlot {
    pub fn get(&self) -> Option<&LoadedFile> {
        self.file.get().map(|(file, _)| file)
    }

    /// The values of the attributes of `snapshot`, if they are loaded.
    pub fn get_attributes(&self, snapshot: &Snapshot) -> Option<AttributeBatch> {
        let (loaded, required) = (self.attributes.load(), snapshot.get_attributes());
        let Some(loaded) = &*loaded else {
            return required.is_empty().then(AttributeBatch::default);
        };
        let is_loaded = |it: &Attribute| it.value_type.is_none() || loaded.attributes.contains(it);
        (Arc::ptr_eq(&loaded.attributes, required) || required.iter().all(is_loaded))
            .then(|| loaded.values.clone())
    }

    /// Loads them for a loaded file, from `content` or else from the store, if the budgets have room.
    pub async fn load_attributes(
        &self,
        context: &Context<'_>,
        view: &View,
        file: &DataFile,
        content: Option<Bytes>,
    ) -> Result<()> {
        let _guard = self.attribute_lock.lock().await;
        if self.get().is_none() || self.get_attributes(&view.snapshot).is_some() {
            return Ok(());
        }
        let attributes = view.snapshot.get_attributes().clone();
        let size_bytes = Reader::estimate_attribute_memory_bytes(file, &attributes, file.row_count);
        let Budgets { file_vectors, file_codes, .. } = &view.loader.budgets;
        let reserve = |size_bytes| {
            file_vectors.try_reserve(size_bytes).or_else(|| file_codes.try_reserve(size_bytes))
        };
        let Some(buffers) = reserve(size_bytes) else { return Ok(()) };
        context.count_reads(1);
        let values =
            view.reader.clone().with_attributes(&attributes).load_attributes(file, content).await?;
        drop(buffers);
        if let Some(_reservation) = reserve(values.get_size_bytes()) {
            self.attributes.store(Some(Arc::new(FileAttributes {
                attributes,
                values,
                _reservation,
            })));
        }
        Ok(())
    }

    /// Loads the file from `content` or else from the store, unless both budgets are used up.
    pub async fn load(
        &self,
        context: &Context<'_>,
        view: &View,
        file: &DataFile,
        content: Option<Bytes>,
    ) -> Result<()> {
        if self.file.initialized() {
            return Ok(());
        }
        let View { reader, loader, .. } = view;
        let budgets = [
            (Residency::CodesAndVectors, &loader.budgets.file_vectors),
            (Residency::Codes, &loader.budgets.file_codes),
        ];
        let load = || async {
            let id_size_bytes = Reader::estimate_id_text_bytes(file);
            let (residency, reservation) = budgets
                .into_iter()
                .find_map(|(residency, budget)| {
                    let size = reader.estimate_loaded_size_bytes(file.row_count.into(), residency);
                    Some((residency, budget.try_reserve(size + id_size_bytes)?))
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
        match self.file.get_or_try_init(load).await {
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

impl UncoveredFile {
    pub fn is_loaded(&self, view: &View, needs_attributes: bool) -> bool {
        self.slot.get().is_some()
            && (!needs_attributes || self.slot.get_attributes(&view.snapshot).is_some())
    }

    async fn load(&self, context: &Context<'_>, view: &View, needs_attributes: bool) -> Result<()> {
        self.slot.load(context, view, &self.record, None).await?;
        match needs_attributes {
            true => self.slot.load_attributes(context, view, &self.record, None).await,
            false => Ok(()),
        }
    }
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
    needs_attributes: bool,
) -> Result<()> {
    load_absent_files(context, view, &files, needs_attributes).await?;
    if files.iter().any(|file| !file.is_loaded(view, needs_attributes)) {
        view.loader.record_file_shortage();
    }
    Ok(())
}

async fn load_absent_files(
    context: &Context<'_>,
    view: &View,
    files: &[&UncoveredFile],
    needs_attributes: bool,
) -> Result<()> {
    // Each future takes several KB outside the budgets, so it is created only when it can run.
    let indexes = (0..files.len()).filter(|&index| !files[index].is_loaded(view, needs_attributes));
    let loads =
        stream::iter(indexes).map(|index| files[index].load(context, view, needs_attributes));
    loads.buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await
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
        !file.is_loaded(view, true)
            && (holds_all || is_holder(&cache.peers, &members, compute_file_key(&file.record)))
    });
    load_absent_files(context, view, &files, true).await
}
