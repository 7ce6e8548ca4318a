//! The HTTP API. A request is authorized, admitted and read in full before it is routed.

mod alias_resolution;
mod alias_routes;
mod arrow_stream;
mod authorization;
mod body;
mod body_budget;
mod call;
mod chunk_sender;
mod extract;
mod json_size;
mod listener;
mod load_routes;
mod node_routes;
mod numbers;
mod parsed_body;
mod paths;
mod read_routes;
mod request_log;
mod response;
mod routes;
mod row_stream;
mod search;
mod table_binding;
mod table_routes;
mod tls;
mod tokens;
mod write_routes;

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::MatchedPath;
use axum::http::header::{CONNECTION, EXPECT};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::FutureExt;
use hyper::body::{Body as _, Incoming};
use metrics::{Counter, Histogram};
use metrics_exporter_prometheus::PrometheusHandle;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tower::ServiceExt;
use vlake_api::{ALIAS_HEADER, IDEMPOTENCY_KEY_HEADER};
use vlake_catalog::{ALIAS_LOG_NAME, IdempotencyKey};
use vlake_core::{Compute, Error, ErrorKind, Resource, Result, SlowStorePolicy};
use vlake_node::Node;

use self::alias_resolution::{Resolver, Target};
pub use self::authorization::Authorizer;
use self::authorization::authorize_call;
pub use self::body::BodyBudgets;
use self::body::{
    CallKind, RequestBody, SMALL_BODY_SIZE_BYTES, check_body_headers, discard_body, read_body,
    reserve_response,
};
use self::call::Call;
pub use self::chunk_sender::MEMORY_PER_SLOW_READER_BYTES;
use self::extract::TableName;
pub use self::listener::Listener;
pub use self::paths::PathAuthorizer;
use self::request_log::{RequestLog, RequestRecord};
use self::response::ApiError;
use self::table_binding::TableBinding;
pub use self::tls::TlsFiles;
pub use self::tokens::Tokens;
use self::tokens::{Access, Grant};
use super::injection::Injector;

/// Bounds the delay of a 429 for a write with an idempotency key.
const KEY_LOOKUP_TIMEOUT: Duration = Duration::from_millis(1500);
/// A refused search is sampled if its body has at most this size, and arrives within this time.
const MAX_SAMPLE_SIZE_BYTES: u64 = 32 << 10;
const SAMPLE_READ_TIMEOUT: Duration = Duration::from_millis(10);

/// What the handlers work on.
pub struct Services {
    pub node: Node,
    pub backup_destinations: Arc<super::backup::BackupDestinations>,
    pub path_authorizer: PathAuthorizer,
    pub synchronizer: vlake_sync::Synchronizer,
    pub compute: Compute,
    pub injector: Injector,
    pub metrics: PrometheusHandle,
    /// For the clients whose rows are read again page by page.
    pub slow_readers: Arc<Semaphore>,
}

/// One for each [`Resource`].
type RefusalCounters = [Counter; Resource::ALL.len()];

pub struct Api {
    services: Arc<Services>,
    router: Router,
    authorizer: Authorizer,
    request_log: RequestLog,
    body_budgets: BodyBudgets,
    search_latency: Histogram,
    search_refusals: RefusalCounters,
    write_refusals: RefusalCounters,
}

impl Api {
    pub fn new(
        services: Services,
        authorizer: Authorizer,
        body_budgets: BodyBudgets,
        slow_search_threshold: Duration,
    ) -> Self {
        let request_log =
            RequestLog::new(services.node.get_catalog().clone(), slow_search_threshold);
        let services = Arc::new(services);
        let router = routes::create_router(services.clone());
        let search_latency = register_latency(search::ROUTE.to_owned(), StatusCode::OK);
        let [search_refusals, write_refusals] =
            ["vlake_query_refusals_total", "vlake_write_refusals_total"].map(register_refusals);
        Self {
            services,
            router,
            authorizer,
            request_log,
            body_budgets,
            search_latency,
            search_refusals,
            write_refusals,
        }
    }

    async fn handle_request(&self, request: Request<Incoming>) -> Response {
        let (parts, body) = request.into_parts();
        let call = Call::classify_request(&parts);
        let mut record = self.request_log.start_record(&parts, &call);
        let respond = async {
            reserve_response(
                self.route_request(&parts, &call, body, &mut record).await?,
                &self.body_budgets,
            )
            .await
        };
        let policy =
            SlowStorePolicy::new(self.services.node.get_environment(), call.access == Access::Read);
        let result = AssertUnwindSafe(policy.attach(respond)).catch_unwind().await;
        let result =
            result.unwrap_or_else(|_| Err(Error::internal("the request handler panicked")));
        let mut response = result.map_err(ApiError::from).into_response();
        if response.body().size_hint().exact().is_none() {
            let tables = [call.get_table(), record.alias_target.as_deref()].into_iter().flatten();
            response = self.authorizer.guard_stream(&parts.headers, tables, response);
        }
        let elapsed = record.finish_request(&mut response);

        if let Some(resource) = response.extensions().get::<Resource>() {
            let counters = if CallKind::classify_request(&parts) == CallKind::Search {
                &self.search_refusals
            } else {
                &self.write_refusals
            };
            counters[*resource as usize].increment(1);
        }
        // Labels hold route templates, never text of the request, so their number is bounded.
        let status = response.status();
        let latency = match response.extensions().get::<MatchedPath>() {
            Some(path) => &register_latency(format!("{} {}", parts.method, path.as_str()), status),
            None if search::find_table(&parts).is_none() => {
                &register_latency("none".to_owned(), status)
            }
            None if status == StatusCode::OK => &self.search_latency,
            None => &register_latency(search::ROUTE.to_owned(), status),
        };
        latency.record(elapsed);
        response
    }

    async fn route_request(
        &self,
        parts: &Parts,
        call: &Call<'_>,
        mut body: Incoming,
        record: &mut RequestRecord<'_>,
    ) -> Result<Response> {
        let kind = CallKind::classify_request(parts);
        let (node, table_name) = (&self.services.node, call.get_table());
        let RequestRecord { grant, alias_target, .. } = record;
        let admit = async {
            let grant = &*grant.insert(self.authorizer.authenticate_request(&parts.headers, call)?);
            authorize_call(grant, call, parts)?;
            // A copy of the aliases needs an activation too.
            let activates_aliases = call.name == "activate" && table_name == Some(ALIAS_LOG_NAME);
            let resolver = table_name.filter(|_| !activates_aliases).map(|name| Resolver {
                node,
                grant,
                name,
                is_read: call.access == Access::Read,
            });
            // A search needs its table only after its body, and `Resolver::run_call` checks the name.
            let is_search = call.name == "search" && table_name != Some(ALIAS_LOG_NAME);
            *alias_target = match &resolver {
                Some(resolver) if is_search => resolver.find_cached_target(),
                Some(resolver) => resolver.resolve_name().await?,
                None => None,
            };
            let is_speculative = is_search
                && (alias_target.is_some()
                    || resolver.as_ref().is_some_and(|it| !it.is_table_name()));
            if let (Some(name), Some(_), "activate") = (table_name, &alias_target, call.name) {
                Box::pin(node.check_alias_hides_no_table(name)).await?;
            }
            self.admit_request(parts, &body, kind).await?;
            Ok::<_, Error>((grant, resolver, is_speculative))
        };
        let admission = admit.await;
        let table = alias_target.as_deref().or(table_name);
        let (grant, resolver, is_speculative) = match admission {
            Ok(admission) => admission,
            Err(error) => {
                // A client that waits for `100 Continue` is not sending.
                if parts.headers.contains_key(EXPECT) {
                    return Err(error);
                }
                if error.kind() == ErrorKind::Overloaded
                    && Box::pin(self.sample_refused_search(parts, table, &mut body)).await
                {
                    return Err(error);
                }
                return Ok(self.refuse_request(error, body));
            }
        };
        let is_committed = || Box::pin(self.is_key_committed(parts, table));
        let read = async {
            let body = read_body(&mut body, &self.body_budgets, kind, is_committed).await?;
            if !body.needs_parsing_memory(kind) {
                return Ok(body);
            }
            Box::pin(body.reserve_parsing_memory(&self.services, call.name, is_committed)).await
        };
        let read = match table.filter(|_| call.writes_rows()) {
            Some(table) => Box::pin(self.services.node.receive_write(table, read)).await,
            None => read.await,
        };
        let check_result = async |target: &Target, result| match &resolver {
            Some(resolver) => Box::pin(resolver.check_result(target, result)).await,
            None => result,
        };
        let RequestBody { content, reservation: _reservation, excess_reservation: _excess } =
            match read {
                Ok(body) => body,
                Err(error) => {
                    return check_result(alias_target, Ok(self.refuse_request(error, body))).await;
                }
            };
        // A call that can be repeated keeps its body, whose memory a waiting write must release.
        if content.len() > SMALL_BODY_SIZE_BYTES && parts.method != Method::DELETE {
            if let Some(resolver) = resolver.as_ref().filter(|_| call.name == "search") {
                *alias_target = resolver.resolve_name().await?;
            }
            let table = alias_target.as_deref().or(table_name);
            let result = Box::pin(self.dispatch_request(parts, call, table, grant, content)).await;
            return check_result(alias_target, result).await;
        }
        let content = &content;
        let dispatch = move |target: Target| async move {
            self.dispatch_request(
                parts,
                call,
                target.as_deref().or(table_name),
                grant,
                content.clone(),
            )
            .await
        };
        match resolver {
            // The drop of an alias must not reach its table.
            Some(resolver) if !(call.name.is_empty() && parts.method == Method::DELETE) => {
                resolver.run_call(alias_target, is_speculative, dispatch).await
            }
            _ => Box::pin(dispatch(None)).await,
        }
    }

    /// Runs the handler of an authorized request on `table`.
    async fn dispatch_request(
        &self,
        parts: &Parts,
        call: &Call<'_>,
        table: Option<&str>,
        grant: &Arc<Grant>,
        content: Bytes,
    ) -> Result<Response> {
        let catalog = self.services.node.get_catalog();
        if let Some(table) = table.filter(|_| call.access != Access::Read) {
            let get_header = |name| str::from_utf8(parts.headers.get(name)?.as_bytes()).ok();
            // A client that has resolved an alias itself writes by the table's name.
            let named_alias = get_header(ALIAS_HEADER).filter(|alias| grant.allows_table(alias));
            if let Some(alias) = call.get_table().filter(|name| *name != table).or(named_alias) {
                let load_key = call.find_load_key().filter(|_| parts.method == Method::POST);
                if let Some(key) = load_key.as_deref().or(get_header(IDEMPOTENCY_KEY_HEADER)) {
                    Box::pin(self.services.node.check_alias_key(alias, table, key)).await?;
                }
            }
        }
        let binding =
            table.map_or(Ok(None), |it| TableBinding::from_request(parts, catalog, it))?;
        // These calls can succeed without a commit, which would check the binding.
        if let Some(binding) = &binding
            && matches!(call.name, "gc" | "verify" | "activate")
        {
            Box::pin(binding.check_fresh_head()).await?;
        }
        if let Some(binding) = binding.as_ref().filter(|_| call.access != Access::Read) {
            let handler = Box::pin(self.run_handler(parts, table, grant, content));
            return Box::pin(binding.run_write(handler)).await;
        }
        let result = self.run_handler(parts, table, grant, content).await;
        if let Some(binding) = binding {
            binding.check_after_read().await?;
        }
        result
    }

    async fn run_handler(
        &self,
        parts: &Parts,
        table: Option<&str>,
        grant: &Arc<Grant>,
        content: Bytes,
    ) -> Result<Response> {
        if let Some(table) = table
            && search::find_table(parts).is_some()
            && content.len() <= SMALL_BODY_SIZE_BYTES
        {
            let id_format = extract::parse_id_format(parts)?;
            return search::search(&self.services.node, table, &content, id_format).await;
        }
        let mut request = Request::from_parts(parts.clone(), Body::from(content));
        request.extensions_mut().insert(grant.clone());
        if let Some(table) = table {
            request.extensions_mut().insert(TableName(table.to_owned()));
        }
        let Ok(response) = self.router.clone().oneshot(request).await;
        Ok(response)
    }

    async fn admit_request(&self, parts: &Parts, body: &Incoming, kind: CallKind) -> Result<()> {
        if kind == CallKind::Search {
            self.services.node.check_search_admission().await?;
        }
        check_body_headers(&parts.headers, body, &self.body_budgets)
    }

    /// Passes a refused search to the learner of its table, if that needs samples. Returns whether
    /// `body` was read in full.
    async fn sample_refused_search(
        &self,
        parts: &Parts,
        table: Option<&str>,
        body: &mut Incoming,
    ) -> bool {
        let engine = self.services.node.get_query_engine();
        let is_small = body.size_hint().exact().is_some_and(|size| size <= MAX_SAMPLE_SIZE_BYTES);
        let table = table.filter(|it| {
            is_small && search::find_table(parts).is_some() && engine.needs_refusal_samples(it)
        });
        let Some(table) = table else { return false };
        let read =
            read_body(body, &self.body_budgets, CallKind::Search, || std::future::ready(false));
        let Ok(Ok(body)) = timeout(SAMPLE_READ_TIMEOUT, read).await else { return false };
        if let Ok(request) = search::parse_request(&body.content) {
            engine.record_refused_search(table, request).await;
        }
        true
    }

    fn refuse_request(&self, error: Error, body: Incoming) -> Response {
        let mut response = ApiError::from(error).into_response();
        if discard_body(body, &self.body_budgets) {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }

    /// Whether the table has a commit with the request's idempotency key, whatever its content.
    async fn is_key_committed(&self, parts: &Parts, table: Option<&str>) -> bool {
        let look_up_key = async {
            let key = parts.headers.get(IDEMPOTENCY_KEY_HEADER)?.as_bytes();
            let key = IdempotencyKey { key: str::from_utf8(key).ok()?.to_owned(), content_hash: 0 };
            let table = self.services.node.get_catalog().open_table(table?).await.ok()?;
            let head = table.get_fresh_head().await.ok()?;
            Some(match table.find_receipt(&head, &key).await {
                Ok(receipt) => receipt.is_some(),
                Err(error) => error.kind() == ErrorKind::IdempotencyKeyReused,
            })
        };
        timeout(KEY_LOOKUP_TIMEOUT, look_up_key).await == Ok(Some(true))
    }
}

fn register_refusals(name: &'static str) -> RefusalCounters {
    Resource::ALL.map(|resource| metrics::counter!(name, "reason" => resource.get_label()))
}

fn register_latency(route: String, status: StatusCode) -> Histogram {
    let labels = [("route", route), ("status", status.as_str().to_owned())];
    metrics::histogram!("vlake_http_request_seconds", &labels)
}
