//! Reads request bodies within the size limit and the memory budget.

use std::time::Duration;

use axum::http::HeaderMap;
use axum::http::header::{CONTENT_ENCODING, EXPECT};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::time::timeout;
use vlake_api::MAX_BODY_SIZE_BYTES;
use vlake_core::{Deadline, Error, ErrorKind, MemoryBudget, Reservation, Result};

/// Bodies up to this size, which every search fits, never wait behind an upload. The connection
/// limit bounds their memory.
pub const SMALL_BODY_SIZE_BYTES: usize = 128 << 10;
/// How long a request waits for memory before it is refused. It counts toward the promised 3 s.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);
/// A large body waits longer, because a few others of its size fill the budget of an idle node.
const BYTES_PER_TIMEOUT: f64 = 10e6;
/// How long a client may send nothing in the middle of a body.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);

pub struct RequestBody {
    pub content: Bytes,
    pub _reservation: Option<Reservation>,
}

pub async fn read_body(
    headers: &HeaderMap,
    body: &mut Incoming,
    budget: &MemoryBudget,
) -> Result<RequestBody> {
    if let Some(encoding) = headers.get(CONTENT_ENCODING).filter(|value| *value != "identity") {
        let message = format!("Content-Encoding {encoding:?} is not supported");
        return Err(Error::invalid_argument(message));
    }
    // Zero for a chunked body.
    let declared_size = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    check_body_size(declared_size, budget)?;
    let mut reservation = None;
    if declared_size > SMALL_BODY_SIZE_BYTES {
        reservation = Some(reserve_memory(declared_size, budget).await?);
    }
    let mut content = Vec::with_capacity(declared_size);
    while let Some(chunk) = read_chunk(body).await? {
        let size = content.len() + chunk.len();
        if size > SMALL_BODY_SIZE_BYTES && reservation.is_none() {
            // Only the pages that get written become resident.
            let max_size = MAX_BODY_SIZE_BYTES.min(budget.get_capacity_bytes());
            reservation = Some(reserve_memory(max_size, budget).await?);
            content.reserve_exact(max_size.saturating_sub(content.len()));
        }
        check_body_size(size, budget)?;
        content.extend_from_slice(&chunk);
    }
    Ok(RequestBody { content: content.into(), _reservation: reservation })
}

/// Reads and drops the body of a refused request. Closing the connection instead would give a
/// client that is still sending a reset in place of the response.
pub fn discard_body(headers: &HeaderMap, mut body: Incoming) {
    // A client that waits for `100 Continue` is not sending.
    if !body.is_end_stream() && !headers.contains_key(EXPECT) {
        tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
            while let Some(Ok(_)) = body.frame().await {}
        }));
    }
}

fn check_body_size(size_bytes: usize, budget: &MemoryBudget) -> Result<()> {
    let capacity_bytes = budget.get_capacity_bytes();
    let limit = if size_bytes > MAX_BODY_SIZE_BYTES {
        format!("the limit of {MAX_BODY_SIZE_BYTES} bytes")
    } else if size_bytes > capacity_bytes {
        format!("the {capacity_bytes} bytes that this node's --memory-limit leaves for bodies")
    } else {
        return Ok(());
    };
    Err(Error::new(ErrorKind::TooLarge, format!("a body of {size_bytes} bytes exceeds {limit}")))
}

async fn reserve_memory(size_bytes: usize, budget: &MemoryBudget) -> Result<Reservation> {
    let duration = RESERVATION_TIMEOUT.mul_f64((size_bytes as f64 / BYTES_PER_TIMEOUT).max(1.0));
    budget.reserve_until(Deadline::expire_after(duration), size_bytes, "the body").await
}

async fn read_chunk(body: &mut Incoming) -> Result<Option<Bytes>> {
    if body.is_end_stream() {
        return Ok(None);
    }
    let frame = timeout(READ_TIMEOUT, body.frame())
        .await
        .map_err(|_| Error::invalid_argument(format!("the body stalled for {READ_TIMEOUT:?}")))?
        .transpose()
        .map_err(|error| Error::invalid_argument("the body is incomplete").with_source(error))?;
    // A frame without data holds trailers, which end the body.
    Ok(frame.and_then(|frame| frame.into_data().ok()))
}
