//! Verified reads of index objects: from memory, else from the disk cache, else from the store.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use vlake_catalog::{ObjectRef, RunObject};
use vlake_core::envelope::PathTag;
use vlake_core::{ErrorKind, Priority, Result};
use vlake_index::{Model, RefineSection, ScanSection, SegmentInfo};
use vlake_storage::{CacheKey, DiskCache, Store, StoreClass, StorePermit, read_envelopes};

use super::budgets::Budgets;
use super::disk_segment::MissShare;
use super::disk_writes::DiskWrites;
use super::memory_cache::{Item, MemoryCache};
use super::merged_reads::MergedReads;
use super::shard::FilePart;
use super::shared_loads::SharedLoads;
use super::weak_map::ObjectKey;
use crate::QueryOptions;
use crate::admission::Context;

/// The number of store reads that one load keeps in flight.
pub(crate) const CONCURRENT_READ_COUNT: usize = 8;

/// One of the two sections of a segment, or a column of an attribute group.
pub(crate) trait Section: Any + Send + Sync + Sized {
    type Info: Clone + Send + Sync;

    fn get_range(info: &Self::Info) -> Range<u64>;
    fn open(model: &Model, info: &Self::Info, bytes: Bytes) -> Result<Self>;

    fn get_memory_bytes(info: &Self::Info) -> u64 {
        get_range_size(&Self::get_range(info))
    }

    /// The CPU time of a load that yields to ordinary searches.
    fn get_costly_load_time(_info: &Self::Info) -> Option<Duration> {
        None
    }
}

impl Section for ScanSection {
    type Info = SegmentInfo;

    fn get_range(info: &SegmentInfo) -> Range<u64> {
        info.scan.clone()
    }

    fn get_memory_bytes(info: &SegmentInfo) -> u64 {
        Self::estimate_size_bytes(info)
    }

    fn open(model: &Model, info: &SegmentInfo, bytes: Bytes) -> Result<Self> {
        ScanSection::open(model, info, bytes)
    }
}

impl Section for RefineSection {
    type Info = SegmentInfo;

    fn get_range(info: &SegmentInfo) -> Range<u64> {
        info.refine.clone()
    }

    fn open(model: &Model, info: &SegmentInfo, bytes: Bytes) -> Result<Self> {
        RefineSection::open(model, info, bytes)
    }
}

pub(crate) fn get_range_size(range: &Range<u64>) -> u64 {
    range.end - range.start
}

pub(crate) fn get_directory_range(object: &RunObject) -> Range<u64> {
    object.size_bytes.saturating_sub(object.directory_size_bytes)..object.size_bytes
}

/// Splits `items` into consecutive groups of at most `max_size`, or of one larger item.
pub(crate) fn split_by_size<T>(
    mut items: &[T],
    max_size: u64,
    get_size: impl Fn(&T) -> u64,
) -> Vec<&[T]> {
    let mut groups = Vec::new();
    while !items.is_empty() {
        let mut size = 0;
        let fitting_items = items.iter().take_while(|item| {
            size += get_size(item);
            size <= max_size
        });
        let (group, remainder) = items.split_at(fitting_items.count().max(1));
        groups.push(group);
        items = remainder;
    }
    groups
}

/// Runs `read` once more if its bytes fail to decode, because they may have been damaged in transit.
pub(super) async fn retry_after_damage<T, Read: Future<Output = Result<T>>>(
    path: &str,
    read: impl Fn() -> Read,
) -> Result<T> {
    let result = match read().await {
        Err(error) if error.kind() == ErrorKind::Corrupt => read().await,
        result => result,
    };
    result.map_err(|error| error.with_context(format!("cannot read index object {path:?}")))
}

pub(crate) struct Loader {
    store: Arc<dyn Store>,
    background_store: Arc<dyn Store>,
    pub disk: Option<DiskCache>,
    pub disk_misses: MissShare,
    /// Parts of shards that are not resident.
    pub sections: MemoryCache,
    /// Directories of delta runs, with the content of small ones.
    pub(super) deltas: MemoryCache,
    pub(super) loads: Arc<SharedLoads>,
    pub(super) budgets: Budgets,
    pub(super) disk_writes: DiskWrites,
    merged_reads: MergedReads,
}

impl Loader {
    pub fn new(store: Arc<dyn Store>, disk: Option<DiskCache>, options: &QueryOptions) -> Self {
        let memory = options.split_memory();
        let budgets = Budgets::new(&memory);
        Self {
            sections: MemoryCache::new(memory.min_section_cache_bytes),
            deltas: MemoryCache::new(memory.delta_cache_bytes),
            loads: SharedLoads::new(budgets.warm_up_buffers.clone()),
            disk_writes: DiskWrites::new(budgets.warm_up_buffers.clone()),
            merged_reads: MergedReads::new(budgets.foreground_buffers.clone()),
            budgets,
            background_store: store.clone().with_class(StoreClass::Background),
            store,
            disk,
            disk_misses: MissShare::default(),
        }
    }

    pub fn get_store(&self) -> &Arc<dyn Store> {
        &self.store
    }

    /// Waits until the store has room for reads of `size_bytes`. Reserve their buffers first.
    pub async fn reserve_store_capacity(
        &self,
        priority: Priority,
        size_bytes: usize,
    ) -> StorePermit {
        self.select_store(priority).reserve_capacity(size_bytes).await
    }

    fn select_store(&self, priority: Priority) -> &dyn Store {
        match priority {
            Priority::Foreground => &*self.store,
            Priority::Background => &*self.background_store,
        }
    }

    /// `range` ends with an envelope. While foreground reads wait for a congested store, new cold searches queue and are shed.
    pub(super) async fn read_range(
        &self,
        context: &Context<'_>,
        path: &str,
        range: Range<u64>,
    ) -> Result<Bytes> {
        if context.priority == Priority::Background {
            return read_envelopes(&*self.background_store, path, range).await;
        }
        let size_bytes = get_range_size(&range) as usize;
        let acquire_permit = || {
            context
                .resources
                .read_budget
                .count_backlog(context.is_costly(), self.store.reserve_capacity(size_bytes))
        };
        let read_span = |span| self.store.get_range(path, span);
        let bytes = self.merged_reads.read_range(path, range, acquire_permit, read_span).await?;
        PathTag::check_read(path, &bytes).map(|()| bytes)
    }

    /// Reads `range` from the store and decodes it.
    pub async fn read<T, Decode: Future<Output = Result<T>>>(
        &self,
        context: &Context<'_>,
        path: &str,
        range: Range<u64>,
        decode: impl Fn(Bytes) -> Decode,
    ) -> Result<T> {
        let read = || async { decode(self.read_range(context, path, range.clone()).await?).await };
        retry_after_damage(path, read).await
    }

    /// As [`Self::read`], for a whole object of any size.
    pub(super) async fn read_object<T, Decode: Future<Output = Result<T>>>(
        &self,
        context: &Context<'_>,
        ObjectRef { path, size_bytes }: &ObjectRef,
        decode: impl Fn(Vec<u8>) -> Decode,
    ) -> Result<T> {
        let _buffers = self.reserve_buffers(context.priority, 2 * size_bytes).await;
        let read_size_bytes = context.resources.options.read_size_bytes;
        context.count_reads(1);
        let read_part = |start: u64| {
            self.select_store(context.priority)
                .get_range(path, start..(start + read_size_bytes).min(*size_bytes))
        };
        let read = || async {
            let starts = (0..*size_bytes).step_by(read_size_bytes as usize);
            let mut parts = stream::iter(starts).map(read_part).buffered(CONCURRENT_READ_COUNT);
            let mut content = Vec::with_capacity(*size_bytes as usize);
            while let Some(part) = parts.try_next().await? {
                content.extend_from_slice(&part);
                self.record_progress(context.priority);
            }
            PathTag::check_read(path, &content)?;
            decode(content).await
        };
        retry_after_damage(path, read).await
    }

    /// The caller reserves the section's size. `part` is its location if the disk cache has its group.
    pub async fn load_section<S: Section>(
        self: &Arc<Self>,
        context: &Context<'_>,
        model: &Arc<Model>,
        key: &ObjectKey,
        info: &S::Info,
        part: Option<FilePart>,
    ) -> Result<Arc<S>> {
        let range = S::get_range(info);
        let (key, size_bytes) =
            ((key.clone(), Item::Offset(range.start)), S::get_memory_bytes(info));
        if let Some(section) = self.sections.get(&key) {
            return Ok(section);
        }
        let (loader, model, info) = (self.clone(), model.clone(), info.clone());
        let load = self.loads.run(context, key.clone(), size_bytes, move |context| {
            async move {
                S::get_costly_load_time(&info).inspect(|cpu_time| context.mark_costly(*cpu_time));
                let bytes = loader.read_file_part(context, part).await;
                let section = Arc::new(match bytes.map(|bytes| S::open(&model, &info, bytes)) {
                    Some(Ok(section)) => section,
                    _ => loader.read_section(context, &model, &key.0, &info).await?,
                });
                loader.sections.insert(key, section.clone(), size_bytes);
                Ok(section)
            }
            .boxed()
        });
        load.await
    }

    async fn read_file_part(&self, context: &Context<'_>, part: Option<FilePart>) -> Option<Bytes> {
        let (disk, part) = self
            .disk
            .clone()
            .zip(part)
            .filter(|(disk, part)| !disk.is_stalled() && disk.contains(&part.key))?;
        self.run_disk_reads(context.compute(move || part.read_bytes(&disk))).await?
    }

    pub(super) async fn read_section<S: Section>(
        &self,
        context: &Context<'_>,
        model: &Arc<Model>,
        key: &ObjectKey,
        info: &S::Info,
    ) -> Result<S> {
        let range = S::get_range(info);
        let disk_key = format_disk_key(key, &range);
        let open = |bytes: Bytes| async move {
            let _turn =
                context.wait_for_turn(S::get_costly_load_time(info).unwrap_or_default()).await;
            S::open(model, info, bytes.clone()).map(|section| (section, bytes))
        };
        if let Some(disk) = &self.disk
            && let Some(bytes) = disk.get(&disk_key).await
            && let Ok((section, _)) = open(bytes).await
        {
            return Ok(section);
        }
        context.count_reads(1);
        let (section, bytes) = self.read(context, &key.path, range, open).await?;
        self.write_to_disk(context, model, vec![(disk_key, bytes)]).await;
        Ok(section)
    }

    pub fn is_on_disk(&self, key: &ObjectKey, range: &Range<u64>) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.contains(&format_disk_key(key, range)))
    }
}

pub(crate) fn format_disk_key(key: &ObjectKey, range: &Range<u64>) -> CacheKey {
    CacheKey::new(key.table_uuid, &key.path, range.start)
}
