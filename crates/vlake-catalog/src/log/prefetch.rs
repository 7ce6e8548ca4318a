//! Loads the side objects of the entries that a node is about to apply, which would otherwise take one round trip each.

use std::sync::Arc;

use futures::{StreamExt, future, stream};
use vlake_core::SnapshotId;

use super::objects::{REQUEST_CONCURRENCY, StoredObject};
use super::{Body, Entry, Log};
use crate::state::command::Change;
use crate::state::references::Reference;

/// A prefetch takes two round trips, in which this many entries load their own side objects.
const SKIPPED_ENTRY_COUNT: usize = 2;
/// One prefetch fills at most one part in this many of the cache.
const CACHE_DIVISOR: usize = 4;

impl Log {
    /// The side objects of the ordered `entries` after `head_id` that a prefetch would load earlier.
    pub fn list_prefetch_paths(&self, entries: &[Entry], head_id: SnapshotId) -> Vec<Arc<str>> {
        let list_missing_paths = |entry: &Entry| {
            let Body::Commands { commands, .. } = &entry.body else { return None };
            let paths = commands.iter().filter_map(|it| it.payload.get_side_object().cloned());
            let paths =
                Vec::from_iter(paths.filter(|it| self.objects.find_cached::<Change>(it).is_none()));
            (!paths.is_empty()).then_some(paths)
        };
        let entries = entries.iter().filter(|entry| entry.snapshot > head_id);
        entries.filter_map(list_missing_paths).skip(SKIPPED_ENTRY_COUNT).flatten().collect()
    }

    /// Meanwhile loads those of `paths` that are small into the cache, unless another prefetch of the table is running.
    pub async fn run_with_prefetch<T>(
        &self,
        paths: Vec<Arc<str>>,
        apply: impl Future<Output = T>,
    ) -> T {
        let guard = (!paths.is_empty()).then(|| self.prefetch_lock.try_lock().ok()).flatten();
        if guard.is_none() {
            return apply.await;
        }
        let objects = &self.objects;
        let max_size_bytes =
            (objects.options.cache_size_bytes / CACHE_DIVISOR / paths.len()) as u64;
        // `apply` reports the errors.
        let load_object = |path: Arc<str>| async move {
            if let Ok(Some(metadata)) = objects.store.head(&path).await
                && metadata.size_bytes * Change::MEMORY_FACTOR <= max_size_bytes
            {
                objects.load::<Change>(&path, || Reference::Path).await.ok();
            }
        };
        let prefetch = async {
            stream::iter(paths).for_each_concurrent(REQUEST_CONCURRENCY, load_object).await;
            future::pending().await
        };
        tokio::select! {
            biased;
            output = apply => output,
            output = Box::pin(prefetch) => output,
        }
    }
}
