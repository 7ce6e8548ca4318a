//! Every conflict rule, as one pure function. The committer runs it to decide what enters the log,
//! and every reader runs it again to replay the log. [`Operation`] states the rules in prose.

use std::ops::Range;
use std::sync::Arc;

use vlake_core::{Error, ErrorKind, FileId, Result, RowId, SnapshotId};

use crate::state::command::{Change, Command};
use crate::state::keys::{Key, KeyRecord};
use crate::state::operation::count_rows;
use crate::state::origins::NewRows;
use crate::state::paths::{Scope, find_file_object_kind};
use crate::state::row_locks::LegacyRowLock;
use crate::state::source::check_no_source;
use crate::state::tombstones::TombstoneBatch;
use crate::state::{State, Watermarks};
use crate::{
    AttributeDefinition, BaseRun, Build, BuildOutput, DataFile, DeltaRun, FoldRound, Generation,
};
use crate::{BacklogLimits, RemovedFile, Replacement, RowOrigins, RowPosition, is_managed_path};
use crate::{BuildFailure, FileSet, ObjectKind, Operation, PendingWrite, Receipt, WriteRoute};

/// Returns `Conflict` with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(Error::conflict(format!($($message)+)));
        }
    };
}
pub(crate) use require;

/// Applies `command` as part of the log entry `state.id`.
pub(crate) fn apply(state: &State, command: &Command) -> Result<(State, Receipt)> {
    check_objects(state, command)?;
    let mut next = state.clone();
    match &*command.change {
        Change::Operation(operation) => {
            next.last_operation_snapshot = state.id;
            apply_operation(&mut next, operation)?;
            if let Operation::ReplaceFiles { replacement, .. } = operation {
                replacement.record_commit(&mut next, command.key.key, state.next_file_id);
            }
        }
        Change::RaiseWatermarks { watermarks, retention_seconds } => {
            let current = state.identity.settings.retention_seconds;
            require!(current <= *retention_seconds, "retention_seconds has risen to {current}");
            raise_watermarks(&mut next, watermarks)?;
        }
        Change::Checkpoint(checkpoint) => checkpoint.install(&mut next)?,
        Change::Upgrade(upgrade) => upgrade.install(&mut next)?,
        Change::RaiseFormatVersion { string_attributes } => {
            next.raise_format_version(string_attributes)?;
        }
        Change::RecordSweep { oldest_snapshot } => {
            next.removals.forget_garbage(*oldest_snapshot);
            next.collect_purges(*oldest_snapshot);
        }
        Change::CompletePurge { snapshot } => next.complete_purge(*snapshot)?,
    }
    next.recovery_objects.extend(command.side_object.clone().map(|path| (state.id, path)));
    // The files after a build's base may be uncovered again when it publishes.
    let build_end = next.build.as_ref().map_or(FileId::MAX, |build| build.file_id_end);
    next.file_index_start = next.file_index_start.max(next.get_covered_end().min(build_end));

    let receipt = Receipt {
        snapshot: state.id,
        row_count: match &*command.change {
            Change::Operation(Operation::ChangeLoad(change)) => state.count_finished_rows(change),
            change => count_rows(change.get_files()),
        },
        first_file_id: state.next_file_id,
    };
    let record = KeyRecord::Commit { content_hash: command.key.content_hash, receipt };
    next.recent_keys.insert(command.key.key, record);
    Ok((next, receipt))
}

/// Rejects a command that adds an object which GC may have deleted.
fn check_objects(state: &State, command: &Command) -> Result<()> {
    let change = &*command.change;
    if change.get_registered_files().is_empty() {
        for file in change.get_files() {
            check_path(state, &file.path, Some(ObjectKind::DataFile))?;
        }
    }
    for index in change.get_files().iter().flat_map(|file| &file.index) {
        check_path(state, &index.path, Some(ObjectKind::FileIndex))?;
    }
    let kept_path = match (change, &state.generation) {
        (Change::Operation(Operation::FoldShard { shard, .. }), Some(generation)) => {
            generation.bases.get(*shard).map(|base| &base.object.path)
        }
        _ => None,
    };
    let objects = command.list_objects();
    let mut added = objects.iter().filter(|object| Some(&object.path) != kept_path);
    added.try_for_each(|object| check_path(state, &object.path, None))
}

fn check_path(state: &State, path: &str, file_object_kind: Option<ObjectKind>) -> Result<()> {
    let fence = state.watermarks.fence;
    let scope = state.get_namespace().parse_scope(path);
    match scope.filter(|_| find_file_object_kind(path) == file_object_kind) {
        Some(Scope::Staged(seen)) if seen < fence => {
            let message = format!("{path} was staged under a snapshot below fence {fence}");
            Err(Error::new(ErrorKind::Fenced, message))
        }
        Some(Scope::Staged(_)) => Ok(()),
        Some(Scope::Build(id)) if file_object_kind.is_none() => {
            require!(state.is_build_registered(id), "build {id} is not registered");
            Ok(())
        }
        _ => Err(Error::internal(format!("{path} is not a staged path of the expected kind"))),
    }
}

fn apply_operation(state: &mut State, operation: &Operation) -> Result<()> {
    match operation {
        Operation::Append { files } => apply_write(state, Write { files, ..Write::default() })?,
        Operation::Upsert { ids, files } => {
            apply_write(state, Write { files, replaced_ids: Some(ids), ..Write::default() })?;
        }
        Operation::RegisterFiles { files } => {
            apply_write(state, Write { files, is_registration: true, ..Write::default() })?;
        }
        Operation::Delete { ids } => {
            apply_write(state, Write { replaced_ids: Some(ids), ..Write::default() })?;
        }
        Operation::GatedWrite {
            files,
            replaced_ids,
            is_registration,
            limits,
            load_part,
            listed_snapshot,
        } => {
            let write = Write {
                files,
                replaced_ids: replaced_ids.as_ref(),
                is_registration: *is_registration,
                limits: Some(*limits),
                load_part: *load_part,
                listed_snapshot: *listed_snapshot,
                ..Write::default()
            };
            apply_write(state, write)?;
        }
        Operation::ReplaceFiles { files, is_registration, replacement, limits } => {
            let write = Write {
                files,
                is_registration: *is_registration,
                limits: *limits,
                replacement: Some(replacement),
                listed_snapshot: replacement.listed_snapshot,
                ..Write::default()
            };
            apply_write(state, write)?;
        }
        Operation::ReleaseWrite { first_file_id, files } => {
            release_write(state, *first_file_id, files)?;
        }
        Operation::RecordColumns { file_ids, columns } => {
            state.columns.record_files(file_ids, columns, state.id)?;
        }
        Operation::VerifyColumns { file_ids, columns } => {
            state.columns.verify_files(file_ids, columns, state.id)?;
        }
        Operation::UpdateFileTags { tags } => state.update_file_tags(tags)?,
        Operation::ReplaceColumns { file_id_end, columns } => {
            require!(*file_id_end == state.next_file_id, "files follow file_id_end {file_id_end}");
            state.columns.narrow_columns(columns);
            state.build.as_ref().map(|it| it.id).map_or(Ok(()), |id| abandon_build(state, id))?;
        }
        Operation::PublishDeltas { generation, deltas } => {
            let start = get_generation(state, *generation)?.get_covered_end();
            let covered_end = check_deltas(state, deltas, start)?;
            let generation = get_generation(state, *generation)?;
            for delta in deltas {
                generation.added_row_count += delta.row_count;
                generation.added_squared_error_sum += delta.squared_error_sum;
                generation.outlying_clusters.extend(delta.outlying_clusters.iter());
                generation.deltas.push(delta.clone());
            }
            reveal_writes(state, |write| !write.is_deferred && write.file_ids.end <= covered_end);
        }
        Operation::MergeDeltas { generation, inputs, output } => {
            merge_deltas(get_generation(state, *generation)?, inputs, output)?;
        }
        Operation::BeginFold { generation } => {
            let snapshot = state.id;
            let generation = get_generation(state, *generation)?;
            require!(generation.fold_round.is_none(), "a fold round is in progress");
            let file_id_end = generation.get_covered_end();
            generation.fold_round = Some(FoldRound { snapshot, file_id_end });
        }
        Operation::FoldShard {
            generation,
            round,
            shard,
            applied_snapshot,
            object,
            row_count,
            deletion_vectors,
        } => {
            require!(
                (*round..state.id).contains(applied_snapshot),
                "applied_snapshot {applied_snapshot} is not between round {round} and the head"
            );
            let create_base = |file_id_end| BaseRun {
                object: object.clone(),
                row_count: *row_count,
                file_id_end,
                applied_snapshot: *applied_snapshot,
            };
            fold_shard(get_generation(state, *generation)?, *round, *shard, create_base)?;
            state.deletion_vectors.extend(deletion_vectors.clone());
            retire_tombstones(state);
        }
        Operation::SetSearchEffort { generation, search_effort, recall, ground_truth } => {
            check_search_effort(*search_effort)?;
            let generation = get_generation(state, *generation)?;
            let calibration = &mut generation.calibration;
            (generation.search_effort, calibration.recall) = (*search_effort, recall.clone());
            calibration.ground_truth = ground_truth.clone().or(calibration.ground_truth.take());
        }
        Operation::ChangeLoad(change) => state.change_load(change)?,
        Operation::SetClasses { generation, replaced_path, classes } => {
            let current = &mut get_generation(state, *generation)?.calibration.classes;
            let current_path = current.as_ref().map(|it| &it.classes.path);
            require!(
                current_path == replaced_path.as_ref(),
                "replaced_path {replaced_path:?} is not the current one, {current_path:?}"
            );
            *current = Some(classes.clone());
        }
        &Operation::LockRows { owner, timeout_ms, .. } => {
            state.row_lock = Some(LegacyRowLock { owner, snapshot: state.id, timeout_ms });
        }
        Operation::AcquireRowLock(request) => state.acquire_row_lock(request),
        Operation::ReleaseRowLocks { owners, snapshot } => {
            state.row_locks.release_locks(owners, *snapshot);
        }
        Operation::BeginPurge => state.purge_start_snapshot = state.id,
        Operation::SetAlias { alias, table } => {
            crate::state::aliases::apply_alias(&mut state.aliases, alias, table.as_ref())?
        }
        Operation::ChangeName(change) => state.change_name(change)?,
        Operation::FenceDrops => state.drop_fence = state.id,
        Operation::RequestRebuild => state.is_rebuild_requested = true,
        Operation::RequestPurge => state.request_purge(),
        Operation::UpdateSettings { retention_seconds, attributes } => {
            if let Some(retention_seconds) = retention_seconds {
                Arc::make_mut(&mut state.identity).settings.retention_seconds = *retention_seconds;
            }
            attributes.as_deref().map_or(Ok(()), |it| define_attributes(state, it))?;
        }
        Operation::ResolveTombstones { snapshot, file_id_end, rows } => {
            let rows = rows.iter().map(|(file_id, rows)| (*file_id, rows));
            let removed_files = state.removals.files.clone();
            state.removals.add_rows(state.id, rows.filter(|(id, _)| !removed_files.contains(*id)));
            remove_tombstones(state, *snapshot, *file_id_end);
            state.last_retired_snapshot = state.id;
            retire_new_rows(state);
        }
        Operation::AddIdRun { run } => state.id_runs.add_run(run, state.next_file_id)?,
        Operation::TruncateIdRuns { path } => state.id_runs.truncate(path)?,
        Operation::BeginBuild { replaced_generation, parameters } => {
            require!(state.build.is_none(), "a build is registered");
            let current = state.generation.as_ref().map(|generation| generation.number);
            require!(
                *replaced_generation == current,
                "replaced_generation {replaced_generation:?} is not the current one, {current:?}"
            );
            let replacements = || state.pending.iterate_replacements();
            let leaving_files = replacements().flat_map(|it| &it.removed_files);
            let leaving_row_count: u64 = replacements().map(Replacement::count_removed_rows).sum();
            let purge = state.purge.filter(|purge| purge.indexed_snapshot.is_none());
            state.attributes.begin_build();
            state.builds_list_lengths = !state.is_entry_before(4);
            state.build = Some(Build {
                id: state.id,
                generation: current.unwrap_or(0) + 1,
                file_id_end: state.next_file_id,
                row_count: state.row_count + state.pending.get_row_count() - leaving_row_count,
                skipped_files: state.removals.files.join_files(leaving_files),
                skipped_row_count: state.removals.row_count + leaving_row_count,
                purge_snapshot: purge.map(|purge| purge.snapshot),
                parameters: parameters.clone(),
                is_requested: std::mem::take(&mut state.is_rebuild_requested),
            });
        }
        Operation::AbandonBuild { build_id } => abandon_build(state, *build_id)?,
        Operation::RecordBuildFailure { build_id, message } => {
            require!(state.is_build_registered(*build_id), "build {build_id} is not registered");
            state.build_failure =
                Some(BuildFailure { snapshot: state.id, message: message.clone() });
        }
        Operation::PublishGeneration { build_id, output } => {
            publish_generation(state, *build_id, output)?;
            retire_tombstones(state);
        }
    }
    Ok(())
}

/// What the operations that change rows have in common.
#[derive(Default)]
struct Write<'a> {
    files: &'a [DataFile],
    is_registration: bool,
    /// The earlier rows with these ids become hidden.
    replaced_ids: Option<&'a Arc<[RowId]>>,
    replacement: Option<&'a Arc<Replacement>>,
    limits: Option<BacklogLimits>,
    load_part: Option<crate::LoadPart>,
    listed_snapshot: Option<SnapshotId>,
}

fn apply_write(state: &mut State, write: Write<'_>) -> Result<()> {
    let Write { files, is_registration, replaced_ids, replacement, limits, load_part, .. } = write;
    let load_file_id = match load_part {
        Some(part) => state.add_load_part(part, files, replaced_ids.is_some())?,
        None => None,
    };
    if replaced_ids.is_some() || replacement.is_some() {
        state.loads.record_delete(load_part);
    }
    if !files.is_empty() {
        state.loads.record_append(load_part);
    }
    match replacement {
        Some(replacement) => replacement.check(state, files)?,
        None => check_no_source(state)?,
    }
    files.iter().try_for_each(|file| state.columns.check_revision(file))?;
    state.record_write();
    let removed_files = replacement.map_or(&[][..], |it| &it.removed_files);
    let registered_files = if is_registration { files } else { &[] };
    register_paths(state, registered_files, removed_files, write.listed_snapshot)?;
    let row_count = count_rows(files);
    // Nothing could refuse it while it is pending, when a delete would hide rows that may be new.
    let has_ambiguous_ids = replacement.is_some_and(|it| it.has_ambiguous_ids());
    let limits = limits.filter(|limits| limits.is_acknowledged || !has_ambiguous_ids);
    let route = limits.map_or(WriteRoute::Direct, |limits| state.route_write(&limits, row_count));
    let route = route.max(state.pending.route_next_part(load_file_id));
    if route == WriteRoute::Direct && replaced_ids.is_some() {
        add_tombstones(state, replaced_ids, state.pending.list_later_files());
    }
    let file_ids = append_files(state, files)?;
    if is_registration && files.iter().any(|file| file.partition_values.is_none()) {
        state.attributes.check_notations(|name| state.columns.is_text_partition(name))?;
    }
    // A part cannot take effect with its commit while an earlier one awaits its visibility.
    let is_acknowledged = limits.is_some_and(|limits| limits.is_acknowledged)
        && state.pending.find_last_part(load_file_id).is_none_or(|part| part.is_acknowledged);
    if let Some(replacement) = replacement {
        replacement.delete_added_rows(state, file_ids.start);
        replacement.carry_deletes(state, file_ids.start);
        let is_effective = route == WriteRoute::Direct || is_acknowledged;
        let snapshot = if is_effective { state.id } else { NewRows::PENDING };
        state.new_rows.add_files(file_ids.clone(), files, snapshot);
        retire_new_rows(state);
    }
    if route == WriteRoute::Direct {
        state.row_count += row_count;
        replacement.inspect(|replacement| replacement.take_effect(state));
        return Ok(());
    }
    if is_acknowledged && !state.is_entry_before(3) {
        let receipt = Receipt { snapshot: state.id, row_count, first_file_id: file_ids.start };
        let record = KeyRecord::Commit { content_hash: 0, receipt };
        state.recent_keys.insert(Key::for_acknowledged_write(file_ids.start), record);
    }
    state.pending.push(PendingWrite {
        file_ids,
        row_count,
        is_deferred: route == WriteRoute::Deferred,
        // The deletes of the removed files' rows must reach their copies.
        is_acknowledged: is_acknowledged || replacement.is_some(),
        replaced_ids: replaced_ids.cloned(),
        replacement: replacement.cloned(),
        load_file_id,
    });
    Ok(())
}

/// Makes the pending writes that satisfy `predicate` take effect, in file order.
fn reveal_writes(state: &mut State, predicate: impl Fn(&PendingWrite) -> bool) {
    let later_files = state.pending.list_later_files();
    for (write, invisible_files) in state.pending.remove_writes(predicate) {
        state.record_write();
        state.record_late_write(&write, &later_files);
        add_tombstones(state, write.replaced_ids.as_ref(), invisible_files);
        state.row_count += write.row_count;
        write.replacement.inspect(|replacement| replacement.take_effect(state));
        state.new_rows.reveal_files(write.file_ids.clone(), state.id);
        let first_file_id = write.file_ids.start;
        let receipt = Receipt { snapshot: state.id, row_count: write.row_count, first_file_id };
        let record = KeyRecord::Commit { content_hash: 0, receipt };
        state.recent_keys.insert(Key::for_pending_write(first_file_id), record);
    }
}

fn release_write(state: &mut State, first_file_id: FileId, files: &[DataFile]) -> Result<()> {
    let Some(write) = state.pending.find_write(first_file_id) else {
        return Err(Error::conflict(format!("file_id {first_file_id} is not pending")));
    };
    let writes = Vec::from_iter(state.pending.iterate_prerequisites(write).cloned());
    let count_files = |it: &PendingWrite| if it.is_deferred { it.file_ids.len() } else { 0 };
    let file_count: usize = writes.iter().map(count_files).sum();
    require!(files.len() == file_count, "files are not the {file_count} that are pending");
    let mut files = files.iter().cloned();
    for write in writes {
        let write_files = Vec::from_iter(files.by_ref().take(count_files(&write)));
        release_single_write(state, write, &write_files)?;
    }
    Ok(())
}

fn release_single_write(state: &mut State, write: PendingWrite, files: &[DataFile]) -> Result<()> {
    reveal_writes(state, |other| other.file_ids == write.file_ids);
    state.last_delete_snapshot = state.id;
    if !write.is_deferred {
        return Ok(());
    }
    require!(
        (files.len(), count_rows(files)) == (write.file_ids.len(), write.row_count),
        "files are not those of the pending file_ids {:?}",
        write.file_ids
    );
    state.pending.add_void_files(write.file_ids.clone());
    // GC deletes a file index once its first id is covered.
    let mut files: Vec<_> =
        files.iter().map(|file| DataFile { index: None, ..file.clone() }).collect();
    if write.is_acknowledged && !state.is_entry_before(3) {
        // Its rows stay before those that were written after its acknowledgement.
        for (file_id, file) in write.file_ids.clone().zip(&mut files) {
            let start = RowPosition::at_file(file_id);
            file.origins.get_or_insert_with(|| Arc::new(RowOrigins::from_start(start)));
        }
    }
    let new_file_ids = append_files(state, &files)?;
    for (file_id, file) in new_file_ids.clone().zip(&files) {
        record_path(state, &file.path, file_id);
    }
    write.replacement.inspect(|it| it.delete_added_rows(state, new_file_ids.start));
    state.removals.copy_rows(state.id, write.file_ids.clone(), new_file_ids.start);
    state.new_rows.move_files(write.file_ids.clone(), new_file_ids.clone());
    state.tombstones.extend_to_files(write.file_ids.start, new_file_ids);
    state.build.as_ref().map(|build| build.id).map_or(Ok(()), |id| abandon_build(state, id))
}

pub(super) fn define_attributes(
    state: &mut State,
    definitions: &[AttributeDefinition],
) -> Result<()> {
    let is_entry_before_v3 = state.is_entry_before(3);
    state.attributes.redefine(
        definitions,
        &state.identity.settings,
        &mut state.columns,
        is_entry_before_v3,
    )?;
    let build_id = state.build.as_ref().map(|build| build.id);
    let is_build_complete = build_id.is_some() && !state.attributes.is_build_incomplete();
    if state.generation.is_some() {
        state.is_rebuild_requested |=
            state.attributes.is_generation_incomplete() && !is_build_complete;
    } else if let Some(build_id) = build_id.filter(|_| !is_build_complete) {
        // Filters work without an index, and must not stop working when the first is published.
        abandon_build(state, build_id)?;
    }
    Ok(())
}

/// Returns the ids of `files`.
fn append_files(state: &mut State, files: &[DataFile]) -> Result<Range<FileId>> {
    let first_file_id = state.next_file_id;
    let file_count = u64::from(first_file_id) + files.len() as u64;
    state.next_file_id = FileId::try_from(file_count).map_err(|_| {
        Error::new(ErrorKind::TooLarge, format!("file_count {file_count} exceeds {}", FileId::MAX))
    })?;
    state.tail_files.extend(files.iter().cloned().map(Arc::new));
    for (file_id, file) in (first_file_id..state.next_file_id).zip(files) {
        state.columns.add_file(file_id, file);
        if file.skipped_row_count > 0 {
            Arc::make_mut(&mut state.files_with_skipped_rows).insert(file_id);
        }
    }
    state.attributes.update_types(&state.columns, state.is_entry_before(3))?;
    Ok(first_file_id..state.next_file_id)
}

/// Checks only the paths since the checkpoint. The submitter has checked the key index.
fn register_paths(
    state: &mut State,
    files: &[DataFile],
    removed_files: &[RemovedFile],
    listed_snapshot: Option<SnapshotId>,
) -> Result<()> {
    for file in removed_files {
        record_path(state, &file.path, file.id);
    }
    for (file, file_id) in files.iter().zip(state.next_file_id..=FileId::MAX) {
        let is_removed = |record: &KeyRecord| {
            matches!(record, KeyRecord::File { file_id, .. }
                if removed_files.binary_search_by_key(file_id, |it| it.id).is_ok())
        };
        let previous = record_path(state, &file.path, file_id);
        if let Some(record) = previous.filter(|record| !is_removed(record)) {
            record.check_path_is_new(&file.path, state, listed_snapshot)?;
        }
    }
    Ok(())
}

/// Returns the record that it replaces. Only registered paths have records.
fn record_path(state: &mut State, path: &str, file_id: FileId) -> Option<KeyRecord> {
    if is_managed_path(path) {
        return None;
    }
    state.recent_keys.insert(Key::for_path(path), KeyRecord::File { snapshot: state.id, file_id })
}

fn add_tombstones(state: &mut State, ids: Option<&Arc<[RowId]>>, invisible_files: FileSet) {
    if let Some(ids) = ids.filter(|ids| !ids.is_empty() && state.next_file_id > 0).cloned() {
        let (snapshot, file_id_end) = (state.id, state.next_file_id);
        state.tombstones.push(TombstoneBatch { snapshot, file_id_end, invisible_files, ids });
        state.last_delete_snapshot = snapshot;
    }
}

/// Retires the tombstones and removals that every base has applied to all files that they concern.
/// None retires while a build is registered: its bases have not applied them yet.
fn retire_tombstones(state: &mut State) {
    let (Some(generation), None) = (&state.generation, &state.build) else { return };
    let snapshot = generation.bases.iter().map(|base| base.applied_snapshot).min();
    let file_id_ends = generation.bases.iter().map(|base| base.file_id_end);
    let file_id_end = file_id_ends.chain(state.pending.get_first_deferred_file()).min();
    let (snapshot, end) = (snapshot.unwrap_or(0), file_id_end.unwrap_or(0));
    let retired = [remove_tombstones(state, snapshot, end), state.removals.retire(snapshot, end)];
    for (snapshot, end) in retired.into_iter().flatten() {
        state.last_retired_snapshot = state.last_retired_snapshot.max(snapshot);
        state.retired_file_id_end = state.retired_file_id_end.max(end);
    }
    retire_new_rows(state);
}

/// Returns the snapshot and the `file_id_end` of the last batch that it has removed.
fn remove_tombstones(
    state: &mut State,
    snapshot: SnapshotId,
    file_id_end: FileId,
) -> Option<(SnapshotId, FileId)> {
    let (snapshot, end) = state.tombstones.retire(snapshot, file_id_end)?;
    if !state.is_entry_before(3) {
        state.retired_tombstone_file_id_end = state.retired_tombstone_file_id_end.max(end);
    }
    Some((snapshot, end))
}

fn retire_new_rows(state: &mut State) {
    state.new_rows.retire(state.tombstones.iterate_batches().next().map(|batch| batch.snapshot));
}

fn get_generation(state: &mut State, number: u64) -> Result<&mut Generation> {
    let generation = state.generation.as_mut().filter(|generation| generation.number == number);
    let create_error = || Error::conflict(format!("generation {number} is not current"));
    generation.map(Arc::make_mut).ok_or_else(create_error)
}

/// Returns the end of `deltas`, which must be contiguous from `covered_end`.
fn check_deltas(state: &State, deltas: &[DeltaRun], mut covered_end: FileId) -> Result<FileId> {
    let limit = state.next_file_id;
    for DeltaRun { file_ids, .. } in deltas {
        require!(
            file_ids.start == covered_end && !file_ids.is_empty() && file_ids.end <= limit,
            "file_ids {file_ids:?} is not a prefix of the uncovered files {covered_end}..{limit}"
        );
        covered_end = file_ids.end;
    }
    require!(!state.pending.is_split_at(covered_end), "file_id {covered_end} splits a write");
    Ok(covered_end)
}

fn check_search_effort(search_effort: f32) -> Result<()> {
    if search_effort.is_finite() && search_effort > 0.0 {
        return Ok(());
    }
    Err(Error::invalid_argument(format!("search_effort {search_effort} is not a positive number")))
}

fn merge_deltas(generation: &mut Generation, inputs: &[Arc<str>], output: &DeltaRun) -> Result<()> {
    let file_ids = &output.file_ids;
    let start = generation.deltas.partition_point(|delta| delta.file_ids.start < file_ids.start);
    let end = generation.deltas.partition_point(|delta| delta.file_ids.start < file_ids.end);
    let replaced = generation.deltas.get(start..end).unwrap_or_default();
    let union = replaced.first().zip(replaced.last());
    require!(
        union.is_some_and(|(first, last)| (first.file_ids.start..last.file_ids.end) == *file_ids)
            && replaced.iter().map(|delta| &delta.object.path).eq(inputs),
        "inputs {inputs:?} are not the deltas of file_ids {file_ids:?}"
    );
    let row_count: u64 = replaced.iter().map(|delta| delta.row_count).sum();
    require!(output.row_count == row_count, "row_count {} is not {row_count}", output.row_count);
    if let Some(FoldRound { file_id_end: cut, .. }) = generation.fold_round {
        require!(
            file_ids.end <= cut || cut <= file_ids.start,
            "file_ids {file_ids:?} crosses the fold round's cut {cut}"
        );
    }
    generation.deltas.splice(start..end, [output.clone()]);
    Ok(())
}

fn fold_shard(
    generation: &mut Generation,
    round_snapshot: SnapshotId,
    shard: usize,
    create_base: impl FnOnce(FileId) -> BaseRun,
) -> Result<()> {
    let Some(round) = generation.fold_round.filter(|round| round.snapshot == round_snapshot) else {
        return Err(Error::conflict(format!("fold round {round_snapshot} is not in progress")));
    };
    require!(
        generation.bases.get(shard).is_some_and(|base| !round.is_folded(base)),
        "shard {shard} does not exist or is already folded"
    );
    Arc::make_mut(&mut generation.bases)[shard] = create_base(round.file_id_end);
    if generation.bases.iter().all(|base| round.is_folded(base)) {
        generation.deltas.retain(|delta| delta.file_ids.start >= round.file_id_end);
        generation.fold_round = None;
    }
    Ok(())
}

fn take_build(state: &mut State, build_id: SnapshotId) -> Result<Build> {
    // A build cannot end in the entry that registers it, which keeps build ids unique.
    let build = state.build.take().filter(|build| build.id == build_id && build_id < state.id);
    build.ok_or_else(|| Error::conflict(format!("build {build_id} is not registered")))
}

fn abandon_build(state: &mut State, build_id: SnapshotId) -> Result<()> {
    state.is_rebuild_requested |= take_build(state, build_id)?.is_requested;
    retire_tombstones(state);
    Ok(())
}

fn publish_generation(state: &mut State, build_id: SnapshotId, output: &BuildOutput) -> Result<()> {
    let build = take_build(state, build_id)?;
    check_search_effort(output.search_effort)?;
    require!(!output.bases.is_empty(), "build {build_id} has no base run");
    let base_end = build.file_id_end.saturating_add(output.extension.file_count);
    require!(
        base_end <= state.next_file_id && !state.pending.is_split_at(base_end),
        "the base runs end at file_id {base_end}, inside a write or after next_file_id {}",
        state.next_file_id
    );
    let covered_end = check_deltas(state, &output.deltas, base_end)?;
    reveal_writes(state, |write| {
        write.file_ids.end <= if write.is_deferred { base_end } else { covered_end }
    });
    state.removals.retire_files(&build.skipped_files);
    state.build_failure = None;
    state.attributes.publish_build();
    state.has_indexed_list_lengths = state.builds_list_lengths;
    if let Some(purge_snapshot) = build.purge_snapshot {
        state.record_purged_index(purge_snapshot);
    }
    state.generation = Some(Arc::new(build.create_generation(output)));
    state.deletion_vectors.extend(output.deletion_vectors.iter().cloned());
    Ok(())
}

fn raise_watermarks(state: &mut State, raised: &Watermarks) -> Result<()> {
    let Watermarks { oldest_snapshot, fence, oldest_key_snapshot } = &mut state.watermarks;
    for (watermark, value) in [
        (oldest_snapshot, raised.oldest_snapshot),
        (fence, raised.fence),
        (oldest_key_snapshot, raised.oldest_key_snapshot),
    ] {
        require!(value < state.id, "watermark {value} is above the head");
        *watermark = value.max(*watermark);
    }
    Ok(())
}
