//! Other names of tables. A store has one map of them, in the state of a log of its own.
//!
//! That log is a table without rows, whose name no user's table can have. So a change of an alias is a commit,
//! and has the freshness, the idempotency keys and the checkpoints of one. See journal/aliases.md.

use std::sync::Arc;

use futures::future;
use vlake_core::{Deadline, Error, ErrorKind, Result, SnapshotId};

use crate::log::head::create_table_not_found_error;
use crate::state::aliases::{LifecycleIntent, NameAction};
use crate::state::paths::{ALIAS_LOG_NAME, validate_table_name};
use crate::{Aliases, Catalog, IdempotencyKey, NameChange, Operation, Snapshot, TableSettings};

/// A snapshot of the log of aliases, or `None` if the store had no such log.
#[derive(Clone)]
pub(super) struct NameSnapshot(Option<Snapshot>);

impl NameSnapshot {
    pub fn get_aliases(&self) -> Aliases {
        self.0.as_ref().map(|head| head.get_state().aliases.clone()).unwrap_or_default()
    }

    pub fn find_intent(&self, name: &str) -> Option<&LifecycleIntent> {
        Some(&self.0.as_ref()?.get_state().reserved_names.get(name)?.intent)
    }
}

impl Catalog {
    /// Includes every change that returned before the call.
    pub async fn read_aliases(&self) -> Result<Aliases> {
        Ok(self.read_names().await?.get_aliases())
    }

    pub(super) async fn read_names(&self) -> Result<NameSnapshot> {
        let read = async { self.open_log(ALIAS_LOG_NAME).await?.get_fresh_head().await };
        Ok(NameSnapshot(ignore_absence(read.await)?))
    }

    /// Whether this node knows a table that owns `name`. Sends no request, and may miss the table's drop.
    pub fn is_table_name(&self, name: &str) -> bool {
        self.find_open_table(name).is_some_and(|table| table.owns_name())
    }

    /// Returns the table of the alias `name` after every change that returned before the call, or `None` if
    /// `name` is no alias. An alias hides a table that was copied into the store under its name.
    pub async fn resolve_alias(&self, name: &str) -> Result<Option<Arc<str>>> {
        let table = self.find_open_table(name);
        let open_table = table.and_then(|table| Some((table.get_cached_head().ok()?, table)));
        let target = self.read_aliases().await?.get(name).cloned();
        let Some((head, table)) = open_table else { return Ok(target) };
        // Concurrent calls of format version 4 could give an active table the name of an alias.
        if target.is_some() && !(table.is_active().await? && table.get_fresh_head().await.is_ok()) {
            return Ok(target);
        }
        table.record_name_owner(&head);
        Ok(None)
    }

    /// For a write through `alias`, which this node has resolved. Fails with `IdempotencyKeyReused` if a
    /// dropped table of that name has committed `key`.
    pub async fn check_alias_key(&self, alias: &str, key: &str) -> Result<()> {
        let head = self.find_open_table(ALIAS_LOG_NAME).and_then(|log| log.get_cached_head().ok());
        let Some(drop_id) = head.and_then(|it| it.get_state().alias_drop_ids.get(alias).copied())
        else {
            return Ok(());
        };
        let key = IdempotencyKey { key: key.to_owned(), content_hash: 0 };
        let check = async {
            self.open_log(alias).await?.check_keys_up_to(drop_id, drop_id, &(&key).into()).await
        };
        match check.await {
            // A copy of the store may lack the dropped table, or be unable to read the ages of its keys.
            Err(error)
                if matches!(error.kind(), ErrorKind::TableNotFound | ErrorKind::TableInactive) =>
            {
                Ok(())
            }
            result => result,
        }
    }

    /// Sends no request, and may be outdated.
    pub fn find_cached_alias(&self, alias: &str) -> Option<Arc<str>> {
        let head = self.find_open_table(ALIAS_LOG_NAME)?.get_cached_head().ok()?;
        head.get_state().aliases.get(alias).cloned()
    }

    /// Points `alias` to `table`, or deletes it. `authorize` must accept the table that the alias has at the
    /// commit. Its error precedes the answer to a repeat of `key`, and all other errors follow that.
    pub async fn change_alias(
        &self,
        alias: &str,
        table: Option<&str>,
        key: Option<&IdempotencyKey>,
        authorize: &(dyn Fn(&str) -> Result<()> + Sync),
    ) -> Result<()> {
        let deadline = Deadline::start_call();
        loop {
            let names = self.read_names().await?;
            let previous_table = names.get_aliases().get(alias).cloned();
            previous_table.as_deref().map_or(Ok(()), authorize)?;
            if let (Some(head), Some(key)) = (&names.0, key)
                && self.insert_table(ALIAS_LOG_NAME).find_receipt(head, key).await?.is_some()
            {
                return Ok(());
            }
            if let Some(table) = table {
                if names.0.is_some() {
                    self.insert_table(ALIAS_LOG_NAME).ensure_writable().await?;
                    let settle_intents =
                        |name| Box::pin(self.settle_recorded_intents(name, deadline));
                    future::try_join(settle_intents(alias), settle_intents(table)).await?;
                }
                let (table_check, name_check) = future::join(
                    self.check_alias_table(&names, table, deadline),
                    self.check_alias_name(&names, alias),
                )
                .await;
                table_check.and(name_check)?;
            } else if previous_table.is_none() {
                let message = format!("alias {alias:?} does not exist");
                return Err(Error::new(ErrorKind::TableNotFound, message));
            }
            let log = self.find_open_table(alias).filter(|_| table.is_some());
            let drop_id = log.map(|log| log.inner.head.get_id()).filter(|id| *id > 0);
            let table = table.map(Arc::from);
            let action = NameAction::SetAlias { previous_table, table, drop_id };
            if self.commit_name_change(&names, alias, action, key, deadline).await?.is_some() {
                return Ok(());
            }
        }
    }

    /// Fails unless the table `name` exists, and no drop that has reserved it in `names` can commit.
    async fn check_alias_table(
        &self,
        names: &NameSnapshot,
        name: &str,
        deadline: Deadline,
    ) -> Result<()> {
        let Some(head) = self.read_settled_head(names, name).await? else {
            if !names.get_aliases().contains_key(name) {
                return Err(create_table_not_found_error(name));
            }
            let message = format!("table {name:?} is an alias, and an alias cannot name another");
            return Err(Error::invalid_argument(message));
        };
        if names.find_intent(name) == Some(&LifecycleIntent::Drop) {
            let table = self.insert_table(name);
            table.commit_with_deadline(&head, Operation::FenceDrops, None, deadline).await?;
        }
        Ok(())
    }

    /// Fails if a table has the name `alias`, or can get it by a reservation in `names`.
    async fn check_alias_name(&self, names: &NameSnapshot, alias: &str) -> Result<()> {
        validate_table_name(alias).map_err(|error| error.with_context("alias"))?;
        if self.read_settled_head(names, alias).await?.is_none() {
            return Ok(());
        }
        Err(Error::new(ErrorKind::TableExists, format!("alias {alias:?} is the name of a table")))
    }

    /// The head of the table `name`, once the creation that has reserved it in `names` has ended.
    async fn read_settled_head(
        &self,
        names: &NameSnapshot,
        name: &str,
    ) -> Result<Option<Snapshot>> {
        if name == ALIAS_LOG_NAME {
            return Ok(None);
        }
        self.complete_creation(names, name).await?;
        ignore_absence(async { self.open_log(name).await?.get_fresh_head().await }.await)
    }

    /// Returns the snapshot of the commit, or `None` if it conflicts with a change after `names`.
    pub(super) async fn commit_name_change(
        &self,
        names: &NameSnapshot,
        name: &str,
        action: NameAction,
        key: Option<&IdempotencyKey>,
        deadline: Deadline,
    ) -> Result<Option<SnapshotId>> {
        let (head, checked_snapshot) = match &names.0 {
            Some(head) => (head.clone(), head.get_id()),
            None => {
                let head = Box::pin(self.create_alias_log()).await?;
                (head.clone(), head.get_created_snapshot())
            }
        };
        let change = NameChange { name: name.to_owned(), checked_snapshot, action };
        let (log, operation) = (self.insert_table(ALIAS_LOG_NAME), Operation::ChangeName(change));
        match log.commit_with_deadline(&head, operation, key, deadline).await {
            Err(error) if error.kind() == ErrorKind::Conflict => Ok(None),
            result => Ok(Some(result?.snapshot)),
        }
    }

    async fn create_alias_log(&self) -> Result<Snapshot> {
        let log = self.insert_table(ALIAS_LOG_NAME);
        let creation = self.describe_creation(TableSettings::new(1), &[], None);
        match log.commit_creation(&creation, None).await {
            Err(error) if error.kind() == ErrorKind::TableExists => log.get_cached_head(),
            result => result,
        }
    }
}

fn ignore_absence(result: Result<Snapshot>) -> Result<Option<Snapshot>> {
    match result {
        Err(error) if error.kind() == ErrorKind::TableNotFound => Ok(None),
        result => result.map(Some),
    }
}
