//! The HTTP API. A request is authorized, admitted and read in full before it is routed.

mod authorization;
mod body;
mod extract;
mod listener;
mod response;
mod routes;

use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::MatchedPath;
use axum::http::request::Parts;
use axum::http::{Method, Request};
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use hyper::body::Incoming;
use metrics_exporter_prometheus::PrometheusHandle;
use tokio::time::Instant;
use tower::ServiceExt;
use vlake_core::{Compute, Error, MemoryBudget};
use vlake_node::Node;

pub use self::authorization::Tokens;
use self::body::{RequestBody, discard_body, read_body};
pub use self::listener::{Listener, load_tls_acceptor};
use self::response::ApiResult;
use super::injection::Injector;

/// What the handlers work on.
pub struct Services {
    pub node: Node,
    pub compute: Compute,
    pub injector: Injector,
    pub metrics: PrometheusHandle,
}

pub struct Api {
    services: Arc<Services>,
    router: Router,
    tokens: Tokens,
    body_budget: MemoryBudget,
}

impl Api {
    pub fn new(services: Services, tokens: Tokens, body_budget: MemoryBudget) -> Self {
        let services = Arc::new(services);
        Self { router: routes::create_router(services.clone()), services, tokens, body_budget }
    }

    async fn handle_request(&self, request: Request<Incoming>) -> Response {
        let started_at = Instant::now();
        let method = request.method().clone();
        let response = match AssertUnwindSafe(self.route_request(request)).catch_unwind().await {
            Ok(response) => response,
            Err(_) => Err(Error::internal("the request handler panicked").into()),
        };
        let response = response.into_response();
        record_request(&method, &response, started_at);
        response
    }

    async fn route_request(&self, request: Request<Incoming>) -> ApiResult<Response> {
        let (parts, mut body) = request.into_parts();
        let RequestBody { content, _reservation } = match self.admit(&parts, &mut body).await {
            Ok(body) => body,
            Err(error) => {
                discard_body(&parts.headers, body);
                return Err(error.into());
            }
        };
        let request = Request::from_parts(parts, Body::from(content));
        let Ok(response) = self.router.clone().oneshot(request).await;
        Ok(response)
    }

    async fn admit(&self, parts: &Parts, body: &mut Incoming) -> vlake_core::Result<RequestBody> {
        self.tokens.authorize(parts)?;
        if is_search(parts) {
            self.services.node.check_search_admission()?;
        }
        read_body(&parts.headers, body, &self.body_budget).await
    }
}

fn is_search(parts: &Parts) -> bool {
    let table_and_call = parts.uri.path().strip_prefix("/v1/tables/");
    let call = table_and_call.and_then(|path| path.split_once('/')).map(|(_, call)| call);
    parts.method == Method::POST && matches!(call, Some("search" | "search-batch"))
}

/// Labels hold route templates, never text of the request, so their number is bounded.
fn record_request(method: &Method, response: &Response, started_at: Instant) {
    let route = match response.extensions().get::<MatchedPath>() {
        Some(path) => format!("{method} {}", path.as_str()),
        None => "none".to_owned(),
    };
    let labels = [("route", route), ("status", response.status().as_str().to_owned())];
    metrics::histogram!("vlake_http_request_seconds", &labels).record(started_at.elapsed());
}
