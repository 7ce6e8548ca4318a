//! Loads the attribute groups of a base run: for residency, or the columns that one filter reads.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::Result;
use vlake_filter::{AttributeId, ID_ATTRIBUTE};
use vlake_index::{
    AttributeGroup, ColumnInfo, GroupInfo, IndexedColumn, Model, SegmentDirectory, SegmentInfo,
};

use super::Shard;
use crate::admission::Context;
use crate::cache::Item;
use crate::cache::loader::{CONCURRENT_READ_COUNT, Loader, Section};

/// The CPU time of reading, verifying and inverting a column, for each byte that it takes in memory.
const LOAD_NANOS_PER_BYTE: u64 = 1;

pub(crate) fn estimate_column_load_time<'a>(
    columns: impl IntoIterator<Item = &'a ColumnInfo>,
) -> Duration {
    let size_bytes: u64 = columns.into_iter().map(ColumnInfo::get_memory_bytes).sum();
    Duration::from_nanos(LOAD_NANOS_PER_BYTE * size_bytes)
}

impl Section for IndexedColumn {
    type Info = ColumnInfo;

    fn get_range(info: &ColumnInfo) -> Range<u64> {
        info.range.clone()
    }

    fn get_memory_bytes(info: &ColumnInfo) -> u64 {
        info.get_memory_bytes()
    }

    fn get_costly_load_time(info: &ColumnInfo) -> Option<Duration> {
        Some(estimate_column_load_time([info]))
    }

    fn open(_: &Model, info: &ColumnInfo, bytes: Bytes) -> Result<Self> {
        IndexedColumn::open(info.row_count as usize, bytes)
    }
}

/// Few filters read the ids, which every table has, so they take no memory until one does.
fn is_resident_column(column: &ColumnInfo) -> bool {
    column.attribute_id != ID_ATTRIBUTE
}

pub(super) fn measure_resident_columns(directory: &SegmentDirectory) -> u64 {
    let columns = directory.get_groups().iter().flat_map(|group| &group.columns);
    columns.filter(|column| is_resident_column(column)).map(ColumnInfo::get_memory_bytes).sum()
}

impl Shard {
    /// The segments whose rows the group has.
    pub fn get_group_segments(&self, group_index: usize) -> &[SegmentInfo] {
        &self.directory.get_segments()[self.directory.get_groups()[group_index].segments.clone()]
    }

    /// Returns the columns of a group for `attribute_ids` that are in memory, and lists the others.
    pub fn resolve_group(
        &self,
        loader: &Loader,
        group_index: usize,
        attribute_ids: &[AttributeId],
    ) -> (Cow<'_, AttributeGroup>, Vec<&ColumnInfo>) {
        let resident = self.groups.as_ref().map(|groups| &groups[group_index]);
        if let Some(group) = resident.filter(|_| !attribute_ids.contains(&ID_ATTRIBUTE)) {
            return (Cow::Borrowed(group), Vec::new());
        }
        let info = &self.directory.get_groups()[group_index];
        let (mut group, mut missing) = (self.create_group(info), Vec::new());
        for column in info.columns.iter().filter(|it| attribute_ids.contains(&it.attribute_id)) {
            let loaded = resident.and_then(|group| group.find_column(column.attribute_id).cloned());
            let get_cached =
                || loader.sections.get(&(self.key.clone(), Item::Offset(column.range.start)));
            match loaded.or_else(get_cached) {
                Some(loaded) => group.add_column(column.attribute_id, loaded),
                None => missing.push(column),
            }
        }
        (Cow::Owned(group), missing)
    }

    fn create_group(&self, info: &GroupInfo) -> AttributeGroup {
        AttributeGroup::new(self.directory.count_rows(info.segments.clone()))
    }

    /// Puts all columns into the disk cache, and returns the groups if `is_resident` is set.
    pub(in crate::cache) async fn warm_groups(
        &self,
        context: &Context<'_>,
        loader: &Loader,
        model: &Arc<Model>,
        is_resident: bool,
    ) -> Result<Option<Arc<[AttributeGroup]>>> {
        let is_kept = move |column: &ColumnInfo| is_resident && is_resident_column(column);
        let is_read = move |column: &&ColumnInfo| {
            is_kept(column) || loader.disk.is_some() && !loader.is_on_disk(&self.key, &column.range)
        };
        let mut loads = Vec::new();
        for group in self.directory.get_groups() {
            loads.push(async move {
                let mut loaded = self.create_group(group);
                for info in group.columns.iter().filter(is_read).collect::<Vec<_>>() {
                    let size_bytes = info.get_memory_bytes();
                    let _buffers = loader.reserve_buffers(context.priority, size_bytes).await;
                    let column = loader.read_section(context, model, &self.key, info).await?;
                    if is_kept(info) {
                        loaded.add_column(info.attribute_id, Arc::new(column));
                    }
                    loader.record_progress(context.priority);
                }
                Result::<_>::Ok(loaded)
            });
        }
        let groups: Vec<_> =
            stream::iter(loads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        Ok(is_resident.then(|| groups.into()))
    }
}
