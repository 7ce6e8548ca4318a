//! The cache of decoded objects that are not part of a resident shard.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use quick_cache::sync::{Cache, DefaultLifecycle, GuardResult};
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;
use vlake_core::{FileId, Result};
use vlake_filter::{AttributeId, AttributeType};
use vlake_index::ClusterId;

use super::weak_map::ObjectKey;
use crate::admission::Context;

/// What a cache entry holds of an object.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Item {
    /// The section at this offset, or the whole object.
    Offset(u64),
    /// The directory of a base run that ends at this file.
    Directory(FileId),
    /// The rows of these clusters in the deltas after a base run that ends at this file.
    Overlays(Range<ClusterId>, FileId),
    /// The load that appends the deltas at these paths to them, or with `None` to those of the slot.
    /// A snapshot with other deltas for the same files must not share it: these may have expired.
    Extension(Option<Range<ClusterId>>, FileId, Vec<Arc<str>>),
    /// The directory of a delta's blocks with these clusters.
    Blocks(Range<ClusterId>),
    /// The entries of the blocks in this byte range of a delta.
    Span(Range<u64>),
    /// The entry at this position among a delta's entries of the cluster.
    Entry(ClusterId, usize),
    /// The vector of this row of a data file.
    Vector(FileId, u32),
    /// The values of an attribute in the piece of a data file that starts at this row.
    Attribute(FileId, u32, AttributeId, Option<AttributeType>),
    /// The index of this attribute's values in the generation of a model.
    ValueIndex(AttributeId),
}

pub(crate) type Key = (ObjectKey, Item);

#[derive(Clone)]
struct CacheEntry {
    value: Arc<dyn Any + Send + Sync>,
    size_bytes: u64,
    read_count: u64,
}

#[derive(Clone)]
struct SizeWeighter;

impl Weighter<Key, CacheEntry> for SizeWeighter {
    fn weight(&self, _: &Key, entry: &CacheEntry) -> u64 {
        const ENTRY_OVERHEAD_BYTES: u64 = 256;
        entry.size_bytes + ENTRY_OVERHEAD_BYTES
    }
}

/// A size-bounded cache in which concurrent misses of one key share a load.
pub(crate) struct MemoryCache(Cache<Key, CacheEntry, SizeWeighter, FxBuildHasher>);

impl MemoryCache {
    pub fn new(capacity_bytes: usize) -> Self {
        // One shard, because an entry that is larger than a shard is never cached.
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(4096)
            .weight_capacity(capacity_bytes as u64)
            .build()
            .expect("both capacities are set");
        Self(Cache::with_options(options, SizeWeighter, FxBuildHasher, DefaultLifecycle::default()))
    }

    pub fn get_capacity_bytes(&self) -> u64 {
        self.0.capacity()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.0.weight()
    }

    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.set_capacity(capacity_bytes);
    }

    pub fn get<T: Any + Send + Sync>(&self, key: &Key) -> Option<Arc<T>> {
        self.0.get(key)?.value.downcast().ok()
    }

    pub fn insert<T: Any + Send + Sync>(&self, key: Key, value: Arc<T>, size_bytes: u64) {
        self.0.insert(key, CacheEntry { value, size_bytes, read_count: 0 });
    }

    pub fn retain_objects(&self, is_kept: impl Fn(&ObjectKey) -> bool) {
        self.0.retain(|(object, _), _| is_kept(object));
    }

    /// For a caller that loads many keys with one read. Returns the function that inserts the value
    /// and its size, or `None` if the key is present or being loaded. [`Self::get_or_load`] waits
    /// until that function is called or dropped.
    pub fn claim_load<T: Any + Send + Sync>(
        &self,
        key: &Key,
    ) -> Option<impl FnOnce(T, u64) + use<'_, T>> {
        let GuardResult::Guard(guard) = self.0.get_value_or_guard(key, Some(Duration::ZERO)) else {
            return None;
        };
        Some(|value: T, size_bytes| {
            guard.insert(CacheEntry { value: Arc::new(value), size_bytes, read_count: 1 }).ok();
        })
    }

    /// `load` returns the value and its size. Its reads count for every query that waits for it.
    pub async fn get_or_load<'a, T: Any + Send + Sync, Load>(
        &self,
        context: &Context<'a>,
        key: Key,
        load: impl FnOnce(Arc<Context<'a>>) -> Load,
    ) -> Result<Arc<T>>
    where
        Load: Future<Output = Result<(T, u64)>>,
    {
        if let Some(value) = self.get(&key) {
            return Ok(value);
        }
        let load_entry = async {
            let load_context = Arc::new(Context::new(context.resources, context.priority));
            let (value, size_bytes) = load(load_context.clone()).await?;
            let read_count = load_context.get_read_count();
            Result::<_>::Ok(CacheEntry { value: Arc::new(value), size_bytes, read_count })
        };
        let entry = self.0.get_or_insert_async(&key, load_entry).await?;
        context.count_reads(entry.read_count);
        Ok(entry.value.downcast().expect("a key always has a value of one type"))
    }
}
