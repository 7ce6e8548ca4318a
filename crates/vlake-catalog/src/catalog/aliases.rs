//! Other names of tables. A store has one map of them, in the state of a log of its own.
//!
//! That log is a table without rows, whose name no user's table can have. So a change of an alias is a commit,
//! and has the freshness, the idempotency keys and the checkpoints of one. See journal/aliases.md.

use std::sync::Arc;

use vlake_core::{Deadline, Error, ErrorKind, Result};

use crate::state::paths::{ALIAS_LOG_NAME, validate_table_name};
use crate::{Aliases, Catalog, IdempotencyKey, Operation, Table, TableSettings};

impl Catalog {
    /// Includes every change that returned before the call.
    pub async fn read_aliases(&self) -> Result<Aliases> {
        let read = async { self.open_log(ALIAS_LOG_NAME).await?.get_fresh_head().await };
        match read.await {
            Err(error) if error.kind() == ErrorKind::TableNotFound => Ok(Aliases::default()),
            head => Ok(head?.get_state().aliases.clone()),
        }
    }

    /// Sends no request, and may be outdated.
    pub fn find_cached_alias(&self, alias: &str) -> Option<Arc<str>> {
        let head = self.find_open_table(ALIAS_LOG_NAME)?.get_cached_head().ok()?;
        head.get_state().aliases.get(alias).cloned()
    }

    /// Creates or changes `alias`. It does not check the tables.
    pub async fn set_alias(
        &self,
        alias: &str,
        table: &str,
        key: Option<&IdempotencyKey>,
    ) -> Result<()> {
        validate_table_name(alias).map_err(|error| error.with_context("alias"))?;
        let log = match self.open_table(ALIAS_LOG_NAME).await {
            Err(error) if error.kind() == ErrorKind::TableNotFound => {
                self.create_alias_log().await?
            }
            log => log?,
        };
        let operation = Operation::SetAlias { alias: alias.to_owned(), table: Some(table.into()) };
        let head = log.get_fresh_head().await?;
        log.commit_with_deadline(&head, operation, key, Deadline::start_call()).await.map(drop)
    }

    /// Fails with `TableNotFound` if `alias` does not exist, unless the call repeats `key`.
    pub async fn delete_alias(&self, alias: &str, key: Option<&IdempotencyKey>) -> Result<()> {
        let is_present = self.read_aliases().await?.contains_key(alias);
        let create_error =
            || Error::new(ErrorKind::TableNotFound, format!("alias {alias:?} does not exist"));
        let log = self.find_open_table(ALIAS_LOG_NAME).ok_or_else(create_error)?;
        let head = log.get_cached_head().map_err(|_| create_error())?;
        if !is_present {
            let receipt = log.find_receipt(&head, key.ok_or_else(create_error)?).await?;
            return receipt.map(drop).ok_or_else(create_error);
        }
        let operation = Operation::SetAlias { alias: alias.to_owned(), table: None };
        log.commit_with_deadline(&head, operation, key, Deadline::start_call()).await.map(drop)
    }

    async fn create_alias_log(&self) -> Result<Table> {
        let log = self.insert_table(ALIAS_LOG_NAME);
        match log.commit_creation(TableSettings::new(1), &[], None).await {
            Err(error) if error.kind() != ErrorKind::TableExists => Err(error),
            _ => Ok(log),
        }
    }
}
