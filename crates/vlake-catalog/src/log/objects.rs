//! Typed reads and writes of the catalog's immutable objects, and their cache.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use serde::Serialize;
use vlake_cluster::EarlierNodes;
use vlake_core::envelope::{Format, TRAILER_SIZE_BYTES, read_version};
use vlake_core::{Environment, Error, Priority, Result, tagged};
use vlake_storage::{Store, StoreClass};
use xxhash_rust::xxh3::xxh3_64;

use crate::CatalogOptions;
use crate::legacy::{FIRST_TAGGED_VERSION, LegacyObject};
use crate::log::clock::StoreClock;
use crate::log::pacing::Pacer;
use crate::log::replay_queue::{ReplayLimits, charge_replay};
use crate::log::shared_deletions::DeletionUnions;
use crate::log::snapshot_caches::LargeSnapshotCaches;
use crate::state::State;
use crate::state::paths::{HASHED_PREFIX, requires_path_hash};
use crate::state::references::Reference;
pub(crate) use crate::state::upgrade::FORMAT_VERSION;

/// The number of store requests that one catalog task has in flight.
pub(crate) const REQUEST_CONCURRENCY: usize = 32;

/// About the memory of a snapshot and its entry that the next snapshot does not share.
const SNAPSHOT_SIZE_BYTES: usize = 32 << 10;

/// From this version on, the payload of a [`StoredObject`] ends with the hash of its path.
const PATH_HASH_VERSION: u32 = 3;

pub(crate) trait StoredObject: Serialize + LegacyObject + Send + Sync + 'static {
    const FORMAT: Format;
    const EXTENSION: &'static str;
    /// About how many bytes of memory one byte of [`measure_content_bytes`] takes.
    const MEMORY_FACTOR: u64;

    fn encode(&self, path: &str) -> Bytes {
        let mut payload = tagged::serialize(self);
        payload.extend(hash_path(path));
        Self::FORMAT.seal(payload)
    }

    /// Verifies the envelope and the path hash, and returns the format version and the encoded value.
    fn open<'a>(path: &str, sealed: &'a [u8]) -> Result<(u32, &'a [u8])> {
        let (version, payload) = Self::FORMAT.open_any_version(sealed)?;
        let value = match version {
            PATH_HASH_VERSION.. => payload.strip_suffix(&hash_path(path)),
            _ => Some(payload).filter(|_| !requires_path_hash(path)),
        };
        let create_error =
            || Error::corrupt(format!("{} was written for another path", Self::FORMAT.name));
        Ok((version, value.ok_or_else(create_error)?))
    }

    fn decode(path: &str, sealed: &[u8]) -> Result<Self> {
        match Self::open(path, sealed)? {
            (FIRST_TAGGED_VERSION.., payload) => Self::FORMAT.deserialize_tagged(payload),
            (version, payload) => Self::deserialize_legacy(&Self::FORMAT, version, payload),
        }
    }
}

fn hash_path(path: &str) -> [u8; 8] {
    xxh3_64(path.as_bytes()).to_le_bytes()
}

#[derive(Clone)]
struct CachedObject {
    value: Arc<dyn Any + Send + Sync>,
    size_bytes: u64,
}

#[derive(Clone)]
struct SizeWeighter;

impl Weighter<Arc<str>, CachedObject> for SizeWeighter {
    fn weight(&self, _: &Arc<str>, object: &CachedObject) -> u64 {
        object.size_bytes
    }
}

/// What all tables of a catalog share.
pub(crate) struct Objects {
    pub environment: Environment,
    pub store: Arc<dyn Store>,
    /// `store` in [`StoreClass::Maintenance`].
    pub maintenance_store: Arc<dyn Store>,
    pub options: CatalogOptions,
    pub clock: StoreClock,
    pub earlier_nodes: EarlierNodes,
    /// Identifies this process in log entries.
    pub writer: u32,
    /// The number of open tables.
    pub table_count: AtomicUsize,
    pub replay_limits: ReplayLimits,
    pub large_snapshot_caches: LargeSnapshotCaches,
    pub deletion_unions: DeletionUnions,
    /// For the probes of polls.
    pub poll_pacer: Pacer,
    pub gc_pacer: Pacer,
    cache: Cache<Arc<str>, CachedObject, SizeWeighter, FxBuildHasher>,
}

impl Objects {
    pub fn new(environment: Environment, store: Arc<dyn Store>, options: CatalogOptions) -> Self {
        // One shard, because an object may take a large part of the capacity.
        let cache_options = quick_cache::OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(4096)
            .weight_capacity(options.cache_size_bytes as u64)
            .build()
            .expect("the capacities are set");
        let lifecycle = DefaultLifecycle::default();
        let cache = Cache::with_options(cache_options, SizeWeighter, FxBuildHasher, lifecycle);
        let writer = environment.generate_u64() as u32;
        let replay_limits = ReplayLimits::new(options.cache_size_bytes);
        let (clock, table_count, large_snapshot_caches) = Default::default();
        Self {
            earlier_nodes: EarlierNodes::new(environment.clone(), store.clone()),
            environment,
            maintenance_store: store.clone().with_class(StoreClass::Maintenance),
            store,
            options,
            clock,
            writer,
            table_count,
            replay_limits,
            large_snapshot_caches,
            deletion_unions: DeletionUnions::default(),
            poll_pacer: Pacer::default(),
            gc_pacer: Pacer::default(),
            cache,
        }
    }

    /// Runs `job` on a compute thread if `is_large`, and otherwise saves the handoff.
    pub async fn run_job<T: Send + 'static>(
        &self,
        is_large: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if is_large {
            self.environment.get_compute().run(Priority::Foreground, job).await
        } else {
            job()
        }
    }

    /// Reads through the cache. Concurrent misses share one request. Only a miss calls `get_reference`.
    pub async fn load<T: StoredObject>(
        &self,
        path: &Arc<str>,
        get_reference: impl FnOnce() -> Reference,
    ) -> Result<Arc<T>> {
        let cached = match self.cache.get(path) {
            Some(cached) => cached,
            None => Box::pin(self.load_missing::<T>(path, get_reference())).await?,
        };
        charge_replay(cached.size_bytes as usize).await;
        Ok(cached.value.downcast().expect("a path's extension determines its type"))
    }

    pub fn find_cached<T: StoredObject>(&self, key: &Arc<str>) -> Option<Arc<T>> {
        self.cache.get(key)?.value.downcast().ok()
    }

    async fn load_missing<T: StoredObject>(
        &self,
        path: &Arc<str>,
        reference: Reference,
    ) -> Result<CachedObject> {
        let read = async {
            let content = self.store.get(path).await?;
            let value = self.decode::<T>(path, reference, content).await?;
            let measure = move || {
                let size_bytes = measure_content_bytes(&value) as u64 * T::MEMORY_FACTOR;
                CachedObject { value: Arc::new(value), size_bytes }
            };
            Ok(self.run_job(true, measure).await)
        };
        self.cache.get_or_insert_async(path, read).await
    }

    /// Bypasses the cache, for scans that would evict what queries need.
    pub async fn read<T: StoredObject>(&self, path: &str, reference: Reference) -> Result<T> {
        Ok(self.read_with_hash_flag(path, reference).await?.0)
    }

    /// As [`Self::read`], but yields to other requests on a congested store.
    pub async fn read_for_maintenance<T: StoredObject>(
        &self,
        path: &str,
        reference: Reference,
    ) -> Result<T> {
        let content = self.maintenance_store.get(path).await?;
        charge_replay(content.len() * T::MEMORY_FACTOR as usize).await;
        self.decode(path, reference, content).await
    }

    /// As [`Self::read`], and also returns whether the object's format version has the hash of `path`.
    pub async fn read_with_hash_flag<T: StoredObject>(
        &self,
        path: &str,
        reference: Reference,
    ) -> Result<(T, bool)> {
        let content = self.store.get(path).await?;
        charge_replay(content.len() * T::MEMORY_FACTOR as usize).await;
        let has_path_hash = read_version(&content) >= Some(PATH_HASH_VERSION);
        Ok((self.decode(path, reference, content).await?, has_path_hash))
    }

    /// Reads an object, and checks its checksum and its path hash without decoding it.
    pub async fn check_envelope<T: StoredObject>(&self, path: &Arc<str>) -> Result<()> {
        let (content, path) = (self.store.get(path).await?, path.clone());
        self.run_job(true, move || T::open(&path, &content).map(drop)).await
    }

    async fn decode<T: StoredObject>(
        &self,
        path: &str,
        reference: Reference,
        content: Bytes,
    ) -> Result<T> {
        let path = path.to_owned();
        let decode = move || {
            let value = T::decode(&path, &content).map_err(|error| error.with_context(&path))?;
            let payload = &content[..content.len() - TRAILER_SIZE_BYTES];
            if payload.ends_with(&hash_path(&path))
                || reference.matches_object(&path, &value, content.len() as u64)
            {
                return Ok(value);
            }
            Err(Error::corrupt(format!("{path}: {} does not match its reference", T::FORMAT.name)))
        };
        self.run_job(true, decode).await
    }

    pub fn insert<T: StoredObject>(&self, path: Arc<str>, value: Arc<T>) {
        let size_bytes = measure_content_bytes(&*value) as u64 * T::MEMORY_FACTOR;
        self.cache.insert(path, CachedObject { value, size_bytes });
    }

    /// The number of snapshots before its head that each open table may keep in memory.
    pub fn compute_snapshot_share(&self) -> usize {
        self.compute_table_share_bytes() / SNAPSHOT_SIZE_BYTES
    }

    pub fn compute_table_share_bytes(&self) -> usize {
        self.options.cache_size_bytes / self.table_count.load(Ordering::Relaxed).max(1)
    }

    pub fn get_cache_size_bytes(&self) -> u64 {
        self.cache.weight()
    }

    pub fn create_path<T: StoredObject>(&self, seen: &State) -> Arc<str> {
        create_path::<T>(&self.environment, seen)
    }

    /// Writes `value` to a new path under `seen`.
    pub async fn stage<T: StoredObject>(&self, seen: &State, value: Arc<T>) -> Result<Arc<str>> {
        let path = self.stage_unsynced(seen, value).await?;
        match self.store.flush_object(&path).await? {
            true => Ok(path),
            false => Err(create_lost_write_error(&path)),
        }
    }

    /// As [`Self::stage`], for an object that the committer makes durable before the entry that names it.
    pub async fn stage_unsynced<T: StoredObject>(
        &self,
        seen: &State,
        value: Arc<T>,
    ) -> Result<Arc<str>> {
        let path = self.create_path::<T>(seen);
        let encode = move |path: Arc<str>| (path.clone(), value.encode(&path));
        let (object, encode) = self.run_job(true, move || (encode(path), encode)).await;
        let (environment, seen) = (self.environment.clone(), seen.clone());
        let create_object = move || encode(create_path::<T>(&environment, &seen));
        self.store.put_unsynced(object, Box::new(create_object)).await
    }

    /// Returns the size of the object.
    pub async fn write<T: StoredObject>(&self, path: &str, value: Arc<T>) -> Result<u64> {
        let owned_path = path.to_owned();
        let content = self.run_job(true, move || value.encode(&owned_path)).await;
        let size_bytes = content.len() as u64;
        self.store.put(path, content).await?;
        Ok(size_bytes)
    }
}

/// For an object that was absent at its flush.
pub(crate) fn create_lost_write_error(path: &str) -> Error {
    Error::unavailable(format!("the store has lost the write of {path:?}"))
}

fn create_path<T: StoredObject>(environment: &Environment, seen: &State) -> Arc<str> {
    let extension = format!("{HASHED_PREFIX}{}", T::EXTENSION);
    seen.get_namespace().format_staged_path(seen.id, environment.generate_u64(), &extension)
}

/// The encoded size of `value` without the names of its fields, which take no memory.
pub(crate) fn measure_content_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("stored types serialize")
}
