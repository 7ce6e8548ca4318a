//! The tables of one store.

mod aliases;
mod dropped_names;
mod intent_records;
mod memory;
mod reservations;
mod services;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::RemoteHandle;
use futures::{StreamExt, TryStreamExt, future, stream};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::time::{sleep, timeout};
use vlake_cluster::Cluster;
use vlake_core::{Environment, Error, ErrorKind, InactivityTimer, Result};
use vlake_storage::{Store, StoreClass};

pub use self::memory::TombstoneUsage;
use crate::log::decode_entry;
use crate::log::head::create_table_not_found_error;
use crate::log::names::{NAME_DIRECTORY, has_log, list_root_names};
use crate::log::objects::{Objects, REQUEST_CONCURRENCY};
use crate::reader::polling::PollSchedule;
use crate::state::aliases::Creation;
use crate::state::attributes::validate_definitions;
use crate::state::keys::CommitKey;
use crate::state::paths;
use crate::{AttributeDefinition, CatalogOptions, IdempotencyKey, Snapshot, Table, TableSettings};

/// No object has this path.
const READ_CHECK_PATH: &str = "_checks/read";

/// The tables of one store. Cheap to clone.
#[derive(Clone)]
pub struct Catalog {
    inner: Arc<CatalogInner>,
}

struct CatalogInner {
    objects: Arc<Objects>,
    cluster: Option<Cluster>,
    /// Only names that have a log, so requests for other names take no memory.
    tables: RwLock<FxHashMap<String, Table>>,
    /// For the listing of the store.
    poll_schedule: PollSchedule,
    unread_names: memory::UnreadNames,
}

impl Catalog {
    /// Does no I/O. With a `cluster`, forwards commits and announces log entries to peers.
    pub fn new(
        environment: Environment,
        store: Arc<dyn Store>,
        cluster: Option<Cluster>,
        options: CatalogOptions,
    ) -> Self {
        let objects = Arc::new(Objects::new(environment, store, options));
        let (tables, poll_schedule, unread_names) = Default::default();
        let inner = CatalogInner { objects, cluster, tables, poll_schedule, unread_names };
        let catalog = Self { inner: Arc::new(inner) };
        if let Some(cluster) = &catalog.inner.cluster {
            services::register_services(cluster, &catalog);
        }
        catalog
    }

    /// For the cluster's handlers, which would otherwise form a reference cycle with the catalog.
    fn create_weak_accessor(&self) -> impl Fn() -> Result<Self> + Clone + use<> {
        let weak = Arc::downgrade(&self.inner);
        move || {
            let inner =
                weak.upgrade().ok_or_else(|| Error::unavailable("node is shutting down"))?;
            Ok(Self { inner })
        }
    }

    /// Lets replayed snapshots with many tombstones take `spare_bytes` beyond `cache_size_bytes` until the next
    /// call, which evicts what no longer fits. Returns the accepted bytes: none without such a snapshot.
    pub fn offer_spare_memory(&self, spare_bytes: usize) -> usize {
        let Objects { large_snapshot_caches, options, .. } = &*self.inner.objects;
        large_snapshot_caches.offer_spare_memory(spare_bytes, options.cache_size_bytes)
    }

    /// An estimate of the memory that cached chunks take.
    pub fn get_cache_size_bytes(&self) -> u64 {
        self.inner.objects.get_cache_size_bytes()
    }

    /// As [`Self::commit_creation`], without attributes, but returns the handle of the table.
    pub async fn create_table(
        &self,
        name: &str,
        settings: TableSettings,
        key: Option<&IdempotencyKey>,
    ) -> Result<Table> {
        self.commit_creation(name, settings, &[], key).await?;
        Ok(self.insert_table(name))
    }

    /// Validates `name` and `settings`, and returns the table's first snapshot. A repeat of `key`
    /// returns the same one, even if that table has been dropped. Fails with `TableExists`. It ignores the
    /// aliases, unlike [`Self::commit_reserved_creation`].
    pub async fn commit_creation(
        &self,
        name: &str,
        settings: TableSettings,
        attributes: &[AttributeDefinition],
        key: Option<&IdempotencyKey>,
    ) -> Result<Snapshot> {
        self.check_creation(name, &settings, attributes).await?;
        let creation = self.describe_creation(settings, attributes, key);
        let snapshot = self.insert_table(name).commit_creation(&creation, None).await?;
        self.record_name(name).await;
        Ok(snapshot)
    }

    fn describe_creation(
        &self,
        settings: TableSettings,
        attributes: &[AttributeDefinition],
        key: Option<&IdempotencyKey>,
    ) -> Creation {
        let key = CommitKey::new(&self.inner.objects.environment, key);
        Creation { key, settings, attributes: attributes.to_vec() }
    }

    async fn check_creation(
        &self,
        name: &str,
        settings: &TableSettings,
        attributes: &[AttributeDefinition],
    ) -> Result<()> {
        paths::validate_table_name(name)?;
        settings.validate()?;
        validate_definitions(attributes, settings)?;
        if self.find_open_table(name).is_none_or(|table| table.get_cached_head().is_err()) {
            let (capacity, foreign_objects) = future::join(
                Box::pin(self.check_table_capacity()),
                self.check_foreign_objects(name),
            )
            .await;
            if let Err(refusal) = capacity {
                // The call may be the repeat of a creation that this node has not read yet.
                match Box::pin(self.open_table(name)).await {
                    Err(error) if error.kind() == ErrorKind::TableNotFound => return Err(refusal),
                    result => drop(result?),
                }
            }
            foreign_objects?;
        }
        Ok(())
    }

    /// Fails if the paths that a new table `name` would manage hold an object, but no log.
    async fn check_foreign_objects(&self, name: &str) -> Result<()> {
        let store = &self.inner.objects.store;
        let find_object = async |path: String| {
            let mut listing = store.list(&path);
            let (below, at) = future::try_join(listing.try_next(), store.head(&path)).await?;
            Ok::<_, Error>(below.or(at))
        };
        let managed = future::try_join_all(paths::list_managed_paths(name).map(find_object));
        // MinIO leaves a directory out of a listing if an object has the same path.
        let (objects, at_name) = future::try_join(managed, store.head(name)).await?;
        let Some(object) = at_name.or(objects.into_iter().flatten().next()) else { return Ok(()) };
        // Read last: a table's first object is its first entry, so a concurrent creation passes.
        // An interrupted creation may have left a partial entry, which only `Store::get` repairs.
        let entry_path = paths::format_entry_path(name, 1);
        match store.get(&entry_path).await {
            Ok(content) if decode_entry(1, &content).is_ok() => return Ok(()),
            Err(error) if error.kind() != ErrorKind::ObjectNotFound => return Err(error),
            Err(_) if object.path == entry_path => {
                return Err(Error::unavailable(format!("{entry_path} is listed, but unreadable")));
            }
            _ => {}
        }
        // The first entry of a log may be damaged.
        let second_entry = store.get_or_confirm_absence(&paths::format_entry_path(name, 2)).await?;
        if second_entry.is_some_and(|content| decode_entry(2, &content).is_ok()) {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "table {name:?} cannot be created: the store has the object {:?} at a path that the \
             table would manage",
            object.path
        )))
    }

    /// It ignores the aliases, unlike [`Self::commit_reserved_drop`].
    pub async fn drop_table(&self, name: &str, key: Option<&IdempotencyKey>) -> Result<()> {
        let table = self.open_log(name).await?;
        table.commit_drop(CommitKey::new(table.get_environment(), key), None).await
    }

    /// A map lookup if the table is open. Fails with `TableNotFound`.
    pub async fn open_table(&self, name: &str) -> Result<Table> {
        let table = self.open_log(name).await?;
        if table.get_cached_head().is_err() {
            Box::pin(future::join(table.get_fresh_head(), table.prefetch_activation())).await.0?;
        }
        Ok(table)
    }

    /// Sends no request.
    pub fn find_open_table(&self, name: &str) -> Option<Table> {
        self.inner.tables.read().get(name).cloned()
    }

    /// Also opens a dropped table, or one whose log is damaged. The handle may not have read its head.
    pub async fn open_log(&self, name: &str) -> Result<Table> {
        if let Some(table) = self.find_open_table(name) {
            return Ok(table);
        }
        if has_log(self.get_store(), name).await? {
            return Ok(self.insert_table(name));
        }
        Err(create_table_not_found_error(name))
    }

    pub(crate) fn get_store(&self) -> &dyn Store {
        &*self.inner.objects.store
    }

    pub(crate) fn insert_table(&self, name: &str) -> Table {
        let create = || Table::new(name, self.inner.objects.clone(), self.inner.cluster.clone());
        self.inner.tables.write().entry(name.to_owned()).or_insert_with(create).clone()
    }

    /// The sorted names of the tables that exist, and of those whose log is damaged or unreadable. Such a table must
    /// neither be hidden nor hide the others.
    pub async fn list_tables(&self) -> Result<Vec<String>> {
        match self.list_logs(false).await {
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                // A store that fails all reads would make every dropped table look unreadable.
                self.check_store_reads().await?;
                self.list_logs(true).await
            }
            names => names,
        }
    }

    /// Fails if the store answers no read, which tells an outage from a fault of one table.
    pub async fn check_store_reads(&self) -> Result<()> {
        self.get_store().head(READ_CHECK_PATH).await.map(drop)
    }

    async fn list_logs(&self, lists_unreadable_logs: bool) -> Result<Vec<String>> {
        let mut names = Vec::new();
        if let Err(error) = self.open_all_logs(&mut names, false).await
            && (names.is_empty() || !lists_unreadable_logs)
        {
            return Err(error);
        }
        let unreadable_names = &RwLock::new(names.clone());
        let is_listed = |table: Table| async move {
            match table.refresh_head().await {
                // Only its log can tell whether a dropped table has been created again.
                Err(error)
                    if error.kind() == ErrorKind::Unavailable
                        && (!lists_unreadable_logs
                            || table
                                .get_cached_head()
                                .is_err_and(|it| it.kind() == ErrorKind::TableNotFound)) =>
                {
                    Err(error)
                }
                Err(_) => {
                    unreadable_names.write().push(table.get_name().to_owned());
                    Ok(true)
                }
                Ok(()) => Ok(table.get_cached_head().is_ok()),
            }
        };
        names.extend(self.list_open_tables(is_listed).await?);
        let unreadable_names = unreadable_names.read().clone();
        let dropped_names =
            Box::pin(self.select_dropped_names(unreadable_names, lists_unreadable_logs)).await?;
        names.retain(|name| name != paths::ALIAS_LOG_NAME && !dropped_names.contains(name));
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// As [`Self::list_tables`], for background work. It seldom reads the store, so it can be late
    /// about a change that was not announced. It includes the tables whose log is slow or unavailable.
    pub async fn list_known_tables(&self) -> Result<Vec<String>> {
        let mut names = self.poll_logs().await?;
        let poll_if_absent = |table: Table| async move {
            if table.get_cached_head().is_ok() {
                return Ok(true);
            }
            let result = timeout(table.get_options().request_timeout, table.poll_head()).await;
            Ok(!matches!(result, Ok(Ok(()))) || table.get_cached_head().is_ok())
        };
        names.extend(self.list_open_tables(poll_if_absent).await?);
        names.retain(|name| name != paths::ALIAS_LOG_NAME);
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// The sorted names of the open tables that satisfy `is_listed`.
    async fn list_open_tables<Check: Future<Output = Result<bool>> + Send>(
        &self,
        is_listed: impl Fn(Table) -> Check + Sync,
    ) -> Result<Vec<String>> {
        let is_listed = &is_listed;
        let find_name = |table: Table| async move {
            Ok::<_, Error>(is_listed(table.clone()).await?.then(|| table.get_name().to_owned()))
        };
        let mut tables = self.list_open_logs();
        tables.retain(|table| table.get_name() != paths::ALIAS_LOG_NAME);
        let names = stream::iter(tables).map(find_name);
        let names: Vec<_> = names.buffered(REQUEST_CONCURRENCY).boxed().try_collect().await?;
        Ok(names.into_iter().flatten().collect())
    }

    /// The tables and the dropped tables that this node has opened, sorted by name.
    fn list_open_logs(&self) -> Vec<Table> {
        let mut tables: Vec<Table> = self.inner.tables.read().values().cloned().collect();
        tables.sort_unstable_by(|left, right| left.get_name().cmp(right.get_name()));
        tables
    }

    /// After a failure, the next listing of the tables records it.
    async fn record_name(&self, name: &str) {
        // Outside the class of commits, a conditional put is hedged.
        let store = self.inner.objects.store.clone().with_class(StoreClass::Write);
        let path = format!("{NAME_DIRECTORY}/{name}");
        if store.has_blocking_reads()
            && let Err(error) = store.put_if_absent(&path, Bytes::new()).await
        {
            tracing::debug!(path, %error, "cannot record the name of a table");
        }
    }

    /// After an error for one name, adds it to `failed_names`, opens the others and then fails. With
    /// `has_timeout`, a stalled read is such an error.
    async fn open_all_logs(&self, failed_names: &mut Vec<String>, has_timeout: bool) -> Result<()> {
        let (names, recorded_names) = list_root_names(self.get_store()).await?;
        let recorded_names = &recorded_names;
        let open = |name: String| async move {
            let result = match has_timeout {
                true => InactivityTimer::run_call("opening the log", self.open_log(&name)).await,
                false => self.open_log(&name).await,
            };
            match result {
                Ok(_) if !recorded_names.contains(&name) => self.record_name(&name).await,
                Err(error) if error.kind() != ErrorKind::TableNotFound => {
                    return Some((name, error));
                }
                _ => {}
            }
            None
        };
        let mut failures = stream::iter(names)
            .map(open)
            .buffered(REQUEST_CONCURRENCY)
            .filter_map(future::ready)
            .boxed();
        let mut result = Ok(());
        while let Some((name, error)) = failures.next().await {
            failed_names.push(name);
            result = Err(error);
        }
        result
    }

    /// Returns the names for which it could not tell whether they have a log.
    async fn poll_logs(&self) -> Result<Vec<String>> {
        let CatalogInner { objects, cluster, poll_schedule, .. } = &*self.inner;
        let mut failed_names = Vec::new();
        let poll = self.open_all_logs(&mut failed_names, true);
        match poll_schedule.run_if_due(cluster.as_ref(), &objects.options, poll).await {
            Err(error) if failed_names.is_empty() => Err(error),
            _ => Ok(failed_names),
        }
    }

    /// Canonicalizes the paths of files to register in place. Rejects a path that leaves the store
    /// or lies in a directory that vlake manages.
    pub async fn resolve_registered_paths(&self, paths: &[String]) -> Result<Vec<String>> {
        let canonicalize = |path: &String| paths::canonicalize_registered_path(path);
        let canonical: Vec<String> = paths.iter().map(canonicalize).collect::<Result<_>>()?;
        let mut checked_names = BTreeSet::new();
        for path in &canonical {
            if let Some(name) = paths::find_managing_table(path)
                && checked_names.insert(name)
                && has_log(self.get_store(), name).await?
            {
                return Err(paths::create_managed_path_error(path));
            }
        }
        Ok(canonical)
    }

    /// Runs GC rounds on all tables, dropped ones included, and never returns. For index nodes.
    pub async fn run_garbage_collection(&self) {
        let objects = &self.inner.objects;
        let mut loops: BTreeMap<String, RemoteHandle<()>> = BTreeMap::new();
        loop {
            if let Err(error) = self.poll_logs().await {
                tracing::warn!(%error, "listing the tables for GC failed");
            }
            for table in self.list_open_logs() {
                let name = table.get_name().to_owned();
                let start =
                    || objects.environment.spawn_restartable(move || table.clone().run_gc_rounds());
                loops.entry(name).or_insert_with(start);
            }
            sleep(objects.options.min_gc_interval).await;
        }
    }
}
