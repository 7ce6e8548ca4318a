//! Measures the stalls of the S3 server itself, as when its disk is slow to sync.

use std::ops::Range;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// An append to MinIO takes up to seven writing requests in sequence, and seven of these exceed its deadline.
const MIN_STALL_DURATION: Duration = Duration::from_millis(450);

#[derive(Default)]
pub struct StallLog(Mutex<Vec<Range<Instant>>>);

/// Records a stall if it is dropped late.
pub struct RequestTimer<'a> {
    log: &'a StallLog,
    sent_at: Instant,
}

impl StallLog {
    pub fn start_timer(&self) -> RequestTimer<'_> {
        RequestTimer { log: self, sent_at: Instant::now() }
    }

    pub fn take_stalls(&self) -> Vec<Range<Instant>> {
        std::mem::take(&mut self.0.lock())
    }
}

impl Drop for RequestTimer<'_> {
    fn drop(&mut self) {
        if self.sent_at.elapsed() >= MIN_STALL_DURATION {
            self.log.0.lock().push(self.sent_at..Instant::now());
        }
    }
}

/// Whether the request starts an upload or stores a part. Other writes can wait for a lock that a
/// node holds, which is no fault of the server.
pub fn is_lock_free_write(method: &str, target: &str) -> bool {
    match method {
        "POST" => target.contains("?uploads"),
        "PUT" => target.contains("partNumber="),
        _ => false,
    }
}
