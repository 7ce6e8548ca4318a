//! Brute force over data files in the store. Concurrent searches share one pass.
//!
//! A search adds its files to its table's queue, or joins the entries that are there already. A file
//! is read once for all searches that have joined it. So the queue is a circular scan: however many
//! searches run, each waits for one pass, and the store serves one. The reads of all tables together
//! take only what the store has to spare. See journal/shared-scan.md.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::pin;
use std::sync::{Arc, Weak};

use futures::{StreamExt, future, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use vlake_catalog::{DataFile, SharedDeletionVectors, Snapshot};
use vlake_core::{Error, FileId, Neighbor, Priority, Result, RowIdRef, TimerSet};
use vlake_table::{FileSearch, Reader, merge_neighbors};

use super::Searcher;
use super::criteria::SearchSpec;
use crate::admission::Context;
use crate::cache::{View, WeakMap};

/// The number of files that a search has in the queue at once.
const LISTED_FILE_COUNT: FileId = 1 << 14;

/// Apart for each priority: a foreground search must not wait for a pass over the whole table.
#[derive(Default)]
pub(crate) struct SharedScans {
    /// By table uuid.
    foreground: WeakMap<u128, ScanQueue>,
    background: WeakMap<u128, ScanQueue>,
}

impl SharedScans {
    fn get_queues(&self, priority: Priority) -> &WeakMap<u128, ScanQueue> {
        match priority {
            Priority::Foreground => &self.foreground,
            Priority::Background => &self.background,
        }
    }
}

#[derive(Default)]
struct ScanQueue(Mutex<QueueState>);

#[derive(Default)]
struct QueueState {
    file_ids: VecDeque<FileId>,
    files: FxHashMap<FileId, QueuedFile>,
    is_task_running: bool,
}

struct QueuedFile {
    /// Its data file is the same in all snapshots of the table.
    record: DataFile,
    searches: Vec<Weak<Search>>,
}

struct Search {
    snapshot: Snapshot,
    deletion_vectors: SharedDeletionVectors,
    vectors: Arc<Vec<Vec<f32>>>,
    spec: SearchSpec,
    /// Of its read buffers and its CPU work.
    priority: Priority,
    timers: TimerSet,
    /// Gets one message for each file.
    results: mpsc::UnboundedSender<Result<Vec<Vec<Neighbor>>>>,
}

/// Returns the `k` nearest live rows of `files` for each vector.
pub(crate) async fn search_files(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    view: &View,
    files: Vec<(FileId, DataFile)>,
    vectors: &Arc<Vec<Vec<f32>>>,
    spec: &SearchSpec,
) -> Result<Vec<Vec<Neighbor>>> {
    let mut results = vec![Vec::new(); vectors.len()];
    let file_ids = files.iter().map(|(file_id, _)| *file_id);
    let (Some(first_id), Some(last_id)) = (file_ids.clone().min(), file_ids.max()) else {
        return Ok(results);
    };
    let file_count = files.len();
    let row_count: u64 = files.iter().map(|(_, file)| u64::from(file.row_count)).sum();
    let value_count = row_count * view.snapshot.get_settings().dimension as u64;
    // A bulk backlog must leave the CPU and the read buffers to other searches, and to the load of
    // the generation that ends it.
    let is_backlog = searcher.resources.admission.cost_budget.is_long_scan(value_count);
    let priority = if is_backlog { Priority::Background } else { context.priority };
    let deletion_vectors =
        view.snapshot.share_stored_deletion_vectors(first_id..last_id + 1).await?;
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let (snapshot, vectors) = (view.snapshot.clone(), vectors.clone());
    let search = Arc::new(Search {
        snapshot,
        deletion_vectors,
        vectors,
        spec: spec.clone(),
        priority,
        timers: TimerSet::get_current(),
        results: sender,
    });
    let queues = &searcher.shared_scans.get_queues(context.priority);
    let queue = queues.get_or_default(view.snapshot.get_uuid());
    if !queue.add_files(&search, files) {
        let scan = queue.scan_files(searcher.clone(), view.reader.clone());
        searcher.resources.spawn_background(scan);
    }
    context.count_reads(file_count as u64);
    context.expect_scan(value_count);
    for _ in 0..file_count {
        let file_results = searcher.resources.run_until_shutdown(receiver.recv()).await.flatten();
        let file_results = file_results.ok_or_else(|| Error::unavailable("node is shutting down"));
        for (neighbors, others) in results.iter_mut().zip(file_results??) {
            merge_neighbors(neighbors, others, spec.k);
        }
    }
    Ok(results)
}

/// As [`search_files`], for a range of any length.
pub(crate) async fn search_file_range(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    view: &View,
    file_ids: Range<FileId>,
    vectors: &Arc<Vec<Vec<f32>>>,
    spec: &SearchSpec,
) -> Result<Vec<Vec<Neighbor>>> {
    let mut results = vec![Vec::new(); vectors.len()];
    for start in file_ids.clone().step_by(LISTED_FILE_COUNT as usize) {
        let listed_ids = start..file_ids.end.min(start.saturating_add(LISTED_FILE_COUNT));
        let files = view.snapshot.get_visible_files(listed_ids, usize::MAX).await?;
        let listed_results = search_files(searcher, context, view, files, vectors, spec).await?;
        for (neighbors, others) in results.iter_mut().zip(listed_results) {
            merge_neighbors(neighbors, others, spec.k);
        }
    }
    Ok(results)
}

impl ScanQueue {
    /// Returns whether [`Self::scan_files`] is running. If not, the caller starts it.
    fn add_files(&self, search: &Arc<Search>, files: Vec<(FileId, DataFile)>) -> bool {
        let state = &mut *self.0.lock();
        for (file_id, record) in files {
            let QueuedFile { searches, .. } = state.files.entry(file_id).or_insert_with(|| {
                state.file_ids.push_back(file_id);
                QueuedFile { record, searches: Vec::new() }
            });
            if searches.len() == searches.capacity() {
                searches.retain(|search| search.strong_count() > 0);
            }
            searches.push(Arc::downgrade(search));
        }
        std::mem::replace(&mut state.is_task_running, true)
    }

    /// Drops the first files while no search waits for them. Returns the buffer size of the next,
    /// and the highest priority of its searches.
    fn peek_file(&self) -> Option<(usize, Priority)> {
        let state = &mut *self.0.lock();
        while let Some(file_id) = state.file_ids.front() {
            let file = &state.files[file_id];
            let priorities = file.searches.iter().filter_map(|it| Some(it.upgrade()?.priority));
            if let Some(priority) = priorities.min_by_key(|it| *it == Priority::Background) {
                let mut searches = file.searches.iter().filter_map(Weak::upgrade);
                // The rows of a stream's window fit the same size with their attributes.
                let attribute_bytes =
                    searches.find(|it| it.spec.selection.needs_attributes()).map(|it| {
                        Reader::estimate_attribute_memory_bytes(
                            &file.record,
                            it.snapshot.get_attributes(),
                            1,
                        )
                    });
                let size_bytes =
                    Reader::estimate_read_memory_bytes(&file.record) + attribute_bytes.unwrap_or(0);
                return Some((size_bytes, priority));
            }
            state.files.remove(file_id);
            state.file_ids.pop_front();
        }
        state.is_task_running = false;
        None
    }

    fn pop_file(&self) -> Option<(FileId, QueuedFile)> {
        let mut state = self.0.lock();
        let file_id = state.file_ids.pop_front()?;
        state.files.remove_entry(&file_id)
    }

    /// Runs until the queue is empty. A file stays in it, open to further searches, until its read
    /// can start.
    async fn scan_files(self: Arc<Self>, searcher: Arc<Searcher>, reader: Reader) {
        let (queue, searcher, reader) = (&self, &searcher, &reader);
        let scans = stream::unfold((), move |()| async move {
            let (size_bytes, priority) = queue.peek_file()?;
            let reservation = searcher.resources.read_budget.reserve(priority, size_bytes).await;
            let permit = searcher.cache.loader.reserve_store_capacity(priority, size_bytes).await;
            let (file_id, file) = queue.pop_file().expect("only this task removes files");
            let scan = async move {
                scan_file(&reader.clone().with_priority(priority), file_id, file).await;
                drop((permit, reservation));
            };
            Some((scan, ()))
        });
        scans.for_each_concurrent(None, |scan| scan).await;
    }
}

/// Ends early if all searches of `file` are cancelled.
async fn scan_file(reader: &Reader, file_id: FileId, file: QueuedFile) {
    let searches: Vec<_> = file.searches.iter().filter_map(Weak::upgrade).collect();
    let describe_search = |search: &Arc<Search>| {
        let deletion_vectors = search.deletion_vectors.clone();
        let snapshot = search.snapshot.clone();
        let is_hidden = Arc::new(move |id: RowIdRef<'_>, row: u32| {
            deletion_vectors.contains(file_id, row) || snapshot.is_hidden(id, file_id, row)
        });
        let SearchSpec { k, selection, .. } = search.spec.clone();
        FileSearch { queries: search.vectors.clone(), k, is_hidden, selection }
    };
    let list_attributes =
        |it: &Arc<Search>| it.spec.selection.select_attributes(it.snapshot.get_attributes());
    let mut attributes: Vec<_> = searches.iter().flat_map(list_attributes).collect();
    attributes.retain(|attribute| attribute.value_type.is_some());
    attributes.sort_by_key(|attribute| attribute.id);
    attributes.dedup();
    let reader = reader.clone().with_attributes(&attributes);
    let scan =
        reader.search_file(file_id, &file.record, searches.iter().map(describe_search).collect());
    let scan = TimerSet::from_iter(searches.iter().map(|it| &it.timers)).attach(scan);
    let wait_for_cancellation = async {
        for search in &searches {
            search.results.closed().await;
        }
    };
    let future::Either::Left((results, _)) =
        future::select(pin!(scan), pin!(wait_for_cancellation)).await
    else {
        return;
    };
    let mut results = results.map(Vec::into_iter);
    for search in &searches {
        let own_results = results.as_mut().map(|all| all.take(search.vectors.len()).collect());
        search.results.send(own_results.map_err(|error| error.clone())).ok();
    }
}
