//! Scans the clusters of one search round on this node, and loads whatever is missing for that.

use std::ops::Range;
use std::sync::Arc;

use futures::future;
use tokio::sync::OnceCell;
use vlake_core::{Error, ReadMode, Result};
use vlake_index::{
    MissingSections, Model, Part, Probe, Query, Refine, RefineSection, Round, RoundResult, Rows,
    ScanSection, SegmentInfo,
};
use vlake_storage::DiskCache;

use crate::admission::Context;
use crate::cache::{
    DiskAccess, DiskSegment, IndexView, Item, Loader, MemoryCache, ObjectKey, Overlays, Shard,
    get_range_size, split_by_size,
};

/// A segment of a probed cluster, with the sections that are not resident in its shard.
struct ProbedSegment {
    probe_index: usize,
    shard: Arc<Shard>,
    segment_index: usize,
    scan: Option<Arc<ScanSection>>,
    refine: Option<Arc<RefineSection>>,
    is_refine_on_disk: bool,
}

impl ProbedSegment {
    fn new(loader: &Loader, shard: &Arc<Shard>, segment_index: usize, probe_index: usize) -> Self {
        let refine_range = &shard.directory.get_segments()[segment_index].refine;
        Self {
            probe_index,
            shard: shard.clone(),
            segment_index,
            scan: None,
            refine: None,
            is_refine_on_disk: shard.refines.is_none()
                && loader.is_on_disk(&shard.key, refine_range),
        }
    }

    fn get_info(&self) -> &SegmentInfo {
        &self.shard.directory.get_segments()[self.segment_index]
    }

    fn get_scan(&self) -> Option<&ScanSection> {
        let resident = self.shard.scans.as_ref().map(|scans| &scans[self.segment_index]);
        resident.or(self.scan.as_deref())
    }

    fn get_refine(&self) -> Option<&RefineSection> {
        let resident = self.shard.refines.as_ref().map(|refines| &refines[self.segment_index]);
        resident.or(self.refine.as_deref())
    }

    /// The most that a scan of the segment keeps in memory beyond what is resident. Cached sections
    /// count too, because the cache may evict and replace them while the scan holds them.
    fn get_load_size_bytes(&self) -> u64 {
        let SegmentInfo { scan, refine, .. } = self.get_info();
        let needs_refine = self.shard.refines.is_none() && !self.is_refine_on_disk;
        u64::from(self.shard.scans.is_none()) * get_range_size(scan)
            + u64::from(needs_refine) * get_range_size(refine)
    }

    fn create_cache_key(&self, range: &Range<u64>) -> (ObjectKey, Item) {
        (self.shard.key.clone(), Item::Offset(range.start))
    }

    fn is_scan_on_disk(&self, loader: &Loader) -> bool {
        loader.is_on_disk(&self.shard.key, &self.get_info().scan)
    }

    fn needs_store_for_scan(&self, loader: &Loader) -> bool {
        self.shard.scans.is_none()
            && !self.is_scan_on_disk(loader)
            && loader
                .sections
                .get::<ScanSection>(&self.create_cache_key(&self.get_info().scan))
                .is_none()
    }

    fn find_cached_sections(&mut self, cache: &MemoryCache) {
        let SegmentInfo { scan, refine, .. } = self.get_info().clone();
        if self.shard.scans.is_none() {
            self.scan = cache.get(&self.create_cache_key(&scan));
        }
        if self.shard.refines.is_none() && !self.is_refine_on_disk {
            self.refine = cache.get(&self.create_cache_key(&refine));
        }
    }
}

/// Parts that are scanned together. It owns them, so that it can move to the compute pool.
struct Batch {
    index: Arc<IndexView>,
    model: Arc<Model>,
    vector: Arc<[f32]>,
    round: Arc<Round>,
    segments: Vec<ProbedSegment>,
    /// With the index of their probe.
    overlays: Vec<(usize, Arc<Overlays>)>,
}

impl Batch {
    /// The parts' indexes in an error are indexes into `segments`.
    fn scan(&self, disk: Option<&DiskCache>) -> Result<RoundResult, MissingSections> {
        let access = disk.map(|disk| DiskAccess::new(disk, ReadMode::Blocking));
        let disk_readers: Vec<_> = self
            .segments
            .iter()
            .map(|it| {
                Some(DiskSegment {
                    access: access.as_ref()?,
                    shard: &it.shard,
                    segment_index: it.segment_index,
                })
            })
            .collect();
        let segments = self.segments.iter().zip(&disk_readers).map(|(segment, disk_reader)| {
            let refine = match (segment.get_refine(), disk_reader) {
                (Some(refine), _) => Refine::Resident(refine),
                (None, Some(reader)) if segment.is_refine_on_disk => Refine::Cached(reader),
                _ => Refine::Absent,
            };
            let scan = segment.get_scan().expect("the scan sections of a batch are loaded");
            Part { probe_index: segment.probe_index, rows: Rows::Segment { scan, refine } }
        });
        let overlays = self.overlays.iter().filter_map(|(probe_index, overlays)| {
            let cluster = self.round.probes[*probe_index].cluster;
            self.index.create_overlay_part(overlays, cluster, *probe_index)
        });
        let parts: Vec<_> = segments.chain(overlays).collect();
        self.index.scan_parts(&mut Query::new(&self.model, &self.vector), &self.round, &parts)
    }

    /// Whether the scan is short and reads no file.
    fn is_inline(&self, context: &Context<'_>) -> bool {
        let is_in_memory =
            |segment: &ProbedSegment| segment.get_scan().is_some() && !segment.is_refine_on_disk;
        context.is_inline(self.index.estimate_value_count(&self.model, &self.round))
            && self.segments.iter().all(is_in_memory)
    }

    /// Blocks. Returns whether all scan sections are loaded.
    fn read_disk_scans(&mut self, loader: &Loader) -> bool {
        self.segments.iter_mut().filter(|segment| segment.get_scan().is_none()).all(|segment| {
            segment.scan =
                loader.read_disk_section(&self.model, &segment.shard.key, segment.get_info());
            segment.scan.is_some()
        })
    }

    async fn load_and_scan(mut self, context: &Context<'_>) -> Result<RoundResult> {
        let (index, model) = (self.index.clone(), self.model.clone());
        let (loader, model) = (&*index.loader, &*model);
        let size_bytes: u64 = self.segments.iter().map(ProbedSegment::get_load_size_bytes).sum();
        let _reservation = match size_bytes {
            0 => None,
            _ => Some(context.reserve_read_buffers(size_bytes as usize).await?),
        };
        self.segments.iter_mut().for_each(|segment| segment.find_cached_sections(&loader.sections));
        // The scan's own job reads the disk cache, which saves a thread handoff for each section.
        let mut trusts_disk = true;
        loop {
            let mut scan_loads = Vec::new();
            for segment in self.segments.iter_mut().filter(|segment| {
                segment.get_scan().is_none() && !(trusts_disk && segment.is_scan_on_disk(loader))
            }) {
                scan_loads.push(async move {
                    let (key, info) = (&segment.shard.key, segment.get_info());
                    segment.scan = Some(loader.load_section(context, model, key, info).await?);
                    Result::<_>::Ok(())
                });
            }
            future::try_join_all(scan_loads).await?;
            let result;
            if self.is_inline(context) {
                result = Some(self.scan(None));
            } else {
                let loader = index.loader.clone();
                let scan = move || {
                    let disk = loader.disk.as_ref();
                    (self.read_disk_scans(&loader).then(|| self.scan(disk)), self)
                };
                (result, self) = context.compute(scan).await;
            }
            let missing_indexes = match result {
                Some(Ok(result)) => return Ok(result),
                Some(Err(missing)) => missing.part_indexes,
                None => {
                    trusts_disk = false;
                    continue;
                }
            };
            let mut refine_loads = Vec::new();
            for (index, segment) in self.segments.iter_mut().enumerate() {
                if missing_indexes.contains(&index) && segment.get_refine().is_none() {
                    refine_loads.push(async move {
                        let (key, info) = (&segment.shard.key, segment.get_info());
                        segment.refine =
                            Some(loader.load_section(context, model, key, info).await?);
                        Result::<_>::Ok(())
                    });
                }
            }
            if future::try_join_all(refine_loads).await?.is_empty() {
                return Err(Error::internal("scan reports refine sections that are loaded"));
            }
        }
    }
}

impl IndexView {
    /// Stays within the read budget however many clusters the round has.
    pub async fn load_and_scan(
        self: &Arc<Self>,
        context: &Context<'_>,
        vector: &[f32],
        round: Round,
    ) -> Result<RoundResult> {
        let model = self.load_model(context).await?;
        let get_shard_index = |probe: &Probe| model.get_shard(probe.cluster) as usize;
        let mut shard_indexes: Vec<usize> = round.probes.iter().map(get_shard_index).collect();
        shard_indexes.sort_unstable();
        shard_indexes.dedup();
        let loads = shard_indexes.iter().map(|&index| self.load_shard(context, index));
        let shards = future::try_join_all(loads.collect::<Vec<_>>()).await?;

        let (vector, round) = (Arc::<[f32]>::from(vector), Arc::new(round));
        let create_batch = |segments, overlays| Batch {
            index: self.clone(),
            model: model.clone(),
            vector: vector.clone(),
            round: round.clone(),
            segments,
            overlays,
        };
        let (mut segments, mut overlays, mut incomplete_overlays) = (vec![], vec![], vec![]);
        for (probe_index, probe) in round.probes.iter().enumerate() {
            let shard = &shards[shard_indexes.partition_point(|&i| i < get_shard_index(probe))];
            let segment_indexes = shard.find_segments(probe.cluster);
            segments.extend(
                segment_indexes.map(|i| ProbedSegment::new(&self.loader, shard, i, probe_index)),
            );
            if shard.overlays.file_ids.end >= self.covered_end {
                overlays.push((probe_index, shard.overlays.clone()));
            } else {
                incomplete_overlays.push((probe_index, shard));
            }
        }

        // In separate batches, the reads of refine sections overlap those of scan sections.
        let (absent_segments, present_segments): (Vec<_>, Vec<_>) =
            segments.into_iter().partition(|segment| segment.needs_store_for_scan(&self.loader));
        let max_batch_bytes = context.resources.read_budget.get_capacity_bytes() as u64 / 4;
        let mut batches = Vec::new();
        for mut segments in [present_segments, absent_segments] {
            let groups =
                split_by_size(&segments, max_batch_bytes, ProbedSegment::get_load_size_bytes);
            let group_sizes: Vec<usize> = groups.iter().map(|group| group.len()).collect();
            for size in group_sizes {
                let group = segments.drain(..size).collect();
                batches.push(create_batch(group, std::mem::take(&mut overlays)));
            }
        }
        if !overlays.is_empty() {
            batches.push(create_batch(vec![], overlays));
        }
        let scans = batches.into_iter().map(|batch| batch.load_and_scan(context));

        // All clusters of the round share one read of each delta's directory.
        let deltas = OnceCell::new();
        let mut overlay_scans = Vec::new();
        for (probe_index, shard) in incomplete_overlays {
            let (cluster, deltas) = (round.probes[probe_index].cluster, &deltas);
            overlay_scans.push(async move {
                let size_bytes = self.estimate_overlay_size_bytes(model);
                let _reservation = context.reserve_read_buffers(size_bytes).await?;
                let overlay = self.load_cluster_overlay(context, shard, cluster, deltas).await?;
                create_batch(vec![], vec![(probe_index, overlay)]).load_and_scan(context).await
            });
        }
        let scans = future::try_join_all(scans.collect::<Vec<_>>());
        let results = future::try_join(scans, future::try_join_all(overlay_scans)).await?;
        let mut merged = RoundResult::default();
        results.0.into_iter().chain(results.1).for_each(|result| merged.merge(result));
        Ok(merged)
    }
}
