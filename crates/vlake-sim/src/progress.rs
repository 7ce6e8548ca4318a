//! What must happen once the faults have stopped.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};
use vlake_catalog::Snapshot;
use vlake_storage::Store;

use crate::client::MAX_RESPONSE_TIME;
use crate::{Query, Simulation, TABLE, Write};

/// Checkpoints share objects of these kinds for any length of time.
const LONG_LIVED_EXTENSIONS: [&str; 4] = [".files", ".paths", ".keys", ".deletions"];
const RECALL_QUERY_COUNT: usize = 30;
const COMMIT_INTERVAL: Duration = Duration::from_millis(250);

/// Whether the indexer has nothing left to do.
pub fn is_settled(head: &Snapshot) -> bool {
    let is_indexed = head.get_generation().is_some_and(|generation| {
        generation.fold_round.is_none()
            && head.get_covered_end() == head.get_next_file_id()
            && head.get_pending_writes().get_row_count() == 0
            && head.get_tombstone_count() == 0
            && head.get_hidden_row_count() == 0
    });
    is_indexed && head.get_build().is_none() && !head.is_rebuild_requested()
}

impl Simulation {
    /// Heals everything, and requires that the index catches up, tombstones retire, garbage goes,
    /// the table verifies, and every node returns every row, also after a power failure.
    pub async fn require_progress(&self) -> Result<()> {
        tracing::info!("faults end");
        self.clear_faults();
        self.write(Write::Append(self.generate_rows([-1]))).await;
        if self.read_head().await?.get_generation().is_none() {
            self.request_rebuild().await;
        }
        self.wait_until_settled().await?;
        self.world.history.lock().settled_at = Some(self.get_store().get_time());
        let flushed_at = Instant::now();
        self.flush_writes().await;
        ensure!(flushed_at.elapsed() < MAX_RESPONSE_TIME, "a flush without pending rows was slow");
        self.search_every_machine().await?;
        self.wait_until_garbage_is_deleted().await?;
        self.check_registered_files().await?;
        if self.world.history.lock().may_replace_files {
            self.require_erasure().await?;
        }

        self.fail_power();
        self.clear_faults();
        self.search_every_machine().await?;
        self.choose_machine().verify_table().await?;
        // A search for all rows measures no recall, and the table may have only one row.
        for k in [1].into_iter().chain([10; RECALL_QUERY_COUNT]) {
            self.choose_machine().search(Query { k, ..Query::default() }).await?;
        }
        Ok(())
    }

    /// Waits until the index covers every file, with no tombstone, fold or build left.
    pub async fn wait_until_settled(&self) -> Result<Snapshot> {
        let settled = self.wait_for_head("the index has settled", is_settled).await;
        let head = self.read_head().await?;
        settled.with_context(|| {
            let (build, round) = (head.get_build().map(|build| build.id), head.get_generation().map(|it| it.fold_round));
            let (uncovered, tombstone_count) = (head.get_covered_end()..head.get_next_file_id(), head.get_tombstone_count());
            format!("build {build:?}, fold round {round:?}, uncovered files {uncovered:?}, {tombstone_count} tombstones")
        })
    }

    /// Asks each machine for all rows through the index, and one for all rows of the data files.
    pub async fn search_every_machine(&self) -> Result<()> {
        for machine in self.list_machines() {
            self.wait_until("the node has started", async || Ok(machine.get_node())).await?;
            machine.search(Query::default()).await.context("search failed")?;
        }
        let exact = Query { exact: true, ..Query::default() };
        self.choose_machine().search(exact).await.context("exact search failed").map(drop)
    }

    /// Each object that exists now must go, or be referenced by the head. The fence and the
    /// checkpoints move only with commits, so this keeps committing.
    async fn wait_until_garbage_is_deleted(&self) -> Result<()> {
        let mut suspects = self.list_collectable_paths().await?;
        // What the next checkpoint replaces stays for its recovery. What the last one replaced must go.
        let replaced = self.read_head().await?.list_recovery_objects();
        let deletion = self.wait_until("the garbage is deleted", async || {
            self.write(Write::Delete(Vec::new())).await;
            sleep(COMMIT_INTERVAL).await;
            let (head, existing) = (self.read_head().await?, self.list_collectable_paths().await?);
            let files = head.get_visible_files(0..head.get_next_file_id(), usize::MAX).await?;
            let mut referenced: BTreeSet<&str> =
                files.iter().map(|(_, file)| &*file.path).collect();
            for generation in head.get_generation().into_iter() {
                referenced.insert(&generation.model.path);
                referenced.extend(generation.cell_map.iter().map(|it| &*it.path));
                referenced.extend(generation.calibration.list_objects().map(|it| &*it.path));
                referenced.extend(generation.bases.iter().map(|base| &*base.object.path));
                referenced.extend(generation.deltas.iter().map(|delta| &*delta.object.path));
            }
            referenced.extend(head.get_id_runs().iter().map(|run| &*run.object.path));
            let mut catalog_objects = head.list_object_paths();
            catalog_objects
                .retain(|path| LONG_LIVED_EXTENSIONS.iter().any(|it| path.ends_with(it)));
            catalog_objects.extend(head.list_recovery_objects());
            referenced
                .extend(catalog_objects.iter().filter(|it| !replaced.contains(it)).map(|it| &**it));
            suspects.retain(|path| existing.contains(path) && !referenced.contains(path.as_str()));
            Ok(suspects.is_empty().then_some(()))
        });
        deletion.await.with_context(|| {
            format!("{} objects remain, such as {:?}", suspects.len(), suspects.first())
        })
    }

    async fn list_collectable_paths(&self) -> Result<BTreeSet<String>> {
        let mut paths = BTreeSet::new();
        for directory in ["data", "objects", "markers"] {
            let objects = self.get_store().list_all(&format!("{TABLE}/{directory}")).await?;
            paths.extend(objects.into_iter().map(|object| object.path));
        }
        Ok(paths)
    }

    async fn check_registered_files(&self) -> Result<()> {
        let mut files = self.world.history.lock().data_files.clone();
        files.retain(|path, _| {
            !path.starts_with(TABLE) && !self.world.history.lock().vacuumed_paths.contains(path)
        });
        for (path, expected) in &files {
            ensure!(self.get_store().get(path).await? == expected, "{path} has changed");
        }
        Ok(())
    }
}
