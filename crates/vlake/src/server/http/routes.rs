//! Joins the handlers of all calls. Their attributes make the OpenAPI document.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use futures::FutureExt;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoParams, IntoResponses, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use vlake_api::*;
use vlake_core::{Error, InactivityTimer};

use super::Services;
use super::call::Call;
use super::response::ApiError;
use super::{alias_routes, load_routes, node_routes, read_routes, table_routes, write_routes};

pub type Context = State<Arc<Services>>;

#[derive(OpenApi)]
#[openapi(info(title = "vlake"), components(schemas(ErrorResponse)), security((), ("token" = [])))]
struct ApiDocument;

#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
#[expect(dead_code, reason = "only documents the parameter")]
pub struct TablePath {
    table: String,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "only documents the parameter")]
pub struct KeyHeader {
    /// A repeat within 24 hours commits nothing more and returns the first answer.
    #[param(rename = "Idempotency-Key", nullable = false)]
    key: Option<String>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "only documents the parameter")]
pub struct IdFormatHeader {
    /// With `string`, the response has `int64` ids as decimal strings.
    #[param(rename = "Vlake-Id-Format", nullable = false, inline)]
    id_format: Option<IdFormat>,
}

#[derive(IntoResponses)]
#[expect(dead_code, reason = "only documents the responses")]
pub enum Errors {
    /// The request is refused. Only 429 is worth a retry.
    #[response(status = "4XX")]
    Client(ErrorResponse),
    /// The request failed. Only 503 is worth a retry.
    #[response(status = "5XX")]
    Server(ErrorResponse),
}

pub fn create_router(services: Arc<Services>) -> Router {
    let (router, mut document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .merge(table_routes::create_router())
        .merge(alias_routes::create_router())
        .merge(write_routes::create_router())
        .merge(load_routes::create_router())
        .merge(read_routes::create_router())
        .merge(node_routes::create_router())
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    router
        .route("/openapi.json", get(Json(Arc::new(document))))
        .route_layer(middleware::from_fn(check_and_label_route))
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .with_state(services)
}

/// Rejects a query string that the call would ignore, applies the inactivity timeout, and names the route for the metrics.
async fn check_and_label_route(path: MatchedPath, request: Request, next: Next) -> Response {
    let query = request.uri().query().unwrap_or_default();
    let route = path.as_str();
    let call = route.rsplit('/').next().unwrap_or_default();
    let takes_query = !route.starts_with("/v1/")
        || (call, request.method()) == ("purge", &Method::POST)
        || call == "activate"
        || ["delete", "update"].contains(&call)
        || ["files", "snapshots", "sample", "append", "upsert", "flush", "verify"].contains(&call);
    let mut response = if !query.is_empty() && !takes_query {
        let message =
            format!("{} {route} takes no query string, but has {query:?}", request.method());
        ApiError::from(Error::invalid_argument(message)).into_response()
    } else {
        let (parts, body) = request.into_parts();
        let timeout = Call::classify_request(&parts).get_inactivity_timeout();
        let handler = next.run(Request::from_parts(parts, body)).map(Ok);
        let result = InactivityTimer::run_operation("the call", timeout, handler).await;
        result.map_err(ApiError::from).into_response()
    };
    response.extensions_mut().insert(path);
    response
}

async fn reject_path(uri: Uri) -> ApiError {
    let message = format!("no call has the path {}", uri.path());
    ApiError::new(ErrorCode::RouteNotFound, message)
}

async fn reject_method(method: Method, uri: Uri) -> ApiError {
    let message = format!("method {method} is not allowed on {}", uri.path());
    ApiError::new(ErrorCode::MethodNotAllowed, message)
}
