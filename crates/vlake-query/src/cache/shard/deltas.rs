//! Reads delta runs into overlays.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use vlake_catalog::DeltaRun;
use vlake_core::{Error, FileId, Reservation, Result};
use vlake_index::{BlockDirectory, BlockInfo, ClusterId, Entries, Model};

use super::Overlays;
use crate::admission::Context;
use crate::cache::loader::{
    format_disk_key, get_directory_range, get_range_size, retry_after_damage, split_by_size,
};
use crate::cache::{IndexView, Item, Loader};

/// The directories, and the reads of blocks, that one load has in flight.
const CONCURRENT_DELTA_COUNT: usize = 16;

/// The search for one entry reads this much of its cluster at a time.
const ENTRY_READ_SIZE_BYTES: u64 = 128 << 10;

/// A delta's directory, or its part for one shard.
struct DeltaObject {
    directory: BlockDirectory,
    /// The verified content of an object that one read returns.
    content: Option<Bytes>,
}

/// Adjacent blocks of a delta, which take at most one read.
struct BlockGroup {
    delta: DeltaRun,
    object: Arc<DeltaObject>,
    blocks: Vec<BlockInfo>,
    is_last: bool,
}

/// Where overlays are kept.
#[derive(Clone, Copy)]
pub(super) enum Destination {
    /// Memory beyond `granted_bytes` is borrowed from the section cache. If that has too little, the
    /// entries leave the memory.
    Slot { granted_bytes: u64 },
    /// The search has reserved their memory.
    SectionCache,
}

impl IndexView {
    /// Appends those of `deltas` that continue `overlays`.
    pub(super) async fn append_deltas(
        &self,
        context: &Context<'_>,
        mut overlays: Overlays,
        deltas: &[DeltaRun],
        destination: Destination,
    ) -> Result<Overlays> {
        let model = &self.load_model(context).await?;
        let mut max_size_bytes = match destination {
            Destination::Slot { granted_bytes } => overlays.get_size_bytes() + granted_bytes,
            Destination::SectionCache => u64::MAX,
        };
        let (mut listings, mut overdraft_bytes) = (Vec::new(), 0);
        for delta in select_continuation(deltas, overlays.file_ids.end) {
            listings.push(self.list_groups(context, model, delta, overlays.get_clusters()));
        }
        let listings = stream::iter(listings).buffered(CONCURRENT_DELTA_COUNT);
        let groups = listings.map_ok(|groups| stream::iter(groups).map(Ok)).try_flatten().boxed();
        let reads = groups.map_ok(|group| async move {
            Ok((self.read_group(context, model, &group, destination).await?, group))
        });
        let mut reads = pin!(reads.try_buffered(CONCURRENT_DELTA_COUNT));
        while let Some(((blocks, _buffers), group)) = reads.try_next().await? {
            if !blocks.is_empty() {
                let job_model = model.clone();
                let append = move || (overlays.append_blocks(&job_model, &blocks), overlays);
                let pages;
                (pages, overlays) = context.compute(append).await;
                let pages = pages?;
                if overlays.entries.get_disk().is_some() {
                    self.loader.write_to_disk(context, model, pages).await;
                }
                let excess_bytes = overlays.get_size_bytes().saturating_sub(max_size_bytes);
                if excess_bytes > 0 && !self.loader.borrow_memory(excess_bytes) {
                    overdraft_bytes += excess_bytes;
                }
                if overdraft_bytes > self.loader.get_max_overdraft_bytes() {
                    overlays.entries.release_pages();
                }
                max_size_bytes += excess_bytes;
                self.loader.record_progress(context.priority);
            }
            if group.is_last {
                overlays.complete_delta(&self.snapshot, &group.delta);
            }
        }
        Ok(overlays)
    }

    /// Returns the bytes of the entry at `position` among those that `delta` has for `cluster`.
    pub(super) async fn load_entry(
        self: &Arc<Self>,
        context: &Context<'_>,
        delta: &DeltaRun,
        cluster: ClusterId,
        position: usize,
    ) -> Result<Arc<Vec<u8>>> {
        let key = (self.create_key(&delta.object.path), Item::Entry(cluster, position));
        if let Some(entry) = self.loader.sections.get(&key) {
            return Ok(entry);
        }
        let (view, delta) = (self.clone(), delta.clone());
        let load =
            self.loader.loads.run(context, key.clone(), ENTRY_READ_SIZE_BYTES, move |context| {
                async move {
                    let entry = Arc::new(view.read_entry(context, delta, cluster, position).await?);
                    view.loader.sections.insert(key, entry.clone(), entry.len() as u64);
                    Ok(entry)
                }
                .boxed()
            });
        load.await
    }

    async fn read_entry(
        &self,
        context: &Context<'_>,
        delta: DeltaRun,
        cluster: ClusterId,
        mut position: usize,
    ) -> Result<Vec<u8>> {
        let model = self.load_model(context).await?;
        let object = self.load_delta(context, &model, &delta, cluster).await?;
        let blocks = object.directory.get_blocks(cluster..cluster + 1);
        let groups = split_by_size(blocks, ENTRY_READ_SIZE_BYTES, |it| get_range_size(&it.range));
        for (index, blocks) in groups.into_iter().enumerate() {
            // Only the first block holds earlier clusters, so the directory locates the rest.
            let row_count: usize = blocks.iter().map(|block| block.row_count as usize).sum();
            if index > 0 && position >= row_count {
                position -= row_count;
                continue;
            }
            let (delta, object, blocks) = (delta.clone(), object.clone(), blocks.to_vec());
            let group = BlockGroup { delta, object, blocks, is_last: false };
            let (blocks, _buffers) =
                self.read_group(context, &model, &group, Destination::SectionCache).await?;
            let entries = blocks.iter().flat_map(Entries::iter);
            let entries: Vec<_> = entries.filter(|entry| entry.cluster == cluster).collect();
            if let Some(entry) = entries.get(position) {
                let mut bytes = Vec::new();
                entry.write(&mut bytes);
                return Ok(bytes);
            }
            position -= entries.len();
        }
        let path = &delta.object.path;
        Err(Error::corrupt(format!("delta {path:?} has too few entries for cluster {cluster}")))
    }

    /// Returns at least one group, which may be empty.
    async fn list_groups(
        &self,
        context: &Context<'_>,
        model: &Arc<Model>,
        delta: &DeltaRun,
        clusters: Range<ClusterId>,
    ) -> Result<Vec<BlockGroup>> {
        let object = self.load_delta(context, model, delta, clusters.start).await?;
        let read_size_bytes = context.resources.options.get_read_size_bytes();
        let get_size = |block: &BlockInfo| get_range_size(&block.range);
        let mut groups =
            split_by_size(object.directory.get_blocks(clusters), read_size_bytes, get_size);
        let group_count = groups.len().max(1);
        groups.resize(group_count, &[]);
        let create_group = |(index, blocks): (usize, &[BlockInfo])| BlockGroup {
            delta: delta.clone(),
            object: object.clone(),
            blocks: blocks.to_vec(),
            is_last: index + 1 == group_count,
        };
        Ok(groups.into_iter().enumerate().map(create_group).collect())
    }

    /// Also returns the reservation for the entries and their copy in a log, if the caller has none.
    async fn read_group(
        &self,
        context: &Context<'_>,
        model: &Arc<Model>,
        group: &BlockGroup,
        destination: Destination,
    ) -> Result<(Arc<Vec<Entries>>, Option<Reservation>)> {
        let BlockGroup { delta, object, blocks, .. } = group;
        let Some(span) = BlockInfo::join_ranges(blocks) else { return Ok(Default::default()) };
        match (&object.content, destination) {
            (Some(content), _) => Ok((Arc::new(decode_blocks(model, blocks, content, 0)?), None)),
            (None, Destination::SectionCache) => {
                Ok((self.load_blocks(context, model, group, span).await?, None))
            }
            (None, Destination::Slot { .. }) => {
                let (loader, path) = (&self.loader, &delta.object.path);
                let buffers =
                    loader.reserve_buffers(context.priority, 3 * get_range_size(&span)).await;
                let (entries, _) = fetch_blocks(loader, context, model, path, blocks, span).await?;
                Ok((Arc::new(entries), Some(buffers)))
            }
        }
    }

    /// A block holds many clusters of a small delta, so their searches share its read. It also stays
    /// in the disk cache, until the next base run is removed from that.
    async fn load_blocks(
        &self,
        context: &Context<'_>,
        model: &Arc<Model>,
        group: &BlockGroup,
        span: Range<u64>,
    ) -> Result<Arc<Vec<Entries>>> {
        let (loader, model, blocks) = (self.loader.clone(), model.clone(), group.blocks.clone());
        let (object, size_bytes) =
            (self.create_key(&group.delta.object.path), get_range_size(&span));
        let key = (object.clone(), Item::Span(span.clone()));
        let load = self.loader.loads.run(context, key, size_bytes, move |context| {
            async move {
                let read_cached = async |block: &BlockInfo| {
                    let bytes =
                        loader.disk.as_ref()?.get(&format_disk_key(&object, &block.range)).await;
                    Entries::decode_block(&model, bytes?).ok()
                };
                let cached = future::join_all(blocks.iter().map(read_cached).collect::<Vec<_>>());
                if let Some(entries) = cached.await.into_iter().collect() {
                    return Ok(Arc::new(entries));
                }
                let (entries, mut bytes) =
                    fetch_blocks(&loader, context, &model, &object.path, &blocks, span).await?;
                let values = blocks.iter().map(|BlockInfo { range, .. }| {
                    (
                        format_disk_key(&object, range),
                        bytes.split_to(get_range_size(range) as usize),
                    )
                });
                loader.write_to_disk(context, &model, values.collect()).await;
                Ok(Arc::new(entries))
            }
            .boxed()
        });
        load.await
    }

    /// Returns at least the directory of the shard of `cluster`.
    async fn load_delta(
        &self,
        context: &Context<'_>,
        model: &Arc<Model>,
        delta: &DeltaRun,
        cluster: ClusterId,
    ) -> Result<Arc<DeltaObject>> {
        let is_small =
            delta.object.size_bytes <= context.resources.options.get_max_cached_delta_bytes();
        let clusters =
            if is_small || BlockDirectory::is_read_whole(delta.object.directory_size_bytes) {
                0..model.get_cluster_count() as ClusterId
            } else {
                model.get_shard_clusters(model.get_shard(cluster))
            };
        let key = (self.create_key(&delta.object.path), Item::Blocks(clusters.clone()));
        if let Some(object) = self.loader.deltas.get(&key) {
            return Ok(object);
        }
        let (loader, model, run) = (self.loader.clone(), model.clone(), delta.object.clone());
        let range = get_directory_range(&run);
        let load = self.loader.loads.run(context, key.clone(), 0, move |context| {
            async move {
                let read_range = |range| {
                    context.count_reads(1);
                    loader.read_range(context, &run.path, range)
                };
                let read = || async {
                    if !is_small {
                        let directory =
                            BlockDirectory::read(range.clone(), clusters.clone(), read_range);
                        return Ok(DeltaObject { directory: directory.await?, content: None });
                    }
                    let bytes = read_range(0..run.size_bytes).await?;
                    let directory = BlockDirectory::decode(&bytes[range.start as usize..])?;
                    decode_blocks(&model, directory.get_blocks(clusters.clone()), &bytes, 0)?;
                    Ok(DeltaObject { directory, content: Some(bytes) })
                };
                let object = Arc::new(retry_after_damage(&run.path, read).await?);
                let size_bytes = object.directory.get_size_bytes()
                    + object.content.as_ref().map_or(0, Bytes::len);
                loader.deltas.insert(key, object.clone(), size_bytes as u64);
                Ok(object)
            }
            .boxed()
        });
        load.await
    }
}

/// The deltas that extend a range of files that ends at `file_id_end` without a gap.
pub(super) fn select_continuation(deltas: &[DeltaRun], mut file_id_end: FileId) -> Vec<&DeltaRun> {
    let mut continuation = Vec::new();
    for delta in deltas {
        if delta.file_ids.contains(&file_id_end) {
            file_id_end = delta.file_ids.end;
            continuation.push(delta);
        }
    }
    continuation
}

/// Reads `span`, the byte range of `blocks`, from the store. Returns their entries and its bytes.
async fn fetch_blocks(
    loader: &Loader,
    context: &Context<'_>,
    model: &Model,
    path: &str,
    blocks: &[BlockInfo],
    span: Range<u64>,
) -> Result<(Vec<Entries>, Bytes)> {
    context.count_reads(1);
    let decode = |bytes: Bytes| {
        let entries = decode_blocks(model, blocks, &bytes, span.start);
        future::ready(entries.map(|entries| (entries, bytes)))
    };
    loader.read(context, path, span.clone(), decode).await
}

/// `bytes` holds the object from `offset` on.
fn decode_blocks(
    model: &Model,
    blocks: &[BlockInfo],
    bytes: &Bytes,
    offset: u64,
) -> Result<Vec<Entries>> {
    let decode_block = |BlockInfo { range, .. }: &BlockInfo| {
        let range = (range.start - offset) as usize..(range.end - offset) as usize;
        if range.end > bytes.len() {
            let message = format!("block {range:?} is outside of {} bytes", bytes.len());
            return Err(Error::corrupt(message));
        }
        Entries::decode_block(model, bytes.slice(range))
    };
    blocks.iter().map(decode_block).collect()
}
