//! Adds row links to the base runs of a rebuild.
//!
//! One task holds all base runs in memory, outside the memory budget. That is the least CPU time that links
//! can cost, for judging them; a table that exceeds one node would need searches on the query nodes.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, StreamExt};
use vlake_catalog::{ObjectKind, RunObject};
use vlake_core::Result;
use vlake_index::{LinkGraph, Model, RefineSection, ScanSection, SegmentDirectory};

use super::tasks::Step;
use super::{Phase, Rebuild};
use crate::resources::{REQUEST_CONCURRENCY, Resources};

type Bases = Vec<(RunObject, u64)>;

impl Rebuild {
    pub(super) async fn link_rows(
        self: &Arc<Self>,
        model: &Arc<Model>,
        bases: Bases,
    ) -> Result<Bases> {
        if !model.has_links() {
            return Ok(bases);
        }
        let step = Step {
            name: "link".into(),
            phase: Phase::Finish,
            fractions: 0.97..0.97,
            task_count: 1,
        };
        let link = |_, resources| self.clone().link_bases(resources, model.clone(), bases.clone());
        Ok(self.run_step(step, link).await?.remove(0))
    }

    async fn link_bases(
        self: Arc<Self>,
        resources: Arc<Resources>,
        model: Arc<Model>,
        mut bases: Bases,
    ) -> Result<Bases> {
        let (mut objects, mut segments) = (Vec::new(), Vec::new());
        for (run, _) in &bases {
            let bytes = resources.store.get(&run.path).await?;
            let start = run.size_bytes.saturating_sub(run.directory_size_bytes) as usize;
            let directory = SegmentDirectory::decode(&bytes[start..])?;
            for info in directory.get_segments() {
                let slice = |range: &std::ops::Range<u64>| {
                    bytes.slice(range.start as usize..range.end as usize)
                };
                let scan = ScanSection::open(&model, info, slice(&info.scan))?;
                segments.push((scan, RefineSection::open(&model, info, slice(&info.refine))?));
            }
            objects.push((bytes, directory));
        }
        let (segment_count, shared_model) = (segments.len(), model.clone());
        let graph =
            Arc::new(resources.compute_long(move || LinkGraph::new(&shared_model, segments)).await);
        let searches = (0..segment_count).map(|segment| {
            let (resources, graph, model) = (resources.clone(), graph.clone(), model.clone());
            async move { resources.compute(move || graph.find_neighbors(&model, segment)).await }
        });
        let neighbors =
            stream::iter(searches.collect::<Vec<_>>()).buffered(REQUEST_CONCURRENCY).concat().await;
        let reverse = move || Arc::new([LinkGraph::reverse_edges(&neighbors), neighbors]);
        let (edges, mut first_segment) = (resources.compute_long(reverse).await, 0);
        for ((run, _), (bytes, directory)) in bases.iter_mut().zip(objects) {
            let (graph, edges, count) =
                (graph.clone(), edges.clone(), directory.get_segments().len());
            let encode = move || {
                let mut object = bytes.to_vec();
                for (segment, info) in (first_segment..).zip(directory.get_segments()) {
                    let section = graph.encode_section(segment, [&edges[0], &edges[1]]);
                    object[info.refine.start as usize..info.refine.end as usize]
                        .copy_from_slice(&section);
                }
                Bytes::from(object)
            };
            let object = resources.compute(encode).await;
            run.path = self.create_output_path(ObjectKind::BaseRun);
            resources.store.put(&run.path, object).await?;
            first_segment += count;
        }
        Ok(bases)
    }
}
