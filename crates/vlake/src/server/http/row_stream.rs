//! Encodes a response with many vectors while it is sent, because their text is 3 to 4 times their size.
//!
//! If the client is slow and another request waits for the memory of the rows, they are freed. The rest
//! of them is then read again from the same snapshot, one page at a time. So is the rest of a response
//! that exceeds the node's memory.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{io, vec};

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::time::sleep;
use vlake_core::{ErrorKind, Reservation, Result};

use super::Services;
use super::chunk_sender::ChunkSender;

const CHUNK_SIZE_BYTES: usize = 32 << 10;
const ROWS_KEY: &str = r#""rows":["#;
/// The text of the rows that are read again at once.
const PAGE_SIZE_BYTES: usize = 512 << 10;
/// For a page that the node refuses or fails to read.
const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_ATTEMPT_COUNT: usize = 10;

/// Returns the rows of the response that have these indexes.
type ReadPage<T> = Box<dyn Fn(Range<usize>) -> BoxFuture<'static, Result<Vec<T>>> + Send>;

/// Sends `envelope` with `row_count` rows in its empty field `rows`. `rows` are the first ones, and
/// `reservations` have their memory.
pub fn stream_rows<T: Serialize + Send + 'static>(
    services: Arc<Services>,
    envelope: &impl Serialize,
    (rows, reservations): (Vec<T>, Vec<Reservation>),
    row_count: usize,
    read_page: ReadPage<T>,
) -> Response {
    let text = serde_json::to_string(envelope).expect("a response serializes");
    let (head, tail) = text.split_once(ROWS_KEY).expect("the response has rows");
    let (head, tail) = ([head, ROWS_KEY].concat().into_bytes(), tail.to_owned());
    let (sender, receiver) = ChunkSender::new(services);
    let row_sender = RowSender { sender, rows: rows.into_iter(), reservations };
    let task = tokio::spawn(row_sender.send_rows(head, tail, row_count, read_page));
    // An error closes the connection, so a client cannot take a part for the whole.
    let body = Body::from_stream(receiver.chain(stream::once(async { task.await? })));
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}

/// For a page of a response that has begun, and so can have no error status.
pub async fn retry_page_read<T, Read: Future<Output = Result<T>>>(
    mut read_page: impl FnMut() -> Read,
) -> io::Result<T> {
    for _ in 1..MAX_ATTEMPT_COUNT {
        match read_page().await {
            Err(error)
                if matches!(error.kind(), ErrorKind::Overloaded | ErrorKind::Unavailable) => {}
            result => return result.map_err(io::Error::other),
        }
        sleep(RETRY_DELAY).await;
    }
    read_page().await.map_err(io::Error::other)
}

struct RowSender<T> {
    sender: ChunkSender,
    /// The next rows: all of them, or the rest of a page.
    rows: vec::IntoIter<T>,
    reservations: Vec<Reservation>,
}

impl<T: Serialize> RowSender<T> {
    /// Returns the last chunk.
    async fn send_rows(
        mut self,
        mut chunk: Vec<u8>,
        tail: String,
        row_count: usize,
        mut read_page: ReadPage<T>,
    ) -> io::Result<Bytes> {
        let reserved_row_count = self.rows.len();
        for index in 0..row_count {
            if self.rows.len() == 0 {
                let page_row_count = match self.sender.has_freed_rows() {
                    false => reserved_row_count,
                    true => PAGE_SIZE_BYTES * index / self.sender.get_sent_bytes(),
                };
                let indexes = index..row_count.min(index + page_row_count.max(1));
                let read_page = &mut read_page;
                self.rows = retry_page_read(move || read_page(indexes.clone())).await?.into_iter();
            }
            let row = self.rows.next().ok_or_else(|| io::Error::other("a page has no row"))?;
            serde_json::to_writer(&mut chunk, &row).expect("a row serializes");
            // The values of its columns hold the memory of those of all rows.
            drop(row);
            chunk.extend((index + 1 < row_count).then_some(b','));
            if chunk.len() >= CHUNK_SIZE_BYTES {
                let free_rows = || (self.rows, self.reservations) = Default::default();
                self.sender.send_chunk(std::mem::take(&mut chunk).into(), free_rows).await?;
            }
        }
        chunk.extend_from_slice(tail.as_bytes());
        Ok(chunk.into())
    }
}
