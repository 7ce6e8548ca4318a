//! Scans the clusters of one search round on this node, whatever it has loaded of them.

use std::cell::OnceCell;
use std::sync::Arc;

use futures::future;
use vlake_core::{Error, FileId, Result, RowIdRef};
use vlake_index::{
    ClusterId, MissingSections, Model, Part, Probe, Query, Refine, RefineSection, Round,
    RoundResult, Rows, ScanSection, SegmentInfo,
};
use vlake_storage::DiskCache;

use crate::engine::Context;
use crate::index_view::IndexView;
use crate::loader::{Item, format_disk_key, get_range_size, split_by_size};
use crate::shard::{Overlays, Shard};

/// A segment of a probed cluster, with the sections that are not resident in its shard.
struct ProbedSegment {
    probe_index: usize,
    shard: Arc<Shard>,
    segment_index: usize,
    scan: Option<Arc<ScanSection>>,
    refine: Option<Arc<RefineSection>>,
    /// Set while the refine section is expected in the disk cache.
    disk_key: Option<String>,
}

impl ProbedSegment {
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

    /// The most that a scan of the segment may have to load.
    fn get_load_size_bytes(&self) -> u64 {
        let SegmentInfo { scan, refine, .. } = self.get_info();
        let needs_refine = self.get_refine().is_none() && self.disk_key.is_none();
        u64::from(self.get_scan().is_none()) * get_range_size(scan)
            + u64::from(needs_refine) * get_range_size(refine)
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
        let disk_readers: Vec<_> = self
            .segments
            .iter()
            .map(|segment| {
                let reader = OnceCell::new();
                move |offset: u64, output: &mut [u8]| {
                    let reader =
                        reader.get_or_init(|| disk?.open_reader(segment.disk_key.as_ref()?));
                    reader.as_ref().is_some_and(|reader| reader.read_at(offset as usize, output))
                }
            })
            .collect();
        let segments = self.segments.iter().zip(&disk_readers).map(|(segment, disk_reader)| {
            let refine = match segment.get_refine() {
                Some(refine) => Refine::Resident(refine),
                None if segment.disk_key.is_some() => Refine::Cached(disk_reader),
                None => Refine::Absent,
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

    async fn load_and_scan(mut self, context: &Context<'_>) -> Result<RoundResult> {
        let (engine, model) = (context.engine, self.model.clone());
        let (loader, model) = (&engine.loader, &*model);
        let size_bytes: u64 = self.segments.iter().map(ProbedSegment::get_load_size_bytes).sum();
        let _reservation = match size_bytes {
            0 => None,
            _ => Some(engine.read_budget.reserve(size_bytes as usize).await),
        };
        let mut scan_loads = Vec::new();
        for segment in self.segments.iter_mut().filter(|segment| segment.get_scan().is_none()) {
            scan_loads.push(async move {
                let load =
                    loader.load_section(context, model, &segment.shard.key, segment.get_info());
                segment.scan = Some(load.await?);
                Result::<_>::Ok(())
            });
        }
        future::try_join_all(scan_loads).await?;
        loop {
            let disk = loader.disk.clone();
            let result;
            (result, self) = context.compute(move || (self.scan(disk.as_ref()), self)).await;
            let missing_indexes = match result {
                Ok(result) => return Ok(result),
                Err(missing) => missing.part_indexes,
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
    /// The warm path. Returns `None`, having scanned nothing, unless all probed clusters are
    /// resident and the scan is short enough to run in the calling task.
    pub fn try_scan_inline(
        &self,
        context: &Context<'_>,
        model: &Model,
        query: &mut Query<'_>,
        round: &Round,
    ) -> Option<RoundResult> {
        let cluster_row_count = self.snapshot.get_row_count() / model.get_cluster_count() as u64;
        let row_count = round.probes.len() as u64 * cluster_row_count;
        if !context.is_inline(row_count * self.snapshot.get_settings().dimension as u64) {
            return None;
        }
        let resolved = self.resolved.load();
        let mut parts = Vec::with_capacity(2 * round.probes.len());
        for (probe_index, &Probe { cluster, .. }) in round.probes.iter().enumerate() {
            let shard_index = model.get_shard(cluster) as usize;
            let shard = match resolved[shard_index].get() {
                Some(shard) => shard,
                None => {
                    let shard = self.get_resident_shard(shard_index)?;
                    resolved[shard_index].get_or_init(|| shard)
                }
            };
            let (scans, refines) = (shard.scans.as_ref()?, shard.refines.as_ref()?);
            for index in shard.find_segments(cluster) {
                let (scan, refine) = (&scans[index], Refine::Resident(&refines[index]));
                parts.push(Part { probe_index, rows: Rows::Segment { scan, refine } });
            }
            parts.extend(self.create_overlay_part(&shard.overlays, cluster, probe_index));
        }
        self.scan_parts(query, round, &parts).ok()
    }

    /// Returns the shard if a scan of it needs nothing but memory.
    fn get_resident_shard(&self, index: usize) -> Option<Arc<Shard>> {
        let shard = self.slots[index].get()?;
        (shard.refines.is_some() && shard.overlays.file_ids.end >= self.covered_end)
            .then_some(shard)
    }

    /// The general path: loads what is missing, within the read budget, and scans on the pool.
    pub async fn load_and_scan(
        self: &Arc<Self>,
        context: &Context<'_>,
        vector: &[f32],
        round: Round,
    ) -> Result<RoundResult> {
        let (engine, model) = (context.engine, self.load_model(context).await?);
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
        let (mut segments, mut overlays, mut result) = (vec![], vec![], RoundResult::default());
        for (probe_index, probe) in round.probes.iter().enumerate() {
            let shard = &shards[shard_indexes.partition_point(|&i| i < get_shard_index(probe))];
            let segment_indexes = shard.find_segments(probe.cluster);
            segments
                .extend(segment_indexes.map(|i| locate_segment(context, shard, i, probe_index)));
            if shard.overlays.file_ids.end >= self.covered_end {
                overlays.push((probe_index, shard.overlays.clone()));
            } else {
                // One at a time, because these overlays are outside of the memory budget.
                let overlay = self.load_cluster_overlay(context, shard, probe.cluster).await?;
                let batch = create_batch(vec![], vec![(probe_index, overlay)]);
                result.merge(batch.load_and_scan(context).await?);
            }
        }

        let max_batch_bytes = engine.read_budget.get_capacity_bytes() as u64 / 4;
        let groups = split_by_size(&segments, max_batch_bytes, ProbedSegment::get_load_size_bytes);
        let group_sizes: Vec<usize> = groups.iter().map(|group| group.len()).collect();
        let mut scans = Vec::new();
        for size in group_sizes.into_iter().skip(1).rev() {
            let group = segments.split_off(segments.len() - size);
            scans.push(create_batch(group, vec![]).load_and_scan(context));
        }
        scans.push(create_batch(segments, overlays).load_and_scan(context));
        for partial_result in future::try_join_all(scans).await? {
            result.merge(partial_result);
        }
        Ok(result)
    }

    fn create_overlay_part<'a>(
        &self,
        overlays: &'a Overlays,
        cluster: ClusterId,
        probe_index: usize,
    ) -> Option<Part<'a>> {
        let rows = Rows::Overlay { overlay: overlays.get(cluster)?, covered_end: self.covered_end };
        Some(Part { probe_index, rows })
    }

    fn scan_parts(
        &self,
        query: &mut Query<'_>,
        round: &Round,
        parts: &[Part<'_>],
    ) -> Result<RoundResult, MissingSections> {
        let is_hidden = |id: RowIdRef<'_>, file_id: FileId| self.snapshot.is_hidden(id, file_id);
        query.scan(round, parts, &is_hidden)
    }
}

/// Looks the segment's sections up in the caches, without I/O.
fn locate_segment(
    context: &Context<'_>,
    shard: &Arc<Shard>,
    segment_index: usize,
    probe_index: usize,
) -> ProbedSegment {
    let loader = &context.engine.loader;
    let info = &shard.directory.get_segments()[segment_index];
    let create_key = |offset| (shard.key.clone(), Item::Offset(offset));
    let (mut scan, mut refine, mut disk_key) = (None, None, None);
    if shard.scans.is_none() {
        scan = loader.sections.get(&create_key(info.scan.start));
    }
    if shard.refines.is_none() {
        refine = loader.sections.get(&create_key(info.refine.start));
        if let (None, Some(disk)) = (&refine, &loader.disk) {
            disk_key = Some(format_disk_key(&shard.key, &info.refine)).filter(|k| disk.contains(k));
        }
    }
    ProbedSegment { probe_index, shard: shard.clone(), segment_index, scan, refine, disk_key }
}
