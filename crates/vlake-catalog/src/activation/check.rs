//! The checks before an activation: the log ends where the markers and a backup's record say, and each
//! object of the head exists with its recorded size. A registered file need only exist, because its owner
//! may have rewritten it, and then needs a commit. The files of read-only sources are no part of a copy,
//! and neither are the objects that a backup has recorded as omitted.

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Error, ErrorKind, Result};
use vlake_storage::split_source_path;

use crate::inspection::objects::check_objects;
use crate::inspection::reachability::{Extent, Reachability};
use crate::state::paths::{self, Namespace};
use crate::{Snapshot, TableWriter, is_managed_path};

impl TableWriter {
    /// Fails if the log ends with a drop, unless it is an inactive copy without any object of that table. A
    /// backup's log is a prefix of that log, so a copy of it into the table's directory restores nothing.
    pub(super) async fn check_drop(&self) -> Result<()> {
        let (head, name) = (self.inner.head.get(), self.get_name());
        if head.snapshot.is_some() || head.id == 0 {
            return Ok(());
        }
        let (_, created_snapshot, _) = self.read_lifecycle_entry(head.id).await?;
        let (store, namespace) =
            (&self.inner.log.objects.store, Namespace { table: name, created_snapshot });
        let mut objects = (store.list(&namespace.get_data_directory()))
            .chain(store.list(&namespace.get_object_directory()));
        if !self.has_intact_activation().await? && objects.try_next().await?.is_none() {
            return Ok(());
        }
        let message = format!(
            "table {name:?} was dropped in snapshot {}, and a copy into its directory does not restore it. \
             To restore it, stop the nodes, delete the directory {name}, copy the table again and activate \
             it. To create a new table of that name in a copied store, run `vlake activate {name} --force`",
            head.id
        );
        Err(Error::new(ErrorKind::TableNotFound, message))
    }

    /// Fails with `Corrupt` if the store lacks a part of the table. With `force`, it checks only the log.
    pub(super) async fn check_completeness(&self, force: bool) -> Result<()> {
        let (log, cache) = (&self.inner.log, &self.inner.head);
        // Unlike a probe, this search reads where a backup ends, and looks behind gaps.
        cache.catch_up(log.find_last_entry(cache.get_id()).await?).await?;
        let head = cache.get();
        log.check_end(head.id).await?;
        let Some(head) = head.snapshot.filter(|_| !force) else { return Ok(()) };
        self.check_head_objects(&head).await.map_err(|error| match error.is_damage() {
            true => Error::corrupt(format!(
                "table {name:?} is incomplete: {error}. Complete the copy or restore the object. To \
                 accept its loss, run `vlake activate {name} --force`",
                name = self.get_name()
            )),
            false => error,
        })
    }

    /// Fails with `Corrupt` if an object's name proves that the log had an entry after its last one.
    pub(super) async fn check_later_objects(&self) -> Result<()> {
        let Some(head) = self.inner.head.get().snapshot else { return Ok(()) };
        let last_object = self.inner.log.list_later_objects(&head).await?.into_iter().max();
        self.refresh_head().await?;
        let head_id = self.inner.head.get_id();
        let Some((id, path)) = last_object.filter(|(id, _)| *id > head_id) else { return Ok(()) };
        Err(Error::corrupt(format!(
            "table {name:?} is incomplete: {path} was written after entry {id}, but the log ends with \
             entry {head_id}. Complete the copy. If it is complete, run `vlake activate {name}`",
            name = self.get_name()
        )))
    }

    async fn check_head_objects(&self, head: &Snapshot) -> Result<()> {
        let log = &self.inner.log;
        let head = log.override_oldest_snapshot(head, head.get_id());
        let compute = Reachability::compute(log, &head, Extent::Head);
        let reachability = log.objects.replay_limits.run_inspection(compute).await?;
        let file_objects = reachability.stream_file_objects(None).map_ok(|batch| {
            let retained =
                batch.into_iter().filter_map(|(it, is_retained)| is_retained.then_some(it));
            retained.filter(|it| split_source_path(&it.path).is_none()).collect()
        });
        let mut batches = stream::iter([Ok(reachability.list_objects())]).chain(file_objects);
        while let Some(batch) = batches.try_next().await? {
            for (object, error) in check_objects(&log.objects, batch).await? {
                let omission_path = paths::format_omission_path(self.get_name(), &object.path);
                if (is_managed_path(&object.path) || error.kind() == ErrorKind::ObjectNotFound)
                    && !log.objects.store.confirm_presence(&omission_path).await?
                {
                    return Err(error);
                }
            }
        }
        Ok(())
    }
}
