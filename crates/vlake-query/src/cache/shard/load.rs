//! Loads a shard's directory and its overlays.
//!
//! The planner makes the overlays of a shard *resident*, and from then on they follow every delta.
//! A search of any other shard builds *cached* overlays, which live in the section cache.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use vlake_catalog::DeltaRun;
use vlake_core::Result;
use vlake_index::{ClusterId, Model, OverlayAttributes, ScanSection, SegmentDirectory, ShardId};
use vlake_storage::DiskCache;

use super::attributes::measure_resident_columns;
use super::deltas::{Destination, select_continuation};
use super::entry_log::{EntryLog, LogSettings};
use super::{Overlays, SegmentFiles, Shard, estimate_directory_bytes};
use crate::admission::Context;
use crate::cache::loader::{get_directory_range, get_range_size};
use crate::cache::{IndexView, Item};

/// The entries of one cluster that a search loads at once. Each load takes several KB and may hold a
/// read, outside the budgets.
const CONCURRENT_ENTRY_COUNT: usize = 64;

impl IndexView {
    /// Whether `overlays` have the entries of the view's deltas.
    pub fn is_covered_by(&self, overlays: &Overlays) -> bool {
        overlays.file_ids.end >= self.covered_end
            && !overlays.contradicts(&self.snapshot, &self.generation.deltas)
    }

    /// Returns the shard with its directory. If its overlays do not cover the view, they are
    /// not resident, and [`Self::load_cluster_overlay`] replaces them.
    pub async fn load_shard(
        self: &Arc<Self>,
        context: &Context<'_>,
        index: usize,
    ) -> Result<Arc<Shard>> {
        let shard = match self.slots[index].get() {
            Some(shard) => shard,
            None => self.load_directory(context, index).await?,
        };
        self.extend_overlays(context, index, shard, self.generation.get_shard_deltas(index)).await
    }

    /// Appends those of `deltas` that continue the overlays of `shard`, if they are resident.
    pub(in crate::cache) async fn extend_overlays(
        self: &Arc<Self>,
        context: &Context<'_>,
        index: usize,
        shard: Arc<Shard>,
        deltas: &[DeltaRun],
    ) -> Result<Arc<Shard>> {
        let mut overlays = shard.overlays.clone();
        if overlays.contradicts(&self.snapshot, deltas) {
            overlays = Arc::new(overlays.create_empty());
        }
        let deltas = select_continuation(deltas, overlays.file_ids.end);
        if deltas.is_empty() || !shard.has_resident_overlays {
            return Ok(shard);
        }
        let item = Item::Extension(None, shard.overlays.file_ids.start, list_paths(&deltas));
        let (view, overlays) = (self.clone(), Overlays::clone(&overlays));
        let deltas: Vec<_> = deltas.into_iter().cloned().collect();
        let load = self.loader.loads.run(context, (shard.key.clone(), item), 0, move |context| {
            async move {
                let overlays = Arc::new(
                    view.append_deltas(
                        context,
                        overlays,
                        &deltas,
                        Destination::Slot { granted_bytes: 0 },
                    )
                    .await?,
                );
                view.slots[index].update(|shard| {
                    if shard.has_resident_overlays
                        && (shard.overlays.file_ids.end < overlays.file_ids.end
                            || shard.overlays.contradicts(&view.snapshot, &deltas))
                    {
                        shard.overlays = overlays.clone();
                    }
                });
                Ok(overlays)
            }
            .boxed()
        });
        Ok(Arc::new(Shard { overlays: load.await?, ..Shard::clone(&shard) }))
    }

    /// Builds the overlays of a shard from `deltas`, and makes them resident. The entries stay
    /// in memory if the planner has granted `size_bytes` for both.
    pub(in crate::cache) async fn load_resident_overlays(
        &self,
        context: &Context<'_>,
        index: usize,
        deltas: &[DeltaRun],
        size_bytes: Option<u64>,
    ) -> Result<()> {
        let model = self.load_model(context).await?;
        let (clusters, disk) =
            (model.get_shard_clusters(index as ShardId), self.loader.disk.clone());
        let mut overlays = self.create_overlays(context, &model, index, clusters, disk);
        if size_bytes.is_none() {
            overlays.entries.release_pages();
        }
        let destination = Destination::Slot { granted_bytes: size_bytes.unwrap_or(0) };
        let overlays = Arc::new(self.append_deltas(context, overlays, deltas, destination).await?);
        self.slots[index]
            .update(|shard| (shard.overlays, shard.has_resident_overlays) = (overlays, true));
        Ok(())
    }

    /// What a cluster's overlay takes, if it is four times as large as the mean.
    pub fn estimate_overlay_size_bytes(&self, model: &Model) -> usize {
        4 * self.delta_bytes as usize / model.get_cluster_count()
    }

    /// Returns overlays that include `cluster`, reach `covered_end` and have their entries in memory.
    /// The caller reserves [`Self::estimate_overlay_size_bytes`].
    pub async fn load_cluster_overlay(
        self: &Arc<Self>,
        context: &Context<'_>,
        cluster: ClusterId,
    ) -> Result<Arc<Overlays>> {
        let model = self.load_model(context).await?;
        let clusters = match self.are_deltas_cacheable() {
            true => model.get_shard_clusters(model.get_shard(cluster)),
            false => cluster..cluster + 1,
        };
        self.load_cached_overlays(context, clusters).await
    }

    /// A cluster and its shard both take one read of each delta. Whole shards share it, but must not
    /// evict each other.
    fn are_deltas_cacheable(&self) -> bool {
        2 * self.delta_bytes <= self.loader.sections.get_capacity_bytes()
    }

    /// `clusters` are one cluster or a whole shard. The overlays of a large shard lack their entries.
    /// Unlike resident overlays, they have a column of ids for filters.
    pub async fn load_cached_overlays(
        self: &Arc<Self>,
        context: &Context<'_>,
        clusters: Range<ClusterId>,
    ) -> Result<Arc<Overlays>> {
        let (model, sections) = (self.load_model(context).await?, &self.loader.sections);
        let index = model.get_shard(clusters.start) as usize;
        let base = &self.generation.bases[index];
        let base_key = self.create_key(&base.object.path);
        let cache_key = (base_key.clone(), Item::Overlays(clusters.clone(), base.file_id_end));
        let cached = sections.get::<Overlays>(&cache_key);
        let cached = cached.filter(|it| !it.contradicts(&self.snapshot, &self.generation.deltas));
        let mut overlays = match cached {
            Some(overlays) if overlays.file_ids.end >= self.covered_end => return Ok(overlays),
            Some(overlays) => Overlays::clone(&overlays),
            None => {
                let mut overlays =
                    self.create_overlays(context, &model, index, clusters.clone(), None);
                overlays.attributes = OverlayAttributes::new(true);
                overlays
            }
        };
        if clusters.len() > 1 && !self.are_deltas_cacheable() {
            overlays.entries.release_pages();
        }
        let deltas = select_continuation(&self.generation.deltas, overlays.file_ids.end);
        let item = Item::Extension(Some(clusters), base.file_id_end, list_paths(&deltas));
        let (view, key) = (self.clone(), (base_key, item));
        let buffer_bytes = self.estimate_overlay_size_bytes(&model) as u64;
        let load = self.loader.loads.run(context, key, buffer_bytes, move |context| {
            async move {
                let deltas = view.generation.get_shard_deltas(index);
                let overlays = view
                    .append_deltas(context, overlays, deltas, Destination::SectionCache)
                    .await?;
                let (size_bytes, overlays) = (overlays.get_size_bytes(), Arc::new(overlays));
                view.loader.sections.insert(cache_key, overlays.clone(), size_bytes);
                Ok(overlays)
            }
            .boxed()
        });
        load.await
    }

    /// Returns a copy of `overlays` that has the entries of these `rows` of `cluster` in memory. Each
    /// takes one read of the store, however many deltas there are.
    pub async fn restore_entries(
        self: &Arc<Self>,
        context: &Context<'_>,
        overlays: &Overlays,
        cluster: ClusterId,
        mut rows: Vec<usize>,
    ) -> Result<Arc<Overlays>> {
        let overlay = overlays.get(cluster).expect("the cluster has these rows");
        let load_entry = |row: usize| {
            let (deltas, file_id) = (&self.generation.deltas, overlay.get_file_id(row));
            let delta = &deltas[deltas.partition_point(|delta| delta.file_ids.end <= file_id)];
            self.load_entry(context, delta, cluster, row - overlay.count_rows(delta.file_ids.start))
        };
        // Adjacent entries share a read if they are loaded at the same time.
        rows.sort_unstable();
        let loads = stream::iter(rows.clone()).map(load_entry).buffered(CONCURRENT_ENTRY_COUNT);
        let entries: Vec<_> = loads.boxed().try_collect().await?;
        let mut overlays = overlays.clone();
        for (row, entry) in rows.into_iter().zip(entries) {
            overlays.entries.restore_entry(overlay.get_entry_number(row), entry);
        }
        Ok(Arc::new(overlays))
    }

    fn create_overlays(
        &self,
        context: &Context<'_>,
        model: &Model,
        index: usize,
        clusters: Range<ClusterId>,
        disk: Option<DiskCache>,
    ) -> Overlays {
        let base = &self.generation.bases[index];
        let settings = LogSettings {
            base: self.create_key(&base.object.path),
            disk,
            dimension: model.get_code_dimension(),
            max_page_bytes: context.resources.options.get_max_entry_page_bytes(),
        };
        Overlays::new(clusters, base.file_id_end, EntryLog::new(settings))
    }

    async fn load_directory(
        self: &Arc<Self>,
        context: &Context<'_>,
        index: usize,
    ) -> Result<Arc<Shard>> {
        let (view, base) = (self.clone(), &self.generation.bases[index]);
        let key = (self.create_key(&base.object.path), Item::Directory(base.file_id_end));
        let load = self.loader.loads.run(context, key, 0, move |context| {
            async move {
                let shard = Arc::new(view.read_directory(context, index).await?);
                view.loader.borrow_memory(shard.directory_bytes);
                view.loader.record_progress(context.priority);
                Ok(view.slots[index].get_or_insert(shard))
            }
            .boxed()
        });
        load.await
    }

    async fn read_directory(&self, context: &Context<'_>, index: usize) -> Result<Shard> {
        let (model, object) =
            (self.load_model(context).await?, &self.generation.bases[index].object);
        context.count_reads(1);
        let decode = |bytes: Bytes| future::ready(SegmentDirectory::decode(&bytes));
        let directory =
            self.loader.read(context, &object.path, get_directory_range(object), decode).await?;
        let clusters = model.get_shard_clusters(index as ShardId);
        let segments = directory.get_segments();
        let find_start = |cluster| directory.find_cluster(cluster).start as u32;
        let (key, read_size_bytes) =
            (self.create_key(&object.path), context.resources.options.get_read_size_bytes());
        Ok(Shard {
            segment_starts: (clusters.start..=clusters.end).map(find_start).collect(),
            directory_bytes: estimate_directory_bytes(object),
            head_bytes: segments
                .iter()
                .map(|info| ScanSection::estimate_head_size_bytes(&model, info))
                .sum(),
            scan_bytes: segments.iter().map(ScanSection::estimate_size_bytes).sum(),
            refine_bytes: segments.iter().map(|info| get_range_size(&info.refine)).sum(),
            attribute_bytes: measure_resident_columns(&directory),
            files: Arc::new(SegmentFiles::new(&key, segments, read_size_bytes)),
            key,
            directory: Arc::new(directory),
            scans: None,
            refines: None,
            refine_sources: None,
            heads: None,
            groups: None,
            overlays: Arc::new(self.create_overlays(context, &model, index, clusters, None)),
            has_resident_overlays: false,
        })
    }
}

fn list_paths(deltas: &[&DeltaRun]) -> Vec<Arc<str>> {
    deltas.iter().map(|delta| delta.object.path.clone()).collect()
}
