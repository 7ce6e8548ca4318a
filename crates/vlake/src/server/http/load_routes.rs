//! The handlers of the `loads` resource.

use std::sync::Arc;

use axum::Json;
use serde::Deserialize;
use serde_json::{Value, json};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use vlake_api::*;

use super::Services;
use super::extract::{EmptyBody, IdempotencyKey, JsonBody, PathParameters, TableName};
use super::response::ApiResult;
use super::routes::{Context, Errors, KeyHeader, TablePath};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct LoadKey {
    key: String,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code, reason = "only documents the parameters")]
pub struct LoadPartHeaders {
    /// Makes the write a part of the load with this epoch.
    #[param(rename = "Vlake-Load-Epoch", nullable = false)]
    epoch: Option<u64>,
    /// The offset in the load's input of the part's first row.
    #[param(rename = "Vlake-Load-Offset", nullable = false)]
    offset: Option<u64>,
}

pub fn create_router() -> OpenApiRouter<Arc<Services>> {
    OpenApiRouter::new()
        .routes(routes!(list_loads))
        .routes(routes!(open_load, abort_load))
        .routes(routes!(finish_load))
}

/// Lists the loads that have not finished.
#[utoipa::path(
    get, path = "/v1/tables/{table}/loads", params(TablePath),
    responses((status = 200, description = "OK", body = LoadList), Errors),
)]
async fn list_loads(services: Context, TableName(table): TableName) -> ApiResult<Json<LoadList>> {
    Ok(Json(services.node.list_loads(&table).await?))
}

/// Begins a load, or resumes it with a new epoch.
#[utoipa::path(
    post, path = "/v1/tables/{table}/loads/{key}", params(TablePath, LoadKey, KeyHeader),
    request_body = OpenLoadRequest,
    responses((status = 200, description = "OK", body = LoadStatus), Errors),
)]
async fn open_load(
    services: Context,
    TableName(table): TableName,
    PathParameters(LoadKey { key }): PathParameters<LoadKey>,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    JsonBody(request): JsonBody<OpenLoadRequest>,
) -> ApiResult<Json<LoadStatus>> {
    Ok(Json(services.node.open_load(&table, &key, request, idempotency_key).await?))
}

/// Ends a load that has all its rows.
#[utoipa::path(
    post, path = "/v1/tables/{table}/loads/{key}/finish", params(TablePath, LoadKey),
    request_body = FinishLoadRequest,
    responses((status = 200, description = "OK", body = WriteResponse), Errors),
)]
async fn finish_load(
    services: Context,
    TableName(table): TableName,
    PathParameters(LoadKey { key }): PathParameters<LoadKey>,
    JsonBody(request): JsonBody<FinishLoadRequest>,
) -> ApiResult<Json<WriteResponse>> {
    Ok(Json(services.node.finish_load(&table, &key, request).await?))
}

/// Ends a load early. Its committed rows stay.
#[utoipa::path(
    delete, path = "/v1/tables/{table}/loads/{key}", params(TablePath, LoadKey, KeyHeader),
    responses((status = 200, description = "OK", body = Object), Errors),
)]
async fn abort_load(
    services: Context,
    TableName(table): TableName,
    PathParameters(LoadKey { key }): PathParameters<LoadKey>,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    _: EmptyBody,
) -> ApiResult<Json<Value>> {
    services.node.abort_load(&table, &key, idempotency_key).await?;
    Ok(Json(json!({})))
}
