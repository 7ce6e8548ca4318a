//! Creations and drops that first reserve their name in the log of aliases, which thereby orders them
//! against the changes of aliases.
//!
//! ```text
//! Reserve in _aliases --> entry in the table's log --> Release in _aliases
//! ```
//!
//! A node may die or pause after any step. So whoever finds a reservation settles it, and never waits for
//! it: a creation by writing its entry, and a drop by a fence in the table's log. See journal/table-names.md.

use futures::future::BoxFuture;
use futures::{FutureExt, future};
use tokio::sync::oneshot;
use tokio::time::timeout;
use vlake_core::{Deadline, Error, ErrorKind, Result, SnapshotId};

use super::aliases::NameSnapshot;
use crate::commit::lifecycle::LifecycleGuard;
use crate::log::head::Head;
use crate::state::aliases::{Creation, LifecycleIntent, NameAction};
use crate::state::keys::CommitKey;
use crate::state::paths::ALIAS_LOG_NAME;
use crate::{
    AttributeDefinition, Catalog, IdempotencyKey, NameChange, Operation, Snapshot, Table,
    TableSettings,
};

/// A call waits for the release of its reservation for at most this share of its remaining time.
const RELEASE_TIME_SHARE: f64 = 0.25;

/// The part of a table's head for which a reservation holds.
#[derive(Clone, Copy, PartialEq)]
struct LifecyclePosition {
    lifecycle_snapshot: SnapshotId,
    drop_fence: SnapshotId,
}

impl LifecyclePosition {
    fn from_head(head: &Head) -> Self {
        let drop_fence = head.snapshot.as_ref().map_or(0, |it| it.get_state().drop_fence);
        Self { lifecycle_snapshot: head.get_lifecycle_snapshot(), drop_fence }
    }
}

enum Request<'a> {
    Create(&'a Creation),
    /// An error names only an alias for which the function returns true.
    Drop(&'a (dyn Fn(&str) -> bool + Sync)),
}

struct ReservationGuard<'a> {
    catalog: &'a Catalog,
    table: &'a Table,
    request: Request<'a>,
    deadline: Deadline,
    /// Was read before the table's head, so that a reservation never replaces one for a later head.
    names: Option<NameSnapshot>,
    position: Option<LifecyclePosition>,
    /// The commit of the reservation for `position`.
    snapshot: Option<SnapshotId>,
    /// The record that stands for that reservation while the log of aliases is inactive.
    record_path: Option<String>,
}

impl LifecycleGuard for ReservationGuard<'_> {
    fn admits_entry(&self, head: &Head) -> bool {
        self.position == Some(LifecyclePosition::from_head(head))
    }

    fn request_admission<'a>(&'a mut self, head: &'a Head) -> BoxFuture<'a, Result<()>> {
        self.reserve_name(head).boxed()
    }
}

impl<'a> ReservationGuard<'a> {
    fn new(
        (catalog, table): (&'a Catalog, &'a Table),
        request: Request<'a>,
        names: NameSnapshot,
        deadline: Deadline,
    ) -> Self {
        Self {
            catalog,
            table,
            request,
            deadline,
            names: Some(names),
            position: None,
            snapshot: None,
            record_path: None,
        }
    }

    async fn reserve_name(&mut self, head: &Head) -> Result<()> {
        let Some(names) = self.names.take() else {
            self.names = Some(self.catalog.read_names().await?);
            return self.table.refresh_head().await;
        };
        let name = self.table.get_name();
        let intent = match self.request {
            Request::Create(creation) => {
                check_name_is_free(&names, name)?;
                LifecycleIntent::Create { previous_id: head.id, creation: creation.clone() }
            }
            Request::Drop(is_visible) => {
                check_table_has_no_alias(&names, name, is_visible)?;
                LifecycleIntent::Drop
            }
        };
        let action = NameAction::Reserve(intent.clone());
        let commit = self.catalog.commit_name_change(&names, name, action, None, self.deadline);
        self.snapshot = match commit.await {
            Ok(None) => return Ok(()),
            Err(error) if error.kind() == ErrorKind::TableInactive => {
                self.record_path = Some(self.catalog.record_intent(name, &intent).await?);
                if self.catalog.insert_table(ALIAS_LOG_NAME).is_active().await? {
                    return Ok(());
                }
                None
            }
            result => result?,
        };
        self.position = Some(LifecyclePosition::from_head(head));
        Ok(())
    }

    /// Releases the reservation if its entry can no longer be written. One that stays blocks nothing.
    async fn release_name(&self) {
        let lifecycle_snapshot = self.table.inner.head.get().get_lifecycle_snapshot();
        let is_settled = self.position.is_some_and(|it| it.lifecycle_snapshot < lifecycle_snapshot);
        if let Some(path) = self.record_path.clone().filter(|_| is_settled) {
            let store = self.table.get_store().clone();
            self.table.get_environment().spawn(async move { drop(store.delete(&path).await) });
        }
        let Some(checked_snapshot) = self.snapshot.filter(|_| is_settled) else { return };
        let (name, action) = (self.table.get_name().to_owned(), NameAction::Release);
        let operation = Operation::ChangeName(NameChange { name, checked_snapshot, action });
        let log = self.catalog.insert_table(ALIAS_LOG_NAME);
        let (sender, receiver) = oneshot::channel();
        let release = async move { log.commit(&log.get_cached_head()?, operation).await };
        self.table.get_environment().spawn(async move { drop(sender.send(release.await)) });
        timeout(self.deadline.get_remaining_time().mul_f64(RELEASE_TIME_SHARE), receiver)
            .await
            .ok();
    }
}

impl Catalog {
    /// As [`Self::commit_creation`], and also fails with `TableExists` if `name` is an alias.
    pub async fn commit_reserved_creation(
        &self,
        name: &str,
        settings: TableSettings,
        attributes: &[AttributeDefinition],
        key: Option<&IdempotencyKey>,
        deadline: Deadline,
    ) -> Result<Snapshot> {
        let check = self.check_creation(name, &settings, attributes);
        let ((), names) = future::try_join(check, self.read_names()).await?;
        // Only a name with a log can have the key of an earlier creation.
        if let Err(refusal) = check_name_is_free(&names, name) {
            self.open_log(name).await.map_err(|error| replace_absence(error, refusal))?;
        }
        let (table, creation) =
            (self.insert_table(name), self.describe_creation(settings, attributes, key));
        let request = Request::Create(&creation);
        let mut guard = ReservationGuard::new((self, &table), request, names, deadline);
        let result = table.commit_creation(&creation, Some(&mut guard)).await;
        result.iter().for_each(|created| table.record_name_owner(created));
        let record = future::OptionFuture::from(result.is_ok().then(|| self.record_name(name)));
        future::join(record, guard.release_name()).await;
        result
    }

    /// As [`Self::drop_table`], but fails with `InvalidArgument` if `name` is an alias, or has one. The error
    /// names only an alias for which `is_visible` returns true.
    pub async fn commit_reserved_drop(
        &self,
        name: &str,
        key: Option<&IdempotencyKey>,
        is_visible: &(dyn Fn(&str) -> bool + Sync),
        deadline: Deadline,
    ) -> Result<()> {
        let names = self.read_names().await?;
        let is_alias = names.get_aliases().contains_key(name);
        let drop_table = async {
            // A creation that has failed must not take effect after this call.
            self.complete_creation(&names, name).await?;
            if !self.is_table_name(name) {
                Box::pin(self.complete_recorded_creations(name)).await?;
            }
            let table = self.open_log(name).await?;
            let request = Request::Drop(is_visible);
            let mut guard = ReservationGuard::new((self, &table), request, names, deadline);
            let key = CommitKey::new(table.get_environment(), key);
            let result = table.commit_drop(key, Some(&mut guard)).await;
            guard.release_name().await;
            result
        };
        drop_table.await.map_err(|error| match is_alias {
            true => replace_absence(error, create_alias_drop_error(name)),
            false => error,
        })
    }

    /// Writes the entry of the creation that has reserved `name` in `names`, unless the log has one there.
    pub(super) async fn complete_creation(&self, names: &NameSnapshot, name: &str) -> Result<()> {
        self.complete_intent(name, names.find_intent(name)).await
    }

    /// Does nothing unless `intent` is a creation.
    pub(super) async fn complete_intent(
        &self,
        name: &str,
        intent: Option<&LifecycleIntent>,
    ) -> Result<()> {
        let Some(LifecycleIntent::Create { previous_id, creation }) = intent else {
            return Ok(());
        };
        let (table, mut guard) = (self.insert_table(name), PositionGuard(*previous_id));
        // A copy of another table may have begun since the reservation.
        if *previous_id == 0 && table.inner.head.get_id() == 0 {
            self.check_foreign_objects(name).await?;
        }
        match Box::pin(table.commit_creation(creation, Some(&mut guard))).await {
            Ok(_) => self.record_name(name).await,
            Err(error) if error.kind() == ErrorKind::TableExists => {}
            // Another request with the same key has taken the entry.
            Err(error) if error.kind() == ErrorKind::IdempotencyKeyReused => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

/// Admits only the entry after this one.
struct PositionGuard(SnapshotId);

impl LifecycleGuard for PositionGuard {
    fn admits_entry(&self, head: &Head) -> bool {
        head.id == self.0
    }

    fn request_admission<'a>(&'a mut self, _: &'a Head) -> BoxFuture<'a, Result<()>> {
        let message = format!("a table was created after snapshot {}", self.0);
        future::err(Error::new(ErrorKind::TableExists, message)).boxed()
    }
}

fn replace_absence(error: Error, replacement: Error) -> Error {
    if error.kind() == ErrorKind::TableNotFound { replacement } else { error }
}

fn check_name_is_free(names: &NameSnapshot, name: &str) -> Result<()> {
    if !names.get_aliases().contains_key(name) {
        return Ok(());
    }
    Err(Error::new(ErrorKind::TableExists, format!("name {name:?} is that of an alias")))
}

fn check_table_has_no_alias(
    names: &NameSnapshot,
    name: &str,
    is_visible: &dyn Fn(&str) -> bool,
) -> Result<()> {
    let aliases = names.get_aliases();
    let table_aliases = || aliases.iter().filter(|(_, table)| ***table == *name);
    let message = if let Some((alias, _)) = table_aliases().find(|(alias, _)| is_visible(alias)) {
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

fn create_alias_drop_error(name: &str) -> Error {
    Error::invalid_argument(format!(
        "{name:?} is an alias: delete it with `vlake delete-alias`, or drop its table by name"
    ))
}
