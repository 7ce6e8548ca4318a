//! One handler for each call. Their attributes make the OpenAPI document.

use std::ops::Range;
use std::sync::Arc;

use axum::extract::{MatchedPath, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use futures::FutureExt;
use serde_json::{Value, json};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoParams, IntoResponses, OpenApi};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use vlake_api::*;
use vlake_core::Error;

use super::Services;
use super::authorization::MayCommit;
use super::body::SMALL_BODY_SIZE_BYTES;
use super::extract::{
    EmptyBody, IdempotencyKey, JsonBody, Parameters, ResponseIdFormat, RowWrite, Rows, TableName,
};
use super::load_routes::{self, LoadPartHeaders};
use super::response::{ApiError, ApiResult};
use super::row_stream::stream_rows;
use super::search::{answer_search, encode_response, measure_elapsed_ms};
use crate::server::telemetry;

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
struct IdFormatHeader {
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
        .routes(routes!(create_table, list_tables))
        .routes(routes!(get_table_status, update_table, drop_table))
        .routes(routes!(append))
        .routes(routes!(upsert))
        .routes(routes!(add_files, list_files))
        .merge(load_routes::create_router())
        .routes(routes!(flush_writes))
        .routes(routes!(sync_table, detach_source))
        .routes(routes!(delete))
        .routes(routes!(search))
        .routes(routes!(search_batch))
        .routes(routes!(calibrate_table))
        .routes(routes!(get_rows))
        .routes(routes!(request_rebuild))
        .routes(routes!(collect_garbage))
        .routes(routes!(purge_table, get_purge_status))
        .routes(routes!(verify_table))
        .routes(routes!(back_up_table))
        .routes(routes!(activate_table))
        .routes(routes!(list_snapshots))
        .routes(routes!(sample_rows))
        .routes(routes!(list_store_files))
        .routes(routes!(get_cluster_status))
        .routes(routes!(release_node))
        .routes(routes!(set_store_latency))
        .routes(routes!(set_faults))
        .routes(routes!(check_health))
        .routes(routes!(check_readiness))
        .routes(routes!(get_metrics))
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

/// Rejects a query string that the call would ignore, and names the route for the metrics.
async fn check_and_label_route(path: MatchedPath, request: Request, next: Next) -> Response {
    let query = request.uri().query().unwrap_or_default();
    let route = path.as_str();
    let call = route.rsplit('/').next().unwrap_or_default();
    let takes_query = !route.starts_with("/v1/")
        || (call, request.method()) == ("purge", &Method::POST)
        || call == "activate"
        || ["files", "snapshots", "sample", "append", "upsert", "flush", "verify"].contains(&call);
    let mut response = if !query.is_empty() && !takes_query {
        let message =
            format!("{} {route} takes no query string, but has {query:?}", request.method());
        ApiError::from(Error::invalid_argument(message)).into_response()
    } else {
        next.run(request).await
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

/// Creates a table.
#[utoipa::path(
    post, path = "/v1/tables", params(KeyHeader),
    request_body = CreateTableRequest,
    responses((status = 201, description = "Created", body = TableStatus), Errors),
)]
async fn create_table(
    services: Context,
    IdempotencyKey(key): IdempotencyKey,
    JsonBody(request): JsonBody<CreateTableRequest>,
) -> ApiResult<(StatusCode, Json<TableStatus>)> {
    Ok((StatusCode::CREATED, Json(services.node.create_table(request, key).await?)))
}

/// Lists the names of the tables.
#[utoipa::path(
    get, path = "/v1/tables",
    responses((status = 200, description = "OK", body = Vec<String>), Errors),
)]
async fn list_tables(services: Context) -> ApiResult<Json<Vec<String>>> {
    Ok(Json(services.node.list_tables().await?))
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
    _: EmptyBody,
) -> ApiResult<Json<Value>> {
    services.node.drop_table(&table, key).await?;
    Ok(Json(json!({})))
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
    JsonBody(request): JsonBody<AddFilesRequest>,
) -> ApiResult<Json<WriteResponse>> {
    let mut change = vlake_table::FileChange::from_paths(request.paths, request.remove);
    change.allows_field_ids = request.allow_field_ids;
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
) -> ApiResult<Json<FileList>> {
    Ok(Json(services.node.list_files(&table, request).await?))
}

/// Hides every earlier row with one of the ids.
#[utoipa::path(
    post, path = "/v1/tables/{table}/delete", params(TablePath, KeyHeader),
    request_body = DeleteRequest,
    responses((status = 200, description = "OK", body = DeleteResponse), Errors),
)]
async fn delete(
    services: Context,
    TableName(table): TableName,
    IdempotencyKey(key): IdempotencyKey,
    JsonBody(request): JsonBody<DeleteRequest>,
) -> ApiResult<Json<DeleteResponse>> {
    Ok(Json(services.node.delete(&table, request.ids, key).await?))
}

/// Returns the live rows with the given ids.
#[utoipa::path(
    post, path = "/v1/tables/{table}/get", params(TablePath, IdFormatHeader),
    request_body = GetRequest,
    responses((status = 200, description = "OK", body = GetResponse), Errors),
)]
async fn get_rows(
    services: Context,
    TableName(table): TableName,
    ResponseIdFormat(id_format): ResponseIdFormat,
    JsonBody(request): JsonBody<GetRequest>,
) -> ApiResult<Response> {
    let (mut answer, reservations, found_rows) =
        services.node.get_first_row_page(&table, request).await?;
    id_format.format_ids(answer.rows.iter_mut().map(|row| &mut row.id));
    let values = answer.rows.iter().filter_map(|row| row.columns.as_ref());
    let has_large_values =
        values.map(|it| it.get_text().len()).sum::<usize>() > SMALL_BODY_SIZE_BYTES;
    let row_count = found_rows.get_row_count();
    if reservations.is_empty() && !has_large_values && answer.rows.len() == row_count {
        return Ok(encode_response(answer, |_| &[]));
    }
    let (rows, found_rows) = (std::mem::take(&mut answer.rows), Arc::new(found_rows));
    let read_page = move |indexes| {
        let found_rows = found_rows.clone();
        async move {
            let mut rows = found_rows.read_rows(indexes).await?;
            id_format.format_ids(rows.iter_mut().map(|row| &mut row.id));
            Ok(rows)
        }
        .boxed()
    };
    Ok(stream_rows(services.0, &answer, (rows, reservations), row_count, Box::new(read_page)))
}

/// Finds the nearest rows to a vector, or to the row with an id.
#[utoipa::path(
    post, path = "/v1/tables/{table}/search", params(TablePath, IdFormatHeader),
    request_body = SearchRequest,
    responses((status = 200, description = "OK", body = SearchResponse), Errors),
)]
async fn search(
    services: Context,
    TableName(table): TableName,
    ResponseIdFormat(id_format): ResponseIdFormat,
    JsonBody(request): JsonBody<SearchRequest>,
) -> ApiResult<Response> {
    Ok(answer_search(&services.node, &table, request, id_format).await?)
}

/// Finds the nearest rows to each of several vectors, on one snapshot.
#[utoipa::path(
    post, path = "/v1/tables/{table}/search-batch", params(TablePath, IdFormatHeader),
    request_body = BatchSearchRequest,
    responses((status = 200, description = "OK", body = BatchSearchResponse), Errors),
)]
async fn search_batch(
    services: Context,
    TableName(table): TableName,
    ResponseIdFormat(id_format): ResponseIdFormat,
    JsonBody(request): JsonBody<BatchSearchRequest>,
) -> ApiResult<Response> {
    let started_at = tokio::time::Instant::now();
    let mut answer = services.node.search_batch(&table, request).await?;
    answer.stats.elapsed_ms = measure_elapsed_ms(started_at);
    id_format.format_ids(answer.results.iter_mut().flatten().map(|result| &mut result.id));
    Ok(encode_response(answer, |answer| &answer.results))
}

/// Measures sample queries, so that searches like them take the calibrated path.
#[utoipa::path(
    post, path = "/v1/tables/{table}/calibrate", params(TablePath),
    request_body = CalibrateRequest,
    responses((status = 200, description = "OK", body = CalibrateResponse), Errors),
)]
async fn calibrate_table(
    services: Context,
    TableName(table): TableName,
    JsonBody(request): JsonBody<CalibrateRequest>,
) -> ApiResult<Json<CalibrateResponse>> {
    Ok(Json(services.node.calibrate_table(&table, request).await?))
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
    JsonBody(request): JsonBody<SyncRequest>,
) -> ApiResult<Json<SyncResponse>> {
    Ok(Json(services.synchronizer.sync_table(&table, request, key).await?))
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

/// Copies the table to another store, or what an earlier copy there lacks.
#[utoipa::path(
    post, path = "/v1/tables/{table}/backup", params(TablePath),
    request_body = BackupRequest,
    responses((status = 200, description = "OK", body = BackupResponse), Errors),
)]
async fn back_up_table(
    services: Context,
    TableName(table): TableName,
    JsonBody(request): JsonBody<BackupRequest>,
) -> ApiResult<Json<BackupResponse>> {
    // Opening a destination creates its directory.
    services.node.get_table_status(&table).await?;
    let (store, guard) = services.backup_destinations.open_destination(&request.to, &table)?;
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

/// Returns the vectors of random rows.
#[utoipa::path(
    get, path = "/v1/tables/{table}/sample", params(TablePath, SampleRequest),
    responses((status = 200, description = "OK", body = Sample), Errors),
)]
async fn sample_rows(
    services: Context,
    TableName(table): TableName,
    Parameters(request): Parameters<SampleRequest>,
) -> ApiResult<Response> {
    let (mut sample, reservations) = services.node.sample_reserved_rows(&table, request).await?;
    let (row_count, rows) = (sample.rows.len(), std::mem::take(&mut sample.rows));
    let (node, snapshot) = (services.node.clone(), Some(sample.snapshot));
    // The rows are independent draws, so new ones can take the place of those that were freed.
    let read_page = move |indexes: Range<usize>| {
        let (node, table) = (node.clone(), table.clone());
        let request = SampleRequest { snapshot, limit: Some(indexes.len()) };
        async move { Ok(node.sample_rows(&table, request).await?.rows) }.boxed()
    };
    Ok(stream_rows(services.0, &sample, (rows, reservations), row_count, Box::new(read_page)))
}

/// Lists the Parquet files under a prefix of the store.
#[utoipa::path(
    get, path = "/v1/store/files", params(ListStoreFilesRequest),
    responses((status = 200, description = "OK", body = StoreFileList), Errors),
)]
async fn list_store_files(
    services: Context,
    Extension(MayCommit(may_commit)): Extension<MayCommit>,
    Parameters(request): Parameters<ListStoreFilesRequest>,
) -> ApiResult<Json<StoreFileList>> {
    Ok(Json(services.node.list_store_files(request, may_commit).await?))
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
