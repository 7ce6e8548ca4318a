//! Refreshes temporary credentials without delaying a request, and never returns an expired one.
//!
//! In the last 5 minutes of a token, the providers of `object_store` hold all requests while they
//! fetch the next one, and fail them if the issuer is down, although the token is still valid.
//! They do not expose a token's expiry. But one that they return from their cache has those 5 minutes left.

use std::fmt::{self, Debug};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::{CredentialProvider, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The provider has its own cache, so a refresh reaches the issuer only when a token is due.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// For 100 ms after a fetch, the provider returns a token whatever its remaining lifetime.
const FETCH_BACKOFF: Duration = Duration::from_millis(200);
/// The remaining lifetime of a token that the provider has cached, less 30 s for the request.
const CONFIRMED_LIFETIME: Duration = Duration::from_secs(270);

#[derive(Debug)]
pub struct BackgroundCredentials<Credential> {
    provider: Arc<dyn CredentialProvider<Credential = Credential>>,
    cache: Arc<Mutex<Cache<Credential>>>,
}

#[derive(Debug)]
struct Cache<Credential> {
    /// The provider's latest credential, and the time at which it first returned that.
    latest: Option<(Arc<Credential>, Instant)>,
    /// The latest credential that came from the provider's cache, and the time until which it is valid.
    confirmed: Option<(Arc<Credential>, Instant)>,
    refreshed_at: Instant,
}

/// Marks a failure of the issuer, whose status says nothing about the request that needed the credential.
#[derive(Debug)]
pub struct CredentialFailure(object_store::Error);

impl fmt::Display for CredentialFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

impl std::error::Error for CredentialFailure {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        self.0.source()
    }
}

impl<Credential> Clone for BackgroundCredentials<Credential> {
    fn clone(&self) -> Self {
        Self { provider: self.provider.clone(), cache: self.cache.clone() }
    }
}

impl<Credential> BackgroundCredentials<Credential> {
    pub fn new(provider: Arc<dyn CredentialProvider<Credential = Credential>>) -> Self {
        let cache = Cache { latest: None, confirmed: None, refreshed_at: Instant::now() };
        Self { provider, cache: Arc::new(Mutex::new(cache)) }
    }

    async fn refresh_credential(self) -> Result<Arc<Credential>> {
        let started_at = Instant::now();
        let credential = self.provider.get_credential().await.map_err(|error| {
            tracing::warn!(%error, "could not fetch the store's credentials");
            let source = Box::new(CredentialFailure(error));
            object_store::Error::Generic { store: "credentials", source }
        })?;
        let mut cache = self.cache.lock();
        match &cache.latest {
            Some((latest, fetched_at)) if Arc::ptr_eq(latest, &credential) => {
                if started_at >= *fetched_at + FETCH_BACKOFF {
                    cache.confirmed = Some((credential.clone(), started_at + CONFIRMED_LIFETIME));
                    cache.refreshed_at = started_at;
                }
            }
            _ => cache.latest = Some((credential.clone(), Instant::now())),
        }
        Ok(credential)
    }
}

#[async_trait]
impl<Credential: Debug + Send + Sync + 'static> CredentialProvider
    for BackgroundCredentials<Credential>
{
    type Credential = Credential;

    /// Waits for the provider only if no credential is known to be valid.
    async fn get_credential(&self) -> Result<Arc<Credential>> {
        let (runtime, now) = (tokio::runtime::Handle::current(), Instant::now());
        if let Cache { confirmed: Some((credential, valid_until)), refreshed_at, .. } =
            &mut *self.cache.lock()
            && now < *valid_until
        {
            if now >= *refreshed_at + REFRESH_INTERVAL {
                *refreshed_at = now;
                runtime.spawn(self.clone().refresh_credential());
            }
            return Ok(credential.clone());
        }
        // A task, so that a caller that gives up does not cancel the fetch for the others.
        crate::join_task(runtime.spawn(self.clone().refresh_credential())).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::time::sleep;

    use super::*;

    const MIN_CACHED_LIFETIME: Duration = Duration::from_secs(300);
    const HOUR: Duration = Duration::from_secs(3600);

    /// Caches like a provider of `object_store`. A credential is its own expiry. A fetch takes a
    /// second, and the second and third ones fail.
    #[derive(Debug)]
    struct Issuer {
        lifetime: Duration,
        fetch_count: AtomicUsize,
        cached: Mutex<Option<Arc<Instant>>>,
    }

    #[async_trait]
    impl CredentialProvider for Issuer {
        type Credential = Instant;

        async fn get_credential(&self) -> Result<Arc<Instant>> {
            let cached = self.cached.lock().clone();
            if let Some(expiry) = cached.filter(|it| **it > Instant::now() + MIN_CACHED_LIFETIME) {
                return Ok(expiry);
            }
            sleep(Duration::from_secs(1)).await;
            if matches!(self.fetch_count.fetch_add(1, Ordering::Relaxed), 1 | 2) {
                return Err(object_store::Error::Generic { store: "S3", source: "outage".into() });
            }
            Ok(self.cached.lock().insert(Arc::new(Instant::now() + self.lifetime)).clone())
        }
    }

    fn create_credentials(lifetime: Duration) -> BackgroundCredentials<Instant> {
        let issuer = Issuer { lifetime, fetch_count: 0.into(), cached: Mutex::default() };
        BackgroundCredentials::new(Arc::new(issuer))
    }

    #[tokio::test(start_paused = true)]
    async fn slow_or_failing_issuer_delays_no_request() {
        let credentials = create_credentials(HOUR);
        credentials.get_credential().await.unwrap();
        for _ in 0..1000 {
            sleep(2 * REFRESH_INTERVAL).await;
            let started_at = Instant::now();
            assert!(*credentials.get_credential().await.unwrap() > started_at);
            assert_eq!(started_at.elapsed(), Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn expired_credential_is_not_returned_after_an_idle_period() {
        for lifetime in [Duration::from_secs(8), HOUR] {
            let (credentials, mut failure_count) = (create_credentials(lifetime), 0);
            for idle_time in [REFRESH_INTERVAL, lifetime].repeat(5) {
                match credentials.get_credential().await {
                    Ok(expiry) => assert!(*expiry > Instant::now()),
                    Err(_) => failure_count += 1,
                }
                sleep(idle_time).await;
            }
            assert_eq!(failure_count, 2);
        }
    }
}
