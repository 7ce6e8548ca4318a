//! The handlers of the calls on a node, its store and its cluster.

use std::sync::Arc;

use axum::Json;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use vlake_api::*;

use super::Services;
use super::alias_resolution::Resolver;
use super::body::attach_reservations;
use super::extract::{JsonBody, Parameters, TokenGrant};
use super::response::ApiResult;
use super::routes::{Context, Errors};
use super::tokens::Access;
use crate::server::telemetry;

pub fn create_router() -> OpenApiRouter<Arc<Services>> {
    OpenApiRouter::new()
        .routes(routes!(list_store_files))
        .routes(routes!(get_cluster_status))
        .routes(routes!(release_node))
        .routes(routes!(set_store_latency))
        .routes(routes!(set_faults))
        .routes(routes!(check_health))
        .routes(routes!(check_readiness))
        .routes(routes!(get_metrics))
}

/// Lists the Parquet files under a prefix of the store.
#[utoipa::path(
    get, path = "/v1/store/files", params(ListStoreFilesRequest),
    responses((status = 200, description = "OK", body = StoreFileList), Errors),
)]
async fn list_store_files(
    services: Context,
    grant: TokenGrant,
    Parameters(mut request): Parameters<ListStoreFilesRequest>,
) -> ApiResult<Response> {
    let prefixes = std::slice::from_ref(&request.prefix);
    let scope = services.path_authorizer.authorize_paths(&grant, prefixes).await?;
    if let Some(name) = &request.table {
        grant.check_table(name)?;
        let resolver = Resolver { node: &services.node, grant: &grant, name, is_read: true };
        let target = resolver.resolve_name().await?;
        request.table = target.as_deref().map(String::from).or(request.table);
    }
    let may_commit = grant.access >= Access::Write;
    let (mut list, reservations) =
        services.node.list_store_files_with_reservations(request, may_commit).await?;
    if let Some(scope) = scope {
        let listed_count = list.files.len();
        list.files = scope.check_listing(list.files, |it| (&it.path, &mut it.size_bytes)).await?;
        // The last listed name may be that of a file behind a link.
        if list.next_after.is_some() && list.files.len() < listed_count {
            let create_error = || vlake_core::Error::unavailable("the listed files have vanished");
            list.next_after = Some(list.files.last().ok_or_else(create_error)?.path.clone());
        }
    }
    Ok(attach_reservations(Json(list).into_response(), reservations))
}

/// Lists the nodes of the cluster.
#[utoipa::path(
    get, path = "/v1/cluster",
    responses((status = 200, description = "OK", body = ClusterStatus), Errors),
)]
async fn get_cluster_status(services: Context) -> Json<ClusterStatus> {
    Json(services.node.get_cluster_status())
}

/// Declares that a node is gone for good, so that no purge waits for its cache lease.
#[utoipa::path(
    post, path = "/v1/cluster/release-node",
    request_body = ReleasedNode,
    responses((status = 200, description = "OK", body = ReleasedNode), Errors),
)]
async fn release_node(
    services: Context,
    JsonBody(request): JsonBody<ReleasedNode>,
) -> ApiResult<Json<ReleasedNode>> {
    services.node.release_node(&request.node).await?;
    Ok(Json(request))
}

/// Sets the latency that this node adds to its store calls. Needs `--allow-fault-injection`.
#[utoipa::path(
    put, path = "/v1/node/latency",
    request_body = StoreLatency,
    responses((status = 200, description = "OK", body = StoreLatency), Errors),
)]
async fn set_store_latency(
    services: Context,
    JsonBody(request): JsonBody<StoreLatency>,
) -> ApiResult<Json<StoreLatency>> {
    services.injector.set_store_latency(request.profile)?;
    Ok(Json(request))
}

/// Replaces this node's injected faults. Needs `--allow-fault-injection`.
#[utoipa::path(
    put, path = "/v1/node/faults",
    request_body = Faults,
    responses((status = 200, description = "OK", body = Faults), Errors),
)]
async fn set_faults(
    services: Context,
    JsonBody(request): JsonBody<Faults>,
) -> ApiResult<Json<Faults>> {
    services.injector.set_faults(&request)?;
    Ok(Json(request))
}

/// Succeeds while the process is alive.
#[utoipa::path(
    get, path = "/healthz", security(()),
    responses((status = 200, description = "OK", body = Object)),
)]
async fn check_health() -> Json<Value> {
    Json(json!({"status": "ok"}))
}

/// Succeeds while the node should get traffic.
#[utoipa::path(
    get, path = "/readyz", security(()),
    responses((status = 200, description = "OK", body = Object), Errors),
)]
async fn check_readiness(services: Context) -> ApiResult<Json<Value>> {
    services.node.check_readiness()?;
    Ok(check_health().await)
}

/// Returns this node's metrics as Prometheus text.
#[utoipa::path(
    get, path = "/metrics",
    responses((status = 200, description = "OK", body = String), Errors),
)]
async fn get_metrics(services: Context) -> impl IntoResponse {
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], telemetry::render_metrics(&services.metrics))
}
