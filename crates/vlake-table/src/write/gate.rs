//! The hook by which the index limits what writes add to a table.

use async_trait::async_trait;
use vlake_catalog::{BacklogLimits, Snapshot, Table};
use vlake_core::{Reservation, Result};

#[async_trait]
pub trait WriteGate: Send + Sync {
    /// Admits a write of `row_count` rows before its staging, if it is to be visible with its commit.
    /// Query nodes get no other file in advance.
    fn try_admit(&self, head: &Snapshot, row_count: u64) -> Option<CommitPermit>;

    /// Precedes the admission of a write that replaces files. The index has most of its rows already, so
    /// searches would scan them for no gain.
    fn announce_replacement(&self, _head: &Snapshot) {}

    /// Waits until a staged write that is not yet admitted may be committed to the table of `seen`.
    async fn admit_commit(
        &self,
        table: &Table,
        seen: &Snapshot,
        row_count: u64,
    ) -> Result<CommitPermit>;
}

/// Held until the commit ends.
#[derive(Default)]
pub struct CommitPermit {
    /// Without them the rows are visible with the commit.
    pub limits: Option<BacklogLimits>,
    pub reservation: Option<Reservation>,
}

/// Admits every write as it is.
pub(super) struct OpenGate;

#[async_trait]
impl WriteGate for OpenGate {
    fn try_admit(&self, _: &Snapshot, _: u64) -> Option<CommitPermit> {
        Some(CommitPermit::default())
    }

    async fn admit_commit(&self, _: &Table, _: &Snapshot, _: u64) -> Result<CommitPermit> {
        Ok(CommitPermit::default())
    }
}
