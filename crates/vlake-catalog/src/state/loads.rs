//! Loads: inputs that take several commits, and must be committed once and in order.
//!
//! ```text
//! Begin --> part at row 0 --> part at the next row --> ... --> Finish
//!             Resume gives a new epoch; Abort ends the load, whose rows stay
//! ```
//!
//! A part commits only with the load's current epoch, and only at its next row. So the committed rows
//! are always a prefix of the input, and no delayed part commits after a resumption or an abort. A part
//! stays pending while an earlier one does, so the visible rows are a prefix too.
//! See journal/loads.md.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vlake_core::{Error, ErrorKind, FileId, Result, SnapshotId};
use xxhash_rust::xxh3::xxh3_64;

use crate::state::State;
use crate::state::apply::require;
use crate::{DataFile, PendingWrite};

pub const MAX_OPEN_LOAD_COUNT: usize = 256;
/// Of the unfinished loads of a table, which therefore take at most about 9 MB, and of its finished ones.
pub const MAX_STORED_FINGERPRINT_COUNT: usize = 1_000_000;
const MAX_KEYED_LOAD_COUNT: usize = 1024;
/// Exceeds the commands of a log entry. Epochs are derived from snapshots, so that a table does not
/// repeat those of a dropped table with its name.
const EPOCHS_PER_SNAPSHOT: u64 = 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadInput {
    /// Chosen by the client. Inputs with one digest have the same rows in the same order.
    pub digest: Arc<str>,
    /// Includes the rows that are skipped for a null vector, as row offsets do.
    pub row_count: u64,
    pub is_upsert: bool,
    /// The sorted hashes of the input's parts, which identify it after a change.
    pub fingerprints: Arc<[u64]>,
    /// The sorted hashes of the paths of its files, which identify it in other parts.
    #[serde(default)]
    pub path_fingerprints: Arc<[u64]>,
    /// The sorted hashes of the first row of each file, which identify it in other parts on any host.
    #[serde(default)]
    pub first_row_fingerprints: Arc<[u64]>,
}

impl LoadInput {
    pub fn is_overlapping(&self, other: &Self) -> bool {
        self.digest == other.digest
            || self.count_shared(other).any(|(count, _)| count > 0)
            || count_shared_values(&self.first_row_fingerprints, &other.first_row_fingerprints) > 0
    }

    /// Whether `other` has all parts or all files of this input.
    fn is_subset(&self, other: &Self) -> bool {
        self.digest == other.digest
            || self.count_shared(other).any(|(count, total)| count > 0 && count == total)
    }

    /// For the parts and for the paths, how many of this input's `other` has, and how many there are.
    fn count_shared(&self, other: &Self) -> impl Iterator<Item = (usize, usize)> {
        let pairs = [
            (&self.fingerprints, &other.fingerprints),
            (&self.path_fingerprints, &other.path_fingerprints),
        ];
        pairs.into_iter().map(|(own, other)| (count_shared_values(own, other), own.len()))
    }

    fn count_fingerprints(&self) -> usize {
        self.fingerprints.len() + self.path_fingerprints.len() + self.first_row_fingerprints.len()
    }
}

/// `sorted_values` ascend.
fn count_shared_values(values: &[u64], sorted_values: &[u64]) -> usize {
    values.iter().filter(|it| sorted_values.binary_search(it).is_ok()).count()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub input: LoadInput,
    /// Unique among all loads of the table.
    pub epoch: u64,
    /// Identifies the request that was given `epoch`, so that its repeat gets no other.
    pub request_id: u64,
    /// The offset in the input of the first row that is not committed.
    pub next_row: u64,
    pub added_row_count: u64,
    pub first_snapshot: SnapshotId,
    /// The last one that changed the load.
    pub last_snapshot: SnapshotId,
    #[serde(default)]
    pub is_aborted: bool,
    /// The first file id of its first part with rows, which identifies its pending writes.
    #[serde(default)]
    pub first_file_id: Option<FileId>,
    /// Whether no other write has deleted or replaced rows since its first part.
    #[serde(default)]
    pub has_only_own_deletes: bool,
    /// Whether no other write has added rows since it began.
    #[serde(default)]
    pub has_only_own_rows: bool,
}

impl Load {
    pub fn is_complete(&self) -> bool {
        self.next_row == self.input.row_count
    }

    /// Whether a rerun without its key would repeat rows, and can be recognized by the fingerprints.
    pub fn could_be_repeated(&self) -> bool {
        self.has_recognizable_rows() && !self.input.is_upsert
    }

    fn has_recognizable_rows(&self) -> bool {
        self.next_row > 0 && self.input.count_fingerprints() > 0
    }
}

/// A client that has generated its key may have been killed before it received the result, so its
/// record is kept for as long as idempotency keys are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinishedLoad {
    digest_hash: u64,
    #[serde(default)]
    pub first_row_fingerprints: Arc<[u64]>,
    pub client_id: u64,
    pub snapshot: SnapshotId,
}

impl FinishedLoad {
    pub fn has_input(&self, input: &LoadInput) -> bool {
        self.digest_hash == xxh3_64(input.digest.as_bytes())
    }

    pub fn shares_file(&self, input: &LoadInput) -> bool {
        count_shared_values(&self.first_row_fingerprints, &input.first_row_fingerprints) > 0
    }
}

/// The position of a write in a load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadPart {
    pub epoch: u64,
    pub first_row: u64,
}

/// A change that names an `epoch` fails with `Conflict` unless a load has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LoadChange {
    /// No load may have `key`. An upsert fails with `LoadConflict` while another load accepts parts,
    /// and so does every load beyond [`MAX_OPEN_LOAD_COUNT`].
    Begin {
        key: Arc<str>,
        input: LoadInput,
        request_id: u64,
        /// No load that overlaps `input` may have begun or finished after this snapshot.
        #[serde(default)]
        checked_snapshot: Option<SnapshotId>,
    },
    /// Gives an active load a new epoch. An upsert fails as in `Begin`.
    Resume { epoch: u64, request_id: u64 },
    /// Begins an active load without rows again, with another input.
    Restart { epoch: u64, input: LoadInput, request_id: u64 },
    /// Removes a complete load, and the inactive ones whose input it includes. The receipt has the
    /// number of rows that the load added. With `client_id`, a load with rows leaves a [`FinishedLoad`].
    /// Only its acknowledged parts may be pending.
    Finish {
        epoch: u64,
        #[serde(default)]
        client_id: Option<u64>,
    },
    /// Removes a load. One with rows and fingerprints stays as inactive until its second abort.
    /// With `requires_no_rows`, none of its parts may have committed.
    Abort { epoch: u64, requires_no_rows: bool },
}

/// The loads that have not been removed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Loads {
    /// Oldest first, each with its key.
    #[serde(deserialize_with = "crate::state::collections::deserialize_vector")]
    pub open: imbl::Vector<(Arc<str>, Load)>,
    last_epoch: u64,
    /// Oldest first. Each `Finish` removes the expired ones.
    #[serde(default, deserialize_with = "crate::state::collections::deserialize_vector")]
    pub finished: imbl::Vector<FinishedLoad>,
    /// The latest loads that have finished without a `client_id`, oldest first. They affect only the loads
    /// whose clients had begun by then.
    #[serde(default, deserialize_with = "crate::state::collections::deserialize_vector")]
    finished_with_key: imbl::Vector<FinishedLoad>,
}

impl Loads {
    fn find_index(&self, epoch: u64) -> Option<usize> {
        self.open.iter().position(|(_, load)| load.epoch == epoch)
    }

    fn get_index(&self, epoch: u64) -> Result<usize> {
        self.find_index(epoch).ok_or_else(|| Error::conflict(format!("no load has epoch {epoch}")))
    }

    fn create_epoch(&mut self, snapshot: SnapshotId) -> u64 {
        self.last_epoch = (self.last_epoch + 1).max(snapshot * EPOCHS_PER_SNAPSHOT);
        self.last_epoch
    }

    pub fn iterate_finished_after(
        &self,
        snapshot: SnapshotId,
    ) -> impl Iterator<Item = &FinishedLoad> {
        let lists = [&self.finished, &self.finished_with_key].into_iter();
        lists.flat_map(move |list| list.iter().rev().take_while(move |it| it.snapshot > snapshot))
    }

    fn record_keyed_load(&mut self, load: FinishedLoad) {
        let loads = &mut self.finished_with_key;
        loads.push_back(load);
        let mut fingerprint_count = 0;
        let kept_loads = loads.iter().rev().take(MAX_KEYED_LOAD_COUNT).take_while(|it| {
            fingerprint_count += it.first_row_fingerprints.len();
            fingerprint_count <= MAX_STORED_FINGERPRINT_COUNT
        });
        *loads = loads.skip(loads.len() - kept_loads.count());
    }

    fn has_overlap_after(&self, input: &LoadInput, snapshot: SnapshotId) -> bool {
        let mut finished = self.iterate_finished_after(snapshot);
        let mut begun = self.open.iter().filter(|(_, load)| load.first_snapshot > snapshot);
        finished.any(|load| load.has_input(input) || load.shares_file(input))
            || begun.any(|(_, load)| load.input.is_overlapping(input))
    }

    /// Runs for each write that adds rows. `part` is its position in a load.
    pub fn record_append(&mut self, part: Option<LoadPart>) {
        for index in 0..self.open.len() {
            let load = &self.open[index].1;
            if load.has_only_own_rows && part.is_none_or(|part| part.epoch != load.epoch) {
                self.open[index].1.has_only_own_rows = false;
            }
        }
    }

    /// Runs for each write that deletes or replaces rows. `part` is its position in a load.
    pub fn record_delete(&mut self, part: Option<LoadPart>) {
        for index in 0..self.open.len() {
            let load = &self.open[index].1;
            let is_own = part.is_some_and(|part| part.epoch == load.epoch);
            if load.has_only_own_deletes && load.next_row > 0 && !is_own {
                self.open[index].1.has_only_own_deletes = false;
            }
        }
    }
}

impl State {
    /// An aborted or expired load accepts no part, and blocks no upsert. It stays in the state, so that
    /// a rerun is refused and does not repeat its rows.
    pub fn is_load_inactive(&self, load: &Load) -> bool {
        load.is_aborted || load.last_snapshot < self.watermarks.oldest_key_snapshot
    }

    /// The `row_count` in the receipt of `change`.
    pub fn count_finished_rows(&self, change: &LoadChange) -> u64 {
        let LoadChange::Finish { epoch, .. } = change else { return 0 };
        self.loads.find_index(*epoch).map_or(0, |index| self.loads.open[index].1.added_row_count)
    }

    pub fn change_load(&mut self, change: &LoadChange) -> Result<()> {
        let snapshot = self.id;
        match change {
            LoadChange::Begin { key, input, request_id, checked_snapshot } => {
                require!(self.loads.open.iter().all(|it| it.0 != *key), "load {key:?} is open");
                require!(
                    !checked_snapshot.is_some_and(|it| self.loads.has_overlap_after(input, it)),
                    "a load that overlaps load {key:?} follows its checked_snapshot"
                );
                self.check_upsert_is_alone(key, input)?;
                self.free_load_capacity(input)?;
                let load = Load {
                    input: input.clone(),
                    epoch: self.loads.create_epoch(snapshot),
                    request_id: *request_id,
                    next_row: 0,
                    added_row_count: 0,
                    first_snapshot: snapshot,
                    last_snapshot: snapshot,
                    is_aborted: false,
                    first_file_id: None,
                    has_only_own_deletes: !self.is_entry_before(5),
                    has_only_own_rows: !self.is_entry_before(5),
                };
                self.loads.open.push_back((key.clone(), load));
            }
            LoadChange::Resume { epoch, request_id } => {
                let index = self.loads.get_index(*epoch)?;
                let (key, load) = &self.loads.open[index];
                require!(!self.is_load_inactive(load), "load {key:?} is inactive");
                if !load.is_complete() {
                    self.check_upsert_is_alone(key, &load.input)?;
                }
                let epoch = self.loads.create_epoch(snapshot);
                let load = &mut self.loads.open[index].1;
                (load.epoch, load.request_id, load.last_snapshot) = (epoch, *request_id, snapshot);
            }
            LoadChange::Restart { epoch, input, request_id } => {
                let (key, load) = self.loads.open.remove(self.loads.get_index(*epoch)?);
                require!(load.next_row == 0, "load {key:?} has rows");
                require!(!self.is_load_inactive(&load), "load {key:?} is inactive");
                let (input, request_id) = (input.clone(), *request_id);
                let begin = LoadChange::Begin { key, input, request_id, checked_snapshot: None };
                self.change_load(&begin)?;
            }
            LoadChange::Finish { epoch, client_id } => {
                let (key, load) = self.loads.open.remove(self.loads.get_index(*epoch)?);
                if !load.is_complete() {
                    let (next_row, row_count) = (load.next_row, load.input.row_count);
                    let message = format!("load {key:?} has {next_row} of its {row_count} rows");
                    return Err(Error::new(ErrorKind::LoadConflict, message));
                }
                let is_awaited = |it: &PendingWrite| it.is_part_of(&load) && !it.is_acknowledged;
                require!(!self.pending.iter().any(is_awaited), "load {key:?} has a pending part");
                let is_kept = |(_, other): &&(Arc<str>, Load)| {
                    !(self.is_load_inactive(other) && other.input.is_subset(&load.input))
                };
                self.loads.open = self.loads.open.iter().filter(is_kept).cloned().collect();
                let oldest = self.watermarks.oldest_key_snapshot;
                for finished in [&mut self.loads.finished, &mut self.loads.finished_with_key] {
                    while finished.front().is_some_and(|it| it.snapshot < oldest) {
                        finished.pop_front();
                    }
                }
                let record = FinishedLoad {
                    digest_hash: xxh3_64(load.input.digest.as_bytes()),
                    first_row_fingerprints: load.input.first_row_fingerprints.clone(),
                    client_id: client_id.unwrap_or_default(),
                    snapshot,
                };
                if load.added_row_count > 0 && client_id.is_some() {
                    self.loads.finished.push_back(record);
                } else if load.added_row_count > 0
                    && load.could_be_repeated()
                    && !self.is_entry_before(5)
                {
                    self.loads.record_keyed_load(record);
                }
            }
            LoadChange::Abort { epoch, requires_no_rows } => {
                let index = self.loads.get_index(*epoch)?;
                let (key, load) = self.loads.open.remove(index);
                require!(!requires_no_rows || load.next_row == 0, "load {key:?} has rows");
                let is_recorded = !(load.input.is_upsert && self.is_entry_before(5));
                if is_recorded && load.has_recognizable_rows() && !load.is_aborted {
                    let epoch = self.loads.create_epoch(snapshot);
                    let load = Load { epoch, last_snapshot: snapshot, is_aborted: true, ..load };
                    self.loads.open.insert(index, (key, load));
                }
            }
        }
        Ok(())
    }

    /// A delayed part of another load could repeat or replace the rows of an upsert.
    fn check_upsert_is_alone(&self, key: &str, input: &LoadInput) -> Result<()> {
        let is_blocking = |(other_key, load): &&(Arc<str>, Load)| {
            input.is_upsert
                && **other_key != *key
                && !load.is_complete()
                && !self.is_load_inactive(load)
        };
        let Some((other_key, load)) = self.loads.open.iter().find(is_blocking) else {
            return Ok(());
        };
        let message = format!(
            "load {other_key:?} is open at row {} of {}, and could overwrite or repeat the rows of \
             an upsert: let it finish, or abort it (--abort-load, abort_load)",
            load.next_row, load.input.row_count
        );
        Err(Error::new(ErrorKind::LoadConflict, message))
    }

    fn free_load_capacity(&mut self, input: &LoadInput) -> Result<()> {
        let inputs = self.loads.open.iter().map(|(_, load)| &load.input).chain([input]);
        let fingerprint_count: usize = inputs.map(LoadInput::count_fingerprints).sum();
        if self.loads.open.len() < MAX_OPEN_LOAD_COUNT
            && fingerprint_count <= MAX_STORED_FINGERPRINT_COUNT
        {
            return Ok(());
        }
        // Only the operator can state that nobody will run a load with rows again.
        let is_removable = |load: &Load| self.is_load_inactive(load) && !load.could_be_repeated();
        let index = self.loads.open.iter().position(|(_, load)| is_removable(load));
        let index = index.ok_or_else(|| {
            let message = format!(
                "the table has reached its limit of {MAX_OPEN_LOAD_COUNT} unfinished loads, or of \
                 {MAX_STORED_FINGERPRINT_COUNT} fingerprints in them: finish or abort one. `vlake \
                 loads TABLE --abort KEY` aborts a load, and forgets an aborted one"
            );
            Error::new(ErrorKind::LoadConflict, message)
        })?;
        self.loads.open.remove(index);
        self.free_load_capacity(input)
    }

    /// Advances the load of `part` by the rows of `files`. Returns the [`PendingWrite::load_file_id`] of
    /// the part.
    pub fn add_load_part(
        &mut self,
        LoadPart { epoch, first_row }: LoadPart,
        files: &[DataFile],
        is_upsert: bool,
    ) -> Result<Option<FileId>> {
        let is_entry_before_v5 = self.is_entry_before(5);
        let index = self.loads.find_index(epoch);
        let Some(index) = index.filter(|it| !self.is_load_inactive(&self.loads.open[*it].1)) else {
            let message = format!(
                "no open load has epoch {epoch}: the load has ended, or another client has resumed it"
            );
            return Err(Error::new(ErrorKind::LoadConflict, message));
        };
        let (key, load) = &mut self.loads.open[index];
        let (next_row, row_count) = (load.next_row, load.input.row_count);
        if first_row != next_row {
            let is_early = first_row > next_row;
            let kind = if is_early { ErrorKind::PartOutOfOrder } else { ErrorKind::LoadConflict };
            let message = format!("load {key:?} is at row {next_row}, and not at row {first_row}");
            return Err(Error::new(kind, message));
        }
        let end_row = first_row + files.iter().map(DataFile::count_input_rows).sum::<u64>();
        if end_row > row_count {
            let message = format!("the part ends at row {end_row}, but row_count is {row_count}");
            return Err(Error::invalid_argument(message));
        }
        if is_upsert != load.input.is_upsert {
            let call = if load.input.is_upsert { "upserts" } else { "appends" };
            return Err(Error::invalid_argument(format!("the parts of load {key:?} are {call}")));
        }
        let added_row_count = super::operation::count_rows(files);
        load.added_row_count += added_row_count;
        (load.next_row, load.last_snapshot) = (end_row, self.id);
        let is_ordered = added_row_count > 0 && !is_entry_before_v5;
        Ok(is_ordered.then(|| *load.first_file_id.get_or_insert(self.next_file_id)))
    }
}

impl PendingWrite {
    pub fn is_part_of(&self, load: &Load) -> bool {
        self.load_file_id.is_some() && self.load_file_id == load.first_file_id
    }
}

impl DataFile {
    /// Includes the skipped rows.
    pub fn count_input_rows(&self) -> u64 {
        u64::from(self.row_count) + u64::from(self.skipped_row_count)
    }
}
