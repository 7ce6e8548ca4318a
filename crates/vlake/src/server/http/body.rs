//! Keeps the bodies of requests and responses within the size limit and the memory budgets.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::header::CONTENT_ENCODING;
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
use tokio::time::{Instant, timeout, timeout_at};
use vlake_api::{MAX_BODY_SIZE_BYTES, MAX_DELETE_ID_COUNT};
use vlake_core::{Deadline, Error, ErrorKind, MemoryBudget, Reservation, Resource, Result};
use vlake_node::{MemoryPlan, create_request_budget};

use super::body_budget::{BodyBudget, BodyReservation, WaitPriority};
use super::json_size::ELEMENT_SIZE_BYTES;

/// The body of every single search fits in this.
pub const SMALL_BODY_SIZE_BYTES: usize = 128 << 10;
/// A body up to this size counts as a part of its connection, whose number is limited.
const MAX_UNRESERVED_SIZE_BYTES: usize = 8 << 10;
/// A declared size is reserved only once this much of the body has arrived.
const MIN_RECEIVED_BYTES: usize = 4 << 10;
/// A body keeps the memory of its missing bytes while they would arrive within this time, at the
/// rate of the last [`RATE_INTERVAL`].
const MAX_REMAINING_TIME: Duration = Duration::from_secs(10);
/// It keeps the memory of what will be parsed from it while they would arrive within this time.
const MAX_REMAINING_TIME_BEFORE_PARSING: Duration = Duration::from_secs(1);
const RATE_INTERVAL: Duration = Duration::from_millis(250);
/// Up to this size, the buffer of a slow or a chunked body grows with its reservation. Then it moves
/// once to one of the final size, of which only the written pages become resident.
const MEDIUM_BODY_SIZE_BYTES: usize = 8 << 20;
/// A partly written page of this size can be resident.
const HUGE_PAGE_SIZE_BYTES: usize = 2 << 20;
/// The kernel takes a response up to this size at once.
const MAX_UNRESERVED_RESPONSE_BYTES: u64 = 64 << 10;
/// How long a request waits for memory before it is refused. It counts toward the promised 3 s.
pub const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);
/// A large body waits longer, because a few others of its size fill the budget of an idle node.
const BYTES_PER_TIMEOUT: f64 = 10e6;
/// The further wait of a write whose idempotency key is committed.
const REPEAT_RESERVATION_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a client may send nothing in the middle of a body, or lag behind the minimum rate.
const READ_TIMEOUT: Duration = Duration::from_secs(30);
/// For a body that holds a reservation.
const MIN_BYTES_PER_SECOND: f64 = 4096.0;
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
    pub reservation: Option<SharedReservation>,
    /// Of the budget of decoding, for parsed values that exceed the budget of bodies.
    pub excess_reservation: Option<Reservation>,
}

/// Ends when the first of its clones is dropped.
#[derive(Clone)]
pub struct SharedReservation(Arc<Mutex<Option<BodyReservation>>>);

impl SharedReservation {
    pub fn take(&self) -> Option<BodyReservation> {
        self.0.lock().expect("no holder of the lock panics").take()
    }
}

impl From<BodyReservation> for SharedReservation {
    fn from(reservation: BodyReservation) -> Self {
        Self(Arc::new(Mutex::new(Some(reservation))))
    }
}

impl Drop for SharedReservation {
    fn drop(&mut self) {
        self.take();
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CallKind {
    Search,
    Delete,
    /// An append or an upsert, whose decoding has its own budget.
    Rows,
    Other,
}

impl CallKind {
    pub fn classify_request(parts: &Parts) -> Self {
        let table_and_call = parts.uri.path().strip_prefix("/v1/tables/");
        let call = table_and_call.and_then(|path| path.split_once('/')).map(|(_, call)| call);
        match call.filter(|_| parts.method == Method::POST) {
            Some("search" | "search-batch" | "get" | "count" | "scan") => Self::Search,
            Some("delete" | "update") => Self::Delete,
            Some("append" | "upsert") => Self::Rows,
            _ => Self::Other,
        }
    }

    /// The memory that a usual body of `size_bytes` takes, with what is parsed from it and the connection's
    /// buffer. A number in JSON has at least two bytes. [`RequestBody::reserve_parsing_memory`] corrects it.
    pub fn estimate_memory_bytes(self, size_bytes: usize) -> usize {
        let number_count = size_bytes / 2;
        let parsed_bytes = match self {
            Self::Search if size_bytes > SMALL_BODY_SIZE_BYTES => {
                size_bytes + number_count * size_of::<f32>()
            }
            Self::Delete => size_bytes + number_count.min(MAX_DELETE_ID_COUNT) * ELEMENT_SIZE_BYTES,
            Self::Other => 3 * size_bytes,
            Self::Search | Self::Rows => size_bytes,
        };
        parsed_bytes + size_bytes.min(MAX_READ_BUFFER_BYTES)
    }
}

pub struct BodyBudgets {
    /// For small searches alone, which therefore never wait behind uploads.
    searches: BodyBudget,
    others: BodyBudget,
    /// For responses that their clients have not read yet.
    responses: MemoryBudget,
    waiting_responses: Semaphore,
    discards: Arc<Semaphore>,
    /// An upload copies one chunk for each turn, and the I/O threads then run their other tasks. So
    /// a search waits for the page faults of a few chunks, and not for those of all uploads.
    upload_turns: Semaphore,
}

/// Makes the checks that need no byte of the body.
pub fn check_body_headers(
    headers: &HeaderMap,
    body: &Incoming,
    budgets: &BodyBudgets,
) -> Result<()> {
    if let Some(encoding) = headers.get(CONTENT_ENCODING).filter(|value| *value != "identity") {
        let message = format!("Content-Encoding {encoding:?} is not supported");
        return Err(Error::invalid_argument(message));
    }
    check_body_size(get_declared_size(body), &budgets.others)
}

/// Zero for a chunked body.
fn get_declared_size(body: &Incoming) -> usize {
    usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX)
}

/// A body that arrives fast reserves its declared size at once, so that it never waits halfway. A slow
/// or a chunked one reserves as it arrives. `is_committed` tells whether the request repeats a
/// committed write, which waits for memory where another is refused.
pub async fn read_body<F: Future<Output = bool>>(
    body: &mut Incoming,
    budgets: &BodyBudgets,
    kind: CallKind,
    is_committed: impl Fn() -> F,
) -> Result<RequestBody> {
    let declared_size = get_declared_size(body);
    let (mut content, mut reservation) = (Vec::new(), None::<BodyReservation>);
    // The size to which the body may grow with the memory that it has.
    let mut reserved_size = match declared_size > MAX_UNRESERVED_SIZE_BYTES {
        true => MIN_RECEIVED_BYTES,
        false => MAX_UNRESERVED_SIZE_BYTES,
    };
    let mut read_deadline = Instant::now() + READ_TIMEOUT;
    // When the rate is measured next, and the size at the start of that interval.
    let mut rate_check = None::<(Instant, usize)>;
    // Whether the reservation includes the memory of parsing. Otherwise it gets that at the end.
    let mut reserves_parsing = declared_size > 0;
    let estimate_bytes = |reserved_size: usize, reserves_parsing: bool| {
        let is_partial = reserved_size > MEDIUM_BODY_SIZE_BYTES && reserved_size != declared_size;
        let kind = if reserves_parsing { kind } else { CallKind::Rows };
        kind.estimate_memory_bytes(reserved_size) + usize::from(is_partial) * HUGE_PAGE_SIZE_BYTES
    };
    loop {
        let wake_time = rate_check.map_or(read_deadline, |(time, _)| time.min(read_deadline));
        let chunk = match timeout_at(wake_time, read_chunk(body)).await {
            Ok(chunk) => match chunk? {
                Some(chunk) => chunk,
                None => break,
            },
            Err(_) if wake_time < read_deadline => Bytes::new(),
            Err(_) => {
                return Err(Error::unavailable(format!(
                    "the body stalled for {READ_TIMEOUT:?}, or lagged that long behind \
                     {MIN_BYTES_PER_SECOND} bytes a second"
                )));
            }
        };
        let (size, received_at) = (content.len() + chunk.len(), Instant::now());
        check_body_size(size, &budgets.others)?;
        if let (Some((time, start_size)), Some(reservation)) = (rate_check, &mut reservation)
            && received_at >= time
        {
            let interval = RATE_INTERVAL + (received_at - time);
            let arrives_within = |duration: Duration| {
                (size - start_size) as f64 * duration.div_duration_f64(interval)
                    >= (declared_size - size) as f64
            };
            rate_check = Some((received_at + RATE_INTERVAL, size));
            reserves_parsing &= arrives_within(MAX_REMAINING_TIME_BEFORE_PARSING);
            if !arrives_within(MAX_REMAINING_TIME) {
                (reserved_size, rate_check) = (size, None);
                if size <= MEDIUM_BODY_SIZE_BYTES {
                    content = content.as_slice().to_vec();
                }
            }
            reservation.shrink_to(estimate_bytes(reserved_size, reserves_parsing));
        }
        if size > reserved_size {
            let is_first = reservation.is_none();
            reserved_size = match declared_size {
                0 if size <= SMALL_BODY_SIZE_BYTES => (2 * size).min(SMALL_BODY_SIZE_BYTES),
                0 => size + size / 8,
                _ if is_first => declared_size,
                _ => declared_size.min(size + size / 8),
            };
            let budget = budgets.select_budget(declared_size.max(size), kind);
            let held = reservation.take().filter(|reservation| reservation.is_from(budget));
            let held = reservation.insert(held.unwrap_or_else(|| budget.create_reservation()));
            reserve_memory(held, estimate_bytes(reserved_size, reserves_parsing), &is_committed)
                .await?;
            if is_first && declared_size > size {
                rate_check = Some((Instant::now() + RATE_INTERVAL, size));
            }
        }
        let capacity = budgets.select_capacity(reserved_size, declared_size);
        let turn = (capacity > SMALL_BODY_SIZE_BYTES).then(|| budgets.upload_turns.acquire());
        let turn = OptionFuture::from(turn).await;
        // Only the pages that get written become resident.
        content.reserve_exact(capacity - content.len());
        content.extend_from_slice(&chunk);
        if let Some(_turn) = turn {
            yield_now().await;
        }
        // The waits of the node do not count against the client.
        let now = Instant::now();
        let allowance = match reservation {
            Some(_) => Duration::from_secs_f64(chunk.len() as f64 / MIN_BYTES_PER_SECOND),
            None => READ_TIMEOUT,
        };
        read_deadline = (read_deadline + (now - received_at) + allowance).min(now + READ_TIMEOUT);
    }
    if let Some(reservation) = &mut reservation {
        let size_bytes = kind.estimate_memory_bytes(content.len());
        reserve_memory(reservation, size_bytes, &is_committed).await?;
        reservation.shrink_to(size_bytes);
    }
    let reservation = reservation.map(SharedReservation::from);
    let content = match &reservation {
        // A write frees its body once the rows are saved, and may then wait for a rebuild.
        Some(reservation) if kind == CallKind::Rows => {
            let _reservation = reservation.clone();
            Bytes::from_owner(ReservedContent { content: content.into(), _reservation })
        }
        _ => content.into(),
    };
    Ok(RequestBody { content, reservation, excess_reservation: None })
}

impl BodyBudgets {
    pub fn new(plan: &MemoryPlan) -> Self {
        Self {
            searches: BodyBudget::new(plan.search_body_bytes, 0),
            others: BodyBudget::new(plan.request_body_bytes, plan.get_small_body_share_bytes()),
            responses: create_request_budget(plan.response_bytes),
            waiting_responses: Semaphore::new(MAX_WAITING_RESPONSE_COUNT),
            discards: Arc::new(Semaphore::new(MAX_DISCARD_COUNT)),
            upload_turns: Semaphore::new(Handle::current().metrics().num_workers().div_ceil(2)),
        }
    }

    /// See [`BodyBudget::try_get_reserved_bytes`].
    #[cfg(test)]
    pub fn create_reservation_gauge(&self) -> impl Fn() -> Option<usize> + use<> {
        let Self { searches, others, responses, .. } = self;
        let (searches, others, responses) = (searches.clone(), others.clone(), responses.clone());
        move || {
            let body_bytes =
                searches.try_get_reserved_bytes()? + others.try_get_reserved_bytes()?;
            Some(body_bytes + responses.get_reserved_bytes())
        }
    }

    fn select_budget(&self, size_bytes: usize, kind: CallKind) -> &BodyBudget {
        let is_small_search = kind == CallKind::Search && size_bytes <= SMALL_BODY_SIZE_BYTES;
        if is_small_search { &self.searches } else { &self.others }
    }

    /// Returns the size to allocate for a body that may grow to `reserved_size`.
    fn select_capacity(&self, reserved_size: usize, declared_size: usize) -> usize {
        match declared_size {
            0 if reserved_size <= MEDIUM_BODY_SIZE_BYTES => reserved_size,
            0 => MAX_BODY_SIZE_BYTES.min(self.others.get_capacity_bytes()),
            _ if reserved_size <= MEDIUM_BODY_SIZE_BYTES => reserved_size.min(declared_size),
            _ => declared_size,
        }
    }
}

/// The content of a body with its memory. The connection drops that of a response when it has sent it.
pub struct ReservedContent<R> {
    pub content: Bytes,
    pub _reservation: R,
}

impl<R> AsRef<[u8]> for ReservedContent<R> {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

/// The memory in which a handler has encoded its response.
#[derive(Clone)]
struct HandlerReservations(Arc<Vec<Reservation>>);

/// Keeps `reservations` until [`reserve_response`] has replaced them.
pub fn attach_reservations(mut response: Response, reservations: Vec<Reservation>) -> Response {
    if !reservations.is_empty() {
        response.extensions_mut().insert(HandlerReservations(Arc::new(reservations)));
    }
    response
}

/// Counts a large response until it is sent, so that slow clients cannot pile them up. Only calls
/// without an effect have such responses, so they may still be refused.
pub async fn reserve_response(mut response: Response, budgets: &BodyBudgets) -> Result<Response> {
    let attached = response.extensions_mut().remove::<HandlerReservations>();
    let mut reservations = attached.and_then(|it| Arc::into_inner(it.0)).unwrap_or_default();
    let size_bytes = response.body().size_hint().lower();
    if size_bytes <= MAX_UNRESERVED_RESPONSE_BYTES {
        return Ok(response);
    }
    let (size_bytes, waiter) = (size_bytes as usize, budgets.waiting_responses.try_acquire());
    // What exceeds the budget of responses stays in the last budgets that the handler has drawn on. The rest is
    // released before the wait, which a slow client can prolong.
    reservations.reverse();
    let excess_bytes = size_bytes.saturating_sub(budgets.responses.get_capacity_bytes());
    Reservation::shrink_all(&mut reservations, excess_bytes);
    let timeout = if waiter.is_ok() { RESERVATION_TIMEOUT } else { Duration::ZERO };
    let deadline = Deadline::expire_after(timeout);
    let reservation = budgets.responses.reserve_until(deadline, size_bytes, "the response").await?;
    drop(waiter);
    let _reservation = (reservation, reservations);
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
pub fn discard_body(mut body: Incoming, budgets: &BodyBudgets) -> bool {
    if body.is_end_stream() {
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

fn check_body_size(size_bytes: usize, budget: &BodyBudget) -> Result<()> {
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

pub async fn reserve_memory<F: Future<Output = bool>>(
    reservation: &mut BodyReservation,
    size_bytes: usize,
    is_committed: &impl Fn() -> F,
) -> Result<()> {
    let duration = RESERVATION_TIMEOUT.mul_f64((size_bytes as f64 / BYTES_PER_TIMEOUT).max(1.0));
    let growth = timeout(duration, reservation.grow_to(size_bytes, WaitPriority::Normal));
    if growth.await == Ok(true) {
        return Ok(());
    }
    if is_committed().await {
        let growth = reservation.grow_to(size_bytes, WaitPriority::High);
        if timeout(REPEAT_RESERVATION_TIMEOUT, growth).await == Ok(true) {
            return Ok(());
        }
    }
    let message =
        format!("other requests hold the {size_bytes} bytes of memory that the body needs");
    Err(Error::overloaded(Resource::Memory, message))
}

async fn read_chunk(body: &mut Incoming) -> Result<Option<Bytes>> {
    if body.is_end_stream() {
        return Ok(None);
    }
    let frame =
        body.frame().await.transpose().map_err(|error| {
            Error::invalid_argument("the body is incomplete").with_source(error)
        })?;
    // A frame without data holds trailers, which end the body.
    Ok(frame.and_then(|frame| frame.into_data().ok()))
}

#[cfg(test)]
mod tests {
    use hyper::server::conn::http1;
    use hyper::service::service_fn;
    use hyper_util::rt::TokioIo;
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn response_that_waits_for_a_slow_reader_releases_the_memory_of_its_handler() {
        let plan = MemoryPlan::new(&vlake_cluster::Role::ALL, 512 << 20);
        let (budgets, results) = (BodyBudgets::new(&plan), MemoryBudget::new(plan.result_bytes));
        let create_response = async || {
            let response = Response::new(vec![0_u8; plan.response_bytes].into());
            let reservations = vec![results.reserve(plan.result_bytes).await];
            reserve_response(attach_reservations(response, reservations), &budgets).await
        };
        let unread_response = create_response().await.unwrap();
        let mut waiting_response = std::pin::pin!(create_response());
        assert!(futures::poll!(&mut waiting_response).is_pending());
        assert_eq!(results.get_reserved_bytes(), 0);
        drop(unread_response);
        waiting_response.await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_body_gets_a_retryable_error() {
        let (mut client, server) = duplex(1024);
        client.write_all(b"POST / HTTP/1.1\r\ncontent-length: 2\r\n\r\n{").await.unwrap();
        let budgets = &BodyBudgets::new(&MemoryPlan::new(&vlake_cluster::Role::ALL, 1 << 30));
        let service = service_fn(|mut request: hyper::Request<Incoming>| async move {
            let read = read_body(request.body_mut(), budgets, CallKind::Rows, || async { false });
            read.await.map(|_| Response::new(String::new()))
        });
        let result = http1::Builder::new().serve_connection(TokioIo::new(server), service).await;
        let error = result.unwrap_err();
        let source = std::error::Error::source(&error).and_then(|it| it.downcast_ref());
        assert_eq!(source.map(Error::kind), Some(ErrorKind::Unavailable));
    }
}
