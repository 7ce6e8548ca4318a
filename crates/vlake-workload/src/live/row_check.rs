//! Searches for acknowledged rows by their own vectors.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use vlake_client::{MAX_K, RowId, SearchRequest, SearchResponse};
use vlake_core::SnapshotId;

use super::table::{CONCURRENCY, INITIAL_TIMEOUT};
use super::{K, LiveTable};
use crate::RowSource;

const MAX_CHECKED_ROW_COUNT: usize = 20_000;
/// An exact search reads the whole table.
const EXACT_SEARCH_TIMEOUT: Duration = Duration::from_secs(1800);
/// Within the error of an estimated distance, a row this near is a duplicate of the query.
const MAX_DUPLICATE_DISTANCE: f64 = 1e-4;
/// One approximate miss is allowed for each of these, rounded up. See journal/main-job.md.
const ROWS_PER_ALLOWED_MISS: usize = 5_000;

#[derive(Debug, Default)]
pub struct RowReport {
    pub checked_row_count: usize,
    /// Rows that are in the data files and in the index, but that a default search did not return.
    /// The recall promise allows a few.
    pub approximate_miss_count: usize,
    /// One message for each missing row, and one if there are too many approximate misses.
    pub violations: Vec<String>,
}

impl fmt::Display for RowReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { checked_row_count, approximate_miss_count, violations } = self;
        let violation_count = violations.len();
        write!(
            formatter,
            "{checked_row_count} checked, {approximate_miss_count} approximate misses, {violation_count} violations"
        )
    }
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Found,
    ApproximateMiss,
    /// With the search that did not return the row.
    Missing(&'static str),
}

impl LiveTable {
    /// Searches for one row in every `step`. A large table is sampled more sparsely. If only the rounding
    /// allows a miss, the largest sample decides.
    pub async fn find_missing_rows(&self, step: usize) -> Result<RowReport> {
        let report = self.check_row_sample(step).await?;
        let allowed_miss_count = report.checked_row_count / ROWS_PER_ALLOWED_MISS;
        if step > 1
            && report.violations.is_empty()
            && report.approximate_miss_count > allowed_miss_count
        {
            return self.check_row_sample(1).await;
        }
        Ok(report)
    }

    async fn check_row_sample(&self, step: usize) -> Result<RowReport> {
        let (row_count, snapshot) =
            (self.history.get_row_count(), self.history.get_last_snapshot());
        let step = step.max(row_count / MAX_CHECKED_ROW_COUNT);
        let ids = (0..row_count).step_by(step).enumerate();
        let ids = ids.map(|(index, start)| (start + index % step) as i64);
        let check_row = |id| async move {
            let (request, search) = (self.create_row_request(id).await?, |it| self.search(it));
            anyhow::Ok((id, classify_row(id, snapshot, request, search).await?))
        };
        let ids = stream::iter(ids.filter(|&id| self.history.is_visible(id, snapshot)));
        let mut outcomes = ids.map(check_row).buffered(CONCURRENCY);
        let mut report = RowReport::default();
        while let Some((id, outcome)) = outcomes.try_next().await? {
            report.checked_row_count += 1;
            match outcome {
                Outcome::Found => {}
                Outcome::ApproximateMiss => report.approximate_miss_count += 1,
                Outcome::Missing(search) => {
                    report.violations.push(format!("acknowledged id {id} is missing from {search}"))
                }
            }
        }
        let miss_count = report.approximate_miss_count;
        if miss_count > report.checked_row_count.div_ceil(ROWS_PER_ALLOWED_MISS) {
            report.violations.push(format!("default searches missed {miss_count} rows"));
        }
        Ok(report)
    }

    /// Whether a default search for the row's own vector returns it.
    pub(super) async fn is_row_found(&self, id: i64) -> Result<bool> {
        Ok(has_row(&self.search(self.create_row_request(id).await?).await?, id, K))
    }

    async fn create_row_request(&self, id: i64) -> Result<SearchRequest> {
        let dataset = self.dataset.clone();
        let row = spawn_blocking(move || dataset.read_rows(id as usize..id as usize + 1)).await?;
        Ok(SearchRequest::new(row.row(0).to_vec(), K))
    }

    async fn search(&self, request: SearchRequest) -> Result<SearchResponse> {
        let timeout = if request.exact { EXACT_SEARCH_TIMEOUT } else { INITIAL_TIMEOUT };
        self.call_with_timeout(timeout, |client| client.search(self.get_name(), &request)).await
    }
}

/// `request` has the vector of row `id`, and `min_snapshot` is that of the last acknowledged write.
async fn classify_row(
    id: i64,
    min_snapshot: SnapshotId,
    request: SearchRequest,
    search: impl AsyncFn(SearchRequest) -> Result<SearchResponse>,
) -> Result<Outcome> {
    let response = search(request.clone()).await?;
    if has_row(&response, id, request.k) {
        return Ok(Outcome::Found);
    }
    if response.snapshot < min_snapshot {
        return Ok(Outcome::Missing("a search that read a stale snapshot"));
    }
    // Results depend only on the snapshot, so a miss of the approximation repeats on any node.
    let pinned = SearchRequest { snapshot: Some(response.snapshot), ..request.clone() };
    if has_row(&search(pinned.clone()).await?, id, request.k) {
        return Ok(Outcome::Missing("a search whose repeat on the same snapshot returned it"));
    }
    let is_indexed = has_row(&search(SearchRequest { k: MAX_K, ..pinned }).await?, id, MAX_K);
    // Not pinned, because it can outlast the retention.
    if !has_row(&search(SearchRequest { exact: true, ..request }).await?, id, K) {
        return Ok(Outcome::Missing("an exact search"));
    }
    // An exact search reads only the data files, so it also returns a row that the index has lost.
    if !is_indexed {
        return Ok(Outcome::Missing("an index search with the largest k"));
    }
    Ok(Outcome::ApproximateMiss)
}

/// Whether `response` has row `id`, or `k` duplicates of it.
fn has_row(response: &SearchResponse, id: i64, k: usize) -> bool {
    let results = &response.results;
    results.iter().any(|result| result.id == RowId::Int64(id))
        || results.get(k - 1).is_some_and(|result| result.distance < MAX_DUPLICATE_DISTANCE)
}

#[cfg(test)]
mod tests {
    use vlake_client::SearchResult;

    use super::*;

    /// Classifies row 7 of snapshot 5, on a server that reads `snapshot` and returns the row for
    /// the requests that `is_returned` accepts.
    async fn classify_with(snapshot: u64, is_returned: fn(&SearchRequest) -> bool) -> Outcome {
        let search = async |request: SearchRequest| {
            let id = RowId::Int64(if is_returned(&request) { 7 } else { 8 });
            let result = SearchResult {
                id,
                distance: 0.0,
                file: "".into(),
                row: 0,
                vector: None,
                columns: None,
            };
            let (results, stats) = (vec![result], Default::default());
            Ok(SearchResponse {
                snapshot,
                generation: Some(1),
                results,
                next_cursor: None,
                column_types: None,
                stats,
            })
        };
        classify_row(7, 5, SearchRequest::new(vec![1.0], K), search).await.unwrap()
    }

    #[tokio::test]
    async fn miss_is_approximate_only_if_a_fresh_snapshot_has_the_row_in_data_and_index() {
        let is_thorough = |request: &SearchRequest| request.exact || request.k == MAX_K;
        assert_eq!(classify_with(5, |_| true).await, Outcome::Found);
        assert_eq!(classify_with(5, is_thorough).await, Outcome::ApproximateMiss);
        for outcome in [
            classify_with(4, is_thorough).await,
            classify_with(5, |request| request.exact).await,
            classify_with(5, |request| request.k == MAX_K).await,
            classify_with(5, |request| request.exact || request.snapshot.is_some()).await,
            classify_with(5, |request| {
                request.exact || request.snapshot.is_none() && request.k > K
            })
            .await,
            classify_with(5, |_| false).await,
        ] {
            assert!(matches!(outcome, Outcome::Missing(_)), "{outcome:?}");
        }
    }
}
