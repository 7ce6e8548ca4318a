//! Aliases, and the rules that keep their names apart from those of tables.
//!
//! The other methods of [`Node`] take the name of a table, so the server resolves an alias first.

use std::sync::Arc;

use vlake_api::Alias;
use vlake_catalog::{ALIAS_LOG_NAME, Aliases, IdempotencyKey};
use vlake_core::{Error, ErrorKind, Result};

use crate::tables::create_key;
use crate::{Node, run_call};

impl Node {
    /// Sorted by name.
    pub async fn list_aliases(&self) -> Result<Vec<Alias>> {
        let describe = |(alias, table): (&String, &Arc<str>)| Alias {
            alias: alias.clone(),
            table: table.to_string(),
        };
        Ok(self.read_aliases().await?.iter().map(describe).collect())
    }

    pub async fn set_alias(
        &self,
        alias: &str,
        table: &str,
        idempotency_key: Option<String>,
    ) -> Result<()> {
        if self.resolve_alias(table).await?.is_some() {
            let message = format!("table {table:?} is an alias, and an alias cannot name another");
            return Err(Error::invalid_argument(message));
        }
        self.open_snapshot(table, None).await?;
        match self.open_snapshot(alias, None).await {
            Err(error) if error.kind() == ErrorKind::TableNotFound => {}
            Err(error) => return Err(error),
            Ok(_) => {
                let message = format!("alias {alias:?} is the name of a table");
                return Err(Error::new(ErrorKind::TableExists, message));
            }
        }
        let key = create_alias_key(idempotency_key, alias, table);
        run_call("the commit", self.shared.catalog.set_alias(alias, table, key.as_ref())).await
    }

    pub async fn delete_alias(&self, alias: &str, idempotency_key: Option<String>) -> Result<()> {
        let key = create_alias_key(idempotency_key, alias, "");
        run_call("the commit", self.shared.catalog.delete_alias(alias, key.as_ref())).await
    }

    /// Whether this node knows a table `name`, which then hides an alias of that name. Sends no request.
    pub fn has_open_table(&self, name: &str) -> bool {
        let table = self.shared.catalog.find_open_table(name);
        name != ALIAS_LOG_NAME && table.is_some_and(|table| table.get_cached_head().is_ok())
    }

    /// Returns the table of the alias `name` after every change that returned before the call, or `None` if
    /// `name` is no alias.
    pub async fn resolve_alias(&self, name: &str) -> Result<Option<Arc<str>>> {
        if name == ALIAS_LOG_NAME {
            return Err(Error::new(
                ErrorKind::TableNotFound,
                format!("table {name:?} does not exist"),
            ));
        }
        if self.has_open_table(name) {
            return Ok(None);
        }
        match self.read_aliases().await {
            // A damaged log of aliases must not make the tables unusable.
            Err(error) if error.is_damage() && self.open_snapshot(name, None).await.is_ok() => {
                Ok(None)
            }
            aliases => Ok(aliases?.get(name).cloned()),
        }
    }

    /// Fails with `TableExists` if a new table would hide an alias.
    pub async fn check_table_creation(&self, name: &str) -> Result<()> {
        if self.read_aliases().await?.contains_key(name) {
            return Err(Error::new(
                ErrorKind::TableExists,
                format!("name {name:?} is that of an alias"),
            ));
        }
        Ok(())
    }

    /// Fails if `name` is an alias, or if the drop of that table would break the clients of one. The error
    /// names only an alias for which `is_visible` is true.
    pub async fn check_table_drop(
        &self,
        name: &str,
        is_visible: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let aliases = self.read_aliases().await?;
        let table_aliases = || aliases.iter().filter(|(_, table)| ***table == *name);
        let message = if aliases.contains_key(name) && !self.has_open_table(name) {
            format!(
                "{name:?} is an alias: delete it with `vlake delete-alias`, or drop its table by name"
            )
        } else if let Some((alias, _)) = table_aliases().find(|(alias, _)| is_visible(alias)) {
            format!(
                "table {name:?} has the alias {alias:?}: first change that with `vlake set-alias`, or \
                 delete it with `vlake delete-alias`"
            )
        } else if table_aliases().next().is_some() {
            format!(
                "table {name:?} has an alias to which this token has no access: first change or delete \
                 that with a token for all tables"
            )
        } else {
            return Ok(());
        };
        Err(Error::invalid_argument(message))
    }

    async fn read_aliases(&self) -> Result<Aliases> {
        run_call("reading the aliases", self.shared.catalog.read_aliases()).await
    }
}

/// All aliases share one log, but a key is scoped to its alias. `table` is empty for a deletion.
fn create_alias_key(key: Option<String>, alias: &str, table: &str) -> Option<IdempotencyKey> {
    create_key(key.map(|key| format!("{alias}/{key}")), table)
}
