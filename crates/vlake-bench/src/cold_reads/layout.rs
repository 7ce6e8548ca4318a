//! An index whose clusters are each split over several objects.
//!
//! It uses vlake's own codes and search, so that a comparison shows the effect of the layout alone.
//! The model and the directories stay in memory. A search reads each piece of a cluster once, with
//! one request for both of its sections.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use vlake_core::RowIdRef;
use vlake_index::{
    ClusterId, Entries, Model, Part, Query, Refine, RefineSection, Rows, ScanSection, Search,
    Segment, SegmentDirectory, SegmentInfo, SourceRow,
};
use vlake_storage::Store;
use vlake_workload::live::K;
use vlake_workload::{Dataset, RowSource};

use super::Answer;
use crate::embedded::get_int64;

/// The reads that one search has in flight.
const READ_CONCURRENCY: usize = 256;

pub struct Layout<'a> {
    model: &'a Model,
    store: &'a dyn Store,
    objects: Vec<(String, SegmentDirectory)>,
}

impl<'a> Layout<'a> {
    /// Writes one object for each of `object_count` equal ranges of the first `row_count` rows.
    pub async fn write(
        store: &'a dyn Store,
        model: &'a Model,
        dataset: &Dataset,
        row_count: usize,
        object_count: usize,
    ) -> Result<Self> {
        let encode_range = |index: usize| {
            let rows = index * row_count / object_count..(index + 1) * row_count / object_count;
            let vectors = dataset.read_rows(rows.clone());
            let values = vectors.as_slice().expect("rows are row-major");
            let create_row = |(row, vector): (usize, _)| SourceRow {
                attributes: &[],
                id: RowIdRef::Int64(row as i64),
                file_id: 0,
                row: row as u32,
                vector,
            };
            let rows: Vec<_> = rows.zip(values.chunks(vectors.ncols())).map(create_row).collect();
            let mut entries = Entries::default();
            for batch in rows.chunks(model.get_batch_row_count()) {
                model.encode_rows(batch, None, &mut entries);
            }
            encode_object(model, entries)
        };
        let encoded: Vec<_> = (0..object_count).into_par_iter().map(encode_range).collect();
        let mut objects = Vec::new();
        for (index, (content, directory)) in encoded.into_iter().enumerate() {
            let path = format!("layouts/{}-{object_count}/{index}", model.get_cluster_count());
            store.put(&path, content.into()).await?;
            objects.push((path, directory));
        }
        Ok(Self { model, store, objects })
    }

    /// The latency counts only the waits for the store, since the search's CPU time is not tuned for
    /// a cluster of many pieces.
    pub async fn search(&self, vector: &[f32], effort: f32) -> Result<Answer> {
        let mut query = Query::new(self.model, vector);
        let mut search = Search::new(&query, K, effort);
        let mut clusters = BTreeMap::<ClusterId, Vec<_>>::new();
        let mut latency = Duration::ZERO;
        while let Some(round) = search.plan_round(&mut query) {
            let probed = round.probes.iter().map(|probe| probe.cluster);
            let absent = probed.filter(|cluster| !clusters.contains_key(cluster));
            let reads = absent.flat_map(|cluster| self.list_segments(cluster));
            let reads = stream::iter(reads).map(|(path, info)| self.read_segment(path, info));
            let start = Instant::now();
            let segments: Vec<_> = reads.buffer_unordered(READ_CONCURRENCY).try_collect().await?;
            latency += start.elapsed();
            for (cluster, sections) in segments {
                clusters.entry(cluster).or_default().push(sections);
            }
            let mut parts = Vec::new();
            for (probe_index, probe) in round.probes.iter().enumerate() {
                for (scan, refine) in clusters.get(&probe.cluster).into_iter().flatten() {
                    let rows = Rows::Segment { scan, refine: Refine::Resident(refine) };
                    parts.push(Part { probe_index, rows });
                }
            }
            let result = query.execute(&round, &parts, &|_, _, _| false);
            search.add_result(result.map_err(|missing| anyhow!("{missing:?}"))?);
        }
        let ids = search.finish(&mut query).into_iter().take(K).map(|result| get_int64(result.id));
        Ok(Answer {
            ids: ids.collect::<Result<_>>()?,
            probed_cluster_count: clusters.len() as u64,
            latency,
        })
    }

    fn list_segments(&self, cluster: ClusterId) -> impl Iterator<Item = (&str, SegmentInfo)> {
        let segments = self.objects.iter().flat_map(move |(path, directory)| {
            let segments = &directory.get_segments()[directory.find_cluster(cluster)];
            segments.iter().map(|info| (path.as_str(), info))
        });
        // A search tells the segments of a cluster apart by their ordinals.
        segments
            .zip(0..)
            .map(|((path, info), ordinal)| (path, SegmentInfo { ordinal, ..info.clone() }))
    }

    async fn read_segment(
        &self,
        path: &str,
        info: SegmentInfo,
    ) -> Result<(ClusterId, (ScanSection, RefineSection))> {
        let mut scan = self.store.get_range(path, info.scan.start..info.refine.end).await?;
        let refine = scan.split_off((info.refine.start - info.scan.start) as usize);
        let scan = ScanSection::open(self.model, &info, scan)?;
        Ok((info.cluster, (scan, RefineSection::open(self.model, &info, refine)?)))
    }
}

fn encode_object(model: &Model, mut entries: Entries) -> (Vec<u8>, SegmentDirectory) {
    entries.sort();
    let entries: Vec<_> = entries.iter().collect();
    let (mut content, mut directory) = (Vec::new(), SegmentDirectory::default());
    let clusters = entries.chunk_by(|left, right| left.cluster == right.cluster);
    for chunk in clusters.flat_map(|cluster| cluster.chunks(model.get_max_segment_row_count())) {
        let mut segment_entries = Entries::default();
        chunk.iter().for_each(|entry| segment_entries.push(*entry));
        let segment = Segment::build(model, &segment_entries);
        directory.push(&segment);
        content.extend_from_slice(&segment.scan);
        content.extend_from_slice(&segment.refine);
    }
    (content, directory)
}
