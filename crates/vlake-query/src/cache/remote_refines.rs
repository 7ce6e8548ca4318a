//! Lets a new node refine rows from the disk caches of a shard's earlier owners, until it has loaded the refine
//! sections itself. See journal/scale-out.md.
//!
//! A scan cannot wait for a call. It records the byte ranges that it lacks, best rows first, and runs again when
//! they have arrived.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use vlake_cluster::{Address, Cluster, Service};
use vlake_core::{Error, FileId, Priority, ReadMode, Result};
use vlake_index::{SectionKind, SegmentReader};

use super::{Cache, DiskAccess, DiskSegment, ObjectKey, Shard};
use crate::admission::Context;

/// Returns the bytes of all ranges, in their order.
const READ_REFINES: Service<Request, Bytes> = Service::new("query.read_refines.v1");
/// After this, the next source gets the request.
const CALL_TIMEOUT: Duration = Duration::from_millis(250);
/// The ranges of the first calls. They raise the threshold, which then excludes most of the others.
const FIRST_RANGE_COUNT: usize = 256;
/// Keeps a response below about 4 MiB.
const MAX_RANGE_COUNT: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Request {
    is_background: bool,
    shards: Vec<ShardRanges>,
}

#[derive(Serialize, Deserialize)]
struct ShardRanges {
    table_uuid: u128,
    path: Arc<str>,
    file_id_end: FileId,
    /// Each with the index of its segment. An empty list asks whether the node has all refine sections.
    ranges: Vec<(usize, Range<usize>)>,
}

impl ShardRanges {
    fn new(shard: &Shard) -> Self {
        let ObjectKey { table_uuid, path } = shard.key.clone();
        Self { table_uuid, path, file_id_end: shard.overlays.file_ids.start, ranges: Vec::new() }
    }
}

/// The nodes whose disk caches have the refine sections of a shard, best first.
pub(crate) struct RefineSources {
    cluster: Cluster,
    addresses: Vec<Address>,
}

impl RefineSources {
    /// Returns `None` if none of `owners` has them.
    pub(super) async fn find(cluster: &Cluster, shard: &Shard, owners: &[Address]) -> Option<Self> {
        let request = Request { is_background: true, shards: vec![ShardRanges::new(shard)] };
        let calls: Vec<_> = owners
            .iter()
            .map(|it| cluster.call(it, &READ_REFINES, &request, CALL_TIMEOUT))
            .collect();
        let replies = owners.iter().zip(future::join_all(calls).await);
        let mut addresses: Vec<_> =
            replies.filter(|(_, reply)| reply.is_ok()).map(|(it, _)| it.clone()).collect();
        let view = cluster.get_view();
        addresses
            .sort_by_key(|it| view.find_member(it).is_none_or(|it| it.zone != *cluster.get_zone()));
        (!addresses.is_empty()).then(|| Self { cluster: cluster.clone(), addresses })
    }

    fn select_source(&self, failed_sources: &[Address]) -> Option<&Address> {
        let view = self.cluster.get_view();
        let is_reachable =
            |address: &str| view.find_member(address).is_some_and(|it| it.is_reachable);
        self.addresses.iter().find(|it| !failed_sources.contains(it) && is_reachable(it))
    }
}

/// A range of a refine section, with the index of its part in the scan.
type PartRange = (usize, Range<usize>);

/// The ranges that the scans of one batch have received, and those that the last one lacked.
#[derive(Default)]
pub(crate) struct RemoteRanges {
    received: FxHashMap<PartRange, Bytes>,
    missing: Mutex<Vec<PartRange>>,
    failed_sources: Vec<Address>,
}

impl RemoteRanges {
    /// Fetches the first of the missing ranges of `part_indexes`. `get_segment` returns the shard and the segment of
    /// a part. Returns whether any was missing, and fails with `Unavailable` if a shard has no source left.
    pub async fn fetch_missing<'a>(
        &mut self,
        context: &Context<'_>,
        part_indexes: &[usize],
        get_segment: impl Fn(usize) -> (&'a Shard, usize),
    ) -> Result<bool> {
        let mut missing = std::mem::take(self.missing.get_mut());
        missing.retain(|(part_index, _)| part_indexes.binary_search(part_index).is_ok());
        missing.truncate((4 * self.received.len()).clamp(FIRST_RANGE_COUNT, MAX_RANGE_COUNT));
        // The parts of a shard are adjacent.
        missing.sort_unstable_by_key(|(part_index, range)| (*part_index, range.start));
        let mut requests: Vec<(&Cluster, &Address, Request, Vec<&PartRange>)> = Vec::new();
        let get_shard = |range: &PartRange| get_segment(range.0).0;
        for ranges in
            missing.chunk_by(|left, right| std::ptr::eq(get_shard(left), get_shard(right)))
        {
            let shard = get_shard(&ranges[0]);
            let sources =
                shard.refine_sources.as_ref().expect("only such shards are read remotely");
            let source = sources.select_source(&self.failed_sources).ok_or_else(|| {
                Error::unavailable(format!(
                    "no peer has the refine sections of {:?}",
                    shard.key.path
                ))
            })?;
            let index = requests.iter().position(|it| it.1 == source).unwrap_or_else(|| {
                let is_background = context.priority == Priority::Background;
                requests.push((
                    &sources.cluster,
                    source,
                    Request { is_background, shards: Vec::new() },
                    Vec::new(),
                ));
                requests.len() - 1
            });
            let segment_ranges =
                ranges.iter().map(|(part, range)| (get_segment(*part).1, range.clone()));
            requests[index]
                .2
                .shards
                .push(ShardRanges { ranges: segment_ranges.collect(), ..ShardRanges::new(shard) });
            requests[index].3.extend(ranges);
        }
        let mut calls = Vec::new();
        for (cluster, source, request, _) in &requests {
            calls.push(cluster.call(source, &READ_REFINES, request, CALL_TIMEOUT));
        }
        metrics::counter!("vlake_query_remote_refine_calls_total").increment(calls.len() as u64);
        for ((_, source, _, ranges), reply) in requests.iter().zip(future::join_all(calls).await) {
            match reply {
                Ok(mut bytes)
                    if bytes.len() == ranges.iter().map(|it| it.1.len()).sum::<usize>() =>
                {
                    self.received
                        .extend(ranges.iter().map(|&it| (it.clone(), bytes.split_to(it.1.len()))));
                }
                _ => self.failed_sources.push((*source).clone()),
            }
        }
        Ok(!missing.is_empty())
    }
}

pub(crate) struct RemoteSegment<'a> {
    pub ranges: &'a RemoteRanges,
    pub part_index: usize,
}

impl SegmentReader for RemoteSegment<'_> {
    fn read_ranges(
        &self,
        section: SectionKind,
        ranges: &[Range<usize>],
        mode: ReadMode,
        output: &mut Vec<u8>,
    ) -> bool {
        let original_size = output.len();
        let mut is_read = section == SectionKind::Refine;
        for range in ranges.iter().filter(|_| section == SectionKind::Refine) {
            let key = (self.part_index, range.clone());
            match self.ranges.received.get(&key) {
                Some(bytes) => output.extend_from_slice(bytes),
                None => {
                    is_read = false;
                    // A blocking read follows if the row can still be a result.
                    if mode == ReadMode::Blocking {
                        self.ranges.missing.lock().push(key);
                    }
                }
            }
        }
        if !is_read {
            output.truncate(original_size);
        }
        is_read
    }
}

pub(super) fn register_service(cache: &Arc<Cache>) {
    cache.peers.register_handler(&READ_REFINES, cache, |cache, request| async move {
        let output = read_refines(&cache, request).await;
        output.ok_or_else(|| Error::unavailable("the disk cache lacks a requested refine section"))
    });
}

async fn read_refines(cache: &Cache, request: Request) -> Option<Bytes> {
    let (disk, mut reads) = (cache.loader.disk.clone()?, Vec::new());
    for ShardRanges { table_uuid, path, file_id_end, ranges } in request.shards {
        let shard =
            cache.shards.get_or_default((ObjectKey { table_uuid, path }, file_id_end)).get()?;
        if ranges.is_empty() && !shard.files.has_all_refines(&disk) {
            return None;
        }
        for (segment_index, range) in ranges {
            shard.directory.get_segments().get(segment_index)?;
            reads.push((shard.clone(), segment_index, range, Vec::new()));
        }
    }
    if reads.is_empty() {
        return Some(Bytes::new());
    }
    let read_all = move || {
        let access = &DiskAccess::new(&disk, ReadMode::Blocking);
        // The first pass starts the disk's reads, so that they overlap.
        for mode in [ReadMode::NonBlocking, ReadMode::Blocking] {
            for (shard, segment_index, range, output) in
                reads.iter_mut().filter(|it| it.3.is_empty())
            {
                let reader = DiskSegment { access, shard, segment_index: *segment_index };
                let ranges = std::slice::from_ref(range);
                if !reader.read_ranges(SectionKind::Refine, ranges, mode, output)
                    && mode == ReadMode::Blocking
                {
                    return None;
                }
            }
        }
        Some(reads.into_iter().flat_map(|(.., output)| output).collect())
    };
    let priority = if request.is_background { Priority::Background } else { Priority::Foreground };
    let job = cache.resources.environment.get_compute().run(priority, read_all);
    cache.loader.run_disk_reads(job).await?
}
