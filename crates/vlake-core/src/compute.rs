//! Thread pools for CPU work, which must not delay the I/O threads.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

/// The niceness of background threads: they get about a tenth of a contended core.
const BACKGROUND_NICENESS: i32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A client waits for the result, or index lag depends on it.
    Foreground,
    /// Rebuilds, merges and folds. The operating system prefers other threads.
    Background,
}

#[derive(Clone)]
pub struct Compute {
    pools: Option<Arc<Pools>>,
}

struct Pools {
    foreground: ThreadPool,
    background: ThreadPool,
}

impl Compute {
    /// Runs all work in the calling task, which keeps a simulation deterministic.
    pub fn inline() -> Self {
        Self { pools: None }
    }

    pub fn with_threads(thread_count: usize) -> Self {
        let create_builder = |name: &'static str| {
            ThreadPoolBuilder::new().num_threads(thread_count).thread_name(move |_| name.to_owned())
        };
        let foreground = create_builder("foreground").build().expect("threads can be created");
        let background = create_builder("background")
            .start_handler(|_| lower_thread_priority())
            .build()
            .expect("threads can be created");
        Self { pools: Some(Arc::new(Pools { foreground, background })) }
    }

    /// The number of jobs of one priority that run at once.
    pub fn get_thread_count(&self) -> usize {
        self.pools.as_ref().map_or(1, |pools| pools.foreground.current_num_threads())
    }

    /// Runs `job` on a pool thread. The job is skipped if the future is dropped before it starts.
    pub async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Some(pools) = &self.pools else { return job() };
        let pool = match priority {
            Priority::Foreground => &pools.foreground,
            Priority::Background => &pools.background,
        };
        let (sender, receiver) = oneshot::channel();
        pool.spawn_fifo(move || {
            if !sender.is_closed() {
                sender.send(catch_unwind(AssertUnwindSafe(job))).ok();
            }
        });
        receiver
            .await
            .expect("the pool runs every job")
            .unwrap_or_else(|panic| resume_unwind(panic))
    }
}

/// Only Linux has a niceness for each thread. A failure leaves the default priority.
fn lower_thread_priority() {
    if cfg!(target_os = "linux") {
        rustix::process::setpriority_process(None, BACKGROUND_NICENESS).ok();
    }
}
