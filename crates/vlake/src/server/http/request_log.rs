//! Request ids, the log lines of audited calls and slow searches, and the latency of each table.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::response::Response;
use metrics::{Counter, Histogram};
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;
use vlake_api::{RESOLVED_TABLE_HEADER, SEARCH_STAGE_NAMES, SearchStats};
use vlake_catalog::Catalog;

use super::alias_resolution::Target;
use super::call::Call;
use super::tokens::Grant;
use crate::format_variant;

const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("x-request-id");
const MAX_REQUEST_ID_SIZE_BYTES: usize = 128;
/// In an overload all searches are slow, and a write to the log blocks its thread.
const MAX_SLOW_LINES_PER_SECOND: u32 = 100;

/// An extension of a response: the table that the request's body has named.
#[derive(Clone)]
pub struct BodyTable(String);

impl BodyTable {
    /// Truncates `name`, which has not been validated.
    pub fn new(name: &str) -> Self {
        Self(format!("{name:.256}"))
    }
}

pub struct RequestLog {
    slow_search_threshold: Duration,
    slow_search_count: Counter,
    /// The start of the current second, and the slow searches in it.
    slow_line_window: Mutex<(Instant, u32)>,
    /// Has only names with a log in `catalog`, so that requests cannot add labels.
    table_latencies: RwLock<HashMap<String, Histogram>>,
    catalog: Catalog,
}

impl RequestLog {
    pub fn new(catalog: Catalog, slow_search_threshold: Duration) -> Self {
        let slow_search_count = metrics::counter!("vlake_slow_searches_total");
        slow_search_count.increment(0);
        Self {
            slow_search_threshold,
            slow_search_count,
            slow_line_window: Mutex::new((Instant::now(), 0)),
            table_latencies: RwLock::default(),
            catalog,
        }
    }

    pub fn start_record<'a>(&'a self, request: &'a Parts, call: &'a Call) -> RequestRecord<'a> {
        let is_valid = |id: &&HeaderValue| {
            (1..=MAX_REQUEST_ID_SIZE_BYTES).contains(&id.len()) && id.to_str().is_ok()
        };
        let id = request.headers.get(REQUEST_ID_HEADER).filter(is_valid).cloned();
        RequestRecord {
            log: self,
            request,
            call,
            id: id.unwrap_or_else(generate_request_id),
            started_at: Instant::now(),
            grant: None,
            alias_target: None,
            body_table: None,
            is_finished: false,
        }
    }

    fn record_table_latency(&self, table: &str, latency: Duration) {
        if let Some(histogram) = self.table_latencies.read().get(table) {
            return histogram.record(latency);
        }
        if self.catalog.find_open_table(table).is_some() {
            let histogram =
                metrics::histogram!("vlake_table_search_seconds", "table" => table.to_owned());
            histogram.record(latency);
            self.table_latencies.write().insert(table.to_owned(), histogram);
        }
    }

    fn admit_slow_line(&self) -> bool {
        let (started_at, line_count) = &mut *self.slow_line_window.lock();
        if started_at.elapsed() >= Duration::from_secs(1) {
            (*started_at, *line_count) = (Instant::now(), 0);
        }
        *line_count += 1;
        *line_count <= MAX_SLOW_LINES_PER_SECOND
    }
}

fn generate_request_id() -> HeaderValue {
    let bits: u64 = rand::random();
    let digits: [u8; 16] =
        std::array::from_fn(|index| b"0123456789abcdef"[(bits >> (4 * index)) as usize % 16]);
    HeaderValue::from_bytes(&digits).expect("digits are valid in a header")
}

/// Also logs if it is dropped, which happens when the client disconnects. The call may take effect anyway.
pub struct RequestRecord<'a> {
    log: &'a RequestLog,
    request: &'a Parts,
    call: &'a Call<'a>,
    id: HeaderValue,
    started_at: Instant,
    /// `None` unless the request is authenticated.
    pub grant: Option<Arc<Grant>>,
    pub alias_target: Target,
    body_table: Option<BodyTable>,
    is_finished: bool,
}

impl RequestRecord<'_> {
    /// Adds the request id and the table of an alias to `response`, and returns the request's latency.
    pub fn finish_request(&mut self, response: &mut Response) -> Duration {
        self.is_finished = true;
        self.body_table = response.extensions_mut().remove();
        let latency = self.record_outcome(Some(response.status()), response.extensions().get());
        let id = std::mem::replace(&mut self.id, HeaderValue::from_static(""));
        response.headers_mut().insert(REQUEST_ID_HEADER, id);
        if let Some(Ok(table)) = self.alias_target.as_deref().map(HeaderValue::from_str) {
            response.headers_mut().insert(RESOLVED_TABLE_HEADER, table);
        }
        latency
    }

    fn record_outcome(&self, status: Option<StatusCode>, stats: Option<&SearchStats>) -> Duration {
        let (latency, log) = (self.started_at.elapsed(), self.log);
        let Some(grant) = &self.grant else { return latency };
        let (table, call_name) =
            (self.alias_target.as_deref().or(self.call.get_table()), self.call.name);
        if let (Some(table), "search") = (table, call_name)
            && !status.is_some_and(|it| it.is_client_error())
        {
            log.record_table_latency(table, latency);
        }
        let is_slow_search =
            latency >= log.slow_search_threshold && matches!(call_name, "search" | "search-batch");
        if !is_slow_search && !self.call.is_audited {
            return latency;
        }
        let (request_id, token) = (self.id.to_str().unwrap_or_default(), grant.name.as_str());
        let status = status.as_ref().map_or("disconnected", StatusCode::as_str);
        if self.call.is_audited {
            let call = format!("{} {}", self.request.method, self.request.uri);
            let table = table.or(self.body_table.as_ref().map(|it| it.0.as_str()));
            tracing::info!(request_id, token, table, call, status, "audit");
            return latency;
        }
        log.slow_search_count.increment(1);
        if log.admit_slow_line() {
            tracing::warn!(
                request_id,
                token,
                table,
                call = call_name,
                status,
                elapsed_ms = convert_to_ms(latency),
                search_path = stats.map(|it| format_variant(it.search_path)),
                query_class = stats.map(|it| it.query_class.as_deref().unwrap_or("none")),
                scanned_row_count = stats.map(|it| it.scanned_row_count),
                storage_read_count = stats.map(|it| it.storage_read_count),
                stage_ms = stats.map(|it| format_stages(it, latency)),
                "slow search"
            );
        }
        latency
    }
}

impl Drop for RequestRecord<'_> {
    fn drop(&mut self) {
        if !self.is_finished {
            self.record_outcome(None, None);
        }
    }
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

/// The stages add up to `latency`. `http` is the time outside the node's search, and `other` the rest.
fn format_stages(stats: &SearchStats, latency: Duration) -> String {
    let durations_ms = stats.stage_microseconds.map(|it| f64::from(it) / 1e3);
    let other_ms = stats.elapsed_ms - durations_ms.iter().sum::<f64>();
    let stages = [("http", convert_to_ms(latency) - stats.elapsed_ms)].into_iter();
    let stages = stages.chain(SEARCH_STAGE_NAMES.into_iter().zip(durations_ms));
    let stages = stages.chain([("other", other_ms)]).filter(|(_, duration_ms)| *duration_ms > 0.0);
    Vec::from_iter(stages.map(|(name, duration_ms)| format!("{name}:{duration_ms:.3}"))).join(",")
}
