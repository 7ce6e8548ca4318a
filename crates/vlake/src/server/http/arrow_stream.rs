//! Sends a scan as an Arrow IPC stream. It holds one page at a time, with the reservation of its memory.
//!
//! If the client is slow and another request waits for that memory, the page is freed. Its remaining record
//! batches are then read and encoded again, one at a time.

use std::io;
use std::sync::Arc;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use vlake_api::{ColumnValues, MAX_PAGE_SIZE, ScanRequest};
use vlake_core::{Priority, Reservation, Result};
use vlake_node::{FoundRows, Node, ScanPage};
use vlake_table::{ArrowBatch, ArrowRowEncoder};

use super::Services;
use super::chunk_sender::{ChunkSender, MAX_HOLDING_WAIT};
use super::row_stream::retry_page_read;

const ARROW_STREAM_TYPE: &str = "application/vnd.apache.arrow.stream";

struct EncodedPage {
    encoder: ArrowRowEncoder,
    /// The schema, if this is the first page.
    prefix: Bytes,
    batches: Vec<ArrowBatch>,
    found_rows: FoundRows,
    /// `None` if the stream ends with this page.
    next_cursor: Option<String>,
    reservations: Vec<Reservation>,
    /// Each is charged also for its copy in `batches`.
    column_values: Vec<ColumnValues>,
}

pub fn accepts_arrow(headers: &HeaderMap) -> bool {
    let mut values = headers.get_all(ACCEPT).iter().filter_map(|value| value.to_str().ok());
    values.any(|value| value.contains(ARROW_STREAM_TYPE))
}

/// With `limit`, the stream has one page. Otherwise it has all rows from `cursor` on.
pub async fn stream_arrow_rows(
    services: Arc<Services>,
    table: String,
    mut request: ScanRequest,
) -> Result<Response> {
    let (node, is_single_page) = (services.node.clone(), request.limit.is_some());
    let mut limit = *request.limit.get_or_insert(MAX_PAGE_SIZE);
    let page = node.scan_page(&table, &request, true).await?;
    let encoder = ArrowRowEncoder::new(
        &page.snapshot,
        &page.columns,
        request.include_vectors,
        is_single_page,
    );
    let mut page = encode_page(&node, encoder, page, is_single_page).await?;
    // With a length, a client can read the body into one buffer.
    let size_bytes = page.prefix.len() + measure_batches(&page.batches);
    let size_bytes = size_bytes + ArrowRowEncoder::END_MARKER.len();
    let length = page.next_cursor.is_none().then_some([(CONTENT_LENGTH, size_bytes)]);
    let (mut sender, receiver) = ChunkSender::new(services);
    let task = tokio::spawn(async move {
        loop {
            let (next_cursor, row_count) =
                (page.next_cursor.take(), page.found_rows.get_row_count());
            let encoder = send_page(&node, &mut sender, page).await?;
            let Some(cursor) = next_cursor else {
                return io::Result::Ok(Bytes::from_static(ArrowRowEncoder::END_MARKER));
            };
            // The client should read the next page before another request would have it freed.
            limit = match MAX_HOLDING_WAIT.div_duration_f64(sender.restart_waiting()) {
                share @ ..1.0 => ((share * row_count as f64) as usize).max(1),
                ..2.0 => limit,
                _ => MAX_PAGE_SIZE.min(2 * limit),
            };
            (request.cursor, request.limit) = (Some(cursor), Some(limit));
            let rows = retry_page_read(|| node.scan_page(&table, &request, true)).await?;
            page = encode_page(&node, encoder, rows, false).await.map_err(io::Error::other)?;
        }
    });
    // An error closes the connection, so a client cannot take a part for the whole.
    let body = Body::from_stream(receiver.chain(stream::once(async { task.await? })));
    Ok(([(CONTENT_TYPE, ARROW_STREAM_TYPE)], length, body).into_response())
}

async fn encode_page(
    node: &Node,
    mut encoder: ArrowRowEncoder,
    ScanPage { response, mut reservations, found_rows, attributes, .. }: ScanPage,
    is_single_page: bool,
) -> Result<EncodedPage> {
    let encode = move || {
        let next_cursor = response.next_cursor.clone().filter(|_| !is_single_page);
        let (prefix, batches) = encoder.encode_page(&response, attributes.as_deref())?;
        let column_values = response.rows.into_iter().filter_map(|row| row.columns).collect();
        Reservation::shrink_all(&mut reservations, measure_batches(&batches));
        let prefix = prefix.into();
        Ok(EncodedPage {
            encoder,
            prefix,
            batches,
            found_rows,
            next_cursor,
            reservations,
            column_values,
        })
    };
    node.get_environment().get_compute().run(Priority::Background, encode).await
}

async fn send_page(
    node: &Node,
    sender: &mut ChunkSender,
    page: EncodedPage,
) -> io::Result<ArrowRowEncoder> {
    let EncodedPage { mut encoder, mut prefix, batches, found_rows, .. } = page;
    let layouts = Vec::from_iter(batches.iter().map(|it| (it.rows.clone(), it.content.len())));
    let mut held = Some((batches.into_iter(), page.reservations, page.column_values));
    if !prefix.is_empty() {
        sender.send_chunk(std::mem::take(&mut prefix), || held = None).await?;
    }
    for (rows, size_bytes) in layouts {
        let content = match held.as_mut().and_then(|(batches, ..)| batches.next()) {
            Some(batch) => batch.content,
            None => {
                let page = retry_page_read(|| found_rows.read_page(rows.clone(), true)).await?;
                let encode = move || {
                    let (types, attributes) =
                        (page.column_types.as_ref(), page.attributes.as_deref());
                    let content = encoder.encode_batch(&page.rows, types, attributes);
                    content.map(|content| (encoder, content))
                };
                let job = node.get_environment().get_compute().run(Priority::Background, encode);
                let content;
                (encoder, content) = job.await.map_err(io::Error::other)?;
                content
            }
        };
        // The response may have declared its length.
        if content.len() != size_bytes {
            return Err(io::Error::other("a record batch has another size than at its first read"));
        }
        sender.send_chunk(content.into(), || held = None).await?;
        if let Some((batches, reservations, _)) = &mut held {
            Reservation::shrink_all(reservations, size_bytes + measure_batches(batches.as_slice()));
        }
    }
    Ok(encoder)
}

fn measure_batches(batches: &[ArrowBatch]) -> usize {
    batches.iter().map(|batch| batch.content.len()).sum()
}
