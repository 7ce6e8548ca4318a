//! Checks that the store holds what the retained snapshots need.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{ErrorKind, Result, SnapshotId};
use vlake_storage::is_damaged_or_unreadable;

use crate::inspection::objects::{Failures, check_object, check_objects};
use crate::inspection::reachability::{Extent, Reachability};
use crate::inspection::restore::restore_file_list;
use crate::state::ObjectUse;
use crate::state::paths::find_file_object_kind;
use crate::state::references::Reference;
use crate::{ObjectKind, Snapshot, TableWriter};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifyReport {
    pub snapshot: SnapshotId,
    pub object_count: u64,
    /// One message for each missing or damaged object.
    pub problems: Vec<String>,
    /// The objects of `problems` that are still missing or damaged, as far as they are known.
    pub damaged_paths: BTreeSet<Arc<str>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerifyScope {
    All,
    /// For a caller that checks the data files in ranges, with [`TableWriter::check_object_size`].
    WithoutDataFiles,
}

impl TableWriter {
    pub async fn check_object_size(&self, path: &Arc<str>, size_bytes: u64) -> Result<()> {
        let object = ObjectUse {
            path: path.clone(),
            size_bytes: Some(size_bytes),
            reference: Reference::Path,
        };
        check_object(&self.inner.log.objects, &object).await
    }

    /// See [`crate::Table::verify`].
    pub(crate) async fn run_verification(&self, scope: VerifyScope) -> Result<VerifyReport> {
        // Unlike a probe, a search for the head reads where a backup ends.
        let read_head = async {
            let head = self.get_fresh_head().await?;
            self.inner.log.find_head(head.get_id()).await.map(|_| head)
        };
        let head = read_head.await;
        let mut problems = self.inner.log.describe_gaps(self.inner.head.get_id()).await?;
        let mut head = match head {
            Err(error) if error.is_damage() => {
                problems.push(error.to_string());
                let (snapshot, damaged_paths) = (self.inner.head.get_id(), BTreeSet::new());
                return Ok(VerifyReport { snapshot, object_count: 0, problems, damaged_paths });
            }
            head => head?,
        };
        problems.extend(self.inner.log.describe_backup_record_damage().await?);
        // A drop reads this entry, however long ago it has expired.
        match self.read_lifecycle_entry(head.get_created_snapshot()).await {
            Err(error) if error.is_damage() => problems.push(error.to_string()),
            result => drop(result?),
        }
        match self.is_writable().await {
            Ok(true) => {
                problems.extend(restore_file_list(&self.inner.log, head.get_state()).await?)
            }
            Err(error) if error.kind() == ErrorKind::Corrupt => problems.push(error.to_string()),
            result => drop(result?),
        }
        let (snapshot, damaged_paths) = (head.get_id(), BTreeSet::new());
        let mut report = VerifyReport { snapshot, object_count: 0, problems, damaged_paths };
        self.check_tombstone_chunks(&head, &mut report).await?;
        let mut suspects: Option<Failures> = None;
        loop {
            let checked = self.check_snapshots(&head, scope, suspects.as_ref(), &mut report).await;
            let oldest_snapshot = head.get_oldest_snapshot();
            head = self.get_fresh_head().await?;
            // GC may have deleted what only a snapshot that has expired meanwhile referenced.
            let has_expired = head.get_oldest_snapshot() > oldest_snapshot;
            match checked {
                Ok(failures) if has_expired && !failures.is_empty() && suspects.is_none() => {
                    suspects = Some(failures);
                    continue;
                }
                Ok(failures) => {
                    for (object, error) in failures {
                        if report.damaged_paths.insert(object.path) {
                            report.problems.push(error.to_string());
                        }
                    }
                }
                Err(error) if has_expired && error.kind() == ErrorKind::ObjectNotFound => continue,
                Err(error) if error.is_damage() => {
                    let problem = Some(error.to_string());
                    report.problems.extend(problem.filter(|it| !report.problems.contains(it)));
                }
                Err(error) => return Err(error),
            }
            return Ok(report);
        }
    }

    /// Apart from the other objects, which cannot be listed if the replay needs a damaged chunk.
    async fn check_tombstone_chunks(
        &self,
        head: &Snapshot,
        report: &mut VerifyReport,
    ) -> Result<()> {
        let log = &self.inner.log;
        for chunk in head.get_state().tombstone_chunks.iter() {
            let Err(error) =
                log.objects.replay_limits.run_inspection(chunk.verify_batches(log)).await
            else {
                continue;
            };
            match self.explain_read_error(head, error).await {
                error if error.kind() == ErrorKind::SnapshotExpired => {}
                error if !is_damaged_or_unreadable(&error) => return Err(error),
                error => {
                    report.damaged_paths.insert(chunk.path.clone());
                    report.problems.push(error.to_string());
                }
            }
        }
        Ok(())
    }

    /// Checks the reachable objects or, given the `suspects` of an earlier head, returns those of
    /// them that are still reachable.
    async fn check_snapshots(
        &self,
        head: &Snapshot,
        scope: VerifyScope,
        suspects: Option<&Failures>,
        report: &mut VerifyReport,
    ) -> Result<Failures> {
        let log = &self.inner.log;
        let limits = &log.objects.replay_limits;
        let reachability =
            limits.run_inspection(Reachability::compute(log, head, Extent::Head)).await?;
        let objects = reachability.list_objects().into_iter().map(|object| (object, true));
        let first_batch = stream::iter([Ok(objects.collect::<Vec<_>>())]);
        let file_objects = reachability.stream_file_objects(None).map_ok(|mut batch| {
            batch.retain(|(object, _)| {
                scope == VerifyScope::All
                    || find_file_object_kind(&object.path) == Some(ObjectKind::FileIndex)
            });
            batch
        });
        let mut batches = first_batch.chain(file_objects);
        let (mut failures, mut object_count) = (Failures::new(), 0);
        while let Some(batch) = batches.try_next().await? {
            let retained =
                batch.into_iter().filter_map(|(it, is_retained)| is_retained.then_some(it));
            let retained: Vec<ObjectUse> = retained.collect();
            object_count += retained.len() as u64;
            match suspects {
                None => failures.extend(check_objects(&log.objects, retained).await?),
                Some(suspects) => {
                    let paths: BTreeSet<&str> = retained.iter().map(|it| &*it.path).collect();
                    failures
                        .extend(suspects.iter().filter(|it| paths.contains(&*it.0.path)).cloned());
                }
            }
        }
        if suspects.is_none() {
            report.object_count = object_count;
        }
        Ok(failures)
    }
}
