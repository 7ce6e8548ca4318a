//! Creates, drops and describes tables.

use std::collections::BTreeMap;

use vlake_api::{
    ActivateRequest, ActivateResponse, AttributeType, ClassRecallStatus, CreateTableRequest,
    ListSnapshotsRequest, MAX_PAGE_SIZE, RebuildError, RebuildProgress, RecallStatus, SnapshotInfo,
    SnapshotList, TableStatus, UpdateTableRequest,
};
use vlake_catalog::{
    AttributeDefinition, Calibration, ClassRecall, Generation, IdempotencyKey, Operation, Receipt,
    Snapshot, SnapshotSummary, Table, TableSettings,
};
use vlake_core::{CallTimer, Deadline, Error, ErrorKind, InactivityTimer, Result, SnapshotId};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Node, Tasks, resolve_limit, run_call};

/// About the memory that one element takes while it is listed.
const LISTED_TABLE_SIZE_BYTES: usize = 256;
const LISTED_SNAPSHOT_SIZE_BYTES: usize = 512;

impl Node {
    /// For a store without aliases. The server calls [`Self::create_table_with_reservation`].
    pub async fn create_table(
        &self,
        request: CreateTableRequest,
        idempotency_key: Option<String>,
    ) -> Result<TableStatus> {
        let (name, deadline) = (request.name.clone(), Deadline::start_call());
        let (settings, attributes, key) = parse_creation(request, idempotency_key)?;
        let commit =
            self.shared.catalog.commit_creation(&name, settings, &attributes, key.as_ref());
        self.run_creation(Box::pin(commit), deadline).await
    }

    pub(crate) async fn run_creation(
        &self,
        commit: impl Future<Output = Result<Snapshot>>,
        deadline: Deadline,
    ) -> Result<TableStatus> {
        let created = CallTimer::new(deadline).run_operation("the creation", commit).await?;
        self.discover_tables();
        Ok(self.describe_table(&created, deadline).await)
    }

    /// Answers with the snapshot that made the change, and a repeat with the first answer.
    pub async fn update_table(
        &self,
        table: &str,
        request: UpdateTableRequest,
        idempotency_key: Option<String>,
    ) -> Result<TableStatus> {
        let content = serde_json::to_string(&request).expect("a request serializes");
        let key = create_key(idempotency_key.clone(), &content);
        if request == UpdateTableRequest::default() {
            return Err(Error::invalid_argument("retention_seconds or attributes is required"));
        }
        let UpdateTableRequest { retention_seconds, attributes, attribute_types } = request;
        let deadline = Deadline::start_call();
        let has_attributes = attributes.is_some();
        let definitions = define_attributes(attributes.unwrap_or_default(), attribute_types)?;
        let attributes = has_attributes.then(|| definitions.clone());
        let operation = Operation::UpdateSettings { retention_seconds, attributes };
        let commit = || self.commit_operation(table, operation.clone(), key.clone());
        let (table, receipt) = match commit().await {
            Err(error) if error.kind() == ErrorKind::InvalidArgument => {
                if !Box::pin(self.narrow_columns(table, &definitions)).await? {
                    return Err(error);
                }
                commit().await?
            }
            result => result?,
        };
        self.describe_commit(&table, receipt.snapshot, idempotency_key.as_deref(), deadline).await
    }

    /// The status in snapshot `id`, which a call with `idempotency_key` has committed. A snapshot can expire
    /// before a key, so the first answer is stored.
    pub async fn describe_commit(
        &self,
        table: &Table,
        id: SnapshotId,
        idempotency_key: Option<&str>,
        deadline: Deadline,
    ) -> Result<TableStatus> {
        let snapshot = match table.get_snapshot(id).await {
            Err(error) if error.kind() == ErrorKind::SnapshotExpired => table.get_cached_head()?,
            snapshot => snapshot?,
        };
        let status = self.describe_table(&snapshot, deadline).await;
        let Some(key) = idempotency_key else { return Ok(status) };
        let text = serde_json::to_string(&status).expect("a status serializes");
        let text = run_call("storing the response", table.store_response(key, id, text)).await;
        // The change is saved, so no failure may look like a refusal.
        let explain = |error| Error::unavailable("cannot store the response").with_source(error);
        serde_json::from_str(&text.map_err(explain)?)
            .map_err(|error| Error::internal("the stored response is no status").with_source(error))
    }

    /// Makes a backup or a copy writable. Runs to its end even if the caller gives up.
    pub async fn activate_table(
        &self,
        table: &str,
        request: ActivateRequest,
    ) -> Result<ActivateResponse> {
        let snapshot = self.shared.catalog.open_log(table).await?.activate(request.force).await?;
        self.discover_tables();
        Ok(ActivateResponse { snapshot })
    }

    /// For a call that uploads files before it commits.
    pub(crate) async fn open_writable_table(&self, name: &str) -> Result<Table> {
        let open = async {
            let table = self.shared.catalog.open_table(name).await?;
            table.ensure_writable().await.map(|()| table)
        };
        run_call("opening the table", open).await
    }

    fn discover_tables(&self) {
        if let Some(Tasks { index_role: Some(index_role), .. }) = &*self.shared.tasks.lock() {
            index_role.discover_tables();
        }
    }

    pub async fn list_tables(&self) -> Result<Vec<String>> {
        let size_bytes = self.shared.catalog.count_open_logs() * LISTED_TABLE_SIZE_BYTES;
        let _admission = self.shared.listing_budget.catalog.admit_listing(size_bytes).await;
        InactivityTimer::run_call("the list of tables", self.shared.catalog.list_tables()).await
    }

    /// For a store without aliases. The server calls [`Self::drop_table_with_reservation`].
    pub async fn drop_table(&self, table: &str, idempotency_key: Option<String>) -> Result<()> {
        let key = create_drop_key(idempotency_key);
        run_call("the drop", self.shared.catalog.drop_table(table, key.as_ref())).await
    }

    pub async fn get_table_status(&self, table: &str) -> Result<TableStatus> {
        let deadline = Deadline::start_call();
        let (_, head) = self.open_snapshot(table, None).await?;
        Ok(self.describe_table(&head, deadline).await)
    }

    pub async fn list_snapshots(
        &self,
        table: &str,
        request: ListSnapshotsRequest,
    ) -> Result<SnapshotList> {
        let limit = resolve_limit(request.limit, 20, MAX_PAGE_SIZE)?;
        let (table, head) = self.open_snapshot(table, None).await?;
        let snapshot_count = (head.get_id() + 1 - head.get_oldest_snapshot()).min(limit as u64);
        let size_bytes = snapshot_count as usize * LISTED_SNAPSHOT_SIZE_BYTES;
        let _admission = self.shared.listing_budget.catalog.admit_listing(size_bytes).await;
        let end = request.snapshot.map(|snapshot| snapshot.saturating_add(1));
        let describe = |summary: SnapshotSummary| SnapshotInfo {
            snapshot: summary.snapshot,
            written_at: summary.written_at.as_secs_f64(),
            operations: summary.operations.into_iter().map(String::from).collect(),
        };
        let snapshots = table.list_snapshots(end, limit).await?.into_iter().map(describe).collect();
        Ok(SnapshotList { oldest_snapshot: head.get_oldest_snapshot(), snapshots })
    }

    /// Commits an operation that needs no planning, within the deadline.
    pub(crate) async fn commit_operation(
        &self,
        table: &str,
        operation: Operation,
        key: Option<IdempotencyKey>,
    ) -> Result<(Table, Receipt)> {
        let deadline = Deadline::start_call();
        let commit = async {
            let (table, head) = self.open_snapshot(table, None).await?;
            let receipt =
                table.commit_with_deadline(&head, operation, key.as_ref(), deadline).await?;
            Ok((table, receipt))
        };
        run_call("the commit", commit).await
    }

    /// A client converts partitions by this list before its first write, which may cause the table's
    /// upgrade. So it has the attributes that the upgrade marks, or all if those cannot be read.
    async fn list_inferred_attributes(&self, head: &Snapshot) -> Vec<String> {
        let find_ids = async {
            let table = self.get_catalog().open_table(head.get_table_name()).await?;
            table.find_attributes_to_mark(head).await
        };
        let marked_ids = if head.needs_catalog_rewrite() {
            Box::pin(find_ids).await.ok()
        } else {
            Some(Vec::new())
        };
        let inferred = head.get_attributes().iter().filter(|it| {
            head.is_attribute_type_inferred(it)
                || it.value_type.is_some()
                    && marked_ids.as_ref().is_none_or(|ids| ids.contains(&it.id))
        });
        inferred.map(|it| it.name.to_string()).collect()
    }

    async fn describe_table(&self, head: &Snapshot, deadline: Deadline) -> TableStatus {
        let settings = head.get_settings().clone();
        let (generation, attributes) = (head.get_generation(), head.get_attributes().iter());
        let inferred_attributes = self.list_inferred_attributes(head).await;
        let learned_classes = self.describe_learned_classes(head).await;
        TableStatus {
            name: head.get_table_name().to_owned(),
            uuid: format!("{:032x}", head.get_uuid()),
            last_delete_snapshot: head.get_last_delete_snapshot(),
            dimension: settings.dimension,
            metric: settings.metric,
            id_type: settings.id_type,
            id_column: settings.id_column,
            vector_column: settings.vector_column,
            retention_seconds: settings.retention_seconds,
            attributes: attributes.clone().map(|it| it.name.to_string()).collect(),
            attribute_types: (attributes.clone())
                .filter_map(|it| Some((it.name.to_string(), it.value_type?)))
                .collect(),
            attribute_ids: attributes.clone().map(|it| (it.name.to_string(), it.id)).collect(),
            inferred_attributes,
            pending_attributes: (attributes.filter(|it| !head.is_attribute_indexed(it.id)))
                .map(|it| it.name.to_string())
                .collect(),
            snapshot: head.get_id(),
            oldest_snapshot: head.get_oldest_snapshot(),
            file_count: head.count_visible_files(0),
            row_count: head.get_row_count(),
            uncovered_file_count: head.count_visible_files(head.get_covered_end()),
            uncovered_row_count: head.get_uncovered_row_count().min(head.get_row_count()),
            pending_row_count: head.get_pending_writes().get_row_count(),
            tombstone_count: head.get_tombstone_count() as u64,
            generation: generation.map(|generation| generation.number),
            index_size_bytes: generation.map_or(0, |generation| sum_object_sizes(generation)),
            recall: generation.and_then(|it| describe_recall(&it.calibration, learned_classes)),
            source: head.get_source().map(describe_source),
            rebuild: self.describe_rebuild(head, deadline).await,
            rebuild_error: head.get_build_failure().map(|failure| RebuildError {
                snapshot: failure.snapshot,
                message: failure.message.to_string(),
            }),
        }
    }

    /// A progress report that is not read by `deadline` counts as one that is not yet written.
    async fn describe_rebuild(
        &self,
        head: &Snapshot,
        deadline: Deadline,
    ) -> Option<RebuildProgress> {
        let read = vlake_indexer::read_progress(&*self.shared.store, head);
        let progress = tokio::time::timeout(deadline.get_remaining_time(), read).await;
        let Some(progress) = progress.unwrap_or_else(|_| Some(Default::default())) else {
            return head.is_rebuild_requested().then(|| RebuildProgress {
                phase: "requested".to_owned(),
                progress: 0.0,
                remaining_seconds: None,
            });
        };
        Some(RebuildProgress {
            phase: progress.phase.get_name().to_owned(),
            progress: progress.fraction,
            remaining_seconds: progress.remaining_time.map(|time| time.as_secs_f64()),
        })
    }
}

pub(crate) fn parse_creation(
    request: CreateTableRequest,
    idempotency_key: Option<String>,
) -> Result<(TableSettings, Vec<AttributeDefinition>, Option<IdempotencyKey>)> {
    let content = serde_json::to_string(&request).expect("a request serializes");
    let settings = TableSettings {
        dimension: request.dimension,
        metric: request.metric,
        id_type: request.id_type,
        id_column: request.id_column,
        vector_column: request.vector_column,
        retention_seconds: request.retention_seconds,
    };
    let attributes = define_attributes(request.attributes, request.attribute_types)?;
    Ok((settings, attributes, create_key(idempotency_key, &content)))
}

pub(crate) fn create_drop_key(idempotency_key: Option<String>) -> Option<IdempotencyKey> {
    create_key(idempotency_key, "drop")
}

fn define_attributes(
    names: Vec<String>,
    mut types: BTreeMap<String, AttributeType>,
) -> Result<Vec<AttributeDefinition>> {
    let define =
        |name: String| AttributeDefinition { value_type: types.remove(&name), name: name.into() };
    let definitions = names.into_iter().map(define).collect();
    match types.keys().next() {
        Some(name) => Err(Error::invalid_argument(format!(
            "attribute_types has {name:.256}, which attributes does not list"
        ))),
        None => Ok(definitions),
    }
}

/// `content` tells a repeat of a request from another request with the same key.
pub(crate) fn create_key(key: Option<String>, content: &str) -> Option<IdempotencyKey> {
    key.map(|key| IdempotencyKey { key, content_hash: xxh3_128(content.as_bytes()) })
}

pub fn describe_source(source: &vlake_catalog::SourceVersion) -> vlake_api::SourceStatus {
    vlake_api::SourceStatus {
        location: source.location.clone(),
        version: source.version.clone(),
        epoch: source.get_epoch(),
    }
}

fn describe_recall(
    calibration: &Calibration,
    learned_classes: Vec<ClassRecallStatus>,
) -> Option<RecallStatus> {
    let recall = calibration.recall.as_ref().filter(|recall| !recall.classes.is_empty())?;
    let describe_class = |class: &ClassRecall| ClassRecallStatus {
        name: class.class.get_name().to_owned(),
        query_count: class.query_count as u64,
        recall: class.recall,
        search_effort: recall.search_effort,
        search_share: None,
        audit: None,
    };
    Some(RecallStatus {
        snapshot: recall.snapshot,
        meets_target: recall.meets_target,
        search_effort: recall.search_effort,
        precision: calibration.precision,
        classes: recall.classes.iter().map(describe_class).chain(learned_classes).collect(),
    })
}

fn sum_object_sizes(generation: &Generation) -> u64 {
    let bases = generation.bases.iter().map(|base| base.object.size_bytes);
    let deltas = generation.deltas.iter().map(|delta| delta.object.size_bytes);
    let cell_map = generation.cell_map.iter().map(|object| object.size_bytes);
    generation.model.size_bytes + bases.chain(deltas).chain(cell_map).sum::<u64>()
}
