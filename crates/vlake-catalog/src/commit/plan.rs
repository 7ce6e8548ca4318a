//! Applies a batch of submissions to a head, which gives their outcomes and the next log entry. No I/O.

use std::collections::BTreeSet;

use vlake_core::{Error, FileId, Result};

use crate::commit::committer::{Outcome, Submission};
use crate::commit::flush::LostObjects;
use crate::commit::helping::inbox::PostedBatch;
use crate::log::head::{Head, create_table_not_found_error};
use crate::log::{Body, Entry, Log};
use crate::state::State;
use crate::state::apply::apply;
use crate::state::command::StoredCommand;

#[derive(Clone)]
pub(crate) struct PlanInput {
    pub head: Head,
    /// From the posts of other writers. They come first, and get no outcome.
    pub collected: Vec<PostedBatch>,
    pub submissions: Vec<Submission>,
    /// This many of the first `submissions` were queued before the head's entry was created.
    pub concurrent_count: usize,
    /// The first files of the pending writes that have no open call.
    pub abandoned_writes: BTreeSet<FileId>,
    pub lost_objects: LostObjects,
}

/// The outcomes of a batch on one head. They hold once `entry` is in the log or, without an entry,
/// if that head was fresh.
pub(crate) struct Plan {
    /// Those of the first submissions. The others must wait for the next entry.
    pub outcomes: Vec<Outcome>,
    pub entry: Option<(Entry, State)>,
}

pub(crate) fn plan_batch(log: &Log, input: &PlanInput) -> Plan {
    let PlanInput {
        head,
        collected,
        submissions,
        concurrent_count,
        abandoned_writes,
        lost_objects,
    } = input;
    let create_error = || create_table_not_found_error(&log.table);
    let Some(head_state) = head.snapshot.as_ref().map(|it| it.get_state()) else {
        let outcomes = submissions.iter().map(|_| Outcome::Rejected(create_error())).collect();
        return Plan { outcomes, entry: None };
    };
    let (mut state, mut commands) = (State { id: head.id + 1, ..head_state.clone() }, Vec::new());
    for batch in collected {
        for submission in &batch.submissions {
            let abandoned_writes = &batch.abandoned_writes;
            admit_submission(&mut state, &mut commands, submission, abandoned_writes, lost_objects)
                .ok();
        }
    }
    // The call of a collected write may have ended. If that write is pending, one that began later must wait
    // for the next entry, whose committer checks for abandoned writes.
    let has_new_pending_write =
        state.pending.iter().any(|it| head_state.pending.find_write(it.file_ids.start).is_none());
    let admitted_count = if has_new_pending_write { *concurrent_count } else { submissions.len() };
    let admit = |submission: &Submission| match submission.table_uuid == head_state.identity.uuid {
        true => {
            admit_submission(&mut state, &mut commands, submission, abandoned_writes, lost_objects)
        }
        false => Err(create_error()),
    };
    let outcomes = submissions.iter().take(admitted_count).map(admit).map_while(Result::transpose);
    let outcomes = outcomes.map(|it| it.unwrap_or_else(Outcome::Rejected)).collect();
    let entry = (!commands.is_empty()).then(|| create_commands_entry(log, head, state, commands));
    Plan { outcomes, entry }
}

/// Applies `submission` to `state` and adds it to `commands`, if it is new and valid. Returns `None` if it
/// must wait for the next entry.
fn admit_submission(
    state: &mut State,
    commands: &mut Vec<StoredCommand>,
    submission: &Submission,
    abandoned_writes: &BTreeSet<FileId>,
    lost_objects: &LostObjects,
) -> Result<Option<Outcome>> {
    let command = &submission.command;
    let record = state.recent_keys.get(&command.key.key);
    if let Some(receipt) = command.key.get_receipt(record, state)? {
        return Ok(Some(Outcome::Committed(receipt)));
    }
    if submission.first_snapshot < state.watermarks.oldest_key_snapshot {
        return Err(Error::unavailable("commit is older than the retention of its key"));
    }
    if submission.checked_snapshot < state.checkpoint.snapshot {
        return Ok(Some(Outcome::Stale));
    }
    if submission.is_client_write
        && abandoned_writes.iter().any(|id| state.pending.find_write(*id).is_some())
    {
        return Ok(Some(Outcome::Blocked(abandoned_writes.clone())));
    }
    let (next_state, receipt) = apply(state, command)?;
    // GC deletes the objects of a command that is too old, and `apply` has the better error for that.
    lost_objects.check_command(command)?;
    // A tombstone does not hide the new rows of a replacement that takes effect in its own entry.
    if next_state.tombstones.count_ids() > state.tombstones.count_ids()
        && state.new_rows.has_rows_of_snapshot(state.id)
    {
        return Ok(None);
    }
    *state = next_state;
    commands.push(command.into());
    Ok(Some(Outcome::Committed(receipt)))
}

/// `state` is the one after `commands`.
pub(crate) fn create_commands_entry(
    log: &Log,
    head: &Head,
    state: State,
    commands: Vec<StoredCommand>,
) -> (Entry, State) {
    let body = Body::Commands { checkpoint: state.checkpoint.clone(), commands };
    let entry = head.create_entry(&log.objects, body);
    let state = State { entry_nonce: entry.nonce, ..state };
    (entry, state)
}
