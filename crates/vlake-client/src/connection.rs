//! Sends requests to one node, with authentication and retries.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done, select_all};
use reqwest::header::RETRY_AFTER;
use reqwest::redirect::Policy;
use reqwest::{Certificate, Method, RequestBuilder, Response, Url};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};
use vlake_api::{
    ErrorBody, ErrorCode, ErrorResponse, IDEMPOTENCY_KEY_HEADER, RESOLVED_TABLE_HEADER,
};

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
    /// The table that has served the first call through each alias.
    pub pinned_aliases: Option<Arc<Mutex<BTreeMap<String, String>>>>,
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
            pinned_aliases: None,
        })
    }

    /// Each of `segments` is percent-encoded.
    pub fn create_request(&self, method: Method, segments: &[&str]) -> RequestBuilder {
        let aliases = self.pinned_aliases.as_ref().map(|it| it.lock().expect("no holder panics"));
        let mut segments = segments.to_vec();
        if let (["v1", "tables", name, ..], Some(aliases)) = (&mut segments[..], &aliases)
            && let Some(table) = aliases.get(*name)
        {
            *name = table;
        }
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
        Self { keeps_stalled_attempts: true, ..self.clone() }.write(request, None).await
    }

    pub async fn write<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        idempotency_key: Option<&str>,
    ) -> Result<T> {
        self.fetch_json(self.attach_key(request, idempotency_key)).await
    }

    /// As [`Self::write`], for a body of rows.
    pub async fn upload<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        idempotency_key: Option<&str>,
    ) -> Result<T> {
        let request = self.attach_key(request, idempotency_key);
        Ok(serde_json::from_slice(&self.fetch_in_window(request, &self.upload_window).await?)?)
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
        self.fetch_in_window(request, &UploadWindow::default()).await
    }

    async fn fetch_in_window(
        &self,
        request: RequestBuilder,
        window: &UploadWindow,
    ) -> Result<Bytes> {
        let mut deadline = Instant::now() + self.retry_timeout;
        let mut backoff = INITIAL_BACKOFF;
        while Instant::now() < deadline
            && let Some(attempt) = request.try_clone()
        {
            let queued_at = Instant::now();
            let attempt = async {
                deadline += queued_at.elapsed();
                self.run_attempt(attempt).await
            };
            let delay = match window.run_attempt(attempt).await {
                Err(ClientError::Api { retry_after: Some(delay), .. }) => delay.max(backoff),
                Err(error) if error.is_retryable() => backoff,
                result => return result,
            };
            sleep(delay).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
        self.run_attempt(request).await
    }

    /// Behind a load balancer the probe may reach another node, so its success does not show that the
    /// request is in progress.
    async fn run_attempt(&self, request: RequestBuilder) -> Result<Bytes> {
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
            return Ok(response.bytes().await?);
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
        // The characters of a valid name need no encoding.
        let alias = response.url().path().split_once("/v1/tables/")?.1.split('/').next()?;
        let mut aliases = self.pinned_aliases.as_ref()?.lock().expect("no holder panics");
        aliases.entry(alias.to_owned()).or_insert_with(|| table.to_owned());
        Some(())
    }
}
