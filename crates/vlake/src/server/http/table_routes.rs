//! The handlers of tables, their files and their maintenance.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::{Extension, Json};
use serde_json::{Value, json};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use vlake_api::*;

use super::Services;
use super::extract::{EmptyBody, IdempotencyKey, JsonBody, Parameters, TableName, TokenGrant};
use super::request_log::BodyTable;
use super::response::ApiResult;
use super::routes::{Context, Errors, KeyHeader, TablePath};

pub fn create_router() -> OpenApiRouter<Arc<Services>> {
    OpenApiRouter::new()
        .routes(routes!(create_table, list_tables))
        .routes(routes!(get_table_status, update_table, drop_table))
        .routes(routes!(request_rebuild))
        .routes(routes!(collect_garbage))
        .routes(routes!(purge_table, get_purge_status))
        .routes(routes!(verify_table))
        .routes(routes!(back_up_table))
        .routes(routes!(activate_table))
        .routes(routes!(list_snapshots))
}

/// Creates a table.
#[utoipa::path(
    post, path = "/v1/tables", params(KeyHeader),
    request_body = CreateTableRequest,
    responses((status = 201, description = "Created", body = TableStatus), Errors),
)]
async fn create_table(
    services: Context,
    grant: TokenGrant,
    IdempotencyKey(key): IdempotencyKey,
    JsonBody(request): JsonBody<CreateTableRequest>,
) -> (Extension<BodyTable>, ApiResult<(StatusCode, Json<TableStatus>)>) {
    let body_table = BodyTable::new(&request.name);
    let creation = async {
        grant.check_table(&request.name)?;
        let status = services.node.create_table_with_reservation(request, key).await?;
        Ok((StatusCode::CREATED, Json(status)))
    };
    (Extension(body_table), creation.await)
}

/// Lists the names of the tables that the token may read.
#[utoipa::path(
    get, path = "/v1/tables",
    responses((status = 200, description = "OK", body = Vec<String>), Errors),
)]
async fn list_tables(services: Context, grant: TokenGrant) -> ApiResult<Json<Vec<String>>> {
    let mut names = services.node.list_tables().await?;
    names.retain(|name| grant.allows_table(name));
    Ok(Json(names))
}

/// Returns a table's settings and the state of its newest snapshot.
#[utoipa::path(
    get, path = "/v1/tables/{table}", params(TablePath),
    responses((status = 200, description = "OK", body = TableStatus), Errors),
)]
async fn get_table_status(
    services: Context,
    TableName(table): TableName,
) -> ApiResult<Json<TableStatus>> {
    Ok(Json(services.node.get_table_status(&table).await?))
}

/// Changes a table's retention or attributes.
#[utoipa::path(
    patch, path = "/v1/tables/{table}", params(TablePath, KeyHeader),
    request_body = UpdateTableRequest,
    responses((status = 200, description = "OK", body = TableStatus), Errors),
)]
async fn update_table(
    services: Context,
    TableName(table): TableName,
    IdempotencyKey(key): IdempotencyKey,
    JsonBody(request): JsonBody<UpdateTableRequest>,
) -> ApiResult<Json<TableStatus>> {
    Ok(Json(services.node.update_table(&table, request, key).await?))
}

/// Drops a table. Its files are deleted after the retention window.
#[utoipa::path(
    delete, path = "/v1/tables/{table}", params(TablePath, KeyHeader),
    responses((status = 200, description = "OK", body = Object), Errors),
)]
async fn drop_table(
    services: Context,
    TableName(table): TableName,
    IdempotencyKey(key): IdempotencyKey,
    grant: TokenGrant,
    _: EmptyBody,
) -> ApiResult<Json<Value>> {
    services.node.drop_table_with_reservation(&table, key, |it| grant.allows_table(it)).await?;
    Ok(Json(json!({})))
}

/// Requests a new index generation.
#[utoipa::path(
    post, path = "/v1/tables/{table}/rebuild", params(TablePath, KeyHeader),
    responses((status = 202, description = "Accepted", body = RebuildResponse), Errors),
)]
async fn request_rebuild(
    services: Context,
    TableName(table): TableName,
    IdempotencyKey(key): IdempotencyKey,
    _: EmptyBody,
) -> ApiResult<(StatusCode, Json<RebuildResponse>)> {
    Ok((StatusCode::ACCEPTED, Json(services.node.request_rebuild(&table, key).await?)))
}

/// Runs one round of snapshot expiry and cleanup.
#[utoipa::path(
    post, path = "/v1/tables/{table}/gc", params(TablePath),
    responses((status = 200, description = "OK", body = GcResponse), Errors),
)]
async fn collect_garbage(
    services: Context,
    TableName(table): TableName,
    _: EmptyBody,
) -> ApiResult<Json<GcResponse>> {
    Ok(Json(services.node.collect_garbage(&table).await?))
}

/// Rewrites the data files without their deleted rows, and begins to erase those rows everywhere else.
#[utoipa::path(
    post, path = "/v1/tables/{table}/purge", params(TablePath, PurgeRequest),
    responses((status = 200, description = "OK", body = PurgeResponse), Errors),
)]
async fn purge_table(
    services: Context,
    TableName(table): TableName,
    Parameters(request): Parameters<PurgeRequest>,
    _: EmptyBody,
) -> ApiResult<Json<PurgeResponse>> {
    Ok(Json(services.node.purge_table(&table, request).await?))
}

/// Reports what the table's latest purge waits for.
#[utoipa::path(
    get, path = "/v1/tables/{table}/purge", params(TablePath),
    responses((status = 200, description = "OK", body = PurgeStatus), Errors),
)]
async fn get_purge_status(
    services: Context,
    TableName(table): TableName,
) -> ApiResult<Json<PurgeStatus>> {
    Ok(Json(services.node.get_purge_status(&table).await?))
}

/// Checks the table's stored objects.
#[utoipa::path(
    post, path = "/v1/tables/{table}/verify", params(TablePath, VerifyRequest),
    responses((status = 200, description = "OK", body = VerifyResponse), Errors),
)]
async fn verify_table(
    services: Context,
    TableName(table): TableName,
    Parameters(request): Parameters<VerifyRequest>,
    _: EmptyBody,
) -> ApiResult<Json<VerifyResponse>> {
    Ok(Json(services.node.verify_part(&table, request).await?))
}

/// Copies the table to another store, or what an earlier copy there lacks.
#[utoipa::path(
    post, path = "/v1/tables/{table}/backup", params(TablePath),
    request_body = BackupRequest,
    responses((status = 200, description = "OK", body = BackupResponse), Errors),
)]
async fn back_up_table(
    services: Context,
    TableName(table): TableName,
    grant: TokenGrant,
    JsonBody(request): JsonBody<BackupRequest>,
) -> ApiResult<Json<BackupResponse>> {
    services.path_authorizer.check_text(&grant, &request.to)?;
    let scope = services.path_authorizer.create_scope(&grant);
    // Opening a destination creates its directory.
    services.node.get_table_status(&table).await?;
    let (store, guard) = services
        .backup_destinations
        .clone()
        .open_destination(request.to, table.clone(), scope)
        .await?;
    Ok(Json(services.node.back_up_table(&table, store, move |it| guard.check_path(it)).await?))
}

/// Makes a backup or a copy writable, after a check that it is complete.
#[utoipa::path(
    post, path = "/v1/tables/{table}/activate", params(TablePath, ActivateRequest),
    responses((status = 200, description = "OK", body = ActivateResponse), Errors),
)]
async fn activate_table(
    services: Context,
    TableName(table): TableName,
    Parameters(request): Parameters<ActivateRequest>,
    _: EmptyBody,
) -> ApiResult<Json<ActivateResponse>> {
    Ok(Json(services.node.activate_table(&table, request).await?))
}

/// Lists the readable snapshots.
#[utoipa::path(
    get, path = "/v1/tables/{table}/snapshots", params(TablePath, ListSnapshotsRequest),
    responses((status = 200, description = "OK", body = SnapshotList), Errors),
)]
async fn list_snapshots(
    services: Context,
    TableName(table): TableName,
    Parameters(request): Parameters<ListSnapshotsRequest>,
) -> ApiResult<Json<SnapshotList>> {
    Ok(Json(services.node.list_snapshots(&table, request).await?))
}
