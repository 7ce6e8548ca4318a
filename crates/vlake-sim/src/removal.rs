//! The clients that replace files: a compaction of the registered ones, and purges.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use rustc_hash::FxHashMap;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use vlake_api::{PurgePhase, PurgeRequest, PurgeResponse, SearchResult};
use vlake_core::SnapshotId;
use vlake_node::Node;
use vlake_storage::Store;
use vlake_table::FileChange;

use crate::client::get_registered_path;
use crate::model::DataFiles;
use crate::{Machine, Query, Replacement, Row, Simulation, TABLE, Write};

/// The compactor's own rows have the ids below this, which no writer uses.
const FIRST_NEW_ID: i64 = -1000;

impl Replacement {
    pub(crate) fn create_change(&self, path: String) -> FileChange {
        let mut change = FileChange::from_paths(vec![path], self.removed_paths.clone());
        change.add[0].deleted_positions.extend(&self.deleted_positions);
        let other_position = self.other_position.clone();
        change.delete_positions.extend(other_position.map(|(path, row)| (path, [row].into())));
        change
    }
}

impl Machine {
    /// Rewrites the data files, and does not wait for the later steps.
    pub async fn purge_table(&self) -> vlake_core::Result<PurgeResponse> {
        let purge = async |node: Node| node.purge_table(TABLE, PurgeRequest::default()).await;
        self.call("purge", None, None, purge).await
    }
}

impl Simulation {
    pub(crate) async fn run_purger(&self, stop: &CancellationToken) {
        while self.world.history.lock().may_replace_files {
            let delay = Duration::from_millis(self.create_rng().random_range(0..12_000));
            let Some(()) = stop.run_until_cancelled(sleep(delay)).await else { return };
            self.choose_machine().purge_table().await.ok();
        }
    }

    /// Like another program, it knows nothing of the deletes, so it copies deleted rows too. It deletes
    /// its old files once no retained snapshot has them.
    pub(crate) async fn run_compactor(&self, stop: &CancellationToken) {
        let (mut new_ids, mut removed_files) = ((i64::MIN..FIRST_NEW_ID).rev(), Vec::new());
        while !stop.is_cancelled() && self.may_compact() {
            sleep(Duration::from_millis(self.create_rng().random_range(0..1500))).await;
            let Some(replacement) = self.plan_compaction(&mut new_ids) else { continue };
            let paths = replacement.removed_paths.clone();
            let (snapshot, _) = self.write(Write::Replace(replacement)).await;
            metrics::counter!("compactions").increment(1);
            removed_files.extend(paths.into_iter().map(|path| (snapshot, path)));
            self.vacuum_files(&mut removed_files).await;
        }
    }

    /// A replacement on a table that was created again would be refused forever.
    fn may_compact(&self) -> bool {
        let history = self.world.history.lock();
        history.may_replace_files && !history.may_drop_table
    }

    /// The registered files that are known to be visible, and that no replacement has named.
    pub fn list_registered_files(&self) -> BTreeMap<String, Vec<Row>> {
        let mut files = BTreeMap::new();
        for (index, record) in self.world.history.lock().writes.iter().enumerate() {
            if let Write::Replace(replacement) = &*record.write {
                replacement.removed_paths.iter().for_each(|path| drop(files.remove(path)));
            }
            let rows =
                record.write.get_registered_rows().filter(|_| record.visible_snapshot.is_some());
            files.extend(rows.map(|rows| (get_registered_path(index), rows.to_vec())));
        }
        files
    }

    fn plan_compaction(&self, new_ids: &mut impl Iterator<Item = i64>) -> Option<Replacement> {
        let (mut files, rng) = (self.list_registered_files(), &mut self.create_rng());
        let file_count = rng.random_range(1..=3);
        let removed_paths = files.keys().cloned().sample(rng, file_count);
        let mut rows: Vec<Row> =
            removed_paths.iter().flat_map(|path| files.remove(path)).flatten().collect();
        rows.shuffle(rng);
        let mut dropped_rows = Vec::from_iter(rows.pop_if(|_| rng.random_bool(0.3)));
        let deleted_positions =
            Vec::from_iter((0..rows.len() as u32).choose(rng).filter(|_| rng.random_bool(0.3)));
        dropped_rows
            .extend(deleted_positions.iter().map(|position| rows[*position as usize].clone()));
        let other_rows =
            files.iter().flat_map(|(path, rows)| (0..).zip(rows).map(move |it| (path, it)));
        let other_row = other_rows.choose(rng).filter(|_| rng.random_bool(0.3));
        dropped_rows.extend(other_row.map(|(_, (_, row))| row.clone()));
        let other_position = other_row.map(|(path, (position, _))| (path.clone(), position));
        let new_rows = self.generate_rows(new_ids.take(rng.random_range(1..=2)));
        rows.extend(new_rows.clone());
        (!removed_paths.is_empty()).then_some(Replacement {
            removed_paths,
            rows,
            new_rows,
            deleted_positions,
            other_position,
            dropped_rows,
        })
    }

    /// A deferred replacement is acknowledged before it removes its files, so this asks the oldest snapshot.
    async fn vacuum_files(&self, files: &mut Vec<(SnapshotId, String)>) {
        let Ok(oldest) = self.read_oldest_snapshot().await else { return };
        for (snapshot, path) in std::mem::take(files) {
            let file_ids = oldest.find_file_ids(std::slice::from_ref(&path)).await;
            if snapshot <= oldest.get_id() && file_ids.is_ok_and(|ids| ids == [None]) {
                self.vacuum_file(&path).await;
            } else {
                files.push((snapshot, path));
            }
        }
    }

    /// Deletes a registered file from the store.
    pub async fn vacuum_file(&self, path: &str) {
        self.get_store().delete(path).await.expect("the path is valid");
        self.world.history.lock().vacuumed_paths.insert(path.to_owned());
        metrics::counter!("vacuumed_files").increment(1);
    }

    /// Purges the table, and requires that none of its objects then holds a row that searches do not
    /// find. No write may be in flight.
    pub async fn require_erasure(&self) -> Result<()> {
        self.retry(|| self.choose_machine(), async |machine, _| machine.purge_table().await).await;
        let get_status = async |node: Node| node.get_purge_status(TABLE).await;
        self.wait_until("the purge is done", async || {
            let status = self.choose_machine().call("purge status", None, None, get_status).await;
            Ok(status.ok().filter(|status| status.phase == PurgePhase::Done))
        })
        .await?;
        let live_rows =
            self.choose_machine().search(Query { exact: true, ..Query::default() }).await?;
        ensure!(
            live_rows.results.len() < Query::default().k,
            "the table is too large for this check"
        );
        let (head, erased_rows) =
            (self.read_head().await?, self.list_absent_rows(&live_rows.results));
        metrics::counter!("erased_rows").increment(erased_rows.len() as u64);
        let created_snapshot = head.get_created_snapshot();
        for directory in [
            format!("data/{created_snapshot}"),
            format!("objects/{created_snapshot}"),
            "log".into(),
        ] {
            for object in self.get_store().list_all(&format!("{TABLE}/{directory}")).await? {
                let content =
                    self.get_store().get_if_present(&object.path).await?.unwrap_or_default();
                let windows = content.windows(size_of::<f32>() * self.get_config().table.dimension);
                let id = windows.filter_map(|bytes| erased_rows.get(bytes)).next();
                ensure!(id.is_none(), "{} holds a purged row with the id {id:?}", object.path);
            }
        }
        Ok(())
    }

    /// The ids of the written rows that `results` lacks, by the bytes of their vectors.
    fn list_absent_rows(&self, results: &[SearchResult]) -> FxHashMap<Vec<u8>, i64> {
        let encode =
            |vector: &[f32]| Vec::from_iter(vector.iter().flat_map(|value| value.to_le_bytes()));
        let history = self.world.history.lock();
        let rows = history.writes.iter().flat_map(|record| record.write.get_added_rows());
        let mut rows: FxHashMap<_, _> = rows.map(|row| (encode(&row.vector), row.id)).collect();
        let mut files = DataFiles::new(&history);
        for result in results {
            rows.remove(&encode(files.find_vector(result).unwrap_or_default()));
        }
        rows
    }
}
