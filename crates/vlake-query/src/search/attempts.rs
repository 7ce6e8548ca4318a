//! Gives a request one snapshot, and another if the newest one expires under it.

use std::sync::Arc;

use vlake_core::{Deadline, Error, ErrorKind, Result, SnapshotId};

use super::Searcher;
use crate::admission::Context;
use crate::cache::{TableState, View};

const MAX_ATTEMPT_COUNT: usize = 3;

pub(super) struct Attempts<'a> {
    searcher: &'a Searcher,
    table_name: &'a str,
    pinned_snapshot: Option<SnapshotId>,
    deadline: Deadline,
    failed_count: usize,
}

impl<'a> Attempts<'a> {
    pub fn new(
        searcher: &'a Searcher,
        table_name: &'a str,
        pinned_snapshot: Option<SnapshotId>,
        deadline: Deadline,
    ) -> Self {
        Self { searcher, table_name, pinned_snapshot, deadline, failed_count: 0 }
    }

    /// Waits for the probe, and for the request's turn.
    pub async fn open_view(&self) -> Result<(Context<'a>, Arc<TableState>, Arc<View>)> {
        let Self { searcher, table_name, pinned_snapshot, deadline, .. } = *self;
        let context = Context::for_search(&searcher.resources, deadline, true);
        let open_snapshot = async {
            let table = searcher.cache.open_table(table_name).await?;
            let mut snapshot = table.handle.get_fresh_head().await?;
            if let Some(id) = pinned_snapshot {
                table.handle.check_snapshot_age(id).await?;
                snapshot = table.handle.get_snapshot(id).await?;
            }
            context.wait_for_admission().await?;
            Ok((table, snapshot))
        };
        let (table, snapshot) = context.run_until_deadline(open_snapshot).await?;
        let view = table.get_view(&searcher.cache, &snapshot);
        Ok((context, table, view))
    }

    /// Returns the request's error, unless it should start again with `deadline`.
    pub async fn prepare_retry(
        &mut self,
        table: &TableState,
        view: &View,
        error: Error,
        deadline: Deadline,
    ) -> Result<()> {
        let error = table.handle.explain_read_error(&view.snapshot, error).await;
        if error.kind() != ErrorKind::SnapshotExpired || self.pinned_snapshot.is_some() {
            return Err(error);
        }
        (self.deadline, self.failed_count) = (deadline, self.failed_count + 1);
        if self.failed_count == MAX_ATTEMPT_COUNT {
            return Err(Error::unavailable(
                "the newest snapshot expired during each attempt; \
                 retention_seconds is shorter than this search",
            ));
        }
        Ok(())
    }
}
