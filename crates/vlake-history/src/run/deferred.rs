//! Deferred writes, deletes of their rows while they are pending, and flushes.

use anyhow::Result;
use rand::RngExt;

use super::PERMANENT_TABLES;
use super::session::Session;
use super::workload::Workload;
use crate::history::{Request, Search, Write, WriteKind};
use crate::vectors::Query;

impl Workload {
    pub async fn run_deferred_writer(&self, mut session: Session) -> Result<()> {
        while self.wait_for_turn(&mut session.rng, 1500).await {
            let rng = &mut session.rng;
            let table = PERMANENT_TABLES[rng.random_range(0..PERMANENT_TABLES.len())];
            let is_registration = self.store.is_some() && rng.random();
            let kind = if is_registration { WriteKind::Register } else { WriteKind::Append };
            let write =
                Write { has_idempotency_key: true, is_deferred: true, ..Write::new(table, kind) };
            let write = self.fill_write(write, rng.random_range(2..40), rng).await?;
            session.send_with_failover(&write.message).await;
            let delete = self.prepare_delete(table, vec![write.affected_rows[0].id]);
            session.send_with_failover(&delete).await;
            if session.rng.random() {
                session.request_and_wait(table, Request::Flush).await;
            }
            for row in write.affected_rows {
                let search = Search { exact: true, ..Search::new(Query::Row(row.serial)) };
                session.request_once(table, Request::Search(search)).await;
            }
        }
        Ok(())
    }
}
