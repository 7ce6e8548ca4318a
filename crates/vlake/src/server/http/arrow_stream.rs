//! Sends a scan as an Arrow IPC stream. It holds one page at a time, with the reservation of its memory.

use std::io;
use std::time::Duration;

use axum::body::Body;
use axum::http::HeaderMap;
use axum::http::header::{ACCEPT, CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt, stream};
use tokio::time::timeout;
use vlake_api::{MAX_PAGE_SIZE, ScanRequest};
use vlake_core::{Priority, Reservation, Result};
use vlake_node::{Node, ScanPage};
use vlake_table::ArrowRowEncoder;

use super::row_stream::{MIN_BYTES_PER_SECOND, SEND_TIMEOUT, retry_page_read};

const ARROW_STREAM_TYPE: &str = "application/vnd.apache.arrow.stream";
const CHUNK_SIZE_BYTES: usize = 256 << 10;

struct EncodedPage {
    encoder: ArrowRowEncoder,
    content: Bytes,
    /// `None` if the stream ends with this page.
    next_cursor: Option<String>,
    reservations: Vec<Reservation>,
}

pub fn accepts_arrow(headers: &HeaderMap) -> bool {
    let mut values = headers.get_all(ACCEPT).iter().filter_map(|value| value.to_str().ok());
    values.any(|value| value.contains(ARROW_STREAM_TYPE))
}

/// With `limit`, the stream has one page. Otherwise it has all rows from `cursor` on.
pub async fn stream_arrow_rows(
    node: Node,
    table: String,
    mut request: ScanRequest,
) -> Result<Response> {
    let is_single_page = request.limit.is_some();
    request.limit.get_or_insert(MAX_PAGE_SIZE);
    let page = node.scan_page(&table, &request, true).await?;
    let encoder = ArrowRowEncoder::new(
        &page.snapshot,
        &page.columns,
        request.include_vectors,
        is_single_page,
    );
    let mut page = encode_page(&node, encoder, page, is_single_page).await?;
    // With a length, a client can read the body into one buffer.
    let length = page.next_cursor.is_none().then(|| [(CONTENT_LENGTH, page.content.len())]);
    let (mut sender, receiver) = mpsc::channel(0);
    let task = tokio::spawn(async move {
        loop {
            let EncodedPage { encoder, content, next_cursor, reservations } = page;
            send_content(&mut sender, content).await?;
            drop(reservations);
            let Some(cursor) = next_cursor else { return io::Result::Ok(Bytes::new()) };
            request.cursor = Some(cursor);
            let rows = retry_page_read(|| node.scan_page(&table, &request, true)).await?;
            page = encode_page(&node, encoder, rows, false).await.map_err(io::Error::other)?;
        }
    });
    // An error closes the connection, so a client cannot take a part for the whole.
    let body = Body::from_stream(receiver.map(Ok).chain(stream::once(async { task.await? })));
    Ok(([(CONTENT_TYPE, ARROW_STREAM_TYPE)], length, body).into_response())
}

async fn encode_page(
    node: &Node,
    mut encoder: ArrowRowEncoder,
    ScanPage { response, reservations, attributes, .. }: ScanPage,
    is_single_page: bool,
) -> Result<EncodedPage> {
    let encode = move || {
        let next_cursor = response.next_cursor.clone().filter(|_| !is_single_page);
        let content =
            encoder.encode_page(&response, attributes.as_deref(), next_cursor.is_none())?.into();
        Ok(EncodedPage { encoder, content, next_cursor, reservations })
    };
    node.get_environment().get_compute().run(Priority::Background, encode).await
}

async fn send_content(sender: &mut mpsc::Sender<Bytes>, content: Bytes) -> io::Result<()> {
    let send_timeout =
        SEND_TIMEOUT + Duration::from_secs_f64(content.len() as f64 / MIN_BYTES_PER_SECOND);
    let chunks = content.chunks(CHUNK_SIZE_BYTES).map(|chunk| Ok(content.slice_ref(chunk)));
    let mut chunks = stream::iter(Vec::from_iter(chunks));
    timeout(send_timeout, sender.send_all(&mut chunks)).await?.map_err(io::Error::other)
}
