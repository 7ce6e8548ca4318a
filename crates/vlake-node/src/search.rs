//! Searches, and the counters of their work.

use std::time::Duration;

use metrics::{Counter, counter};
use tokio::time::sleep;
use vlake_api::{
    BatchSearchRequest, BatchSearchResponse, GetRequest, GetResponse, MAX_GET_ROW_COUNT,
    SearchRequest, SearchResponse, SearchStats,
};
use vlake_core::{Deadline, Error, ErrorKind, Reservation, Result, RowId};
use vlake_filter::MAX_FILTER_SIZE_BYTES;
use vlake_query::{FoundRows, GetOutput};

use crate::legacy::FilterCheck;
use crate::{Node, Shared, run_call};

/// An estimate for one result, with its candidates and its JSON. Its columns are reserved as they are read.
const RESULT_SIZE_BYTES: usize = 1 << 10;
/// Only the running searches of a large batch hold candidates, so its results take less.
const FINISHED_RESULT_SIZE_BYTES: usize = 352;
const MAX_RUNNING_RESULT_COUNT: usize = 4096;
/// The parser of a filter holds all tokens and the syntax tree.
const FILTER_EXPANSION_FACTOR: usize = 128;
/// A token is held three times while their list doubles.
const TOKEN_SIZE_BYTES: usize = 320;
/// A cursor is held decoded, as a condition, and as the next cursor.
const CURSOR_EXPANSION_FACTOR: usize = 16;
/// A component of a result's vector is held as a number, and as JSON text.
const COMPONENT_SIZE_BYTES: usize = 16;
/// Smaller searches never wait behind a large one. The limit on their number bounds their memory.
const MIN_RESERVATION_BYTES: usize = 128 << 10;
/// Leaves a search most of its time.
pub(crate) const MAX_MEMORY_WAIT: Duration = Duration::from_secs(1);

/// A load balancer prefers the node with the fewest requests in flight. If a refusal took less time
/// than an answer, a slow node would attract the load of the others. See journal/slow-nodes.md.
const REFUSAL_DELAY: Duration = Duration::from_millis(300);
/// More than a thread has in flight at its peak. Further refusals are not delayed, so that an overload
/// of all nodes holds no more connections.
pub(crate) const DELAYED_REFUSALS_PER_THREAD: usize = 128;

impl Node {
    /// Fails with `Overloaded`, perhaps after a short delay, if a search would be refused. Cheaper than
    /// parsing one.
    pub async fn check_search_admission(&self) -> Result<()> {
        let result = self.shared.query_engine.check_admission();
        if result.is_err()
            && let Ok(_permit) = self.shared.delayed_refusals.try_acquire()
        {
            sleep(REFUSAL_DELAY).await;
        }
        result
    }

    pub async fn search(&self, table: &str, request: SearchRequest) -> Result<SearchResponse> {
        self.search_with_reservations(table, request, &mut Vec::new()).await
    }

    /// Adds the memory of the results and of their JSON to `reservations`, for a caller that holds them.
    pub async fn search_with_reservations(
        &self,
        table: &str,
        request: SearchRequest,
        reservations: &mut Vec<Reservation>,
    ) -> Result<SearchResponse> {
        let result_count = request.get_max_result_count();
        let mut size_bytes = estimate_search_bytes(result_count, request.filter.as_deref())
            + request.cursor.as_ref().map_or(0, String::len) * CURSOR_EXPANSION_FACTOR;
        if request.include_vectors {
            size_bytes += Box::pin(self.estimate_vector_bytes(table, result_count)).await?;
        }
        let deadline = self.reserve_results(size_bytes, request.exact, reservations).await?;
        let check = FilterCheck::new(&request.filter, request.snapshot, request.exact, deadline);
        let response =
            self.shared.query_engine.search(table, request, deadline, reservations).await?;
        self.check_filter_attributes(table, check, response.snapshot).await?;
        self.shared.search_counters.record(1, &response.stats);
        Ok(response)
    }

    pub async fn search_batch(
        &self,
        table: &str,
        request: BatchSearchRequest,
    ) -> Result<BatchSearchResponse> {
        self.search_batch_with_reservations(table, request, &mut Vec::new()).await
    }

    /// See [`Self::search_with_reservations`].
    pub async fn search_batch_with_reservations(
        &self,
        table: &str,
        request: BatchSearchRequest,
        reservations: &mut Vec<Reservation>,
    ) -> Result<BatchSearchResponse> {
        let result_count = count_searches(&request)? * request.get_max_result_count();
        let mut size_bytes = estimate_search_bytes(result_count, request.filter.as_deref());
        if request.include_vectors {
            size_bytes += self.estimate_vector_bytes(table, result_count).await?;
        }
        let deadline = self.reserve_results(size_bytes, request.exact, reservations).await?;
        let check = FilterCheck::new(&request.filter, request.snapshot, request.exact, deadline);
        let response =
            self.shared.query_engine.search_batch(table, request, deadline, reservations).await?;
        self.check_filter_attributes(table, check, response.snapshot).await?;
        self.shared.search_counters.record(response.results.len() as u64, &response.stats);
        Ok(response)
    }

    pub async fn get_rows(&self, table: &str, request: GetRequest) -> Result<GetResponse> {
        Ok(self.get_reserved_rows(table, request).await?.0)
    }

    /// Also returns the memory of the rows, for a caller that holds them while it waits, and their positions.
    /// If the vectors exceed the node's memory, the response has only the first page of the [`FoundRows`].
    pub async fn get_first_row_page(
        &self,
        table: &str,
        request: GetRequest,
    ) -> Result<(GetResponse, Vec<Reservation>, FoundRows)> {
        let row_size_bytes = self.estimate_row_size_bytes(table, &request).await?;
        if !request.include_vectors
            || request.ids.len() * row_size_bytes <= self.get_max_row_memory_bytes()
        {
            return self.get_reserved_rows(table, request).await;
        }
        let id_sizes = request.ids.iter().map(|id| match id {
            RowId::Int64(_) => 0,
            RowId::String(text) => text.len(),
        });
        let row_size_bytes = row_size_bytes + id_sizes.max().unwrap_or(0);
        // The columns of all rows give `column_types`, and fail while the response can still have an error status.
        let request = GetRequest { include_vectors: false, ..request };
        let (mut response, reservations, mut found_rows) =
            self.get_reserved_rows(table, request).await?;
        drop((std::mem::take(&mut response.rows), reservations));

        let page_size_bytes = self.shared.result_budget.get_capacity_bytes() / 2;
        let row_count = (page_size_bytes / row_size_bytes).max(1).min(found_rows.get_row_count());
        let deadline = self.shared.query_engine.start_call().limit_to(MAX_MEMORY_WAIT);
        let reservations = self.reserve_rows(row_count * row_size_bytes, deadline).await?;
        found_rows.include_vectors();
        if row_count > 0 {
            response.rows = Box::pin(found_rows.read_rows(0..row_count)).await?;
        }
        Ok((response, reservations, found_rows))
    }

    async fn estimate_row_size_bytes(&self, table: &str, request: &GetRequest) -> Result<usize> {
        Ok(request.estimate_row_size_bytes(self.get_dimension(table).await?))
    }

    /// The memory of the vectors of `result_count` results. Fails if the node cannot hold them.
    async fn estimate_vector_bytes(&self, table: &str, result_count: usize) -> Result<usize> {
        let size_bytes = result_count * self.get_dimension(table).await? * COMPONENT_SIZE_BYTES;
        self.check_row_memory(size_bytes).map(|()| size_bytes)
    }

    async fn get_dimension(&self, table: &str) -> Result<usize> {
        let handle = run_call("opening the table", self.shared.catalog.open_table(table)).await?;
        // The query engine reports a table that is dropped.
        Ok(handle.get_cached_head().map_or(0, |head| head.get_settings().dimension))
    }

    async fn get_reserved_rows(
        &self,
        table: &str,
        request: GetRequest,
    ) -> Result<(GetResponse, Vec<Reservation>, FoundRows)> {
        let row_size_bytes = self.estimate_row_size_bytes(table, &request).await?;
        let size_bytes = request.ids.len().min(MAX_GET_ROW_COUNT) * row_size_bytes;
        let deadline = self.shared.query_engine.start_call();
        let mut reservations =
            self.reserve_rows(size_bytes, deadline.limit_to(MAX_MEMORY_WAIT)).await?;
        let GetOutput { response, reservation, found_rows } =
            self.shared.query_engine.get_rows(table, request, deadline, &reservations).await?;
        reservations.extend(reservation);
        Ok((response, reservations, found_rows))
    }

    /// Whether a request waits for a budget that holds the rows of a `get` or a sample.
    pub fn has_waiter_for_row_memory(&self) -> bool {
        self.shared.result_budget.has_waiter() || self.shared.write_budget.has_waiter()
    }

    /// What requests hold of the budgets of decoding, of results, of `verify` and of reads.
    pub fn get_reserved_request_bytes(&self) -> usize {
        let Shared { write_budget, result_budget, exact_result_budget, query_engine, .. } =
            &*self.shared;
        let budgets =
            [write_budget, result_budget, exact_result_budget, &self.shared.verify_budget];
        let size_bytes: usize = budgets.iter().map(|budget| budget.get_reserved_bytes()).sum();
        size_bytes + query_engine.get_reserved_read_bytes()
    }

    /// The budget of decoding keeps a quarter.
    fn get_max_row_memory_bytes(&self) -> usize {
        let Shared { result_budget, write_budget, .. } = &*self.shared;
        result_budget.get_capacity_bytes() + write_budget.get_capacity_bytes() / 4 * 3
    }

    fn check_row_memory(&self, size_bytes: usize) -> Result<()> {
        let max_bytes = self.get_max_row_memory_bytes();
        if size_bytes > max_bytes {
            let message = format!(
                "the rows need {size_bytes} bytes of memory, and this node's --memory-limit leaves \
                 {max_bytes} for them: request fewer rows"
            );
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        Ok(())
    }

    /// What exceeds the budget of results comes from that of decoding.
    pub(crate) async fn reserve_rows(
        &self,
        size_bytes: usize,
        deadline: Deadline,
    ) -> Result<Vec<Reservation>> {
        if size_bytes < MIN_RESERVATION_BYTES {
            return Ok(Vec::new());
        }
        let Shared { result_budget, write_budget, .. } = &*self.shared;
        let result_bytes = size_bytes.min(result_budget.get_capacity_bytes());
        self.check_row_memory(size_bytes)?;
        let mut reservations = Vec::new();
        for (budget, part_bytes) in
            [(result_budget, result_bytes), (write_budget, size_bytes - result_bytes)]
        {
            if part_bytes > 0 {
                reservations.push(budget.reserve_until(deadline, part_bytes, "the result").await?);
            }
        }
        Ok(reservations)
    }

    /// The first wait of a search, so it returns the search's deadline. What exceeds the budget of results comes
    /// from that of decoding.
    async fn reserve_results(
        &self,
        size_bytes: usize,
        is_exact: bool,
        reservations: &mut Vec<Reservation>,
    ) -> Result<Deadline> {
        let Shared { query_engine, result_budget, exact_result_budget, write_budget, .. } =
            &*self.shared;
        if size_bytes < MIN_RESERVATION_BYTES {
            return Ok(query_engine.start_call());
        }
        let budget = if is_exact { exact_result_budget } else { result_budget };
        let excess_bytes = size_bytes.saturating_sub(budget.get_capacity_bytes());
        if excess_bytes > write_budget.get_capacity_bytes() {
            let max_bytes = budget.get_capacity_bytes() + write_budget.get_capacity_bytes();
            let message = format!(
                "the results and the filter need {size_bytes} bytes of memory, and this node's \
                 --memory-limit leaves {max_bytes} for them: request fewer results"
            );
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
        // An exact search holds its memory for a scan of the whole table, and waits only for others. So it takes
        // none from the writes. See journal/bugs/memory/exact-batch-blocks-appends.md.
        if is_exact {
            reservations.push(budget.reserve(size_bytes - excess_bytes).await);
            return Ok(query_engine.start_call());
        }
        let deadline = query_engine.start_call();
        let wait_deadline = deadline.limit_to(MAX_MEMORY_WAIT);
        for (budget, part_bytes) in
            [(budget, size_bytes - excess_bytes), (write_budget, excess_bytes)]
        {
            if part_bytes > 0 {
                reservations
                    .push(budget.reserve_until(wait_deadline, part_bytes, "the result").await?);
            }
        }
        Ok(deadline)
    }
}

/// Fails if the response could be too large.
fn count_searches(request: &BatchSearchRequest) -> Result<usize> {
    let (search_count, max_count) =
        (request.vectors.len().max(request.ids.len()), request.get_max_vector_count());
    if search_count <= max_count {
        return Ok(search_count);
    }
    let options = [
        (request.group_size.is_some(), " and group_size"),
        (!request.columns.is_empty(), " and columns"),
        (request.include_vectors, " and include_vectors"),
    ];
    let options = String::from_iter(options.iter().filter(|it| it.0).map(|it| it.1));
    let (name, k) = (if request.ids.is_empty() { "vectors" } else { "ids" }, request.k);
    let message =
        format!("{name} has more than the {max_count} elements that k {k}{options} allow");
    Err(Error::invalid_argument(message))
}

fn estimate_search_bytes(result_count: usize, filter: Option<&str>) -> usize {
    let running_bytes = result_count.min(MAX_RUNNING_RESULT_COUNT) * RESULT_SIZE_BYTES;
    running_bytes.max(result_count * FINISHED_RESULT_SIZE_BYTES) + estimate_filter_bytes(filter)
}

/// The memory of parsing `filter`. A longer one than the limit is not parsed.
pub(crate) fn estimate_filter_bytes(filter: Option<&str>) -> usize {
    let Some(text) = filter.filter(|text| text.len() <= MAX_FILTER_SIZE_BYTES) else { return 0 };
    let is_word =
        |left: &u8, right: &u8| left.is_ascii_alphanumeric() && right.is_ascii_alphanumeric();
    let token_count = text.as_bytes().chunk_by(is_word).count();
    (text.len() * FILTER_EXPANSION_FACTOR).max(token_count * TOKEN_SIZE_BYTES)
}

pub(crate) struct SearchCounters {
    searches: Counter,
    cache_hits: Counter,
    storage_reads: Counter,
    scanned_rows: Counter,
}

impl SearchCounters {
    pub fn register() -> Self {
        Self {
            searches: counter!("vlake_searches_total"),
            cache_hits: counter!("vlake_search_cache_hits_total"),
            storage_reads: counter!("vlake_search_storage_reads_total"),
            scanned_rows: counter!("vlake_search_scanned_rows_total"),
        }
    }

    fn record(&self, search_count: u64, stats: &SearchStats) {
        self.searches.increment(search_count);
        self.scanned_rows.increment(stats.scanned_row_count);
        match stats.storage_read_count {
            0 => self.cache_hits.increment(search_count),
            read_count => self.storage_reads.increment(read_count),
        }
    }
}
