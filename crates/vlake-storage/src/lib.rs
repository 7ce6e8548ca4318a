//! Access to the object store, which holds all of vlake's state, and the local disk cache.
//!
//! [`Store`] is the contract. [`open_store`] opens a directory, or a prefix on S3 or Azure, and [`MemoryStore`]
//! serves tests and the simulator. [`InstrumentedStore`] wraps any of them to count requests and to
//! inject latency and faults, and [`LimitedStore`] to repeat late requests and to avoid congestion.

mod active_writes;
mod azure;
mod cloud_options;
mod directory;
mod disk_cache;
mod fault;
mod instrumented;
mod limiter;
mod memory;
mod open;
mod progress;
mod request;
mod s3;
mod scope;
mod sources;
mod stall;
mod store;
mod upload;
mod upload_tag;

pub use cloud_options::CloudOptions;
pub use disk_cache::{CacheKey, CacheReader, DiskCache};
pub use fault::{Fault, Latency, LatencyProfile};
pub use instrumented::InstrumentedStore;
pub use limiter::{LimitedStore, PathFilter, StoreClass, StorePermit};
pub use memory::MemoryStore;
pub use open::{
    check_put_if_absent, find_relative_path, open_store, resolve_location, split_bucket_url,
};
pub use request::{Request, RequestKind, RequestTotals};
pub use s3::errors::is_access_denied;
pub use scope::PathScope;
pub use sources::{add_sources, split_source_path};
pub use stall::StallMonitor;
pub use store::{
    Listing, Multipart, NewObject, ObjectFactory, ObjectMetadata, Part, PathFactory, PutCompletion,
    PutOutcome, Store, SyncCaller, is_damaged_or_unreadable, read_envelopes,
    reject_failed_writeback, validate_path,
};
pub use upload::Upload;
pub use upload_tag::is_listed_as_upload;

/// Runs file I/O off the runtime's threads. The job completes even if the future is dropped.
async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    join_task(tokio::task::spawn_blocking(job)).await
}

/// Whether `path` is on a file system that is all in memory, so that no call waits for a disk.
fn is_on_tmpfs(path: &std::path::Path) -> std::io::Result<bool> {
    const TMPFS_MAGIC: u64 = 0x0102_1994;
    Ok(cfg!(target_os = "linux") && rustix::fs::statfs(path)?.f_type as u64 == TMPFS_MAGIC)
}

/// The directory of the temporary objects with which a node tests its store.
const CHECK_PREFIX: &str = "_checks/";

async fn join_task<T>(task: tokio::task::JoinHandle<T>) -> T {
    match task.await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and drops this task next.
        Err(_) => std::future::pending().await,
    }
}
