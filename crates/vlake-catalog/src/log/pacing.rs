//! Spreads the background work of many tables over time, so that its memory does not grow with their number.

use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;

const PERMIT_COUNT: usize = 32;
/// Work that lasts longer continues without its permit, so large or stalled tables delay others by no more.
const PERMIT_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct Pacer(Semaphore);

impl Default for Pacer {
    fn default() -> Self {
        Self(Semaphore::new(PERMIT_COUNT))
    }
}

impl Pacer {
    /// The future of `start_work` takes memory only while it runs.
    pub async fn run_work<Work: Future>(&self, start_work: impl FnOnce() -> Work) -> Work::Output {
        let permit = self.0.acquire().await;
        let mut work = Box::pin(start_work());
        if let Ok(output) = timeout(PERMIT_DURATION, &mut work).await {
            return output;
        }
        drop(permit);
        work.await
    }
}
