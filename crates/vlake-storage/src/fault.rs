//! What an [`InstrumentedStore`](crate::InstrumentedStore) can inject.

use std::time::Duration;

use futures::future::BoxFuture;
use rand::RngExt;
use rand_distr::StandardNormal;

use crate::RequestKind;
use crate::request::Outcome;

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326;

/// What happens to one request. A fault that does not fit the request's kind acts as `Fail`.
pub enum Fault {
    /// The request fails without effect.
    Fail,
    /// The request fails without effect, like status 503. Unlike the other failures, which stand for
    /// the last of several attempts, a [`LimitedStore`](crate::LimitedStore) repeats it.
    Throttle,
    /// The request fails like a read of an object that too few of MinIO's drives hold.
    FailAsUnreadable,
    /// The request fails like a sync of data that the disk has rejected.
    FailAsWriteback,
    /// The request takes effect, and then fails.
    FailAfterApply,
    /// A put or delete fails now, and takes effect after this delay.
    ApplyLater(Duration),
    /// A put-if-absent is rejected without effect, like status 409.
    Reject,
    /// The request waits for this future, and then proceeds.
    PauseBefore(BoxFuture<'static, ()>),
    /// As `PauseBefore`, but the request reports progress meanwhile, so it is not hedged.
    Hold(BoxFuture<'static, ()>),
    /// The request takes effect, and its response waits for this future.
    PauseAfter(BoxFuture<'static, ()>),
    /// As `PauseAfter`, but the request is not hedged.
    HoldAfter(BoxFuture<'static, ()>),
}

/// A lognormal distribution.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Latency {
    pub median: Duration,
    pub p99: Duration,
}

impl Latency {
    pub const fn from_millis(median: u64, p99: u64) -> Self {
        Self { median: Duration::from_millis(median), p99: Duration::from_millis(p99) }
    }

    /// `standard_score` is a value of the standard normal distribution.
    pub fn get_quantile(self, standard_score: f64) -> Duration {
        if self.median.is_zero() {
            return Duration::ZERO;
        }
        let ratio = self.p99.div_duration_f64(self.median);
        self.median.mul_f64(ratio.powf(standard_score / NORMAL_P99))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LatencyProfile {
    /// A head, or a get that finds no object.
    pub miss: Latency,
    /// A get, or one page of a listing.
    pub read: Latency,
    /// A put or delete.
    pub write: Latency,
    /// Of each request.
    pub bytes_per_second: f64,
}

impl LatencyProfile {
    /// S3 Standard, from inside its region.
    pub const S3: Self = Self {
        miss: Latency::from_millis(10, 30),
        read: Latency::from_millis(26, 100),
        write: Latency::from_millis(40, 150),
        bytes_per_second: 80e6,
    };

    pub(crate) fn sample(self, kind: RequestKind, rng: &mut impl RngExt) -> LatencySample {
        LatencySample { profile: self, kind, standard_score: rng.sample(StandardNormal) }
    }
}

/// The latency of one request, which depends on an outcome that is not known in advance.
pub(crate) struct LatencySample {
    profile: LatencyProfile,
    kind: RequestKind,
    standard_score: f64,
}

impl LatencySample {
    /// The time until the request takes effect.
    pub fn get_arrival_delay(&self) -> Duration {
        self.get_duration(Outcome::Missed) / 2
    }

    pub fn get_duration(&self, outcome: Outcome) -> Duration {
        let latency = match (self.kind, outcome) {
            (RequestKind::Sync | RequestKind::UploadPiece, _) => Latency::from_millis(0, 0),
            (RequestKind::Head, _) | (RequestKind::Get, Outcome::Missed) => self.profile.miss,
            (RequestKind::Get | RequestKind::List, _) => self.profile.read,
            (RequestKind::Put | RequestKind::PutIfAbsent | RequestKind::Delete, _) => {
                self.profile.write
            }
        };
        let transfer_seconds = match outcome {
            Outcome::Transferred { size_bytes } => {
                size_bytes as f64 / self.profile.bytes_per_second
            }
            Outcome::Missed | Outcome::Failed => 0.0,
        };
        latency.get_quantile(self.standard_score) + Duration::from_secs_f64(transfer_seconds)
    }
}
