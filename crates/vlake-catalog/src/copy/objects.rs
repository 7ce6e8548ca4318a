//! The objects that a copy holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future, stream};
use vlake_core::{Error, FileId, Result};
use vlake_storage::split_source_path;

use crate::inspection::objects::check_object;
use crate::inspection::reachability::{Extent, Reachability};
use crate::state::ObjectUse;
use crate::{DataFile, ObjectRef, Snapshot, Table};

/// Checks the bytes of one object, which it gets in order.
pub trait ContentCheck: Send {
    fn check_part(&mut self, part: &[u8], is_last: bool) -> Result<()>;
}

/// The catalog does not interpret the layout of a data file, which has its checksums.
pub type CreateFileCheck = fn(&DataFile) -> Result<Box<dyn ContentCheck>>;

/// An object that a retained snapshot references.
pub struct RetainedObject {
    pub(super) object: ObjectUse,
    /// `None` unless it is a data file.
    pub file: Option<(FileId, DataFile)>,
    /// `None` unless it is a file index.
    indexed_file_id: Option<FileId>,
}

/// Leaves out the files of read-only sources.
pub(super) fn stream_retained_objects(
    reachability: &Reachability,
) -> BoxStream<'_, Result<RetainedObject>> {
    let objects = reachability.list_objects().into_iter();
    let objects = objects.map(|object| Ok(RetainedObject::new(object)));
    let list_objects = |(file_id, file): (FileId, DataFile)| {
        let index = file.index.as_ref().filter(|_| reachability.is_file_index_retained(file_id));
        let index = index.map(|index| RetainedObject {
            indexed_file_id: Some(file_id),
            ..RetainedObject::new(index.into())
        });
        let is_copied =
            reachability.is_file_retained(file_id) && split_source_path(&file.path).is_none();
        let data = RetainedObject::from_file(file_id, file);
        index.into_iter().chain(is_copied.then_some(data)).map(Ok)
    };
    let files = reachability.stream_files(None);
    let files = files.map_ok(move |files| stream::iter(files.into_iter().flat_map(list_objects)));
    stream::iter(objects).chain(files.try_flatten()).boxed()
}

impl RetainedObject {
    fn new(object: ObjectUse) -> Self {
        Self { object, file: None, indexed_file_id: None }
    }

    fn from_file(file_id: FileId, file: DataFile) -> Self {
        Self { object: (&file).into(), file: Some((file_id, file)), indexed_file_id: None }
    }

    pub fn get_path(&self) -> &Arc<str> {
        &self.object.path
    }

    /// `None` for the catalog's own objects, which are read whole.
    pub fn get_size_bytes(&self) -> Option<u64> {
        self.object.size_bytes
    }
}

impl From<&ObjectRef> for RetainedObject {
    fn from(object: &ObjectRef) -> Self {
        Self::new(object.into())
    }
}

/// The objects that a backup keeps only for the snapshots before its head.
pub struct EarlierObjects {
    table: Table,
    head: Snapshot,
    /// The snapshot with which the backup has ended.
    copied_head: Snapshot,
    reachability: Reachability,
}

impl Table {
    /// Whether a backup has written the table.
    pub async fn is_copy(&self) -> Result<bool> {
        Ok(self.inner.log.read_backup_record().await?.is_some())
    }

    /// Fails with damage unless `object` has its recorded size or, if it has none, decodes.
    pub async fn check_object(&self, object: &RetainedObject) -> Result<()> {
        check_object(&self.inner.log.objects, &object.object).await
    }

    /// `None` unless a backup has ended with a snapshot that is retained.
    pub async fn find_earlier_objects(&self) -> Result<Option<EarlierObjects>> {
        let (log, head) = (&self.inner.log, self.get_fresh_head().await?);
        let retained_ids = head.get_oldest_snapshot()..=head.get_id();
        let record = log.read_backup_record().await?;
        let Some(record) = record.filter(|it| retained_ids.contains(&it.snapshot)) else {
            return Ok(None);
        };
        let copied_head = self.get_snapshot(record.snapshot).await?;
        let compute = Reachability::compute(log, &head, Extent::Head);
        let reachability = log.objects.replay_limits.run_inspection(compute).await?;
        Ok(Some(EarlierObjects { table: self.clone(), head, copied_head, reachability }))
    }
}

impl EarlierObjects {
    pub fn stream_objects(&self) -> BoxStream<'_, Result<RetainedObject>> {
        let Self { head, copied_head, reachability, .. } = self;
        let current_objects = head.get_state().list_objects().into_iter();
        let current_paths: BTreeSet<_> = current_objects.map(|it| it.path).collect();
        let is_selected = move |it: &RetainedObject| match (&it.file, it.indexed_file_id) {
            (Some((file_id, _)), _) => copied_head.get_removed_files().contains(*file_id),
            (None, Some(file_id)) => {
                file_id < head.get_state().file_index_start
                    || head.get_removed_files().contains(file_id)
                    || head.get_pending_writes().get_void_files().contains(file_id)
            }
            (None, None) => {
                it.object.size_bytes.is_some()
                    && reachability.objects.contains_key(it.get_path())
                    && !current_paths.contains(it.get_path())
            }
        };
        let objects = stream_retained_objects(reachability);
        objects.try_filter(move |it| future::ready(is_selected(it))).boxed()
    }

    /// As [`crate::TableReader::explain_read_error`], for the read of one of the objects.
    pub async fn explain_read_error(&self, error: Error) -> Error {
        self.table.explain_missing_object(self.head.get_oldest_snapshot(), error).await
    }
}
