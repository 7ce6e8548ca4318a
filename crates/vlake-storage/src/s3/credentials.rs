//! Refreshes temporary credentials without delaying a request.
//!
//! In the last 5 minutes of a token, the providers of `object_store` hold all requests while they
//! fetch the next one, and fail them if the issuer is down, although the token is still valid.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::{CredentialProvider, Result};
use parking_lot::Mutex;
use tokio::time::Instant;

/// The provider has its own cache, so a refresh reaches the issuer only when a token is due.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct BackgroundCredentials<Credential> {
    provider: Arc<dyn CredentialProvider<Credential = Credential>>,
    cache: Arc<Mutex<Option<CacheEntry<Credential>>>>,
}

/// The latest credential, and the time of the latest refresh.
type CacheEntry<Credential> = (Arc<Credential>, Instant);

impl<Credential> Clone for BackgroundCredentials<Credential> {
    fn clone(&self) -> Self {
        Self { provider: self.provider.clone(), cache: self.cache.clone() }
    }
}

impl<Credential> BackgroundCredentials<Credential> {
    pub fn new(provider: Arc<dyn CredentialProvider<Credential = Credential>>) -> Self {
        Self { provider, cache: Arc::default() }
    }

    async fn refresh_credential(self) -> Result<Arc<Credential>> {
        let credential = self.provider.get_credential().await.inspect_err(|error| {
            tracing::warn!(%error, "could not fetch the store's credentials");
        })?;
        *self.cache.lock() = Some((credential.clone(), Instant::now()));
        Ok(credential)
    }
}

#[async_trait]
impl<Credential: Debug + Send + Sync + 'static> CredentialProvider
    for BackgroundCredentials<Credential>
{
    type Credential = Credential;

    /// Only the first call waits for the issuer.
    async fn get_credential(&self) -> Result<Arc<Credential>> {
        let runtime = tokio::runtime::Handle::current();
        if let Some((credential, refreshed_at)) = &mut *self.cache.lock() {
            if refreshed_at.elapsed() >= REFRESH_INTERVAL {
                *refreshed_at = Instant::now();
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

    use object_store::aws::AwsCredential;
    use tokio::time::sleep;

    use super::*;

    /// Takes a second to answer, and fails its second and third calls.
    #[derive(Debug, Default)]
    struct Issuer(AtomicUsize);

    #[async_trait]
    impl CredentialProvider for Issuer {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> Result<Arc<AwsCredential>> {
            sleep(Duration::from_secs(1)).await;
            let index = self.0.fetch_add(1, Ordering::Relaxed);
            if matches!(index, 1 | 2) {
                return Err(object_store::Error::Generic { store: "S3", source: "outage".into() });
            }
            let (key_id, secret_key) = (index.to_string(), String::new());
            Ok(Arc::new(AwsCredential { key_id, secret_key, token: None }))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_or_failing_issuer_delays_no_request() {
        let credentials = BackgroundCredentials::new(Arc::new(Issuer::default()));
        credentials.get_credential().await.unwrap();
        for expected in ["0", "0", "0", "3"] {
            sleep(2 * REFRESH_INTERVAL).await;
            let started_at = Instant::now();
            assert_eq!(credentials.get_credential().await.unwrap().key_id, expected);
            assert_eq!(started_at.elapsed(), Duration::ZERO);
        }
    }
}
