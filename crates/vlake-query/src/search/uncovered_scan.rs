//! Scans the uncovered files on this node and on their owners.

use std::ops::Range;
use std::sync::Arc;

use futures::future;
use serde::{Deserialize, Serialize};
use vlake_cluster::{Address, Delivery, Service};
use vlake_core::{Error, FileId, Neighbor, Result};
use vlake_filter::AttributeBatch;
use vlake_table::{ExactResult, ExactSearch, merge_neighbors};

use super::Searcher;
use super::criteria::SearchSpec;
use super::data_files::rescore_neighbors;
use super::remote_round::{QueryHeader, Reply};
use super::shared_scan::{search_file_range, search_files};
use crate::admission::Context;
use crate::cache::uncovered_files::{
    FileSlot, UncoveredFile, compute_file_key, is_broadcast, list_files, load_files,
};
use crate::cache::{View, split_by_size};
use crate::fan_out::{Work, distribute_work, select_remote_owners};

const SCAN_FILES: Service<FilesRequest, Reply<Vec<Neighbor>>> = Service::new("query.scan_files.v6");

/// An 8-bit code costs this many times as much to scan as the index's 1-bit code, and the index
/// skips most cells of a cluster.
const SCAN_COST_FACTOR: u64 = 32;

/// The amount of work, in vector components, that one job of the compute pool takes.
const JOB_VALUE_COUNT: u64 = 64 << 20;

/// Merges the rows of the uncovered files `file_ids` into `neighbors`, the `k` nearest so far.
pub(crate) async fn scan_uncovered_files(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    view: &Arc<View>,
    file_ids: Range<FileId>,
    vector: &[f32],
    spec: &SearchSpec,
    neighbors: &mut Vec<Neighbor>,
) -> Result<()> {
    let max_distance = neighbors.get(spec.k - 1).map_or(f64::INFINITY, |last| last.distance);
    let scan = find_uncovered_rows(searcher, context, view, file_ids, vector, spec, max_distance);
    merge_neighbors(neighbors, scan.await?, spec.k);
    Ok(())
}

/// The nearest `k` rows of the uncovered files `file_ids`, in order. Rows beyond `max_distance` may be missing.
pub(super) async fn find_uncovered_rows(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    view: &Arc<View>,
    file_ids: Range<FileId>,
    vector: &[f32],
    spec: &SearchSpec,
    max_distance: f64,
) -> Result<Vec<Neighbor>> {
    if file_ids.is_empty() {
        return Ok(Vec::new());
    }
    let (k, files) = (spec.k, list_files(&searcher.cache, view).await?);
    let is_truncated = files.len() == searcher.resources.options.max_cached_file_count as usize;
    let listed_end = match is_truncated {
        true => files.last().map_or(0, |file| file.id + 1),
        false => file_ids.end,
    };
    let files = &files[files.partition_point(|file| file.id < file_ids.start)..];
    let work = FileWork { searcher, context, view, vector, spec, max_distance };
    let mut neighbors = match work.try_scan_inline(files.iter()) {
        Some(neighbors) => neighbors,
        None => Box::pin(work.distribute_files(files)).await?,
    };
    if listed_end < file_ids.end {
        let unlisted_ids = file_ids.start.max(listed_end)..file_ids.end;
        let vectors = Arc::new(vec![vector.to_vec()]);
        let results =
            Box::pin(search_file_range(searcher, context, view, unlisted_ids, &vectors, spec));
        merge_neighbors(&mut neighbors, results.await?.remove(0), k);
    }
    Ok(neighbors)
}

/// The ids of pending files are missing from `files`.
fn find_listed_file(files: &[UncoveredFile], id: FileId) -> Option<&UncoveredFile> {
    Some(&files[files.binary_search_by_key(&id, |file| file.id).ok()?])
}

/// A loaded file, with its attributes if the search needs them.
#[derive(Clone)]
struct OpenFile {
    id: FileId,
    row_count: u32,
    slot: Arc<FileSlot>,
    attributes: AttributeBatch,
}

#[derive(Clone, Copy)]
struct FileWork<'a> {
    searcher: &'a Arc<Searcher>,
    context: &'a Context<'a>,
    view: &'a Arc<View>,
    vector: &'a [f32],
    spec: &'a SearchSpec,
    /// Farther rows cannot enter the result.
    max_distance: f64,
}

impl FileWork<'_> {
    fn count_values(&self, file: &UncoveredFile) -> u64 {
        u64::from(file.record.row_count) * self.vector.len() as u64
    }

    /// Returns `None` unless the node holds all that the scan needs of `file`.
    fn open_file(&self, file: &UncoveredFile) -> Option<OpenFile> {
        file.slot.get()?;
        let attributes = match self.spec.selection.needs_attributes() {
            true => file.slot.get_attributes(&self.view.snapshot)?,
            false => AttributeBatch::default(),
        };
        Some(OpenFile {
            id: file.id,
            row_count: file.record.row_count,
            slot: file.slot.clone(),
            attributes,
        })
    }

    /// The warm path. Returns `None` unless the scan is short and needs nothing but memory.
    fn try_scan_inline<'a>(
        &self,
        files: impl Iterator<Item = &'a UncoveredFile> + Clone,
    ) -> Option<Vec<Neighbor>> {
        let mut value_count = 0;
        for file in files.clone() {
            value_count += self.count_values(file);
            if !self.context.is_inline(value_count * SCAN_COST_FACTOR) {
                return None;
            }
        }
        let files: Option<Vec<_>> = files.map(|file| self.open_file(file)).collect();
        let result = scan_loaded(self.view, &files?, self.vector, self.spec, self.max_distance);
        result.unscored.is_empty().then_some(result.neighbors)
    }

    async fn distribute_files(&self, files: &[UncoveredFile]) -> Result<Vec<Neighbor>> {
        let (searcher, members) = (self.searcher, self.searcher.peers.cluster.get_view());
        let holds_all = searcher.peers.is_query_node
            && is_broadcast(&searcher.cache, &members, &self.view.snapshot);
        let select_owners = |file: &UncoveredFile| match holds_all || file.slot.get().is_some() {
            true => Vec::new(),
            false => {
                select_remote_owners(&searcher.peers, &members, compute_file_key(&file.record))
            }
        };
        let owners: Vec<_> = files.iter().map(select_owners).collect();
        let items =
            files.iter().zip(&owners).map(|(file, owners)| (file.id, &owners[..])).collect();
        let mut neighbors = Vec::new();
        for others in distribute_work(&searcher.peers, self.context, self, items).await? {
            merge_neighbors(&mut neighbors, others, self.spec.k);
        }
        Ok(neighbors)
    }

    async fn scan_on_pool(&self, files: &[OpenFile]) -> Result<Vec<Neighbor>> {
        let Self { context, view, spec, max_distance, .. } = *self;
        let (vector, k) = (Arc::<[f32]>::from(self.vector), spec.k);
        let mut jobs = Vec::new();
        let count_values = |file: &OpenFile| u64::from(file.row_count) * vector.len() as u64;
        for group in split_by_size(files, JOB_VALUE_COUNT, count_values) {
            let (view, group, vector, spec) =
                (view.clone(), group.to_vec(), vector.clone(), spec.clone());
            jobs.push(
                context.compute(move || scan_loaded(&view, &group, &vector, &spec, max_distance)),
            );
        }
        let (mut neighbors, mut unscored) = (Vec::new(), Vec::new());
        for result in future::join_all(jobs).await {
            merge_neighbors(&mut neighbors, result.neighbors, k);
            unscored.extend(result.unscored);
        }
        // Each exact distance costs a read, so the rows with the lowest bounds go first. They
        // lower the k-th distance, which then excludes most of the others.
        unscored.sort_by(Neighbor::compare_distance);
        for candidates in unscored.chunks_mut(2 * k) {
            if neighbors.get(k - 1).is_some_and(|last| last.distance < candidates[0].distance) {
                break;
            }
            rescore_neighbors(context, view, self.vector, candidates).await?;
            merge_neighbors(&mut neighbors, candidates.to_vec(), k);
        }
        Ok(neighbors)
    }
}

impl Work for FileWork<'_> {
    type Item = FileId;
    type Output = Vec<Neighbor>;

    async fn run_locally(&self, file_ids: Vec<FileId>) -> Result<Vec<Neighbor>> {
        let Self { searcher, context, view, spec, .. } = *self;
        let listed_files = list_files(&searcher.cache, view).await?;
        let find_file = |id: FileId| {
            let file = find_listed_file(listed_files, id);
            file.ok_or_else(|| Error::unavailable(format!("node does not list file_id {id}")))
        };
        let files = file_ids.into_iter().map(find_file).collect::<Result<Vec<_>>>()?;
        load_files(context, view, files.clone(), spec.selection.needs_attributes()).await?;
        if let Some(neighbors) = self.try_scan_inline(files.iter().copied()) {
            return Ok(neighbors);
        }
        let (mut loaded, mut absent) = (Vec::new(), Vec::new());
        for file in files {
            match self.open_file(file) {
                Some(file) => loaded.push(file),
                None => absent.push((file.id, file.record.clone())),
            }
        }
        let vectors = Arc::new(vec![self.vector.to_vec()]);
        let streamed = search_files(searcher, context, view, absent, &vectors, spec);
        let (mut neighbors, mut others) =
            future::try_join(self.scan_on_pool(&loaded), streamed).await?;
        merge_neighbors(&mut neighbors, others.remove(0), spec.k);
        Ok(neighbors)
    }

    async fn is_advancing_on_peer(&self, peer: &Address) -> bool {
        let header = QueryHeader::new(self.context, &self.view.snapshot, self.vector);
        self.searcher.peers.is_call_advancing(peer, header.compute_call_key()).await
    }

    fn measure_stored_bytes(&self, file_ids: impl Iterator<Item = FileId>) -> Option<u64> {
        let files = self.view.uncovered_files.get()?;
        file_ids.map(|id| Some(find_listed_file(files, id)?.record.size_bytes)).sum()
    }

    async fn run_on_peer(&self, peer: &Address, file_ids: Vec<FileId>) -> Result<Vec<Neighbor>> {
        let Self { searcher, context, view, vector, spec, max_distance } = *self;
        let header = QueryHeader::new(context, &view.snapshot, vector);
        let request = FilesRequest { header, spec: spec.clone(), max_distance, file_ids };
        let cluster = &searcher.peers.cluster;
        let reply =
            cluster.call_with_delivery(peer, &SCAN_FILES, &request, Delivery::Cancellable).await?;
        context.count_reads(reply.read_count);
        Ok(reply.output)
    }
}

fn scan_loaded(
    view: &View,
    files: &[OpenFile],
    vector: &[f32],
    spec: &SearchSpec,
    max_distance: f64,
) -> ExactResult {
    let (snapshot, SearchSpec { k, selection, .. }) = (&view.snapshot, spec);
    let mut search = ExactSearch::new(snapshot.get_settings().metric, vector, *k, max_distance)
        .with_max_id_bytes(selection.get_max_value_bytes());
    for file in files {
        let Some(is_match) =
            selection.create_matcher(file.id, &file.attributes, 0, file.row_count as usize)
        else {
            continue;
        };
        let loaded = file.slot.get().expect("the file is loaded");
        search.scan_file(file.id, loaded, |id, row| {
            !is_match(id, row) || snapshot.is_hidden(id, file.id, row)
        });
    }
    let mut result = search.finish();
    if selection.returns_attributes() {
        for neighbor in result.neighbors.iter_mut().chain(&mut result.unscored) {
            let file =
                files.iter().find(|file| file.id == neighbor.file_id).expect("it was scanned");
            selection.attach_attributes(neighbor, &file.attributes, 0);
        }
    }
    result
}

#[derive(Serialize, Deserialize)]
struct FilesRequest {
    header: QueryHeader,
    spec: SearchSpec,
    max_distance: f64,
    file_ids: Vec<FileId>,
}

pub(crate) fn register_service(searcher: &Arc<Searcher>) {
    searcher.peers.register_handler(&SCAN_FILES, searcher, serve_files);
}

async fn serve_files(
    searcher: Arc<Searcher>,
    request: FilesRequest,
) -> Result<Reply<Vec<Neighbor>>> {
    let FilesRequest { header, spec, max_distance, file_ids } = request;
    let table = searcher.cache.open_table(&header.table).await?;
    let view = table.load_view(&searcher.cache, header.snapshot).await?;
    let (context, vector) = (header.create_context(&searcher.resources), header.decode_vector());
    let _call = searcher.peers.track_served_call(&context, || header.compute_call_key());
    let work = FileWork {
        searcher: &searcher,
        context: &context,
        view: &view,
        vector: &vector,
        spec: &spec,
        max_distance,
    };
    let output = context.run_until_deadline(work.run_locally(file_ids)).await?;
    metrics::counter!("vlake_query_peer_scans_total").increment(1);
    Ok(Reply { output, read_count: context.get_read_count() })
}
