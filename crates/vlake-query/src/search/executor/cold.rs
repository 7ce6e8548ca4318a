//! Executes a round on sections that are not resident, within the read budget however many clusters
//! the round has.
//!
//! A first pass over the segments selects the cells, and a second one scans them. Both work in batches.
//! The section cache keeps the scan sections between the passes.

use std::sync::Arc;

use futures::stream::FuturesOrdered;
use futures::{TryStreamExt, future};
use vlake_core::{Error, ErrorKind, ReadMode, Result, RowIdRef};
use vlake_index::{
    MissingSections, Part, Refine, RefineSection, Round, RoundResult, Rows, ScanSection,
    SectionKind, SegmentInfo, Selection, ShardId,
};

use super::Executor;
use crate::admission::Context;
use crate::cache::{
    DiskAccess, DiskSegment, FilePart, Item, Overlays, RemoteRanges, RemoteSegment, Shard,
    get_range_size, split_by_size,
};

/// Each entry of an overlay costs a read, so this many with the highest bounds go first. They raise the
/// threshold, which then excludes most of the others.
const FIRST_ENTRY_COUNT: usize = 16;

/// A segment of a probed cluster, with the sections that are not resident in its shard.
#[derive(Clone)]
struct ProbedSegment {
    probe_index: usize,
    shard: Arc<Shard>,
    segment_index: usize,
    scan: Option<Arc<ScanSection>>,
    refine: Option<Arc<RefineSection>>,
    is_refine_on_disk: bool,
    /// Whether the rows come from the shard's `refine_sources`.
    is_refine_remote: bool,
}

impl ProbedSegment {
    fn get_info(&self) -> &SegmentInfo {
        &self.shard.directory.get_segments()[self.segment_index]
    }

    fn locate_section(&self, kind: SectionKind) -> Option<FilePart> {
        Some(self.shard.locate_section(self.segment_index, kind))
    }

    /// The whole section, or its head if `allows_head` is set.
    fn get_scan(&self, allows_head: bool) -> Option<&ScanSection> {
        let heads = self.shard.heads.as_ref().filter(|_| allows_head);
        let resident = self.shard.scans.as_ref().or(heads);
        resident.map(|scans| &scans[self.segment_index]).or(self.scan.as_deref())
    }

    fn get_refine(&self) -> Option<&RefineSection> {
        let resident = self.shard.refines.as_ref().map(|refines| &refines[self.segment_index]);
        resident.or(self.refine.as_deref())
    }

    /// The most that a pass keeps in memory beyond what is resident. Cached sections count too,
    /// because the cache may evict and replace them while the pass holds them.
    fn get_load_size_bytes(&self, pass: Pass) -> u64 {
        let SegmentInfo { scan, refine, .. } = self.get_info();
        let needs_refine = pass == Pass::Scan
            && self.shard.refines.is_none()
            && !self.is_refine_on_disk
            && !self.is_refine_remote;
        u64::from(self.get_scan(pass == Pass::Open).is_none()) * get_range_size(scan)
            + u64::from(needs_refine) * get_range_size(refine)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Pass {
    Open,
    Scan,
}

/// Parts that are loaded and processed together. It owns them, so that it can move to the compute pool.
struct Batch {
    executor: Executor,
    round: Arc<Round>,
    segments: Vec<ProbedSegment>,
    /// With the index of their probe.
    overlays: Vec<(usize, Arc<Overlays>)>,
    remote_ranges: RemoteRanges,
}

impl Batch {
    /// Returns the reservation of all that the pass may load.
    async fn load_scans(
        &mut self,
        context: &Context<'_>,
        pass: Pass,
    ) -> Result<impl Sized + use<>> {
        let size_bytes: u64 = self.segments.iter().map(|it| it.get_load_size_bytes(pass)).sum();
        let reservation = match size_bytes {
            0 => None,
            _ => Some(context.reserve_read_buffers(size_bytes as usize).await?),
        };
        let Executor { index, model, .. } = &self.executor;
        let mut loads = Vec::new();
        for segment in &mut self.segments {
            if segment.get_scan(pass == Pass::Open).is_none() {
                loads.push(async move {
                    let (key, info) = (&segment.shard.key, segment.get_info());
                    let part = segment.locate_section(SectionKind::Scan);
                    segment.scan =
                        Some(index.loader.load_section(context, model, key, info, part).await?);
                    Result::<_>::Ok(())
                });
            }
        }
        future::try_join_all(loads).await?;
        Ok(reservation)
    }

    /// Runs `job` in the calling task if it is short and reads no file.
    async fn run_job<T: Send + 'static>(
        self,
        context: &Context<'_>,
        job: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> (T, Self) {
        let is_inline = self.executor.is_inline(context, &self.round)
            && !self.segments.iter().any(|segment| segment.is_refine_on_disk)
            && !self.overlays.iter().any(|(_, overlays)| overlays.entries.is_on_disk());
        let job = move || (job(&self), self);
        if !is_inline {
            return context.compute(job).await;
        }
        let _turn = context.wait_for_turn(context.resources.options.get_slice_time()).await;
        job()
    }

    async fn load_and_open(mut self, context: &Context<'_>) -> Result<Selection> {
        let _reservation = self.load_scans(context, Pass::Open).await?;
        Ok(self.run_job(context, Self::open_segments).await.0)
    }

    fn open_segments(&self) -> Selection {
        let parts = self.segments.iter().map(|segment| {
            let scan = segment.get_scan(true).expect("the scan sections of a batch are loaded");
            let rows = Rows::Segment { scan, refine: Refine::Absent };
            Part { probe_index: segment.probe_index, rows }
        });
        let (mut query, mut selection) =
            (self.executor.create_query(&self.round), Selection::default());
        query.open(&self.round, &parts.collect::<Vec<_>>(), &mut selection);
        selection
    }

    async fn load_and_scan(
        mut self,
        context: &Context<'_>,
        selection: &Arc<Selection>,
    ) -> Result<RoundResult> {
        let _reservation = self.load_scans(context, Pass::Scan).await?;
        let Executor { index, model, .. } = &self.executor.clone();
        for segment in &mut self.segments {
            if segment.get_refine().is_none() && !segment.is_refine_on_disk {
                let item = Item::Offset(segment.get_info().refine.start);
                segment.refine = index.loader.sections.get(&(segment.shard.key.clone(), item));
            }
        }
        let mut max_entry_count = FIRST_ENTRY_COUNT;
        loop {
            let selection = selection.clone();
            let result;
            (result, self) = self.run_job(context, move |batch| batch.scan_parts(&selection)).await;
            let MissingSections { part_indexes, mut overlay_rows } = match result {
                Ok(result) => return Ok(result),
                Err(missing) => missing,
            };
            let get_segment = |part_index: usize| {
                let ProbedSegment { shard, segment_index, .. } = &self.segments[part_index];
                (&**shard, *segment_index)
            };
            if self.remote_ranges.fetch_missing(context, &part_indexes, get_segment).await? {
                continue;
            }
            overlay_rows.truncate(max_entry_count);
            max_entry_count *= 4;
            let mut entry_loads = Vec::new();
            for (part_index, (probe_index, overlays)) in
                (self.segments.len()..).zip(&mut self.overlays)
            {
                let rows = overlay_rows.iter().filter(|(other, _)| *other == part_index);
                let rows: Vec<_> = rows.map(|(_, row)| *row).collect();
                let cluster = self.round.probes[*probe_index].cluster;
                entry_loads.extend((!rows.is_empty()).then_some(async move {
                    *overlays = index.restore_entries(context, overlays, cluster, rows).await?;
                    Result::<_>::Ok(())
                }));
            }
            let mut loads = Vec::new();
            for (part_index, segment) in self.segments.iter_mut().enumerate() {
                if part_indexes.contains(&part_index) && segment.get_refine().is_none() {
                    loads.push(async move {
                        let (key, info) = (&segment.shard.key, segment.get_info());
                        let part = segment.locate_section(SectionKind::Refine);
                        let refine =
                            index.loader.load_section(context, model, key, info, part).await?;
                        segment.refine = Some(refine);
                        Result::<_>::Ok(())
                    });
                }
            }
            if loads.is_empty() && entry_loads.is_empty() {
                return Err(Error::internal("scan reports refine sections that are loaded"));
            }
            future::try_join(future::try_join_all(loads), future::try_join_all(entry_loads))
                .await?;
        }
    }

    /// The parts are `segments` and then `overlays`, in that order.
    fn scan_parts(&self, selection: &Selection) -> Result<RoundResult, MissingSections> {
        let Self { executor, round, .. } = self;
        let disk = executor.index.loader.disk.as_ref();
        let access = disk.map(|disk| DiskAccess::new(disk, ReadMode::Blocking));
        let disk_readers: Vec<_> = (self.segments.iter())
            .map(|ProbedSegment { shard, segment_index, is_refine_on_disk, .. }| {
                let access = access.as_ref().filter(|_| *is_refine_on_disk)?;
                Some(DiskSegment { access, shard, segment_index: *segment_index })
            })
            .collect();
        let create_remote_reader =
            |part_index| RemoteSegment { ranges: &self.remote_ranges, part_index };
        let remote_readers: Vec<_> = (0..self.segments.len()).map(create_remote_reader).collect();
        let readers = disk_readers.iter().zip(&remote_readers);
        let segments =
            self.segments.iter().zip(readers).map(|(segment, (disk_reader, remote_reader))| {
                let refine = match (segment.get_refine(), disk_reader) {
                    (Some(refine), _) => Refine::Resident(refine),
                    (None, Some(reader)) => Refine::Cached(reader),
                    (None, None) if segment.is_refine_remote => Refine::Cached(remote_reader),
                    (None, None) => Refine::Absent,
                };
                let scan =
                    segment.get_scan(false).expect("the scan sections of a batch are loaded");
                Part { probe_index: segment.probe_index, rows: Rows::Segment { scan, refine } }
            });
        let overlays = self.overlays.iter().filter_map(|(probe_index, overlays)| {
            let cluster = round.probes[*probe_index].cluster;
            executor.create_overlay_part(overlays, cluster, *probe_index, true)
        });
        let parts: Vec<_> = segments.chain(overlays).collect();
        let is_hidden = |id: RowIdRef<'_>, file_id, row| executor.is_hidden(id, file_id, row);
        executor.create_query(round).scan(round, selection, &parts, &is_hidden)
    }
}

impl Executor {
    pub(super) async fn execute_cold(
        &self,
        context: &Context<'_>,
        round: Round,
    ) -> Result<RoundResult> {
        let round = Arc::new(round);
        let has_sources = |shard: ShardId| {
            self.index.slots[shard as usize].get().is_some_and(|it| it.refine_sources.is_some())
        };
        if round.list_shards(&self.model).any(has_sources) {
            match self.repeat_after_hang(context, round.clone(), true).await {
                Err(error) if error.kind() == ErrorKind::Unavailable => {}
                result => return result,
            }
        }
        self.repeat_after_hang(context, round, false).await
    }

    /// A hung read of the disk cache keeps its batch, so the round starts again, without the disk.
    async fn repeat_after_hang(
        &self,
        context: &Context<'_>,
        round: Arc<Round>,
        uses_peers: bool,
    ) -> Result<RoundResult> {
        loop {
            let batches = std::pin::pin!(self.execute_batches(context, round.clone(), uses_peers));
            if let Some(result) = self.index.loader.run_disk_reads(batches).await {
                return result;
            }
        }
    }

    /// Unless it `uses_peers`, it reads the refine sections that the node lacks from the store.
    async fn execute_batches(
        &self,
        context: &Context<'_>,
        round: Arc<Round>,
        uses_peers: bool,
    ) -> Result<RoundResult> {
        let Self { index, model, .. } = self;
        let loads = round.list_shards(model).map(|shard| index.load_shard(context, shard as usize));
        let shards = future::try_join_all(loads.collect::<Vec<_>>()).await?;
        let shard_ids: Vec<_> = round.list_shards(model).collect();

        let (mut segments, mut overlays, mut incomplete_overlays) = (vec![], vec![], vec![]);
        for (probe_index, probe) in round.probes.iter().enumerate() {
            let shard_id = model.get_shard(probe.cluster);
            let shard = &shards[shard_ids.partition_point(|&other| other < shard_id)];
            segments.extend(shard.find_segments(probe.cluster).map(|segment_index| {
                let is_refine_on_disk = shard.refines.is_none()
                    && shard.has_refine_on_disk(&index.loader, segment_index);
                let is_refine_remote =
                    uses_peers && !is_refine_on_disk && shard.refine_sources.is_some();
                let (shard, scan, refine) = (shard.clone(), None, None);
                ProbedSegment {
                    probe_index,
                    shard,
                    segment_index,
                    scan,
                    refine,
                    is_refine_on_disk,
                    is_refine_remote,
                }
            }));
            match (probe.is_new, index.is_covered_by(&shard.overlays)) {
                (true, true) if shard.overlays.get(probe.cluster).is_none() => {}
                (true, true) => overlays.push((probe_index, shard.overlays.clone())),
                (true, false) => incomplete_overlays.push(probe_index),
                (false, _) => {}
            }
        }

        let create_batch = |segments: &[ProbedSegment], overlays| Batch {
            executor: self.clone(),
            round: round.clone(),
            segments: segments.to_vec(),
            overlays,
            remote_ranges: RemoteRanges::default(),
        };
        let max_batch_bytes = context.resources.read_budget.get_capacity_bytes() as u64 / 4;
        let split_segments = |segments: &[ProbedSegment], pass| -> Vec<Batch> {
            let groups =
                split_by_size(segments, max_batch_bytes, |it| it.get_load_size_bytes(pass));
            groups.into_iter().map(|group| create_batch(group, Vec::new())).collect()
        };
        let opens = split_segments(&segments, Pass::Open).into_iter();
        let opens: Vec<_> = opens.map(|batch| batch.load_and_open(context)).collect();
        let mut selection = Selection::default();
        future::try_join_all(opens).await?.into_iter().for_each(|part| selection.merge(part));
        let mut merged = selection.finish(model, &round);

        segments.retain(|it| selection.has_cells(it.probe_index, it.get_info().ordinal));
        let (selection, mut batches) =
            (&Arc::new(selection), split_segments(&segments, Pass::Scan));
        match batches.first_mut() {
            Some(batch) => batch.overlays = overlays,
            None => batches.push(create_batch(&[], overlays)),
        }
        let scans = batches.into_iter().map(|batch| batch.load_and_scan(context, selection));
        let scans = merge_scans(&round, scans.collect());

        let mut overlay_scans = FuturesOrdered::new();
        for probe_index in incomplete_overlays {
            let cluster = round.probes[probe_index].cluster;
            overlay_scans.push_back(async move {
                let size_bytes = index.estimate_overlay_size_bytes(model);
                let _reservation = context.reserve_read_buffers(size_bytes).await?;
                let overlay = index.load_cluster_overlay(context, cluster).await?;
                let batch = create_batch(&[], vec![(probe_index, overlay)]);
                batch.load_and_scan(context, selection).await
            });
        }
        let results = future::try_join(scans, merge_scans(&round, overlay_scans)).await?;
        merged.merge(results.0);
        merged.merge(results.1);
        Ok(merged)
    }
}

/// Prunes after each scan, so that the memory of the candidates does not grow with the number of batches.
async fn merge_scans(
    round: &Round,
    mut scans: FuturesOrdered<impl Future<Output = Result<RoundResult>>>,
) -> Result<RoundResult> {
    let mut merged = RoundResult::default();
    while let Some(result) = scans.try_next().await? {
        merged.merge(result);
        merged.prune_candidates(round);
    }
    Ok(merged)
}
