//! Gives requests the latency of Amazon S3.

use axum::http::{Method, StatusCode};
use axum::response::Response;
use rand::RngExt;
use rand_distr::StandardNormal;
use tokio::time::{Instant, sleep, sleep_until};
use vlake_storage::LatencyProfile;

use crate::objects::is_log_key;

/// The keys whose requests get the latency.
#[derive(Clone, Copy)]
pub enum DelayedKeys {
    None,
    Log,
    All,
}

impl DelayedKeys {
    /// The request takes effect in the middle of a sampled latency, which includes its own duration.
    pub(crate) async fn delay_request(
        self,
        method: &Method,
        key: &str,
        request: impl Future<Output = Response>,
    ) -> Response {
        match self {
            Self::All => {}
            Self::Log if is_log_key(key) => {}
            _ => return request.await,
        }
        let LatencyProfile { miss, read, write, .. } = LatencyProfile::S3;
        let (started_at, standard_score) = (Instant::now(), rand::rng().sample(StandardNormal));
        let is_read = matches!(*method, Method::GET | Method::HEAD);
        let arrival_delay = if is_read { miss } else { write }.get_quantile(standard_score) / 2;
        sleep(arrival_delay).await;
        let response = request.await;
        let latency = match response.status() {
            _ if !is_read => write,
            StatusCode::NOT_FOUND => miss,
            _ => read,
        };
        sleep_until(started_at + latency.get_quantile(standard_score)).await;
        response
    }
}
