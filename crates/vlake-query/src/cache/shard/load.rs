//! Loads a shard's directory, and its deltas into overlays.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, future};
use tokio::sync::OnceCell;
use vlake_catalog::DeltaRun;
use vlake_core::Result;
use vlake_index::{
    BlockDirectory, BlockInfo, ClusterId, Entries, Model, ScanSection, SegmentDirectory, ShardId,
};

use super::{Overlays, Shard};
use crate::admission::Context;
use crate::cache::index_view::IndexView;
use crate::cache::loader::{Loader, get_directory_range, get_range_size, split_by_size};
use crate::cache::memory_cache::Item;

pub(crate) struct DeltaObject {
    directory: BlockDirectory,
    /// The verified content of an object that one read returns.
    content: Option<Bytes>,
}

impl DeltaObject {
    /// `blocks` are adjacent, and take at most one read.
    async fn read_blocks(
        &self,
        loader: &Loader,
        context: &Context<'_>,
        model: &Model,
        delta: &DeltaRun,
        blocks: &[BlockInfo],
    ) -> Result<Vec<Entries>> {
        let Some(span) = get_span(blocks) else { return Ok(Vec::new()) };
        if let Some(content) = &self.content {
            return decode_blocks(model, blocks, content, 0);
        }
        Ok(fetch_blocks(loader, context, model, delta, blocks, span).await?.0)
    }
}

impl IndexView {
    /// Returns the shard with its directory. Its overlays reach the view's `covered_end`, unless
    /// their memory budget is used up; [`Self::load_cluster_overlay`] then supplies the rest.
    pub async fn load_shard(&self, context: &Context<'_>, index: usize) -> Result<Arc<Shard>> {
        self.load_shard_with(context, index, self.generation.get_shard_deltas(index)).await
    }

    /// Appends those of `deltas` that continue the shard's overlays.
    pub async fn load_shard_with(
        &self,
        context: &Context<'_>,
        index: usize,
        deltas: &[DeltaRun],
    ) -> Result<Arc<Shard>> {
        let slot = &self.slots[index];
        let file_id_end = deltas.last().map_or(0, |delta| delta.file_ids.end);
        if let Some(shard) = slot.get().filter(|shard| shard.overlays.file_ids.end >= file_id_end) {
            return Ok(shard);
        }
        let model = self.load_model(context).await?;
        let loaded_end = slot.get().map_or(0, |shard| shard.overlays.file_ids.end);
        let deltas = &deltas[deltas.partition_point(|delta| delta.file_ids.end <= loaded_end)..];
        // Without memory for overlays, every search of the shard comes here. It then reads no delta
        // that is unlikely to fit, and none under the lock.
        let budget = &self.loader.overlay_budget;
        let is_too_large = |delta: &DeltaRun| {
            let mean_block_bytes =
                get_directory_range(&delta.object).start / self.slots.len() as u64;
            budget.try_reserve(estimate_overlay_bytes(mean_block_bytes)).is_none()
        };
        let deltas = if deltas.first().is_some_and(is_too_large) { &[] } else { deltas };
        let objects = self.load_deltas(context, deltas).await?;
        let mut reservations = match slot.load_lock.try_lock() {
            Ok(reservations) => reservations,
            Err(_) => {
                context.count_reads(1);
                slot.load_lock.lock().await
            }
        };
        let mut overlays = match slot.get() {
            Some(shard) => shard.overlays.clone(),
            None => {
                let shard = Arc::new(self.read_directory(context, model, index).await?);
                slot.shard.lock().insert(shard).overlays.clone()
            }
        };
        let first = deltas.partition_point(|delta| delta.file_ids.end <= overlays.file_ids.end);
        for (delta, object) in deltas.iter().zip(objects).skip(first) {
            if !delta.file_ids.contains(&overlays.file_ids.end) {
                break;
            }
            let blocks = object.directory.get_blocks(overlays.get_clusters());
            let block_bytes: u64 = blocks.iter().map(|block| get_range_size(&block.range)).sum();
            let size_bytes = estimate_overlay_bytes(block_bytes);
            let Some(reservation) = budget.try_reserve(size_bytes) else { break };
            let previous = Overlays::clone(&overlays);
            overlays = Arc::new(self.append_delta(context, previous, delta, &object).await?);
            slot.update(|shard| shard.overlays = overlays.clone());
            reservations.push(reservation);
        }
        Ok(slot.get().expect("the directory is loaded"))
    }

    /// What a cluster's overlay and the reads for it take, if it is twice as large as the mean.
    pub fn estimate_overlay_size_bytes(&self, model: &Model) -> usize {
        let deltas = self.generation.deltas.iter();
        let delta_bytes: u64 = deltas.map(|delta| delta.object.size_bytes).sum();
        4 * delta_bytes as usize / model.get_cluster_count()
    }

    /// Completes one cluster's overlay of a shard whose overlays end before `covered_end`. `objects`
    /// gets the generation's deltas, for the next cluster. The caller reserves
    /// [`Self::estimate_overlay_size_bytes`].
    pub async fn load_cluster_overlay(
        &self,
        context: &Context<'_>,
        shard: &Shard,
        cluster: ClusterId,
        objects: &OnceCell<Vec<Arc<DeltaObject>>>,
    ) -> Result<Arc<Overlays>> {
        let (loaded, deltas) = (&shard.overlays, &self.generation.deltas);
        let item = Item::Overlay(cluster, loaded.file_ids.start..self.covered_end);
        let sections = &self.loader.sections;
        sections
            .get_or_load(context, (shard.key.clone(), item), |context| async move {
                let model = self.load_model(&context).await?.clone();
                let objects =
                    objects.get_or_try_init(|| self.load_deltas(&context, deltas)).await?;
                let mut reads = Vec::new();
                for (delta, object) in deltas.iter().zip(objects) {
                    if delta.file_ids.end > loaded.file_ids.end {
                        let blocks = object.directory.get_blocks(cluster..cluster + 1);
                        reads.push(self.load_blocks(&context, &model, delta, object, blocks));
                    }
                }
                let entries = future::try_join_all(reads).await?;
                let mut overlays = Overlays::new(cluster..cluster + 1, loaded.file_ids.start);
                overlays.clusters[0] =
                    loaded.clusters[(cluster - loaded.first_cluster) as usize].clone();
                overlays.file_ids.end = loaded.file_ids.end;
                let covered_end = self.covered_end;
                let append = move || {
                    entries.iter().for_each(|blocks| overlays.append_blocks(&model, blocks));
                    overlays.file_ids.end = covered_end;
                    let size_bytes = overlays.size_bytes;
                    (overlays, size_bytes)
                };
                Ok(context.compute(append).await)
            })
            .await
    }

    /// A block holds many clusters of a small delta, so their overlays share its read. It also
    /// stays in the disk cache, until the next base run is removed from that.
    async fn load_blocks<'a>(
        &self,
        context: &Context<'a>,
        model: &Model,
        delta: &DeltaRun,
        object: &DeltaObject,
        blocks: &[BlockInfo],
    ) -> Result<Arc<Vec<Entries>>> {
        let (None, Some(span)) = (&object.content, get_span(blocks)) else {
            return object
                .read_blocks(&self.loader, context, model, delta, blocks)
                .await
                .map(Arc::new);
        };
        let (loader, key) = (&self.loader, &self.create_key(&delta.object.path));
        let (item, size_bytes) = (Item::Blocks(span.clone()), get_range_size(&span));
        let load = |context: Arc<Context<'a>>| async move {
            let reads = blocks.iter().map(|block| loader.read_from_disk(key, &block.range));
            let cached = future::join_all(reads.collect::<Vec<_>>()).await.into_iter();
            let decoded = cached.map(|bytes| Entries::decode_block(model, bytes?).ok());
            if let Some(entries) = decoded.collect() {
                return Ok((entries, size_bytes));
            }
            let (entries, bytes) =
                fetch_blocks(loader, &context, model, delta, blocks, span.clone()).await?;
            for BlockInfo { range, .. } in blocks {
                let block = bytes
                    .slice((range.start - span.start) as usize..(range.end - span.start) as usize);
                loader.write_to_disk(key, range, block).await;
            }
            Ok((entries, size_bytes))
        };
        loader.sections.get_or_load(context, (key.clone(), item), load).boxed().await
    }

    async fn load_deltas(
        &self,
        context: &Context<'_>,
        deltas: &[DeltaRun],
    ) -> Result<Vec<Arc<DeltaObject>>> {
        let loads: Vec<_> = deltas.iter().map(|delta| self.load_delta(context, delta)).collect();
        future::try_join_all(loads).await
    }

    async fn read_directory(
        &self,
        context: &Context<'_>,
        model: &Model,
        index: usize,
    ) -> Result<Shard> {
        let base = &self.generation.bases[index];
        context.count_reads(1);
        let decode = |bytes: Bytes| future::ready(SegmentDirectory::decode(&bytes));
        let range = get_directory_range(&base.object);
        let directory = self.loader.read(&base.object.path, range, decode).await?;
        let clusters = model.get_shard_clusters(index as ShardId);
        let segments = directory.get_segments();
        let find_start = |cluster| directory.find_cluster(cluster).start as u32;
        Ok(Shard {
            segment_starts: (clusters.start..=clusters.end).map(find_start).collect(),
            head_bytes: segments
                .iter()
                .map(|info| ScanSection::estimate_head_size_bytes(model, info))
                .sum(),
            scan_bytes: segments.iter().map(|info| get_range_size(&info.scan)).sum(),
            refine_bytes: segments.iter().map(|info| get_range_size(&info.refine)).sum(),
            key: self.create_key(&base.object.path),
            directory: Arc::new(directory),
            scans: None,
            refines: None,
            heads: None,
            overlays: Arc::new(Overlays::new(clusters, base.file_id_end)),
        })
    }

    async fn load_delta(
        &self,
        context: &Context<'_>,
        delta: &DeltaRun,
    ) -> Result<Arc<DeltaObject>> {
        let (loader, object) = (&self.loader, &delta.object);
        let model = self.load_model(context).await?;
        let directory_range = get_directory_range(object);
        let directory_start = directory_range.start;
        let is_small = object.size_bytes <= context.resources.options.get_max_cached_delta_bytes();
        let range = if is_small { 0..object.size_bytes } else { directory_range };
        let decode = |bytes: Bytes| async move {
            if !is_small {
                return Ok(DeltaObject {
                    directory: BlockDirectory::decode(&bytes)?,
                    content: None,
                });
            }
            let directory = BlockDirectory::decode(&bytes[directory_start as usize..])?;
            let blocks = directory.get_blocks(0..model.get_cluster_count() as ClusterId);
            decode_blocks(model, blocks, &bytes, 0)?;
            Ok(DeltaObject { directory, content: Some(bytes) })
        };
        let key = (self.create_key(&object.path), Item::Offset(directory_start));
        loader
            .deltas
            .get_or_load(context, key, |context| async move {
                context.count_reads(1);
                let size_bytes = get_range_size(&range);
                Ok((loader.read(&object.path, range, decode).await?, size_bytes))
            })
            .await
    }

    async fn append_delta(
        &self,
        context: &Context<'_>,
        mut overlays: Overlays,
        delta: &DeltaRun,
        object: &DeltaObject,
    ) -> Result<Overlays> {
        let model = self.load_model(context).await?;
        let blocks = object.directory.get_blocks(overlays.get_clusters());
        let get_size = |block: &BlockInfo| get_range_size(&block.range);
        for group in
            split_by_size(blocks, context.resources.options.get_read_size_bytes(), get_size)
        {
            let mut _reservation = None;
            if object.content.is_none() {
                let size_bytes = group.iter().map(get_size).sum::<u64>() as usize;
                _reservation = Some(self.loader.warm_up_budget.reserve(2 * size_bytes).await);
            }
            let entries = object.read_blocks(&self.loader, context, model, delta, group).await?;
            let model = model.clone();
            let append = move || {
                overlays.append_blocks(&model, &entries);
                overlays
            };
            overlays = context.compute(append).await;
        }
        overlays.file_ids.end = delta.file_ids.end;
        Ok(overlays)
    }
}

/// An overlay holds the entries, their scan codes and some spare capacity.
fn estimate_overlay_bytes(block_bytes: u64) -> usize {
    block_bytes as usize * 3 / 2
}

fn get_span(blocks: &[BlockInfo]) -> Option<Range<u64>> {
    Some(blocks.first()?.range.start..blocks.last()?.range.end)
}

/// Reads `span`, the byte range of `blocks`, from the store. Returns their entries and its bytes.
async fn fetch_blocks(
    loader: &Loader,
    context: &Context<'_>,
    model: &Model,
    delta: &DeltaRun,
    blocks: &[BlockInfo],
    span: Range<u64>,
) -> Result<(Vec<Entries>, Bytes)> {
    context.count_reads(1);
    let decode = |bytes: Bytes| {
        let entries = decode_blocks(model, blocks, &bytes, span.start);
        future::ready(entries.map(|entries| (entries, bytes)))
    };
    loader.read(&delta.object.path, span.clone(), decode).await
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
            return Err(vlake_core::Error::corrupt(message));
        }
        Entries::decode_block(model, bytes.slice(range))
    };
    blocks.iter().map(decode_block).collect()
}
