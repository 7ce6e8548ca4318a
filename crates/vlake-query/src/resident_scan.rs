//! The warm path: scans a round whose scan sections and overlays are all in memory.
//!
//! With resident refine sections it takes no lock, reference count or allocation for a cluster.

use std::cell::RefCell;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use vlake_core::{FileId, RowIdRef};
use vlake_index::{
    ClusterId, MissingSections, Model, Part, Query, Refine, Round, RoundResult, Rows,
};
use vlake_storage::{CacheReader, DiskCache};

use crate::index_view::{IndexView, ResolvedShards};
use crate::loader::format_disk_key;
use crate::shard::{Overlays, Shard};

/// Reads refine sections from the disk cache, and keeps those that it has touched open. It blocks,
/// so it belongs on the compute pool.
pub(crate) struct DiskReaders {
    disk: Option<DiskCache>,
    /// By the segment's cluster and its index in its shard.
    readers: RefCell<FxHashMap<(ClusterId, usize), Option<CacheReader>>>,
}

/// Each reader holds a file descriptor.
const MAX_READER_COUNT: usize = 128;

impl DiskReaders {
    pub fn new(disk: Option<DiskCache>) -> Self {
        Self { disk, readers: RefCell::default() }
    }

    /// Returns the function of a [`Refine::Cached`].
    pub fn create_reader<'a>(
        &'a self,
        shard: &'a Shard,
        segment_index: usize,
    ) -> impl Fn(u64, &mut [u8]) -> bool + 'a {
        move |offset, output| {
            let info = &shard.directory.get_segments()[segment_index];
            let open =
                || self.disk.as_ref()?.open_reader(&format_disk_key(&shard.key, &info.refine));
            let mut readers = self.readers.borrow_mut();
            if readers.len() >= MAX_READER_COUNT {
                readers.clear();
            }
            let reader = readers.entry((info.cluster, segment_index)).or_insert_with(open);
            reader.as_ref().is_some_and(|reader| reader.read_at(offset as usize, output))
        }
    }
}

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
        disk: Option<&DiskReaders>,
    ) -> Option<RoundResult> {
        let resolved = self.resolved.load();
        let mut disk_segments = Vec::new();
        let mut parts = Vec::with_capacity(2 * round.probes.len());
        for (probe_index, probe) in round.probes.iter().enumerate() {
            let shard = self.resolve_shard(&resolved, model, probe.cluster)?;
            let scans = shard.scans.as_ref()?;
            for index in shard.find_segments(probe.cluster) {
                let scan = &scans[index];
                match &shard.refines {
                    Some(refines) => {
                        let refine = Refine::Resident(&refines[index]);
                        parts.push(Part { probe_index, rows: Rows::Segment { scan, refine } });
                    }
                    None => {
                        disk_segments.push((probe_index, scan, disk?.create_reader(shard, index)))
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
            let is_usable =
                shard.scans.is_some() && shard.overlays.file_ids.end >= self.covered_end;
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
