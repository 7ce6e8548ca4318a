//! One query from its request to its response, on exactly one snapshot.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, TryStreamExt};
use vlake_api::{
    BatchSearchRequest, BatchSearchResponse, MAX_BATCH_VECTOR_COUNT, MAX_K, SearchPath,
    SearchRequest, SearchResponse, SearchStats,
};
use vlake_catalog::Snapshot;
use vlake_core::{Deadline, Error, ErrorKind, Reservation, Result, RowId, SnapshotId};
use vlake_table::validate_vector;

use super::Searcher;
use super::attempts::Attempts;
use super::brute_force::{admit_and_search_all_files, lacks_filter_values, search_all_files};
use super::criteria::{Criteria, SearchSpec};
use super::cursor::Cursor;
use super::get::{find_query_rows, read_row_vectors};
use super::groups::GroupPlan;
use super::id_memory::IdMemory;
use super::index_search::Answer;
use super::outcome::{
    Outcome, Parameters, Plan, add_columns, complete_answer, create_stats, refine_distances,
    select_results,
};
use super::query_search::QuerySearch;
use super::result_options::ResultOptions;
use super::sampler::precedes_purge;
use super::speculation::{FreshAnswer, search_fresh_head};
use super::view_search::search_view;
use crate::admission::Context;
use crate::cache::uncovered_files::count_uncovered_values;
use crate::cache::{TableState, View};

/// The searches of a batch that run at once, for each thread. Some of them wait for peers.
pub(super) const TASKS_PER_THREAD: usize = 4;

enum Queries {
    Vectors(Arc<Vec<Vec<f32>>>),
    /// The vectors of the rows with these ids, and the name of the request's field that has them.
    Rows(Vec<RowId>, &'static str),
}

impl Queries {
    fn get_count(&self) -> usize {
        match self {
            Self::Vectors(vectors) => vectors.len(),
            Self::Rows(ids, _) => ids.len(),
        }
    }
}

pub(crate) async fn search(
    searcher: &Arc<Searcher>,
    table_name: &str,
    mut request: SearchRequest,
    deadline: Deadline,
    reservations: &mut Vec<Reservation>,
) -> Result<SearchResponse> {
    let _permit = admit_search(searcher, request.k)?;
    let context = Context::for_search(&searcher.resources, deadline, true);
    let cursor = match request.cursor.take() {
        Some(text) => Some(Box::pin(Cursor::parse(&context, text, &request)).await?),
        None => None,
    };
    let SearchRequest {
        vector,
        id,
        k,
        filter,
        snapshot,
        exact,
        rescore,
        columns,
        search_path,
        recall_target,
        max_distance,
        group_by,
        group_size,
        include_vectors,
        vector_encoding,
        cursor: _,
    } = request;
    let mut criteria =
        Criteria::parse(&context, k, filter, columns, exact, (search_path, recall_target)).await?;
    criteria.options = ResultOptions::new(
        k,
        max_distance,
        (group_by, group_size),
        (include_vectors, vector_encoding),
    )?;
    let snapshot = cursor.as_ref().and_then(Cursor::get_snapshot).or(snapshot);
    criteria.allows_local_correction =
        snapshot.is_none() && cursor.is_none() && !exact && search_path == SearchPath::Auto;
    let is_single_pass = cursor.is_none() && criteria.options.grouping.is_none();
    let (parameters, vector) = (Parameters { criteria, snapshot, rescore, cursor }, vector.values);
    if vector.is_empty() == id.is_none() {
        return Err(Error::invalid_argument("a search takes either a vector with values or an id"));
    }
    if snapshot.is_none() && !exact && id.is_none() && is_single_pass {
        let attempt = search_newest_snapshot(
            searcher,
            &context,
            table_name,
            &vector,
            &parameters,
            reservations,
        );
        match context.run_until_deadline(attempt.boxed()).await {
            Err(error) if error.kind() == ErrorKind::SnapshotExpired => {}
            Err(_) if parameters.criteria.value_limit.get_version() > 0 => {}
            Err(error) if error.kind() == ErrorKind::Overloaded => {
                let (criteria, cpu_time) =
                    (&parameters.criteria, context.get_conservative_cpu_time());
                searcher.traffic.record_refusal(table_name, &vector, criteria, cpu_time);
                return Err(error);
            }
            result => return result,
        }
    }
    let queries = match id {
        Some(id) => Queries::Rows(vec![id], "id"),
        None => Queries::Vectors(Arc::new(vec![vector])),
    };
    let search = search_one_snapshot(
        searcher,
        table_name,
        queries,
        parameters,
        context.get_deadline(),
        reservations,
    );
    let (response, next_cursor) = Box::pin(search).await?;
    let BatchSearchResponse { snapshot, generation, mut results, column_types, stats } = response;
    let results = results.remove(0);
    Ok(SearchResponse { snapshot, generation, results, next_cursor, column_types, stats })
}

async fn search_newest_snapshot(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    table_name: &str,
    vector: &[f32],
    parameters: &Parameters,
    reservations: &mut Vec<Reservation>,
) -> Result<SearchResponse> {
    let table = &searcher.cache.open_table(table_name).await?;
    let value_count =
        table.handle.get_cached_head().map_or(0, |head| count_uncovered_values(&head));
    let _cost_permit = context.admit_scans(value_count, 1)?;
    let (criteria, mut id_memory) = (&parameters.criteria, None);
    if (IdMemory::is_needed(criteria.k) || !criteria.columns.is_empty())
        && let Some(view) = table.get_head_view(&searcher.cache)
    {
        id_memory =
            Some(Box::pin(IdMemory::reserve(context, &view, 1, criteria, reservations)).await?);
    }
    searcher.sampler.sample_query(table, &[vector], &parameters.criteria, false);
    let FreshAnswer { view, answer, searched_snapshot } =
        search_fresh_head(searcher, context, table, vector, &parameters.criteria).await?;
    let outcome = async {
        let mut answer = answer?;
        refine_distances(context, &view, vector, parameters, &mut answer).await?;
        let mut outcomes = [complete_answer(context, &view, parameters, answer).await?];
        if let Some(memory) = &mut id_memory {
            memory.add_results(&view.snapshot, &outcomes[0].results).await?;
        }
        let get_budget = || match &id_memory {
            Some(memory) => memory.get_remaining_budget(),
            None => {
                context.resources.options.column_budgets.overflow.exclude_reservations(reservations)
            }
        };
        let column_types =
            add_columns(context, &view, parameters, &mut outcomes, get_budget).await?;
        Ok((outcomes, column_types))
    };
    match outcome.await {
        Ok(([Outcome { results, stats, .. }], column_types)) => {
            reservations.extend(id_memory.into_iter().flat_map(IdMemory::into_id_reservations));
            let stats = SearchStats {
                storage_read_count: context.get_read_count(),
                searched_snapshot: searched_snapshot.or(stats.searched_snapshot),
                stage_microseconds: context.stages.get_microseconds(),
                ..stats
            };
            let (snapshot, generation) = describe_snapshot(&view.snapshot);
            Ok(SearchResponse {
                snapshot,
                generation,
                results,
                next_cursor: None,
                column_types,
                stats,
            })
        }
        Err(error) => Err(Box::pin(table.handle.explain_read_error(&view.snapshot, error)).await),
    }
}

pub(crate) async fn search_batch(
    searcher: &Arc<Searcher>,
    table_name: &str,
    request: BatchSearchRequest,
    deadline: Deadline,
    reservations: &mut Vec<Reservation>,
) -> Result<BatchSearchResponse> {
    let BatchSearchRequest {
        vectors,
        ids,
        k,
        filter,
        snapshot,
        exact,
        rescore,
        columns,
        search_path,
        recall_target,
        max_distance,
        group_by,
        group_size,
        include_vectors,
        vector_encoding,
    } = request;
    let _permit = admit_search(searcher, k)?;
    let queries = match (vectors.is_empty(), ids.is_empty()) {
        (_, true) => Queries::Vectors(Arc::new(vectors.into_iter().map(|it| it.values).collect())),
        (true, false) => Queries::Rows(ids, "ids"),
        (false, false) => {
            return Err(Error::invalid_argument("a batch takes either vectors or ids"));
        }
    };
    if queries.get_count() > MAX_BATCH_VECTOR_COUNT {
        return Err(Error::invalid_argument(format!(
            "the batch has {} searches, but the limit is {MAX_BATCH_VECTOR_COUNT}",
            queries.get_count()
        )));
    }
    let context = Context::for_search(&searcher.resources, deadline, true);
    let mut criteria =
        Criteria::parse(&context, k, filter, columns, exact, (search_path, recall_target)).await?;
    criteria.options = ResultOptions::new(
        k,
        max_distance,
        (group_by, group_size),
        (include_vectors, vector_encoding),
    )?;
    let parameters = Parameters { criteria, snapshot, rescore, cursor: None };
    Ok(search_one_snapshot(searcher, table_name, queries, parameters, deadline, reservations)
        .await?
        .0)
}

/// The search counts as running until the result is dropped.
fn admit_search(searcher: &Searcher, k: usize) -> Result<impl Sized> {
    if !(1..=MAX_K).contains(&k) {
        return Err(Error::invalid_argument(format!("k {k} is not between 1 and {MAX_K}")));
    }
    searcher.resources.admission.admit_query()
}

fn describe_snapshot(snapshot: &Snapshot) -> (SnapshotId, Option<u64>) {
    (snapshot.get_id(), snapshot.get_generation().map(|generation| generation.number))
}

/// Waits for the probe first: a batch, a brute-force search or a pinned one gains little from
/// overlapping it. Also returns the next cursor.
async fn search_one_snapshot(
    searcher: &Arc<Searcher>,
    table_name: &str,
    queries: Queries,
    parameters: Parameters,
    deadline: Deadline,
    reservations: &mut Vec<Reservation>,
) -> Result<(BatchSearchResponse, Option<String>)> {
    let mut attempts = Attempts::new(searcher, table_name, parameters.snapshot, deadline);
    let parameters = Arc::new(parameters);
    let search_count = queries.get_count();
    loop {
        let (context, table, view) = attempts.open_view().await?;
        let search = async {
            // First, because it decides whether the plan's results hold attributes.
            let mut id_memory = IdMemory::reserve(
                &context,
                &view,
                search_count,
                &parameters.criteria,
                reservations,
            )
            .await?;
            let plan = plan_searches(&context, &table, &view, &queries, &parameters);
            let plan = Arc::new(context.run_until_deadline(plan).await?);
            let response = search_vectors(
                searcher,
                &context,
                &table,
                &view,
                &plan,
                &parameters,
                &mut id_memory,
            )
            .await?;
            reservations.extend(id_memory.into_id_reservations());
            Ok(response)
        };
        let version = parameters.criteria.value_limit.get_version();
        let error = match search.await {
            Ok(response) => return Ok(response),
            Err(error) => error,
        };
        let is_large = parameters.criteria.is_exact || search_count > 1;
        let deadline =
            if is_large { searcher.resources.start_call() } else { context.get_deadline() };
        if parameters.criteria.value_limit.get_version() > version {
            attempts = Attempts::new(searcher, table_name, parameters.snapshot, deadline);
            continue;
        }
        attempts.prepare_retry(&table, &view, error, deadline).await?;
    }
}

async fn plan_searches(
    context: &Context<'_>,
    table: &TableState,
    view: &View,
    queries: &Queries,
    Parameters { criteria, cursor, .. }: &Parameters,
) -> Result<Plan> {
    let snapshot = &view.snapshot;
    cursor.iter().try_for_each(|cursor| cursor.check_table(snapshot))?;
    let mut spec = criteria.bind(snapshot)?;
    if let Some(rows) = cursor.as_ref().and_then(Cursor::list_returned_rows) {
        // No class has measured such searches.
        let selection = spec.selection.with_excluded_rows(rows);
        spec = SearchSpec { selection, recall_target: None, ..spec };
    }
    let returned_groups = cursor.as_ref().map_or(&[][..], Cursor::get_returned_groups);
    let groups = GroupPlan::new(view, criteria, &spec, returned_groups)?;
    if let Some(groups) = &groups {
        spec = groups.plan_first_pass();
    }
    let (vectors, query_rows) = match queries {
        Queries::Vectors(vectors) => (vectors.clone(), Vec::new()),
        Queries::Rows(ids, field_name) => {
            let rows =
                find_query_rows(context, table, view, ids.clone(), field_name).boxed().await?;
            spec.k += 1;
            (Arc::new(read_row_vectors(context, view, rows.clone()).boxed().await?), rows)
        }
    };
    Ok(Plan { vectors, spec, query_rows, groups })
}

async fn search_vectors(
    searcher: &Arc<Searcher>,
    context: &Context<'_>,
    table: &Arc<TableState>,
    view: &Arc<View>,
    plan: &Arc<Plan>,
    parameters: &Arc<Parameters>,
    id_memory: &mut IdMemory,
) -> Result<(BatchSearchResponse, Option<String>)> {
    let (snapshot, vectors) = (&view.snapshot, &plan.vectors);
    for (index, vector) in vectors.iter().enumerate() {
        validate_vector(snapshot.get_settings(), vector).map_err(|error| match vectors.len() {
            1 => error,
            _ => error.with_context(format!("vectors[{index}]")),
        })?;
    }
    let task_count = TASKS_PER_THREAD * searcher.resources.get_thread_count();
    let (deadline, value_count) = (context.get_deadline(), count_uncovered_values(snapshot));
    let _cost_permit = match parameters.criteria.is_exact {
        true => None,
        false => context.admit_scans(value_count, vectors.len().min(task_count))?,
    };
    let limit_spec =
        || parameters.criteria.value_limit.limit_spec(plan.spec.clone(), vectors.len());
    let exact_results = if vectors.is_empty() {
        Vec::new()
    } else if parameters.criteria.is_exact {
        let _scan_permit = searcher.resources.admission.admit_full_scan()?;
        search_all_files(searcher, context, view, vectors, &limit_spec()).await?
    } else if plan.groups.as_ref().is_some_and(|groups| !groups.is_indexed(snapshot))
        || context.run_until_deadline(lacks_filter_values(context, table, view, &plan.spec)).await?
    {
        admit_and_search_all_files(searcher, context, view, vectors, &limit_spec()).await?
    } else {
        Vec::new()
    };
    let (is_exact, mut exact_results) = (!exact_results.is_empty(), exact_results.into_iter());

    // A task for each vector spreads a batch over the threads. Each vector after the first takes a
    // turn in the queue, so a batch gets the share of as many searches as it has tasks.
    let first_task_count = if plan.spec.selection.returns_attributes() { 1 } else { task_count };
    let mut new_tasks = (0..vectors.len()).map(|index| {
        let exact_neighbors = exact_results.next();
        let (task_searcher, table, view) = (searcher.clone(), table.clone(), view.clone());
        let (plan, parameters) = (plan.clone(), parameters.clone());
        // A vector that has waited for the request's own work gets a new deadline.
        let has_waited = is_exact || index >= first_task_count;
        let deadline = if has_waited { searcher.resources.start_call() } else { deadline };
        searcher.resources.environment.spawn_scoped(async move {
            let context =
                Context::for_search(&task_searcher.resources, deadline, !has_waited && index == 0);
            let vector = &plan.vectors[index];
            let search = async {
                let answer = match exact_neighbors {
                    Some(neighbors) => Answer { neighbors, is_exact: true, ..Answer::default() },
                    None => {
                        context.expect_scan(value_count);
                        if index > 0 {
                            context.wait_for_admission().await?;
                        }
                        search_view(&task_searcher, &context, &table, &view, vector, &plan.spec)
                            .await?
                    }
                };
                let search = QuerySearch {
                    searcher: &task_searcher,
                    context: &context,
                    table: &table,
                    view: &view,
                    vector,
                    query_row: plan.query_rows.get(index).copied(),
                    max_distance: parameters.criteria.options.max_distance,
                    is_exact,
                };
                select_results(search, &plan, &parameters, answer).await
            };
            context.run_until_deadline(Box::pin(search)).await
        })
    });
    let mut tasks = FuturesOrdered::from_iter(new_tasks.by_ref().take(first_task_count));
    let mut outcomes = Vec::<Outcome>::new();
    while let Some(outcome) = tasks.try_next().await? {
        id_memory.add_results(snapshot, &outcome.results).await?;
        let attributes = outcome.rows.iter().filter_map(|(_, attributes)| attributes.as_ref());
        let has_memory = id_memory.try_add_attributes(attributes.map(Bytes::len));
        outcomes.push(outcome);
        if !has_memory {
            // `add_columns` then reads the data files for all rows, so no result needs its attributes.
            let rows = outcomes.iter_mut().flat_map(|it| &mut it.rows);
            rows.for_each(|(_, attributes)| *attributes = None);
        }
        let free_count = id_memory.limit_task_count(task_count).saturating_sub(tasks.len());
        tasks.extend(new_tasks.by_ref().take(free_count));
    }
    let column_context =
        Context::for_search(&searcher.resources, searcher.resources.start_call(), false);
    let column_types = column_context
        .run_until_deadline(add_columns(&column_context, view, parameters, &mut outcomes, || {
            id_memory.get_remaining_budget()
        }))
        .await?;
    context.count_reads(column_context.get_read_count());

    let mut stats = create_stats(context, snapshot);
    if let Some(sums) = outcomes.iter().map(|it| it.stats.clone()).reduce(SearchStats::combine) {
        stats = SearchStats {
            storage_read_count: stats.storage_read_count + sums.storage_read_count,
            ..sums
        };
    }
    if is_exact {
        stats.scanned_row_count = snapshot.get_row_count() * outcomes.len() as u64;
    }
    if !parameters.criteria.is_exact && !precedes_purge(table, snapshot) {
        searcher.sampler.sample_query(
            table,
            vectors,
            &parameters.criteria,
            !plan.query_rows.is_empty(),
        );
    }
    let next_cursor = outcomes.first_mut().and_then(|outcome| outcome.next_cursor.take());
    let results = outcomes.into_iter().map(|outcome| outcome.results).collect();
    let (snapshot, generation) = describe_snapshot(snapshot);
    Ok((BatchSearchResponse { snapshot, generation, results, column_types, stats }, next_cursor))
}
