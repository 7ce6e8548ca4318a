//! The warm path: executes a round whose overlays and scan sections, or at least their heads, are all
//! in memory.
//!
//! With resident refine sections it takes no lock, reference count or allocation for a cluster.

use std::sync::Arc;

use vlake_core::ReadMode;
use vlake_index::{ClusterId, Part, Query, Refine, Round, RoundResult, Rows};

use super::Executor;
use crate::cache::{DiskAccess, DiskSegment, Overlays, ResolvedShards, Shard};

impl Executor {
    /// Whether [`Self::execute_resident`] can be expected to succeed with the disk cache.
    pub(super) fn is_resident(&self, round: &Round) -> bool {
        let (resolved, has_disk) = (self.index.resolved.load(), self.index.loader.disk.is_some());
        round.probes.iter().all(|probe| {
            let shard = self.resolve_shard(&resolved, probe.cluster);
            shard.is_some_and(|shard| {
                has_disk && shard.refine_sources.is_none() || shard.refines.is_some()
            })
        })
    }

    /// Whether this node would refine rows of `round` from its disk cache. It expects the same of other owners.
    pub(super) fn refines_from_disk(&self, round: &Round) -> bool {
        let resolved = self.index.resolved.load();
        self.index.loader.disk.is_some()
            && round.probes.iter().any(|probe| {
                self.resolve_shard(&resolved, probe.cluster).is_none_or(|it| it.refines.is_none())
            })
    }

    /// Returns `None` if something that the round needs is not in memory, and cannot be read from the
    /// disk cache in `disk_mode`.
    pub(super) fn execute_resident(
        &self,
        query: &mut Query<'_>,
        round: &Round,
        disk_mode: Option<ReadMode>,
    ) -> Option<RoundResult> {
        let disk = self.index.loader.disk.as_ref().zip(disk_mode);
        let access = disk.map(|(disk, mode)| DiskAccess::new(disk, mode));
        let resolved = self.index.resolved.load();
        let mut disk_segments =
            Vec::with_capacity(access.as_ref().map_or(0, |_| round.probes.len()));
        let mut parts = Vec::with_capacity(2 * round.probes.len());
        // No branch of this loop depends on what it loads, so its cache misses overlap.
        let mut clusters = Vec::with_capacity(round.probes.len());
        for probe in &round.probes {
            let shard = self.resolve_shard(&resolved, probe.cluster)?;
            clusters.push((
                shard,
                shard.find_segments(probe.cluster),
                shard.overlays.get(probe.cluster),
            ));
        }
        for (probe_index, (shard, segment_indexes, overlay)) in clusters.into_iter().enumerate() {
            let (probe, scans) =
                (&round.probes[probe_index], shard.scans.as_ref().or(shard.heads.as_ref())?);
            for index in segment_indexes {
                let scan = &scans[index];
                match &shard.refines {
                    Some(refines) => {
                        let refine = Refine::Resident(&refines[index]);
                        parts.push(Part { probe_index, rows: Rows::Segment { scan, refine } });
                    }
                    None => {
                        let reader =
                            DiskSegment { access: access.as_ref()?, shard, segment_index: index };
                        disk_segments.push((probe_index, scan, reader));
                    }
                }
            }
            if probe.is_new && overlay.is_some() {
                let (overlays, may_block) =
                    (&shard.overlays, disk_mode == Some(ReadMode::Blocking));
                parts.extend(self.create_overlay_part(
                    overlays,
                    probe.cluster,
                    probe_index,
                    may_block,
                ));
            }
        }
        parts.extend(disk_segments.iter().map(|(probe_index, scan, reader)| Part {
            probe_index: *probe_index,
            rows: Rows::Segment { scan, refine: Refine::Cached(reader) },
        }));
        let result =
            query.execute(round, &parts, &|id, file_id, row| self.is_hidden(id, file_id, row));
        if let Some(access) = access.as_ref().filter(|_| !disk_segments.is_empty()) {
            self.index.loader.disk_misses.record_scan(access.has_missed() || result.is_err());
        }
        result.ok()
    }

    pub(super) fn resolve_shard<'a>(
        &self,
        resolved: &'a ResolvedShards,
        cluster: ClusterId,
    ) -> Option<&'a Arc<Shard>> {
        let index = self.model.get_shard(cluster) as usize;
        resolved[index].get().or_else(|| {
            let shard = self.index.slots[index].get()?;
            let is_usable = (shard.scans.is_some() || shard.heads.is_some())
                && self.index.is_covered_by(&shard.overlays);
            is_usable.then(|| resolved[index].get_or_init(|| shard))
        })
    }

    pub(super) fn create_overlay_part<'a>(
        &self,
        overlays: &'a Overlays,
        cluster: ClusterId,
        probe_index: usize,
        may_block: bool,
    ) -> Option<Part<'a>> {
        let (overlay, covered_end) = (overlays.get(cluster)?, self.index.covered_end);
        let rows = Rows::Overlay { overlay, covered_end, entries: &overlays.entries, may_block };
        Some(Part { probe_index, rows })
    }
}
