//! The `loads` resource. The catalog's `apply` has the rules; this module selects the next change.
//!
//! The first commit of a load has its key as the idempotency key, so the key names one load, and no
//! other write. Its last commit has a derived key, whose receipt answers the repeats of a finished load.

use futures::future::try_join_all;
use vlake_api::{
    FinishLoadRequest, FlushParameters, LoadList, LoadState, LoadStatus, MAX_DIGEST_SIZE_BYTES,
    MAX_FINGERPRINT_COUNT, MAX_FINISHED_LOAD_COUNT, MAX_IDEMPOTENCY_KEY_SIZE_BYTES,
    OpenLoadRequest, WriteResponse,
};
use vlake_catalog::{
    IdempotencyKey, Load, LoadChange, LoadInput, MAX_STORED_FINGERPRINT_COUNT, Operation,
    PendingWrite, Receipt, Snapshot, Table,
};
use vlake_core::{Deadline, Error, ErrorKind, Result};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::{Node, run_call};

/// Before format version 4, `ingest` committed its batches with the keys `KEY/0`, `KEY/1` and so on.
/// It began with at most this many by default.
const LEGACY_FIRST_BATCH_COUNT: usize = 4;

const REPETITION_REMEDY: &str = "add --upsert --abort-load to load each id once, or an unused \
    --idempotency-key to append all rows; `vlake loads --abort` aborts a load, and forgets an aborted one";

/// What a request to open a load does on one head.
enum Step {
    Return(LoadStatus),
    Commit(LoadChange),
    Begin,
}

impl Node {
    /// Begins the load `key`, or resumes it with a new epoch. The repeat of an `idempotency_key` keeps
    /// the epoch. Returns when no pending write can take effect after the load's next part.
    pub async fn open_load(
        &self,
        table: &str,
        key: &str,
        mut request: OpenLoadRequest,
        idempotency_key: Option<String>,
    ) -> Result<LoadStatus> {
        check_request(key, &request)?;
        for fingerprints in [
            &mut request.fingerprints,
            &mut request.path_fingerprints,
            &mut request.first_row_fingerprints,
        ] {
            fingerprints.sort_unstable();
            fingerprints.dedup();
        }
        let request_id = match idempotency_key {
            Some(text) => xxh3_64(text.as_bytes()),
            None => self.shared.environment.generate_id() as u64,
        };
        let mut first_snapshot = request.seen_snapshot;
        let status = loop {
            let (handle, head) = self.open_snapshot(table, None).await?;
            head.check_not_recreated(*first_snapshot.get_or_insert(head.get_id()))?;
            let step = plan_step(&handle, &head, key, &request, request_id);
            let (change, commit_key) = match run_call("finding the load", step).await? {
                Step::Return(status) => break status,
                Step::Commit(change) => (change, None),
                Step::Begin => {
                    let (input, commit_key) = (create_input(&request), create_key(key, &request));
                    let (key, checked_snapshot) =
                        (key.into(), request.match_input.then(|| head.get_id()));
                    (
                        LoadChange::Begin { key, input, request_id, checked_snapshot },
                        Some(commit_key),
                    )
                }
            };
            try_commit(&handle, &head, change, commit_key).await?;
        };
        // An upsert replaces the rows of a pending write only if that was deferred.
        if request.upsert || status.next_row > 0 {
            self.flush_selected_writes(table, FlushParameters { skip_deferred: true }).await?;
        }
        Ok(status)
    }

    /// Ends a load that has all its rows, once those that were not deferred are visible. A repeat returns the
    /// first response.
    pub async fn finish_load(
        &self,
        table: &str,
        key: &str,
        FinishLoadRequest { digest, client_id }: FinishLoadRequest,
    ) -> Result<WriteResponse> {
        let finish_key = create_finish_key(key, &digest);
        let Receipt { snapshot, row_count, .. } = loop {
            let (handle, head) = self.open_snapshot(table, None).await?;
            let Some(load) = head.find_load(key) else {
                let receipt = run_call("finding the load", handle.find_receipt(&head, &finish_key));
                break receipt.await?.ok_or_else(|| create_not_found_error(key))?;
            };
            if *load.input.digest != digest {
                return Err(create_reuse_error(key));
            }
            if load.is_complete() {
                let is_awaited = |it: &PendingWrite| it.is_part_of(load) && !it.is_acknowledged;
                self.shared.index_gate.flush_selected_writes(&handle, &head, is_awaited).await?;
            }
            let change = LoadChange::Finish { epoch: load.epoch, client_id };
            if let Some(receipt) =
                try_commit(&handle, &head, change, Some(finish_key.clone())).await?
            {
                break receipt;
            }
        };
        Ok(WriteResponse { snapshot, row_count })
    }

    /// No part of the load commits after this. Its committed rows stay.
    pub async fn abort_load(
        &self,
        table: &str,
        key: &str,
        idempotency_key: Option<String>,
    ) -> Result<()> {
        let content_hash = xxh3_128(format!("abort load {key}").as_bytes());
        let commit_key = idempotency_key.map(|key| IdempotencyKey { key, content_hash });
        loop {
            let (handle, head) = self.open_snapshot(table, None).await?;
            if let Some(commit_key) = &commit_key
                && run_call("finding the key", handle.find_receipt(&head, commit_key))
                    .await?
                    .is_some()
            {
                return Ok(());
            }
            let load = head.find_load(key).ok_or_else(|| create_not_found_error(key))?;
            let change = LoadChange::Abort { epoch: load.epoch, requires_no_rows: false };
            if try_commit(&handle, &head, change, commit_key.clone()).await?.is_some() {
                return Ok(());
            }
        }
    }

    pub async fn list_loads(&self, table: &str) -> Result<LoadList> {
        let (_, head) = self.open_snapshot(table, None).await?;
        let loads = head.iterate_loads().map(|(key, load)| describe_load(&head, key, load));
        Ok(LoadList { loads: loads.collect() })
    }
}

async fn plan_step(
    table: &Table,
    head: &Snapshot,
    key: &str,
    request: &OpenLoadRequest,
    request_id: u64,
) -> Result<Step> {
    if let Some(load) = head.find_load(key).filter(|load| !head.is_load_inactive(load)) {
        return plan_keyed_resumption(head, key, load, request, request_id);
    }
    let is_key_used = table.find_receipt(head, &create_key(key, request)).await?.is_some();
    if let Some(receipt) =
        table.find_receipt(head, &create_finish_key(key, &request.digest)).await?
    {
        return Ok(Step::Return(describe_finished_load(key, request, receipt.snapshot)));
    }
    if is_key_used {
        // The lookups may have read a newer head, in which a concurrent request has begun the load.
        let newer_head = table.get_cached_head()?;
        return match newer_head.find_load(key).filter(|load| !newer_head.is_load_inactive(load)) {
            Some(load) => plan_keyed_resumption(&newer_head, key, load, request, request_id),
            None => Err(create_conflict_error(format!(
                "load {key:?} was aborted: upsert the input with another key to load each id once"
            ))),
        };
    }
    check_legacy_keys(table, head, key).await?;
    plan_new_load(head, key, request, request_id)
}

/// The rows of a load of an earlier release are no prefix of its input, so a new load with
/// its key would repeat some of them.
async fn check_legacy_keys(table: &Table, head: &Snapshot, key: &str) -> Result<()> {
    let check_key = async |index| {
        let batch_key = IdempotencyKey { key: format!("{key}/{index}"), content_hash: 0 };
        table.find_receipt(head, &batch_key).await.map_err(|error| match error.kind() {
            ErrorKind::IdempotencyKeyReused => {
                let message = format!(
                    "key {key:?} belongs to a load of an earlier release, which cannot resume"
                );
                Error::new(ErrorKind::IdempotencyKeyReused, message)
            }
            _ => error,
        })
    };
    try_join_all((0..LEGACY_FIRST_BATCH_COUNT).map(check_key)).await.map(drop)
}

/// A key is bound to its input by the first part, so a load that failed before it can be corrected.
fn plan_keyed_resumption(
    head: &Snapshot,
    key: &str,
    load: &Load,
    request: &OpenLoadRequest,
    request_id: u64,
) -> Result<Step> {
    if has_input(load, request) {
        return plan_resumption(head, key, load, request, request_id);
    }
    if load.next_row > 0 || load.input.is_upsert != request.upsert || load.request_id == request_id
    {
        return Err(create_reuse_error(key));
    }
    if request.resume_only {
        return Err(create_not_found_error(key));
    }
    let restart =
        LoadChange::Restart { epoch: load.epoch, input: create_input(request), request_id };
    Ok(Step::Commit(plan_abort(head, key, request).unwrap_or(restart)))
}

fn plan_resumption(
    head: &Snapshot,
    key: &str,
    load: &Load,
    request: &OpenLoadRequest,
    request_id: u64,
) -> Result<Step> {
    if load.request_id == request_id {
        return Ok(Step::Return(describe_load(head, key, load)));
    }
    if request.resume_only && load.next_row == 0 {
        return Err(create_not_found_error(key));
    }
    let change = plan_abort(head, key, request);
    Ok(Step::Commit(change.unwrap_or(LoadChange::Resume { epoch: load.epoch, request_id })))
}

/// For a `key` that is unused, or that of an inactive load.
fn plan_new_load(
    head: &Snapshot,
    key: &str,
    request: &OpenLoadRequest,
    request_id: u64,
) -> Result<Step> {
    let input = create_input(request);
    if let Some((other_key, load)) = find_stopped_upsert(head, request, request_id)? {
        if load.has_only_own_rows || load.next_row == 0 || load.request_id == request_id {
            return plan_resumption(head, other_key, load, request, request_id);
        }
        // Its committed parts do not hide the rows that were appended since, so all parts commit again.
        return match request.resume_only {
            true => Err(create_not_found_error(key)),
            false => Ok(Step::Commit(create_abort(load))),
        };
    }
    // A load of this input that has finished since the client began is the client's own.
    if let (true, Some(_), Some(seen_snapshot)) =
        (request.match_input, request.client_id, request.seen_snapshot)
        && let Some(load) = (head.iterate_loads_finished_after(seen_snapshot))
            .find(|load| !request.upsert && load.has_input(&input))
    {
        return Ok(Step::Return(describe_finished_load(key, request, load.snapshot)));
    }
    // An upsert adds no row twice.
    let is_related = |(other_key, load): &(&str, &Load)| {
        (*other_key == key || request.match_input)
            && !(request.upsert || load.input.is_upsert)
            && load.input.is_overlapping(&input)
    };
    let related_loads: Vec<_> = head.iterate_loads().filter(is_related).collect();
    let is_resumable = |load: &Load| has_input(load, request) && !head.is_load_inactive(load);
    // The load with the most rows decides, because a load without rows can be replaced.
    match related_loads.into_iter().max_by_key(|(_, it)| (it.next_row, is_resumable(it))) {
        Some((other_key, load)) if is_resumable(load) || load.next_row > 0 => {
            if load.request_id != request_id || !is_resumable(load) {
                check_resumption(head, other_key, load, request)?;
            }
            return plan_resumption(head, other_key, load, request, request_id);
        }
        Some((_, load)) if !request.resume_only => {
            return Ok(Step::Commit(LoadChange::Abort {
                epoch: load.epoch,
                requires_no_rows: true,
            }));
        }
        _ => {}
    }
    if request.resume_only {
        return Err(create_not_found_error(key));
    }
    if request.match_input && !request.upsert {
        check_sampled_overlap(head, &input)?;
        check_finished_loads(head, &input, request)?;
    }
    let expired_load = head.find_load(key).map(create_abort);
    Ok(expired_load.or_else(|| plan_abort(head, key, request)).map_or(Step::Begin, Step::Commit))
}

/// The open upsert that a request without a key continues. Fails if committing the input of an unfinished
/// upsert could undo a delete or an update that has followed its first part.
fn find_stopped_upsert<'a>(
    head: &'a Snapshot,
    request: &OpenLoadRequest,
    request_id: u64,
) -> Result<Option<(&'a str, &'a Load)>> {
    let is_related =
        |load: &Load| request.match_input && request.upsert && has_input(load, request);
    let loads = head.iterate_loads().filter(|(_, load)| is_related(load));
    let can_undo_delete = |load: &Load| {
        load.next_row > 0 && !load.has_only_own_deletes && load.request_id != request_id
    };
    // A rerun that has committed no part says nothing about the rows of the load that it has aborted.
    let get_priority = |(_, load): &(&str, &Load)| {
        let is_active = !head.is_load_inactive(load);
        let is_current = is_active && (load.next_row > 0 || load.request_id == request_id);
        (is_current, can_undo_delete(load), is_active)
    };
    let Some((key, load)) = loads.max_by_key(get_priority) else { return Ok(None) };
    let is_active = !head.is_load_inactive(load);
    if !can_undo_delete(load) {
        return Ok(is_active.then_some((key, load)));
    }
    let resumption = match is_active {
        true => format!("--idempotency-key {key} to commit only what it has not, or "),
        false => String::new(),
    };
    Err(create_conflict_error(format!(
        "load {key:?} has committed some of these rows, and rows were deleted or replaced since it \
         began: add {resumption}an unused --idempotency-key to upsert all rows again"
    )))
}

/// A list of fingerprints at its limit is a sample, so it cannot prove that two inputs are disjoint.
fn check_sampled_overlap(head: &Snapshot, input: &LoadInput) -> Result<()> {
    let is_sampled = |it: &LoadInput| {
        let lists = [&it.fingerprints, &it.path_fingerprints, &it.first_row_fingerprints];
        lists.iter().any(|list| list.len() == MAX_FINGERPRINT_COUNT)
    };
    let may_overlap =
        |load: &Load| load.could_be_repeated() && (is_sampled(input) || is_sampled(&load.input));
    let Some((key, _)) = head.iterate_loads().find(|(_, load)| may_overlap(load)) else {
        return Ok(());
    };
    Err(create_conflict_error(format!(
        "load {key:?} is unfinished and may have committed some of these rows, because one of the two \
         inputs has {MAX_FINGERPRINT_COUNT} or more files or batches: {REPETITION_REMEDY}"
    )))
}

/// Fails if `input` may be that of the rerun of a client that was killed after its load had finished, or
/// shares a file with a load that has finished since the client began.
fn check_finished_loads(
    head: &Snapshot,
    input: &LoadInput,
    request: &OpenLoadRequest,
) -> Result<()> {
    let Some(client_id) = request.client_id else { return Ok(()) };
    let (mut load_count, mut fingerprint_count) = (0, 0);
    let concurrent_loads = request.seen_snapshot.map(|it| head.iterate_loads_finished_after(it));
    let keyless_loads = head.iterate_finished_loads().inspect(|load| {
        load_count += 1;
        fingerprint_count += load.first_row_fingerprints.len();
    });
    for load in concurrent_loads.into_iter().flatten().chain(keyless_loads) {
        let is_concurrent = request.seen_snapshot.is_some_and(|seen| load.snapshot > seen);
        let (rows, remedy) = match load.client_id != client_id || is_concurrent {
            true if load.has_input(input) => ("all rows", "the table is complete"),
            true if load.shares_file(input) => ("some rows", "pass only the new files"),
            _ => continue,
        };
        let (subject, source) = match is_concurrent {
            true => ("a load", "after this command began"),
            false => ("a load without a key", "from another machine or state directory"),
        };
        return Err(create_conflict_error(format!(
            "{subject} has committed {rows} of this input in snapshot {}, {source}. If \
             this is a rerun of that command, {remedy}. Otherwise add --upsert to load each id once, \
             or an unused --idempotency-key to append all rows again",
            load.snapshot
        )));
    }
    if load_count >= MAX_FINISHED_LOAD_COUNT || fingerprint_count >= MAX_STORED_FINGERPRINT_COUNT {
        return Err(create_conflict_error(format!(
            "the table has finished {MAX_FINISHED_LOAD_COUNT} loads, or {MAX_STORED_FINGERPRINT_COUNT} \
             files, without a key within 24 hours: add an unused --idempotency-key"
        )));
    }
    Ok(())
}

/// Fails if resuming `load` without its key could omit rows or repeat them.
fn check_resumption(
    head: &Snapshot,
    key: &str,
    load: &Load,
    request: &OpenLoadRequest,
) -> Result<()> {
    let cause = if load.is_aborted {
        "it was aborted:".to_owned()
    } else if head.is_load_inactive(load) {
        "it stopped over 24 hours ago:".to_owned()
    } else if !has_input(load, request) {
        "the input or --batch-size has changed since: finish it with its own input, or".to_owned()
    } else if load.next_row > 0 && head.get_last_delete_snapshot() > load.first_snapshot {
        format!(
            "rows were deleted since it began: add --idempotency-key {key} to commit only what it \
             has not, or"
        )
    } else {
        return Ok(());
    };
    Err(create_conflict_error(format!(
        "load {key:?} has committed some of these files or rows, and {cause} {REPETITION_REMEDY}"
    )))
}

/// Selects a load that the upsert `key` replaces.
fn plan_abort(head: &Snapshot, key: &str, request: &OpenLoadRequest) -> Option<LoadChange> {
    let input = create_input(request);
    let is_replaced = |(other_key, load): &(&str, &Load)| {
        let is_in_conflict = !load.is_complete() || load.input.is_overlapping(&input);
        request.upsert
            && !head.is_load_inactive(load)
            && *other_key != key
            && (request.abort_loads && is_in_conflict
                || has_input(load, request) && !load.is_complete())
    };
    head.iterate_loads().find(is_replaced).map(|(_, load)| create_abort(load))
}

fn create_abort(load: &Load) -> LoadChange {
    LoadChange::Abort { epoch: load.epoch, requires_no_rows: false }
}

fn has_input(Load { input, .. }: &Load, request: &OpenLoadRequest) -> bool {
    (&*input.digest, input.row_count, input.is_upsert)
        == (&*request.digest, request.row_count, request.upsert)
}

/// Returns `None` if the load has changed since `head`.
async fn try_commit(
    table: &Table,
    head: &Snapshot,
    change: LoadChange,
    key: Option<IdempotencyKey>,
) -> Result<Option<Receipt>> {
    let (operation, deadline) = (Operation::ChangeLoad(change), Deadline::start_call());
    let commit = table.commit_with_deadline(head, operation, key.as_ref(), deadline);
    match run_call("changing the load", commit).await {
        Err(error) if error.kind() == ErrorKind::Conflict => Ok(None),
        result => result.map(Some),
    }
}

fn check_request(key: &str, request: &OpenLoadRequest) -> Result<()> {
    for (name, size_bytes, limit) in [
        ("key", key.len(), MAX_IDEMPOTENCY_KEY_SIZE_BYTES),
        ("digest", request.digest.len(), MAX_DIGEST_SIZE_BYTES),
    ] {
        if !(1..=limit).contains(&size_bytes) {
            let message = format!("{name} has {size_bytes} bytes, and not 1 to {limit}");
            return Err(Error::invalid_argument(message));
        }
    }
    if key.contains(char::is_control) {
        return Err(Error::invalid_argument(format!("key {key:?} has a control character")));
    }
    for (name, list) in [
        ("fingerprints", &request.fingerprints),
        ("path_fingerprints", &request.path_fingerprints),
        ("first_row_fingerprints", &request.first_row_fingerprints),
    ] {
        if list.len() > MAX_FINGERPRINT_COUNT {
            let message = format!("{name} has more than {MAX_FINGERPRINT_COUNT} values");
            return Err(Error::new(ErrorKind::TooLarge, message));
        }
    }
    if request.abort_loads && !request.upsert {
        return Err(Error::invalid_argument("abort_loads is true, but upsert is false"));
    }
    Ok(())
}

/// The fingerprints of `request` are sorted.
fn create_input(request: &OpenLoadRequest) -> LoadInput {
    LoadInput {
        digest: request.digest.as_str().into(),
        row_count: request.row_count,
        is_upsert: request.upsert,
        fingerprints: request.fingerprints.as_slice().into(),
        path_fingerprints: request.path_fingerprints.as_slice().into(),
        first_row_fingerprints: request.first_row_fingerprints.as_slice().into(),
    }
}

/// Its hash is stored, so it must be the same in every release.
fn create_key(key: &str, request: &OpenLoadRequest) -> IdempotencyKey {
    let content = format!("load {}", request.upsert);
    IdempotencyKey { key: key.into(), content_hash: xxh3_128(content.as_bytes()) }
}

/// No client's key has a line feed.
fn create_finish_key(key: &str, digest: &str) -> IdempotencyKey {
    IdempotencyKey { key: format!("{key}\nfinish"), content_hash: xxh3_128(digest.as_bytes()) }
}

fn describe_load(head: &Snapshot, key: &str, load: &Load) -> LoadStatus {
    let state = match head.is_load_inactive(load) {
        true if load.is_aborted => LoadState::Aborted,
        true => LoadState::Expired,
        false => LoadState::Open,
    };
    LoadStatus {
        key: key.into(),
        state,
        upsert: load.input.is_upsert,
        epoch: (state == LoadState::Open).then_some(load.epoch),
        next_row: load.next_row,
        row_count: load.input.row_count,
        snapshot: load.last_snapshot,
    }
}

fn describe_finished_load(key: &str, request: &OpenLoadRequest, snapshot: u64) -> LoadStatus {
    LoadStatus {
        key: key.into(),
        state: LoadState::Finished,
        upsert: request.upsert,
        epoch: None,
        next_row: request.row_count,
        row_count: request.row_count,
        snapshot,
    }
}

fn create_conflict_error(message: String) -> Error {
    Error::new(ErrorKind::LoadConflict, message)
}

fn create_not_found_error(key: &str) -> Error {
    Error::new(ErrorKind::LoadNotFound, format!("the table has no load {key:?} to continue"))
}

fn create_reuse_error(key: &str) -> Error {
    let message = format!("key {key:?} was already used for a load with other content");
    Error::new(ErrorKind::IdempotencyKeyReused, message)
}
