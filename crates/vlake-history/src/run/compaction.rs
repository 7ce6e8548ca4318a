//! A program that compacts the registered files, and knows nothing of the deletes.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};
use serde_json::json;

use super::encoding::{RowFormat, encode_json, encode_rows};
use super::session::Session;
use super::workload::Workload;
use crate::history::{Compaction, Request, Row, Write, WriteKind};

/// A larger file is not compacted again, so that each commit stays a small call.
const MAX_ROW_COUNT: usize = 500;

impl Workload {
    pub async fn run_compactor(&self, mut session: Session, table_index: usize) -> Result<()> {
        let (Some(store), table) = (&self.store, &self.recorder.tables[table_index]) else {
            return Ok(());
        };
        let mut paths =
            (0..).map(|number| format!("{}-input/compacted-{number}.parquet", table.name));
        while self.wait_for_turn(&mut session.rng, 400).await {
            let (rng, mut files) = (&mut session.rng, self.list_registered_files(table_index));
            files.retain(|_, rows| rows.len() <= MAX_ROW_COUNT);
            let file_count = rng.random_range(1..=4);
            let (removed_paths, rows): (Vec<_>, Vec<_>) =
                files.into_iter().sample(rng, file_count).into_iter().unzip();
            let (mut rows, path) = (rows.concat(), paths.next().expect("the range has no end"));
            if rows.is_empty() {
                continue;
            }
            rows.shuffle(rng);
            let file_read =
                store.put_file(&path, encode_rows(table, &rows, RowFormat::Parquet)?.bytes).await?;
            self.recorder.lock_history().file_reads.push(file_read);
            let body = encode_json(&json!({"paths": [path], "remove": removed_paths}));
            let write = Write {
                has_idempotency_key: true,
                compaction: Some(Compaction { path, rows, removed_paths }),
                ..Write::new(table_index, WriteKind::Compact)
            };
            session.send_with_failover(&self.recorder.prepare_write(write, Some(body))).await;
        }
        Ok(())
    }

    /// The registered files that are known to be visible, and that no compaction has named.
    fn list_registered_files(&self, table: usize) -> BTreeMap<String, Vec<Row>> {
        let history = self.recorder.lock_history();
        let mut files = BTreeMap::new();
        for call in
            history.calls.iter().filter(|call| call.table == table && call.response.is_success())
        {
            let Request::Write(index) = call.request else { continue };
            let write = &history.writes[index];
            for file in write.files.iter().filter(|_| !write.is_deferred) {
                files.extend(file.registered_path.clone().map(|path| (path, file.rows.clone())));
            }
            files.extend(write.compaction.iter().map(|it| (it.path.clone(), it.rows.clone())));
        }
        for path in history
            .writes
            .iter()
            .flat_map(|write| &write.compaction)
            .flat_map(|it| &it.removed_paths)
        {
            files.remove(path);
        }
        files
    }
}
