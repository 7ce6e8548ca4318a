//! What a panic does outside a request. A node is safe to kill, but not to run without one of its tasks.
//! See journal/panics.md.

use std::any::Any;
use std::panic::AssertUnwindSafe;

use futures::FutureExt;

use crate::{Error, Result};

/// Returns a panic of `work`, or of a task that it awaits, as an `Internal` error. For work that decodes
/// a table's files, and leaves no shared state behind.
pub fn catch_panic<T>(work: impl Future<Output = T>) -> impl Future<Output = Result<T>> {
    AssertUnwindSafe(work).catch_unwind().map(|result| result.map_err(convert_panic))
}

/// Ends the process if `task` panics. The panic hook has printed the cause by then.
pub fn abort_on_panic<T>(task: impl Future<Output = T>) -> impl Future<Output = T> {
    catch_panic(task).map(|result| result.unwrap_or_else(|_| std::process::abort()))
}

pub fn convert_panic(payload: Box<dyn Any + Send>) -> Error {
    let message = payload.downcast_ref::<String>().map(String::as_str);
    let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or("no message");
    Error::internal(format!("a task panicked: {message}"))
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::process::Command;
    use std::time::Duration;

    use futures::StreamExt;
    use futures::channel::mpsc;

    use super::*;
    use crate::Environment;

    const TASK_KIND_VARIABLE: &str = "PANICKING_TASK_KIND";

    #[tokio::test(start_paused = true)]
    async fn panic_of_a_task_without_an_observer_ends_the_process() {
        if let Ok(kind) = std::env::var(TASK_KIND_VARIABLE) {
            rustix::process::setrlimit(
                rustix::process::Resource::Core,
                rustix::process::Rlimit { current: Some(0), maximum: Some(0) },
            )
            .unwrap();
            let (environment, task) = (Environment::for_system(1), async { panic!("defect") });
            let _handle = match &*kind {
                "critical" => Some(environment.spawn_critical(task)),
                _ => {
                    environment.spawn(task);
                    None
                }
            };
            return tokio::time::sleep(Duration::from_secs(1)).await;
        }
        for kind in ["detached", "critical"] {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.arg("panic_of_a_task_without_an_observer").env(TASK_KIND_VARIABLE, kind);
            assert_eq!(command.output().unwrap().status.signal(), Some(libc::SIGABRT), "{kind}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn restartable_task_starts_again_after_each_panic() {
        let (sender, starts) = mpsc::unbounded();
        let _handle = Environment::for_test(1).spawn_restartable(move || {
            sender.unbounded_send(()).unwrap();
            async { panic!("defect") }
        });
        assert_eq!(starts.take(3).count().await, 3);
    }

    #[tokio::test]
    async fn caught_panic_is_an_internal_error_with_its_message() {
        let error = catch_panic(async { panic!("row {}", 7) }).await.unwrap_err();
        assert_eq!(error.to_string(), "a task panicked: row 7");
    }
}
