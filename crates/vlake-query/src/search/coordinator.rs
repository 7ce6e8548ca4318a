//! One query from its request to its response, on exactly one snapshot.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use tokio::time::Instant;
use vlake_api::{
    BatchSearchRequest, BatchSearchResponse, MAX_BATCH_VECTOR_COUNT, MAX_K, SearchRequest,
    SearchResponse, SearchResult, SearchStats,
};
use vlake_catalog::Snapshot;
use vlake_core::{Error, ErrorKind, Neighbor, Priority, Result, SnapshotId};
use vlake_table::validate_vector;

use super::Searcher;
use super::data_files::{read_columns, rescore_neighbors};
use super::index_search::Answer;
use super::shared_scan::search_file_range;
use super::speculation::search_fresh_head;
use super::uncovered_scan::admit_scans;
use super::view_search::search_view;
use crate::admission::{Context, Permit};
use crate::cache::{TableState, View};

/// The searches of a batch that run at once, for each thread. Some of them wait for peers.
const TASKS_PER_THREAD: usize = 4;

/// How often a query starts on the newest snapshot because the one it read has expired under it.
const MAX_ATTEMPT_COUNT: usize = 3;

/// A pause of the node explains one slow attempt. If the attempts after it are this slow too, the
/// search is longer than the retention, and further ones would only delay the error.
const MAX_RETRY_TIME: Duration = Duration::from_secs(3);

/// What the searches of one request have in common.
struct Parameters {
    k: usize,
    snapshot: Option<SnapshotId>,
    exact: bool,
    rescore: bool,
    columns: Vec<String>,
}

type Outcome = (Vec<SearchResult>, SearchStats);

pub(crate) async fn search(
    searcher: &Arc<Searcher>,
    table_name: &str,
    request: SearchRequest,
) -> Result<SearchResponse> {
    let SearchRequest { vector, k, snapshot, exact, rescore, columns } = request;
    let parameters = Parameters { k, snapshot, exact, rescore, columns };
    let permit = searcher.resources.admission.admit_query()?;
    validate_k(k)?;
    let table = searcher.cache.open_table(table_name).await?;
    let vector = vector.values;
    let mut expired_at = None;
    if snapshot.is_none() && !exact {
        let head = table.handle.get_cached_head().ok();
        let _scan_permit =
            head.map(|head| admit_scans(&searcher.resources, &head, 1)).transpose()?;
        searcher.sampler.sample_query(&table, &vector);
        let context = Context::new(&searcher.resources, Priority::Foreground);
        let attempt =
            search_newest_snapshot(searcher, &context, &permit, &table, &vector, &parameters);
        match permit.limit_latency(attempt.boxed()).await {
            Err(error) if error.kind() == ErrorKind::SnapshotExpired => {
                expired_at = Some(Instant::now());
            }
            result => return result,
        }
    } else {
        permit.wait_for_turn().await?;
    }
    let BatchSearchResponse { snapshot, generation, mut results, stats } =
        Box::pin(search_one_snapshot(searcher, &table, vec![vector], parameters, expired_at))
            .await?;
    Ok(SearchResponse { snapshot, generation, results: results.remove(0), stats })
}

async fn search_newest_snapshot(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    permit: &Permit<'_>,
    table: &Arc<TableState>,
    vector: &[f32],
    parameters: &Parameters,
) -> Result<SearchResponse> {
    let (view, answer) =
        search_fresh_head(searcher, context, permit, table, vector, parameters.k).await?;
    let outcome = async { complete_answer(context, &view, vector, parameters, answer?).await };
    match outcome.await {
        Ok((results, stats)) => {
            let (snapshot, generation) = describe_snapshot(&view.snapshot);
            Ok(SearchResponse { snapshot, generation, results, stats })
        }
        Err(error) => Err(Box::pin(table.handle.explain_read_error(&view.snapshot, error)).await),
    }
}

pub(crate) async fn search_batch(
    searcher: &Arc<Searcher>,
    table_name: &str,
    request: BatchSearchRequest,
) -> Result<BatchSearchResponse> {
    let BatchSearchRequest { vectors, k, snapshot, exact, rescore, columns } = request;
    let parameters = Parameters { k, snapshot, exact, rescore, columns };
    let permit = searcher.resources.admission.admit_query()?;
    validate_k(k)?;
    if vectors.len() > MAX_BATCH_VECTOR_COUNT {
        return Err(Error::invalid_argument(format!(
            "vectors has {} elements, but the limit is {MAX_BATCH_VECTOR_COUNT}",
            vectors.len()
        )));
    }
    let table = searcher.cache.open_table(table_name).await?;
    let vectors = vectors.into_iter().map(|vector| vector.values).collect();
    permit.wait_for_turn().await?;
    search_one_snapshot(searcher, &table, vectors, parameters, None).await
}

fn validate_k(k: usize) -> Result<()> {
    if (1..=MAX_K).contains(&k) {
        return Ok(());
    }
    Err(Error::invalid_argument(format!("k {k} is not between 1 and {MAX_K}")))
}

fn describe_snapshot(snapshot: &Snapshot) -> (SnapshotId, Option<u64>) {
    (snapshot.get_id(), snapshot.get_generation().map(|generation| generation.number))
}

/// Waits for the probe first: a batch, a brute-force search or a pinned one gains little from
/// overlapping it. `expired_at` is when an earlier attempt failed on an expired snapshot.
async fn search_one_snapshot(
    searcher: &Arc<Searcher>,
    table: &Arc<TableState>,
    vectors: Vec<Vec<f32>>,
    parameters: Parameters,
    mut expired_at: Option<Instant>,
) -> Result<BatchSearchResponse> {
    let (vectors, parameters) = (Arc::new(vectors), Arc::new(parameters));
    for _ in 0..MAX_ATTEMPT_COUNT {
        let mut snapshot = table.handle.get_fresh_head().await?;
        if let Some(id) = parameters.snapshot {
            snapshot = table.handle.get_snapshot(id).await?;
        }
        let view = table.get_view(&searcher.cache, &snapshot);
        let error = match search_vectors(searcher, table, &view, &vectors, &parameters).await {
            Ok(response) => return Ok(response),
            Err(error) => table.handle.explain_read_error(&snapshot, error).await,
        };
        if error.kind() != ErrorKind::SnapshotExpired || parameters.snapshot.is_some() {
            return Err(error);
        }
        if expired_at.get_or_insert_with(Instant::now).elapsed() > MAX_RETRY_TIME {
            break;
        }
    }
    Err(Error::unavailable(
        "the newest snapshot expired during each attempt; \
         retention_seconds is shorter than this search",
    ))
}

async fn search_vectors(
    searcher: &Arc<Searcher>,
    table: &Arc<TableState>,
    view: &Arc<View>,
    vectors: &Arc<Vec<Vec<f32>>>,
    parameters: &Arc<Parameters>,
) -> Result<BatchSearchResponse> {
    let snapshot = &view.snapshot;
    for (index, vector) in vectors.iter().enumerate() {
        validate_vector(snapshot.get_settings(), vector).map_err(|error| match vectors.len() {
            1 => error,
            _ => error.with_context(format!("vectors[{index}]")),
        })?;
    }
    let context = Context::new(&searcher.resources, Priority::Foreground);
    let task_count = TASKS_PER_THREAD * searcher.resources.get_thread_count();
    let _scan_permit = match parameters.exact {
        true => None,
        false => admit_scans(&searcher.resources, snapshot, vectors.len().min(task_count))?,
    };
    let mut exact_results = Vec::new().into_iter();
    if parameters.exact && !vectors.is_empty() {
        let file_ids = 0..snapshot.get_next_file_id();
        // Brute force takes as long as the table is large, so other searches go first.
        let background = Context::new(&searcher.resources, Priority::Background);
        let results =
            search_file_range(searcher, &background, view, file_ids, vectors, parameters.k).await?;
        context.count_reads(background.get_read_count());
        exact_results = results.into_iter();
    }

    // A task for each vector spreads a batch over the threads, and lets other queries in between.
    let tasks = stream::iter(0..vectors.len()).map(|index| {
        let exact_neighbors = exact_results.next();
        let (task_searcher, table, view) = (searcher.clone(), table.clone(), view.clone());
        let (vectors, parameters) = (vectors.clone(), parameters.clone());
        searcher.resources.environment.spawn_scoped(async move {
            let (context, vector) =
                (Context::new(&task_searcher.resources, Priority::Foreground), &vectors[index]);
            let answer = match exact_neighbors {
                Some(neighbors) => Answer { neighbors, ..Answer::default() },
                None => {
                    search_view(&task_searcher, &context, &table, &view, vector, parameters.k)
                        .await?
                }
            };
            complete_answer(&context, &view, vector, &parameters, answer).await
        })
    });
    let outcomes: Vec<Outcome> = tasks.buffered(task_count).try_collect().await?;

    let mut stats = create_stats(&context, snapshot);
    for (_, query_stats) in &outcomes {
        stats.probed_cluster_count += query_stats.probed_cluster_count;
        stats.storage_read_count += query_stats.storage_read_count;
        stats.scanned_row_count +=
            if parameters.exact { snapshot.get_row_count() } else { query_stats.scanned_row_count };
    }
    if let Some(vector) = vectors.first().filter(|_| !parameters.exact) {
        searcher.sampler.sample_query(table, vector);
    }
    let results = outcomes.into_iter().map(|(results, _)| results).collect();
    let (snapshot, generation) = describe_snapshot(snapshot);
    Ok(BatchSearchResponse { snapshot, generation, results, stats })
}

/// Adds what comes from the catalog and the data files: paths, exact distances and columns.
async fn complete_answer(
    context: &Context<'_>,
    view: &View,
    vector: &[f32],
    parameters: &Parameters,
    answer: Answer,
) -> Result<Outcome> {
    let Answer { mut neighbors, probed_cluster_count, scanned_row_count, .. } = answer;
    let snapshot = &view.snapshot;
    if parameters.rescore && !parameters.exact {
        Box::pin(rescore_neighbors(context, view, vector, &mut neighbors)).await?;
    }
    let mut columns = Vec::new().into_iter();
    if !parameters.columns.is_empty() {
        let read = Box::pin(read_columns(context, view, &neighbors, &parameters.columns));
        columns = read.await?.into_iter();
    }
    let paths = neighbors.iter().map(|neighbor| snapshot.get_file_path(neighbor.file_id));
    let paths = future::try_join_all(paths).await?;
    let mut results = Vec::with_capacity(neighbors.len());
    for (Neighbor { id, row, distance, .. }, path) in neighbors.into_iter().zip(paths) {
        let file = path.into();
        results.push(SearchResult { id, distance, file, row, columns: columns.next() });
    }
    let scanned_row_count = scanned_row_count + snapshot.get_uncovered_row_count();
    let stats =
        SearchStats { probed_cluster_count, scanned_row_count, ..create_stats(context, snapshot) };
    Ok((results, stats))
}

fn create_stats(context: &Context<'_>, snapshot: &Snapshot) -> SearchStats {
    SearchStats {
        uncovered_file_count: (snapshot.get_next_file_id() - snapshot.get_covered_end()).into(),
        storage_read_count: context.get_read_count(),
        ..SearchStats::default()
    }
}
