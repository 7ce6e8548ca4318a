//! The warm path: scans a round whose overlays and scan sections, or at least their heads, are all
//! in memory.
//!
//! With resident refine sections it takes no lock, reference count or allocation for a cluster.

use std::sync::Arc;

use vlake_core::{FileId, ReadMode, RowIdRef};
use vlake_index::{
    ClusterId, MissingSections, Model, Part, Query, Refine, Round, RoundResult, Rows,
};
use vlake_storage::DiskCache;

use crate::cache::{DiskAccess, DiskSegment, IndexView, Overlays, ResolvedShards, Shard};

impl IndexView {
    /// An estimate of the vector components in the round's clusters.
    pub fn estimate_value_count(&self, model: &Model, round: &Round) -> u64 {
        let cluster_row_count = self.snapshot.get_row_count() / model.get_cluster_count() as u64;
        (round.probes.len() * self.snapshot.get_settings().dimension) as u64 * cluster_row_count
    }

    /// Whether [`Self::scan_resident`] can be expected to succeed.
    pub fn is_round_resident(&self, model: &Model, round: &Round, has_disk: bool) -> bool {
        let resolved = self.resolved.load();
        round.probes.iter().all(|probe| {
            let shard = self.resolve_shard(&resolved, model, probe.cluster);
            shard.is_some_and(|shard| has_disk || shard.refines.is_some())
        })
    }

    /// Returns `None` if something that the round needs is neither resident nor in `disk`.
    pub fn scan_resident(
        &self,
        model: &Model,
        query: &mut Query<'_>,
        round: &Round,
        disk: Option<&DiskCache>,
        mode: ReadMode,
    ) -> Option<RoundResult> {
        let access = disk.map(|disk| DiskAccess::new(disk, mode));
        let resolved = self.resolved.load();
        let mut disk_segments = Vec::new();
        let mut parts = Vec::with_capacity(2 * round.probes.len());
        for (probe_index, probe) in round.probes.iter().enumerate() {
            let shard = self.resolve_shard(&resolved, model, probe.cluster)?;
            let scans = shard.scans.as_ref().or(shard.heads.as_ref())?;
            for index in shard.find_segments(probe.cluster) {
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
            if probe.scans_overlay {
                parts.extend(self.create_overlay_part(&shard.overlays, probe.cluster, probe_index));
            }
        }
        parts.extend(disk_segments.iter().map(|(probe_index, scan, reader)| Part {
            probe_index: *probe_index,
            rows: Rows::Segment { scan, refine: Refine::Cached(reader) },
        }));
        self.scan_parts(query, round, &parts).ok()
    }

    fn resolve_shard<'a>(
        &self,
        resolved: &'a ResolvedShards,
        model: &Model,
        cluster: ClusterId,
    ) -> Option<&'a Arc<Shard>> {
        let index = model.get_shard(cluster) as usize;
        resolved[index].get().or_else(|| {
            let shard = self.slots[index].get()?;
            let is_usable = (shard.scans.is_some() || shard.heads.is_some())
                && shard.overlays.file_ids.end >= self.covered_end;
            is_usable.then(|| resolved[index].get_or_init(|| shard))
        })
    }

    pub fn create_overlay_part<'a>(
        &self,
        overlays: &'a Overlays,
        cluster: ClusterId,
        probe_index: usize,
    ) -> Option<Part<'a>> {
        let rows = Rows::Overlay { overlay: overlays.get(cluster)?, covered_end: self.covered_end };
        Some(Part { probe_index, rows })
    }

    pub fn scan_parts(
        &self,
        query: &mut Query<'_>,
        round: &Round,
        parts: &[Part<'_>],
    ) -> Result<RoundResult, MissingSections> {
        let is_hidden = |id: RowIdRef<'_>, file_id: FileId| self.snapshot.is_hidden(id, file_id);
        query.scan(round, parts, &is_hidden)
    }
}
