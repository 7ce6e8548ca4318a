//! The handlers of the calls that return rows.

use std::ops::Range;
use std::sync::Arc;

use axum::Json;
use axum::http::HeaderMap;
use axum::response::Response;
use futures::FutureExt;
use serde::Serialize;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use vlake_api::*;
use vlake_core::Reservation;
use vlake_node::{FoundRows, ScanPage};

use super::Services;
use super::arrow_stream::{accepts_arrow, stream_arrow_rows};
use super::body::{SMALL_BODY_SIZE_BYTES, attach_reservations};
use super::extract::{JsonBody, Parameters, ResponseIdFormat, TableName};
use super::response::ApiResult;
use super::routes::{Context, Errors, IdFormatHeader, TablePath};
use super::row_stream::stream_rows;
use super::search::{
    IdFormatter, answer_search, attach_stats, encode_response, measure_elapsed_ms,
};

pub fn create_router() -> OpenApiRouter<Arc<Services>> {
    OpenApiRouter::new()
        .routes(routes!(search))
        .routes(routes!(search_batch))
        .routes(routes!(calibrate_table))
        .routes(routes!(get_rows))
        .routes(routes!(count_rows))
        .routes(routes!(scan_rows))
        .routes(routes!(sample_rows))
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
    let rows = (std::mem::take(&mut answer.rows), reservations);
    let create_answer = |rows| GetResponse { rows, ..answer };
    let formatter = IdFormatter::new(&services.node, &table, id_format).await?;
    Ok(send_found_rows(services.0, create_answer, rows, found_rows, formatter))
}

/// Counts the live rows that match a filter.
#[utoipa::path(
    post, path = "/v1/tables/{table}/count", params(TablePath),
    request_body = CountRequest,
    responses((status = 200, description = "OK", body = CountResponse), Errors),
)]
async fn count_rows(
    services: Context,
    TableName(table): TableName,
    JsonBody(request): JsonBody<CountRequest>,
) -> ApiResult<Json<CountResponse>> {
    Ok(Json(services.node.count_rows(&table, request).await?))
}

/// Lists the live rows that match a filter.
#[utoipa::path(
    post, path = "/v1/tables/{table}/scan", params(TablePath, IdFormatHeader),
    request_body = ScanRequest,
    responses(
        (status = 200, description = "OK", content(
            (ScanResponse = "application/json"),
            ("application/vnd.apache.arrow.stream"),
        )),
        Errors,
    ),
)]
async fn scan_rows(
    services: Context,
    TableName(table): TableName,
    ResponseIdFormat(id_format): ResponseIdFormat,
    headers: HeaderMap,
    JsonBody(request): JsonBody<ScanRequest>,
) -> ApiResult<Response> {
    if accepts_arrow(&headers) {
        return Ok(stream_arrow_rows(services.0, table, request).await?);
    }
    let ScanPage { mut response, reservations, found_rows, .. } =
        services.node.scan_rows(&table, &request).await?;
    let rows = (std::mem::take(&mut response.rows), reservations);
    let create_answer = |rows| ScanResponse { rows, ..response };
    let formatter = IdFormatter::new(&services.node, &table, id_format).await?;
    Ok(send_found_rows(services.0, create_answer, rows, found_rows, formatter))
}

/// `rows` are the first of `found_rows`, and `reservations` have their memory.
fn send_found_rows<Answer: Serialize + Send + 'static>(
    services: Arc<Services>,
    create_answer: impl FnOnce(Vec<Row>) -> Answer,
    (mut rows, reservations): (Vec<Row>, Vec<Reservation>),
    found_rows: FoundRows,
    formatter: IdFormatter,
) -> Response {
    rows.iter_mut().for_each(|row| formatter.format_row(&mut row.id, &mut row.columns));
    let values = rows.iter().filter_map(|row| row.columns.as_ref());
    let has_large_values =
        values.map(|it| it.get_text().len()).sum::<usize>() > SMALL_BODY_SIZE_BYTES;
    let row_count = found_rows.get_row_count();
    if reservations.is_empty() && !has_large_values && rows.len() == row_count {
        return encode_response(create_answer(rows), |_| &[]);
    }
    let (envelope, found_rows) = (create_answer(Vec::new()), Arc::new(found_rows));
    let read_page = move |indexes| {
        let (found_rows, formatter) = (found_rows.clone(), formatter.clone());
        async move {
            let mut rows = found_rows.read_rows(indexes).await?;
            rows.iter_mut().for_each(|row| formatter.format_row(&mut row.id, &mut row.columns));
            Ok(rows)
        }
        .boxed()
    };
    stream_rows(services, &envelope, (rows, reservations), row_count, Box::new(read_page))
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
    let (node, mut reservations) = (&services.node, Vec::new());
    let mut answer =
        node.search_batch_with_reservations(&table, request, &mut reservations).await?;
    answer.stats.elapsed_ms = measure_elapsed_ms(started_at);
    let formatter = IdFormatter::new(&services.node, &table, id_format).await?;
    answer
        .results
        .iter_mut()
        .flatten()
        .for_each(|it| formatter.format_row(&mut it.id, &mut it.columns));
    let stats = answer.stats.clone();
    let response = attach_stats(encode_response(answer, |answer| &answer.results), stats);
    Ok(attach_reservations(response, reservations))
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
