//! Keeps the bodies of requests and responses within the size limit and the memory budgets.

use std::sync::Arc;
use std::time::Duration;

use axum::http::header::{CONTENT_ENCODING, EXPECT};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method};
use axum::response::Response;
use bytes::Bytes;
use futures::future::OptionFuture;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::yield_now;
use tokio::time::timeout;
use vlake_api::{MAX_BODY_SIZE_BYTES, MAX_DELETE_ID_COUNT};
use vlake_core::{Deadline, Error, ErrorKind, MemoryBudget, Reservation, Result};
use vlake_node::{MemoryPlan, create_request_budget};

/// The body of every single search fits in this.
pub const SMALL_BODY_SIZE_BYTES: usize = 128 << 10;
/// A body up to this size counts as a part of its connection, whose number is limited.
const MAX_UNRESERVED_SIZE_BYTES: usize = 8 << 10;
/// The kernel takes a response up to this size at once.
const MAX_UNRESERVED_RESPONSE_BYTES: u64 = 64 << 10;
/// A deleted id is held as it was parsed, in its operation, and encoded.
const BYTES_PER_ID: usize = 64;
/// How long a request waits for memory before it is refused. It counts toward the promised 3 s.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);
/// A large body waits longer, because a few others of its size fill the budget of an idle node.
const BYTES_PER_TIMEOUT: f64 = 10e6;
/// How long a client may send nothing in the middle of a body.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(10);
/// The connection's buffer grows up to this size while it reads a body.
const MAX_READ_BUFFER_BYTES: usize = 128 << 10;
/// The refused bodies that are read at once. The others stay in the kernel meanwhile.
const MAX_DISCARD_COUNT: usize = 32;
/// A refused search with a body up to this size is not counted, so that it never waits for uploads.
const MAX_UNCOUNTED_DISCARD_BYTES: u64 = 32 << 10;
/// The responses that may wait for their budget, although their memory is already allocated.
const MAX_WAITING_RESPONSE_COUNT: usize = 2;

pub struct RequestBody {
    pub content: Bytes,
    pub _reservation: Option<Reservation>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CallKind {
    Search,
    Delete,
    /// Rows, whose decoding has its own budget, or a small request.
    Other,
}

impl CallKind {
    pub fn classify_request(parts: &Parts) -> Self {
        let table_and_call = parts.uri.path().strip_prefix("/v1/tables/");
        let call = table_and_call.and_then(|path| path.split_once('/')).map(|(_, call)| call);
        match call.filter(|_| parts.method == Method::POST) {
            Some("search" | "search-batch" | "get") => Self::Search,
            Some("delete") => Self::Delete,
            _ => Self::Other,
        }
    }

    /// The most memory that a body of `size_bytes` takes, with what is parsed from it. A number in
    /// JSON has at least two bytes.
    fn estimate_memory_bytes(self, size_bytes: usize) -> usize {
        let number_count = size_bytes / 2;
        match self {
            Self::Search if size_bytes > SMALL_BODY_SIZE_BYTES => {
                size_bytes + number_count * size_of::<f32>()
            }
            Self::Delete => size_bytes + number_count.min(MAX_DELETE_ID_COUNT) * BYTES_PER_ID,
            Self::Search | Self::Other => size_bytes,
        }
    }
}

pub struct BodyBudgets {
    /// For small searches alone, which therefore never wait behind uploads.
    searches: MemoryBudget,
    others: MemoryBudget,
    /// For responses that their clients have not read yet.
    responses: MemoryBudget,
    waiting_responses: Semaphore,
    discards: Arc<Semaphore>,
    /// An upload copies one chunk for each turn, and the I/O threads then run their other tasks. So
    /// a search waits for the page faults of a few chunks, and not for those of all uploads.
    upload_turns: Semaphore,
}

pub async fn read_body(
    headers: &HeaderMap,
    body: &mut Incoming,
    budgets: &BodyBudgets,
    kind: CallKind,
) -> Result<RequestBody> {
    if let Some(encoding) = headers.get(CONTENT_ENCODING).filter(|value| *value != "identity") {
        let message = format!("Content-Encoding {encoding:?} is not supported");
        return Err(Error::invalid_argument(message));
    }
    // Zero for a chunked body.
    let declared_size = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    check_body_size(declared_size, &budgets.others)?;
    let (mut content, mut reservation) = (Vec::new(), None);
    let mut required_size = declared_size;
    let mut chunk = Bytes::new();
    loop {
        let mut capacity = content.capacity();
        if required_size > capacity {
            let is_declared = required_size == declared_size;
            let (size_bytes, budget) = budgets.select_size(required_size, is_declared, kind);
            if size_bytes > MAX_UNRESERVED_SIZE_BYTES {
                let size_bytes =
                    kind.estimate_memory_bytes(size_bytes) + size_bytes.min(MAX_READ_BUFFER_BYTES);
                // A task that waits while it holds a reservation can deadlock.
                drop(reservation);
                reservation = Some(reserve_memory(size_bytes, budget).await?);
            }
            capacity = size_bytes;
        }
        let turn = (capacity > SMALL_BODY_SIZE_BYTES).then(|| budgets.upload_turns.acquire());
        let turn = OptionFuture::from(turn).await;
        // Only the pages that get written become resident.
        content.reserve_exact(capacity - content.len());
        content.extend_from_slice(&chunk);
        if let Some(_turn) = turn {
            yield_now().await;
        }
        let Some(next_chunk) = read_chunk(body).await? else { break };
        (required_size, chunk) = (content.len() + next_chunk.len(), next_chunk);
        check_body_size(required_size, &budgets.others)?;
    }
    Ok(RequestBody { content: content.into(), _reservation: reservation })
}

impl BodyBudgets {
    pub fn new(plan: &MemoryPlan) -> Self {
        Self {
            searches: MemoryBudget::new(plan.search_body_bytes),
            others: create_request_budget(plan.request_body_bytes),
            responses: create_request_budget(plan.response_bytes),
            waiting_responses: Semaphore::new(MAX_WAITING_RESPONSE_COUNT),
            discards: Arc::new(Semaphore::new(MAX_DISCARD_COUNT)),
            upload_turns: Semaphore::new(Handle::current().metrics().num_workers().div_ceil(2)),
        }
    }

    /// Returns the size to allocate for a body of at least `size_bytes`, and its budget. A chunked
    /// body grows in three steps, because a task that waits for memory again and again can starve.
    fn select_size(
        &self,
        size_bytes: usize,
        is_declared: bool,
        kind: CallKind,
    ) -> (usize, &MemoryBudget) {
        let max_size_bytes = MAX_BODY_SIZE_BYTES.min(self.others.get_capacity_bytes());
        let steps = [MAX_UNRESERVED_SIZE_BYTES, SMALL_BODY_SIZE_BYTES, max_size_bytes];
        let step = steps.into_iter().find(|step| !is_declared && size_bytes <= *step);
        let size_bytes = step.unwrap_or(size_bytes);
        let is_small_search = kind == CallKind::Search && size_bytes <= SMALL_BODY_SIZE_BYTES;
        (size_bytes, if is_small_search { &self.searches } else { &self.others })
    }
}

/// The content of a response with its memory, which the connection drops when it has sent it.
struct ReservedContent {
    content: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedContent {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

/// Counts a large response until it is sent, so that slow clients cannot pile them up. Only calls
/// without an effect have such responses, so they may still be refused.
pub async fn reserve_response(response: Response, budgets: &BodyBudgets) -> Result<Response> {
    let size_bytes = response.body().size_hint().lower();
    if size_bytes <= MAX_UNRESERVED_RESPONSE_BYTES {
        return Ok(response);
    }
    let (size_bytes, waiter) = (size_bytes as usize, budgets.waiting_responses.try_acquire());
    let timeout = if waiter.is_ok() { RESERVATION_TIMEOUT } else { Duration::ZERO };
    let deadline = Deadline::expire_after(timeout);
    let _reservation =
        budgets.responses.reserve_until(deadline, size_bytes, "the response").await?;
    drop(waiter);
    let (parts, body) = response.into_parts();
    let content = body
        .collect()
        .await
        .map_err(|error| Error::internal("cannot buffer the response").with_source(error))?;
    let content = Bytes::from_owner(ReservedContent { content: content.to_bytes(), _reservation });
    Ok(Response::from_parts(parts, content.into()))
}

/// Reads and drops the body of a refused request. Closing the connection instead would give a
/// client that is still sending a reset in place of the response.
///
/// Returns whether that may wait for other bodies. The client must then not send its next request on
/// this connection, where it would wait too.
pub fn discard_body(headers: &HeaderMap, mut body: Incoming, budgets: &BodyBudgets) -> bool {
    // A client that waits for `100 Continue` is not sending.
    if body.is_end_stream() || headers.contains_key(EXPECT) {
        return false;
    }
    let is_small = body.size_hint().exact().is_some_and(|size| size <= MAX_UNCOUNTED_DISCARD_BYTES);
    let turn = (!is_small).then(|| budgets.discards.clone().acquire_owned());
    tokio::spawn(timeout(DISCARD_TIMEOUT, async move {
        let _turn = OptionFuture::from(turn).await;
        while let Some(Ok(_)) = body.frame().await {}
    }));
    !is_small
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
