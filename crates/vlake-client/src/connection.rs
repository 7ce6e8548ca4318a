//! Sends requests to one node, with authentication and retries.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done, select_all};
use reqwest::header::{CONTENT_TYPE, RETRY_AFTER};
use reqwest::redirect::Policy;
use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::time::{Instant, sleep, timeout};
use vlake_api::{
    ErrorBody, ErrorCode, ErrorResponse, IDEMPOTENCY_KEY_HEADER, RESOLVED_TABLE_HEADER,
};

use crate::pinned_tables::{PinnedTables, TableIdentity, split_table_path};
use crate::{ClientError, Result, UploadWindow};

const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct ClientOptions {
    /// The bearer token.
    pub token: Option<String>,
    /// Bounds one attempt. Unbounded by default.
    pub request_timeout: Option<Duration>,
    /// Detects a node that has stopped. An attempt without a response for this long is abandoned. If a
    /// node then answers a probe, the request is sent again with twice the timeout, so a call may take
    /// any time. Otherwise the attempt fails. Off by default, because a longer call whose work ends with its
    /// connection then takes up to three times as long. Set it in an unattended program, as the command line does.
    /// See journal/bugs/lake-tables/follower-hangs-on-paused-node.md.
    pub stall_timeout: Option<Duration>,
    /// How long after its first attempt a request that failed with a retryable error is sent
    /// again. Zero by default: one attempt. With retries, concurrent appends and upserts share an
    /// [`UploadWindow`], and the wait for it does not count.
    pub retry_timeout: Duration,
    /// PEM certificates to trust in place of the system's.
    pub ca_certificates: Option<Vec<u8>>,
}

#[derive(Clone)]
pub(crate) struct Connection {
    http: reqwest::Client,
    pub url: Url,
    token: Option<String>,
    pub retry_timeout: Duration,
    stall_timeout: Option<Duration>,
    /// Whether a stalled attempt stays open beside its repeat.
    keeps_stalled_attempts: bool,
    upload_window: Arc<UploadWindow>,
    pub pinned_tables: Option<Arc<PinnedTables>>,
}

impl Connection {
    pub fn new(url: &str, options: ClientOptions) -> Result<Self> {
        let url = Url::parse(url)
            .ok()
            .filter(|url| matches!(url.scheme(), "http" | "https"))
            .ok_or_else(|| ClientError::InvalidUrl { url: url.to_owned() })?;
        // Other redirects turn a write into a GET, whose success would pass for that of the write.
        let redirects = Policy::custom(|attempt| match attempt.status().as_u16() {
            307 | 308 => Policy::default().redirect(attempt),
            _ => attempt.stop(),
        });
        let mut builder = reqwest::Client::builder().no_proxy().redirect(redirects);
        if let Some(timeout) = options.request_timeout {
            builder = builder.timeout(timeout);
        }
        if let Some(pem) = &options.ca_certificates {
            builder = builder.tls_certs_only(Certificate::from_pem_bundle(pem)?);
        } else if url.scheme() == "http" {
            // Loading the system's certificates is slow, and fails on a machine that has none.
            builder = builder.tls_certs_only([]);
        }
        let ClientOptions { token, retry_timeout, stall_timeout, .. } = options;
        Ok(Self {
            http: builder.build()?,
            url,
            token,
            retry_timeout,
            stall_timeout,
            keeps_stalled_attempts: false,
            upload_window: Arc::default(),
            pinned_tables: None,
        })
    }

    /// Each of `segments` is percent-encoded.
    pub fn create_request(&self, method: Method, segments: &[&str]) -> RequestBuilder {
        let mut url = self.url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(segments);
        let request = self.http.request(method, url);
        match &self.token {
            Some(token) => request.bearer_auth(token.trim()),
            None => request,
        }
    }

    pub async fn fetch_json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        Ok(serde_json::from_slice(&self.fetch(request).await?)?)
    }

    /// For a call that reports its work: only its first attempt can report it.
    pub async fn run_job<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let connection = Self { keeps_stalled_attempts: true, ..self.clone() };
        connection.fetch_json(self.attach_key(request, None)).await
    }

    pub async fn write<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        idempotency_key: Option<&str>,
    ) -> Result<T> {
        self.write_in_window(request, idempotency_key, &UploadWindow::default()).await
    }

    /// As [`Self::write`], for a body of rows.
    pub async fn upload<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        idempotency_key: Option<&str>,
    ) -> Result<T> {
        self.write_in_window(request, idempotency_key, &self.upload_window).await
    }

    async fn write_in_window<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        idempotency_key: Option<&str>,
        window: &UploadWindow,
    ) -> Result<T> {
        let request = self.attach_key(self.resolve_table(request).await?, idempotency_key);
        let has_unanswered_attempt = AtomicBool::new(false);
        match self.fetch_in_window(request, window, &has_unanswered_attempt).await {
            Err(refusal @ ClientError::Api { status: 400 | 413, .. })
                if has_unanswered_attempt.load(Ordering::Relaxed) =>
            {
                Err(ClientError::UnansweredAttempt(Box::new(refusal)))
            }
            result => Ok(serde_json::from_slice(&result?)?),
        }
    }

    /// Pins the table of a write before its first attempt, because an alias may change before the next.
    async fn resolve_table(&self, request: RequestBuilder) -> Result<RequestBuilder> {
        let Some(pinned_tables) = &self.pinned_tables else { return Ok(request) };
        let (http, request) = request.build_split();
        let request = request?;
        if let Some((_, name, _)) = split_table_path(request.url())
            && pinned_tables.find_table(name).is_none_or(|table| table.uuid.is_none())
        {
            self.fetch_status::<IgnoredAny>(name).await?;
        }
        Ok(RequestBuilder::from_parts(http, request))
    }

    /// Reads the status of `table`, and pins its identity.
    pub async fn fetch_status<T: DeserializeOwned>(&self, table: &str) -> Result<T> {
        let content =
            self.fetch(self.create_request(Method::GET, &["v1", "tables", table])).await?;
        if let Some(pinned_tables) = &self.pinned_tables {
            pinned_tables.pin_table(table, serde_json::from_slice(&content)?);
        }
        Ok(serde_json::from_slice(&content)?)
    }

    /// A write that may be retried gets a random idempotency key if the caller gave none.
    #[allow(clippy::disallowed_methods)]
    fn attach_key(&self, request: RequestBuilder, idempotency_key: Option<&str>) -> RequestBuilder {
        match idempotency_key {
            Some(key) => request.header(IDEMPOTENCY_KEY_HEADER, key),
            None if self.retry_timeout.is_zero() && self.stall_timeout.is_none() => request,
            None => {
                request.header(IDEMPOTENCY_KEY_HEADER, format!("{:032x}", rand::random::<u128>()))
            }
        }
    }

    pub async fn fetch(&self, request: RequestBuilder) -> Result<Bytes> {
        self.fetch_in_window(request, &UploadWindow::default(), &AtomicBool::new(false)).await
    }

    async fn fetch_in_window(
        &self,
        request: RequestBuilder,
        window: &UploadWindow,
        has_unanswered_attempt: &AtomicBool,
    ) -> Result<Bytes> {
        let request = self.redirect_request(request)?;
        let mut deadline = Instant::now() + self.retry_timeout;
        let mut backoff = INITIAL_BACKOFF;
        while Instant::now() < deadline
            && let Some(attempt) = request.try_clone()
        {
            let queued_at = Instant::now();
            let attempt = async {
                deadline += queued_at.elapsed();
                let result = self.run_attempt(attempt, has_unanswered_attempt).await;
                if result.as_ref().is_err_and(ClientError::may_be_in_flight) {
                    has_unanswered_attempt.store(true, Ordering::Relaxed);
                }
                result
            };
            let delay = match window.run_attempt(attempt).await {
                Err(ClientError::Api { retry_after: Some(delay), .. }) => delay.max(backoff),
                Err(error) if error.is_retryable() => backoff,
                result => return result,
            };
            sleep(delay).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
        self.run_attempt(request, has_unanswered_attempt).await
    }

    fn redirect_request(&self, request: RequestBuilder) -> Result<RequestBuilder> {
        let Some(pinned_tables) = &self.pinned_tables else { return Ok(request) };
        let (http, request) = request.build_split();
        let mut request = request?;
        pinned_tables.redirect_request(&mut request);
        Ok(RequestBuilder::from_parts(http, request))
    }

    /// Behind a load balancer the probe may reach another node, so its success does not show that the
    /// request is in progress.
    async fn run_attempt(
        &self,
        request: RequestBuilder,
        has_unanswered_attempt: &AtomicBool,
    ) -> Result<Bytes> {
        let Some(mut stall_timeout) = self.stall_timeout else {
            return self.fetch_once(request).await;
        };
        let probe_timeout = stall_timeout.min(MAX_PROBE_TIMEOUT);
        // In the order of their start. Each has its result once it has ended.
        let mut attempts: Vec<Pin<Box<MaybeDone<_>>>> = Vec::new();
        while let Some(attempt) = request.try_clone() {
            attempts.push(Box::pin(maybe_done(self.fetch_once(attempt))));
            let first_end = select_all(attempts.iter_mut()).map(drop);
            if timeout(stall_timeout, first_end).await.is_ok() {
                // A repeat finds the work done, and may answer just before the attempt that did it.
                timeout(probe_timeout, &mut attempts[0]).await.ok();
                let results = attempts.iter_mut().filter_map(|it| it.as_mut().take_output());
                return results.reduce(Result::or).expect("an attempt has ended");
            }
            has_unanswered_attempt.store(true, Ordering::Relaxed);
            if !self.keeps_stalled_attempts {
                attempts.clear();
            }
            self.create_request(Method::GET, &["readyz"]).timeout(probe_timeout).send().await?;
            stall_timeout = stall_timeout.saturating_mul(2);
        }
        self.fetch_once(request).await
    }

    pub async fn fetch_once(&self, request: RequestBuilder) -> Result<Bytes> {
        let response = request.send().await?;
        let status = response.status();
        if status.is_success() {
            self.pin_alias(&response);
            // A body without a length may end with its connection, so only its content shows a cut.
            let may_be_cut = response.content_length().is_none()
                && response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/json");
            let content = response.bytes().await?;
            if may_be_cut {
                serde_json::from_slice::<IgnoredAny>(&content)
                    .map_err(ClientError::from_incomplete_response)?;
            }
            return Ok(content);
        }
        let retry_after = response.headers().get(RETRY_AFTER);
        let retry_after = retry_after.and_then(|value| value.to_str().ok()?.parse().ok());
        let ErrorBody { code, message } = match serde_json::from_slice(&response.bytes().await?) {
            Ok(ErrorResponse { error }) => error,
            // A proxy answered, or another server.
            Err(_) => {
                ErrorBody { code: ErrorCode::Internal, message: format!("HTTP status {status}") }
            }
        };
        let retry_after = retry_after.map(Duration::from_secs);
        Err(ClientError::Api { status: status.as_u16(), code, message, retry_after })
    }

    fn pin_alias(&self, response: &Response) -> Option<()> {
        let table = response.headers().get(RESOLVED_TABLE_HEADER)?.to_str().ok()?;
        let (_, alias, _) = split_table_path(response.url())?;
        let table = TableIdentity { name: table.to_owned(), uuid: None };
        self.pinned_tables.as_ref()?.pin_table(alias, table);
        Some(())
    }
}
