//! Encodes a response with many vectors while it is sent, because their text is 3 to 4 times their size.

use std::io;
use std::time::Duration;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, timeout_at};
use vlake_core::Reservation;

const CHUNK_SIZE_BYTES: usize = 32 << 10;
const ROWS_KEY: &str = r#""rows":["#;
/// A client gets this long, and the time of the bytes at the minimum rate. Then the rows are freed.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: f64 = 1e6;

/// Sends `envelope` with `rows` in its empty field `rows`, and holds `reservations` until then.
pub fn stream_rows<T: Serialize + Send + 'static>(
    envelope: &impl Serialize,
    rows: Vec<T>,
    reservations: Vec<Reservation>,
) -> Response {
    let text = serde_json::to_string(envelope).expect("a response serializes");
    let (head, tail) = text.split_once(ROWS_KEY).expect("the response has rows");
    let (mut chunk, tail) = ([head, ROWS_KEY].concat().into_bytes(), Bytes::from(tail.to_owned()));
    let (mut sender, receiver) = mpsc::channel(0);
    let task = tokio::spawn(async move {
        let (_reservations, mut deadline) = (reservations, Instant::now() + SEND_TIMEOUT);
        let row_count = rows.len();
        for (index, row) in rows.into_iter().enumerate() {
            serde_json::to_writer(&mut chunk, &row).expect("a row serializes");
            chunk.extend((index + 1 < row_count).then_some(b','));
            if chunk.len() >= CHUNK_SIZE_BYTES {
                deadline += Duration::from_secs_f64(chunk.len() as f64 / MIN_BYTES_PER_SECOND);
                let send = sender.send(Ok(Bytes::from(std::mem::take(&mut chunk))));
                timeout_at(deadline, send).await?.map_err(io::Error::other)?;
            }
        }
        chunk.extend_from_slice(&tail);
        Ok::<_, io::Error>(Bytes::from(chunk))
    });
    // An error closes the connection, so a client cannot take a part for the whole.
    let body = Body::from_stream(receiver.chain(stream::once(async { task.await? })));
    ([(CONTENT_TYPE, "application/json")], body).into_response()
}
