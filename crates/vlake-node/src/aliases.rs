//! Aliases, and the creations and drops that keep the names of tables apart from them.
//!
//! The other methods of [`Node`] take the name of a table, so the server resolves an alias first.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, future};
use tokio::time::Instant;
use vlake_api::{Alias, CreateTableRequest, TableStatus};
use vlake_catalog::{ALIAS_LOG_NAME, IdempotencyKey};
use vlake_core::{CallTimer, Deadline, Error, ErrorKind, Result};
use vlake_storage::is_damaged_or_unreadable;

use crate::tables::{create_drop_key, create_key, parse_creation};
use crate::{Node, run_call};

/// No object has this path.
const ROUND_TRIP_PATH: &str = "_checks/round-trip";
/// On MinIO, a creation takes about 50 round trips in sequence, and the first of a store over 80.
const LIFECYCLE_ROUND_TRIP_COUNT: u32 = 120;
/// Of those round trips, 16 are writes, and about 30 for the first creation of a store.
const LIFECYCLE_WRITE_COUNT: u32 = 40;
const MAX_LIFECYCLE_DURATION: Duration = Duration::from_secs(30);

impl Node {
    /// Sorted by name.
    pub async fn list_aliases(&self) -> Result<Vec<Alias>> {
        let describe = |(alias, table): (&String, &Arc<str>)| Alias {
            alias: alias.clone(),
            table: table.to_string(),
        };
        let aliases = run_call("reading the aliases", self.shared.catalog.read_aliases()).await?;
        Ok(aliases.iter().map(describe).collect())
    }

    /// Points `alias` to `table`, or deletes it. `authorize` must accept the table that it has until then.
    pub async fn change_alias(
        &self,
        alias: &str,
        table: Option<&str>,
        idempotency_key: Option<String>,
        authorize: impl Fn(&str) -> Result<()> + Sync,
    ) -> Result<()> {
        let key = create_alias_key(idempotency_key, alias, table.unwrap_or_default());
        let change = self.shared.catalog.change_alias(alias, table, key.as_ref(), &authorize);
        run_call("the change of the alias", Box::pin(change)).await
    }

    /// As [`Self::create_table`], and also fails with `TableExists` if an alias has the name.
    pub async fn create_table_with_reservation(
        &self,
        request: CreateTableRequest,
        idempotency_key: Option<String>,
    ) -> Result<TableStatus> {
        let name = request.name.clone();
        let (settings, attributes, key) = parse_creation(request, idempotency_key)?;
        let (catalog, deadline) = (&self.shared.catalog, self.start_lifecycle_call().await?);
        let commit =
            catalog.commit_reserved_creation(&name, settings, &attributes, key.as_ref(), deadline);
        self.run_creation(Box::pin(commit), deadline).await
    }

    /// As [`Self::drop_table`], but fails if `name` is an alias, or has one. The error names only an alias for
    /// which `is_visible` is true.
    pub async fn drop_table_with_reservation(
        &self,
        name: &str,
        idempotency_key: Option<String>,
        is_visible: impl Fn(&str) -> bool + Sync,
    ) -> Result<()> {
        let (key, deadline) =
            (create_drop_key(idempotency_key), self.start_lifecycle_call().await?);
        let commit =
            self.shared.catalog.commit_reserved_drop(name, key.as_ref(), &is_visible, deadline);
        CallTimer::new(deadline).run_operation("the drop", Box::pin(commit)).await
    }

    /// Returns the deadline of a creation or a drop. On a distant or slow MinIO, its commits take longer than a call
    /// may, and each repeat would fail too.
    async fn start_lifecycle_call(&self) -> Result<Deadline> {
        let (store, deadline, started_at) =
            (&self.shared.store, Deadline::start_call(), Instant::now());
        if !store.has_blocking_reads() {
            return Ok(deadline);
        }
        let measure_read =
            async { store.head(ROUND_TRIP_PATH).await.map(|_| started_at.elapsed()) };
        // On MinIO, a sync is a write. The commits report a failure of writes themselves.
        let measure_write = store.sync(ROUND_TRIP_PATH).map(|_| Ok(started_at.elapsed()));
        let measure = future::try_join(measure_read, measure_write);
        let (read_time, write_time) =
            run_call("measuring the round trip to the store", measure).await?;
        let duration = (read_time * LIFECYCLE_ROUND_TRIP_COUNT)
            .max(write_time * LIFECYCLE_WRITE_COUNT)
            .min(MAX_LIFECYCLE_DURATION);
        Ok(deadline.extend_by(duration.saturating_sub(Deadline::CALL_TIMEOUT)))
    }

    /// Fails if a dropped table with the name of `alias` has committed `idempotency_key`. It reads the aliases
    /// only if this node does not know that `alias` points to `table`.
    pub async fn check_alias_key(
        &self,
        alias: &str,
        table: &str,
        idempotency_key: &str,
    ) -> Result<()> {
        if self.shared.catalog.find_cached_alias(alias).as_deref() != Some(table) {
            run_call("reading the aliases", self.shared.catalog.read_aliases()).await?;
        }
        let check = self.shared.catalog.check_alias_key(alias, idempotency_key);
        run_call("finding the key", Box::pin(check)).await
    }

    /// Fails if the store has a table that the alias `name` hides.
    pub async fn check_alias_hides_no_table(&self, name: &str) -> Result<()> {
        match self.open_snapshot(name, None).await {
            Err(error) if error.kind() == ErrorKind::TableNotFound => Ok(()),
            Err(error) => Err(error),
            Ok(_) => {
                let message = format!(
                    "{name:?} is an alias, which hides the table of that name: first delete it with \
                     `vlake delete-alias`"
                );
                Err(Error::new(ErrorKind::TableExists, message))
            }
        }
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
        match run_call("reading the aliases", self.shared.catalog.resolve_alias(name)).await {
            // A damaged log of aliases must not make the tables unusable.
            Err(error)
                if is_damaged_or_unreadable(&error)
                    && self.open_snapshot(name, None).await.is_ok() =>
            {
                Ok(None)
            }
            target => target,
        }
    }
}

/// All aliases share one log, but a key is scoped to its alias. `table` is empty for a deletion.
fn create_alias_key(key: Option<String>, alias: &str, table: &str) -> Option<IdempotencyKey> {
    create_key(key.map(|key| format!("{alias}/{key}")), table)
}
