//! Adapts the number of concurrent uploads to the refusals of the server.

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use vlake_api::ErrorCode;

use crate::Result;

/// Stands for no limit.
const INITIAL_LIMIT: usize = 1 << 20;

/// Has no limit until an upload gets 429. Each such refusal then takes one from the uploads in flight,
/// and as many successes as the limit add one. The others wait here in order, so that they neither
/// send their bodies in vain nor lose to newer uploads again and again.
pub struct UploadWindow {
    permits: Semaphore,
    state: Mutex<State>,
}

struct State {
    limit: usize,
    /// Since the last change of `limit`.
    success_count: usize,
}

impl Default for UploadWindow {
    fn default() -> Self {
        let state = State { limit: INITIAL_LIMIT, success_count: 0 };
        Self { permits: Semaphore::new(INITIAL_LIMIT), state: Mutex::new(state) }
    }
}

impl UploadWindow {
    /// Waits until the window has room, and then runs one attempt of an upload.
    pub async fn run_attempt<T>(&self, attempt: impl Future<Output = Result<T>>) -> Result<T> {
        let permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let result = attempt.await;
        let mut state = self.state.lock();
        match &result {
            Ok(_) if state.success_count + 1 < state.limit => state.success_count += 1,
            Ok(_) => {
                *state = State { limit: state.limit + 1, success_count: 0 };
                self.permits.add_permits(1);
            }
            Err(error) if error.get_code() == Some(ErrorCode::Overloaded) => {
                let in_flight_count = state.limit - self.permits.forget_permits(usize::MAX);
                *state = State { limit: in_flight_count, success_count: 0 };
                if in_flight_count > 1 {
                    state.limit -= 1;
                    permit.forget();
                }
            }
            Err(_) => {}
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::future;
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::ClientError;

    #[tokio::test(start_paused = true)]
    async fn uploads_keep_the_server_busy_with_few_refusals() {
        const CAPACITY: u32 = 8;
        const UPLOAD_COUNT: u32 = 400;
        let (window, started_at) = (UploadWindow::default(), Instant::now());
        let (running_count, refusal_count) = (Cell::new(0), Cell::new(0));
        let send_upload = async || {
            if running_count.get() == CAPACITY {
                refusal_count.update(|count| count + 1);
                sleep(Duration::from_millis(100)).await;
                let (code, message) = (ErrorCode::Overloaded, String::new());
                return Err(ClientError::Api { status: 429, code, message, retry_after: None });
            }
            running_count.update(|count| count + 1);
            sleep(Duration::from_secs(1)).await;
            running_count.update(|count| count - 1);
            Ok(())
        };
        let upload = async |_| while window.run_attempt(send_upload()).await.is_err() {};
        future::join_all((0..UPLOAD_COUNT).map(upload)).await;
        assert!(refusal_count.get() < UPLOAD_COUNT * 5 / 4, "{refusal_count:?}");
        let elapsed = started_at.elapsed();
        assert!(elapsed.as_secs() <= u64::from(UPLOAD_COUNT / CAPACITY + 2), "{elapsed:?}");
    }
}
