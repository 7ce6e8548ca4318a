//! The handlers of the calls that add, change and delete rows.

use std::sync::Arc;

use axum::Json;
use axum::response::{IntoResponse, Response};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use vlake_api::*;
use vlake_core::Error;
use vlake_node::ChangeOptions;

use super::Services;
use super::body::attach_reservations;
use super::extract::{
    EmptyBody, IdempotencyKey, JsonBody, Parameters, RowWrite, Rows, TableName, TokenGrant,
};
use super::load_routes::LoadPartHeaders;
use super::response::ApiResult;
use super::routes::{Context, Errors, KeyHeader, TablePath};

pub fn create_router() -> OpenApiRouter<Arc<Services>> {
    OpenApiRouter::new()
        .routes(routes!(append))
        .routes(routes!(upsert))
        .routes(routes!(add_files, list_files))
        .routes(routes!(flush_writes))
        .routes(routes!(sync_table, detach_source))
        .routes(routes!(delete))
        .routes(routes!(update_rows))
}

/// Commits rows as one data file.
#[utoipa::path(
    post, path = "/v1/tables/{table}/append", params(TablePath, KeyHeader, LoadPartHeaders, WriteParameters),
    request_body(content(
        ("application/vnd.apache.parquet"),
        ("application/vnd.apache.arrow.stream"),
        (Object = "application/json"),
    )),
    responses((status = 200, description = "OK", body = WriteResponse), Errors),
)]
async fn append(
    services: Context,
    TableName(table): TableName,
    RowWrite(options): RowWrite,
    Rows(format, content): Rows,
) -> ApiResult<Json<WriteResponse>> {
    Ok(Json(services.node.append(&table, format, content, options).await?))
}

/// Commits rows as one data file, and hides every older row with one of their ids.
#[utoipa::path(
    post, path = "/v1/tables/{table}/upsert", params(TablePath, KeyHeader, LoadPartHeaders, WriteParameters),
    request_body(content(
        ("application/vnd.apache.parquet"),
        ("application/vnd.apache.arrow.stream"),
        (Object = "application/json"),
    )),
    responses((status = 200, description = "OK", body = WriteResponse), Errors),
)]
async fn upsert(
    services: Context,
    TableName(table): TableName,
    RowWrite(options): RowWrite,
    Rows(format, content): Rows,
) -> ApiResult<Json<WriteResponse>> {
    Ok(Json(services.node.upsert(&table, format, content, options).await?))
}

/// Registers Parquet files of the store in place, and removes files in the same commit.
#[utoipa::path(
    post, path = "/v1/tables/{table}/files", params(TablePath, KeyHeader, WriteParameters),
    request_body = AddFilesRequest,
    responses((status = 200, description = "OK", body = WriteResponse), Errors),
)]
async fn add_files(
    services: Context,
    TableName(table): TableName,
    RowWrite(options): RowWrite,
    grant: TokenGrant,
    JsonBody(request): JsonBody<AddFilesRequest>,
) -> ApiResult<Json<WriteResponse>> {
    let scope = services.path_authorizer.authorize_paths(&grant, &request.paths).await?;
    let mut change = vlake_table::FileChange::from_paths(request.paths, request.remove);
    change.scope = scope;
    change.allows_field_ids = request.allow_field_ids;
    change.keeps_updated_rows = request.keep_updated_rows;
    Ok(Json(services.node.change_files(&table, change, options).await?))
}

/// Waits until the rows that are pending now are visible.
#[utoipa::path(
    post, path = "/v1/tables/{table}/flush", params(TablePath, FlushParameters),
    responses((status = 200, description = "OK", body = FlushResponse), Errors),
)]
async fn flush_writes(
    services: Context,
    TableName(table): TableName,
    Parameters(parameters): Parameters<FlushParameters>,
    _: EmptyBody,
) -> ApiResult<Json<FlushResponse>> {
    Ok(Json(services.node.flush_selected_writes(&table, parameters).await?))
}

/// Lists a snapshot's data files and their deleted rows.
#[utoipa::path(
    get, path = "/v1/tables/{table}/files", params(TablePath, ListFilesRequest),
    responses((status = 200, description = "OK", body = FileList), Errors),
)]
async fn list_files(
    services: Context,
    TableName(table): TableName,
    Parameters(request): Parameters<ListFilesRequest>,
) -> ApiResult<Response> {
    let (list, reservations) = services.node.list_files_with_reservations(&table, request).await?;
    Ok(attach_reservations(Json(list).into_response(), reservations))
}

/// Hides every earlier row with one of the ids, or the rows that match a filter.
#[utoipa::path(
    post, path = "/v1/tables/{table}/delete", params(TablePath, KeyHeader, ChangeParameters),
    request_body = DeleteRequest,
    responses((status = 200, description = "OK", body = DeleteResponse), Errors),
)]
async fn delete(
    services: Context,
    TableName(table): TableName,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    Parameters(ChangeParameters { dry_run }): Parameters<ChangeParameters>,
    JsonBody(request): JsonBody<DeleteRequest>,
) -> ApiResult<Json<DeleteResponse>> {
    let response = match (request.ids, request.filter) {
        (Some(_), None) if dry_run => Err(Error::invalid_argument("dry_run needs filter, not ids")),
        (Some(ids), None) => services.node.delete(&table, ids, idempotency_key).await,
        (None, Some(filter)) => {
            let options = ChangeOptions { idempotency_key, is_dry_run: dry_run };
            services.node.delete_matching_rows(&table, filter, options).await
        }
        _ => Err(Error::invalid_argument("a delete has either ids or filter")),
    };
    Ok(Json(response?))
}

/// Changes some columns of the rows with given ids, or of those that match a filter.
#[utoipa::path(
    post, path = "/v1/tables/{table}/update", params(TablePath, KeyHeader, ChangeParameters),
    request_body = UpdateRequest,
    responses((status = 200, description = "OK", body = UpdateResponse), Errors),
)]
async fn update_rows(
    services: Context,
    TableName(table): TableName,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    Parameters(ChangeParameters { dry_run }): Parameters<ChangeParameters>,
    JsonBody(request): JsonBody<UpdateRequest>,
) -> ApiResult<Json<UpdateResponse>> {
    let options = ChangeOptions { idempotency_key, is_dry_run: dry_run };
    Ok(Json(services.node.update_rows(&table, request, options).await?))
}

/// Makes the table equal to the newest version of a Delta or an Iceberg table, in one commit.
#[utoipa::path(
    post, path = "/v1/tables/{table}/sync", params(TablePath, KeyHeader),
    request_body = SyncRequest,
    responses((status = 200, description = "OK", body = SyncResponse), Errors),
)]
async fn sync_table(
    services: Context,
    TableName(table): TableName,
    IdempotencyKey(key): IdempotencyKey,
    grant: TokenGrant,
    JsonBody(request): JsonBody<SyncRequest>,
) -> ApiResult<Json<SyncResponse>> {
    let authorizer = services.path_authorizer.clone();
    let scope = authorizer.create_scope(&grant);
    let check_path = move |path: &str| authorizer.check_text(&grant, path);
    let synchronizer = services.synchronizer.with_path_check(check_path, scope);
    Ok(Json(synchronizer.sync_table(&table, request, key).await?))
}

/// Ends the following of a Delta or an Iceberg table. The table keeps its rows, and accepts writes again.
#[utoipa::path(
    delete, path = "/v1/tables/{table}/sync", params(TablePath, KeyHeader),
    responses((status = 200, description = "OK", body = TableStatus), Errors),
)]
async fn detach_source(
    services: Context,
    TableName(table): TableName,
    IdempotencyKey(key): IdempotencyKey,
    _: EmptyBody,
) -> ApiResult<Json<TableStatus>> {
    Ok(Json(services.synchronizer.detach_source(&table, key).await?))
}
