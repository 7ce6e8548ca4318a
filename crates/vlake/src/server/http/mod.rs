//! The HTTP API. A request is authorized, admitted and read in full before it is routed.

mod authorization;
mod body;
mod extract;
mod listener;
mod numbers;
mod response;
mod routes;
mod search;

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::MatchedPath;
use axum::http::header::CONNECTION;
use axum::http::request::Parts;
use axum::http::{HeaderValue, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use hyper::body::Incoming;
use metrics::{Counter, Histogram};
use metrics_exporter_prometheus::PrometheusHandle;
use tokio::time::Instant;
use tower::ServiceExt;
use vlake_core::{Compute, Error, Resource, Result};
use vlake_node::Node;

pub use self::authorization::Tokens;
pub use self::body::BodyBudgets;
use self::body::{
    CallKind, RequestBody, SMALL_BODY_SIZE_BYTES, discard_body, read_body, reserve_response,
};
pub use self::listener::{Listener, load_tls_acceptor};
use self::response::ApiError;
use super::injection::Injector;

/// What the handlers work on.
pub struct Services {
    pub node: Node,
    pub backup_destinations: super::backup::BackupDestinations,
    pub synchronizer: vlake_sync::Synchronizer,
    pub compute: Compute,
    pub injector: Injector,
    pub metrics: PrometheusHandle,
}

/// One for each [`Resource`].
type RefusalCounters = [Counter; Resource::ALL.len()];

pub struct Api {
    services: Arc<Services>,
    router: Router,
    tokens: Tokens,
    body_budgets: BodyBudgets,
    search_latency: Histogram,
    search_refusals: RefusalCounters,
    write_refusals: RefusalCounters,
}

impl Api {
    pub fn new(services: Services, tokens: Tokens, body_budgets: BodyBudgets) -> Self {
        let services = Arc::new(services);
        let router = routes::create_router(services.clone());
        let search_latency = register_latency(search::ROUTE.to_owned(), StatusCode::OK);
        let [search_refusals, write_refusals] =
            ["vlake_query_refusals_total", "vlake_write_refusals_total"].map(register_refusals);
        Self {
            services,
            router,
            tokens,
            body_budgets,
            search_latency,
            search_refusals,
            write_refusals,
        }
    }

    async fn handle_request(&self, request: Request<Incoming>) -> Response {
        let started_at = Instant::now();
        let (parts, body) = request.into_parts();
        let respond = async {
            reserve_response(self.route_request(&parts, body).await?, &self.body_budgets).await
        };
        let result = AssertUnwindSafe(respond).catch_unwind().await;
        let result =
            result.unwrap_or_else(|_| Err(Error::internal("the request handler panicked")));
        let response = result.map_err(ApiError::from).into_response();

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
        latency.record(started_at.elapsed());
        response
    }

    async fn route_request(&self, parts: &Parts, mut body: Incoming) -> Result<Response> {
        let RequestBody { content, _reservation } = match self.admit_request(parts, &mut body).await
        {
            Ok(body) => body,
            Err(error) => {
                let mut response = ApiError::from(error).into_response();
                if discard_body(&parts.headers, body, &self.body_budgets) {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                return Ok(response);
            }
        };
        if let Some(table) = search::find_table(parts)
            && content.len() <= SMALL_BODY_SIZE_BYTES
        {
            return search::search(&self.services.node, table, &content).await;
        }
        let request = Request::from_parts(parts.clone(), Body::from(content));
        let Ok(response) = self.router.clone().oneshot(request).await;
        Ok(response)
    }

    async fn admit_request(&self, parts: &Parts, body: &mut Incoming) -> Result<RequestBody> {
        self.tokens.authorize_request(parts)?;
        let kind = CallKind::classify_request(parts);
        if kind == CallKind::Search {
            self.services.node.check_search_admission().await?;
        }
        read_body(&parts.headers, body, &self.body_budgets, kind).await
    }
}

fn register_refusals(name: &'static str) -> RefusalCounters {
    Resource::ALL.map(|resource| metrics::counter!(name, "reason" => resource.get_label()))
}

fn register_latency(route: String, status: StatusCode) -> Histogram {
    let labels = [("route", route), ("status", status.as_str().to_owned())];
    metrics::histogram!("vlake_http_request_seconds", &labels)
}
