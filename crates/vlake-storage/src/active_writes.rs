//! Tells when the writes that are in flight at some moment have ended.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct ActiveWrites(Mutex<Vec<Weak<str>>>);

/// The write is active until this is dropped.
pub(crate) struct WriteGuard {
    _path: Arc<str>,
}

impl ActiveWrites {
    pub fn register_write(&self, path: &str) -> WriteGuard {
        let (path, mut paths) = (Arc::from(path), self.0.lock());
        paths.retain(|path| path.strong_count() > 0);
        paths.push(Arc::downgrade(&path));
        WriteGuard { _path: path }
    }

    /// Does not wait for the writes that are registered later.
    pub async fn wait_for_writes(&self, is_selected: impl Fn(&str) -> bool) {
        let mut paths = self.0.lock().clone();
        paths.retain(|path| path.upgrade().is_some_and(|path| is_selected(&path)));
        while paths.iter().any(|path| path.strong_count() > 0) {
            sleep(POLL_INTERVAL).await;
        }
    }
}
