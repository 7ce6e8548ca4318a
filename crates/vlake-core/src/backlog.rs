//! Counts the started work that waits for a resource, so that new work can wait behind it.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::Notify;

pub struct Backlog {
    max_count: usize,
    count: AtomicUsize,
    has_room: Notify,
}

struct Entry<'a>(&'a Backlog);

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        if self.0.count.fetch_sub(1, Ordering::SeqCst) == self.0.max_count {
            self.0.has_room.notify_waiters();
        }
    }
}

impl Backlog {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, count: AtomicUsize::new(0), has_room: Notify::new() }
    }

    /// Counts `work` while it runs. Started work never waits here, so the count can exceed
    /// `max_count`.
    pub async fn count_work<T>(&self, work: impl Future<Output = T>) -> T {
        self.count.fetch_add(1, Ordering::SeqCst);
        let _entry = Entry(self);
        work.await
    }

    pub fn is_empty(&self) -> bool {
        self.count.load(Ordering::SeqCst) == 0
    }

    pub fn is_full(&self) -> bool {
        self.count.load(Ordering::SeqCst) >= self.max_count
    }

    pub async fn wait_for_room(&self) {
        loop {
            // Created first, so that it sees any notification after the check.
            let has_room = self.has_room.notified();
            if !self.is_full() {
                return;
            }
            has_room.await;
        }
    }
}
