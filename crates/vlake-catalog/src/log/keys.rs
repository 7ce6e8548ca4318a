//! The key index: operation ids, idempotency keys and registered paths, as 128-bit hashes.
//!
//! A day of keys at 100 commits a second does not fit in every node's memory, and registered paths
//! are kept forever. So only the keys since the last checkpoint are in the state. A checkpoint moves
//! them into a log-structured merge tree of sorted runs, and the submitter of an operation searches
//! those runs before it submits. The committer never reads them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use vlake_core::envelope::Format;
use vlake_core::tagged::packed;
use vlake_core::{Error, FileId, Result, SnapshotId};

use crate::Receipt;
use crate::log::objects::{FORMAT_VERSION, Objects, REQUEST_CONCURRENCY, StoredObject};
use crate::state::State;
use crate::state::keys::{Key, KeyBytes, KeyRecord, KeyRun};

/// Each run has more than this many times the records of the next.
const RUN_SIZE_RATIO: usize = 8;

/// In key order.
type Records = Vec<(Key, KeyRecord)>;

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "StoredKeyChunk", into = "StoredKeyChunk")]
pub(crate) struct KeyChunk(pub Records);

/// The two common kinds of record are packed, because the names of their fields would triple the size
/// of a chunk. Their tuples must never change: a record with more values goes into `other_records`.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct StoredKeyChunk {
    /// The key, the content hash, and the receipt's snapshot, row count and first file id.
    #[serde(with = "packed")]
    commits: Vec<(KeyBytes, u64, SnapshotId, u64, FileId)>,
    #[serde(with = "packed")]
    files: Vec<(KeyBytes, SnapshotId, FileId)>,
    other_records: Records,
}

impl From<KeyChunk> for StoredKeyChunk {
    fn from(KeyChunk(records): KeyChunk) -> Self {
        let mut chunk = Self::default();
        for (key, record) in records {
            match record {
                KeyRecord::Commit { content_hash, receipt } => {
                    let Receipt { snapshot, row_count, first_file_id } = receipt;
                    chunk.commits.push((key.0, content_hash, snapshot, row_count, first_file_id));
                }
                KeyRecord::File { snapshot, file_id } => {
                    chunk.files.push((key.0, snapshot, file_id))
                }
                _ => chunk.other_records.push((key, record)),
            }
        }
        chunk
    }
}

impl From<StoredKeyChunk> for KeyChunk {
    fn from(StoredKeyChunk { commits, files, other_records: mut records }: StoredKeyChunk) -> Self {
        records.reserve_exact(commits.len() + files.len());
        for (key, content_hash, snapshot, row_count, first_file_id) in commits {
            let receipt = Receipt { snapshot, row_count, first_file_id };
            records.push((Key(key), KeyRecord::Commit { content_hash, receipt }));
        }
        for (key, snapshot, file_id) in files {
            records.push((Key(key), KeyRecord::File { snapshot, file_id }));
        }
        // This sort merges the three sorted runs in linear time.
        records.sort_by_key(|(key, _)| *key);
        Self(records)
    }
}

impl StoredObject for KeyChunk {
    const FORMAT: Format = Format { name: "key chunk", magic: *b"VLKY", version: FORMAT_VERSION };
    const EXTENSION: &'static str = "keys";
    const MEMORY_FACTOR: u64 = 3;
}

/// Returns the newest record of each of `keys` that exists. Records up to snapshot `after` may be
/// left out.
pub(crate) async fn find_records(
    objects: &Objects,
    state: &State,
    keys: &[Key],
    after: SnapshotId,
) -> Result<BTreeMap<Key, KeyRecord>> {
    let mut lookups: BTreeMap<(usize, usize), Vec<Key>> = BTreeMap::new();
    for (run_index, run) in state.key_runs.iter().enumerate() {
        for key in keys.iter().filter(|_| run.last_snapshot > after) {
            let chunk_count = run.chunks.partition_point(|(first_key, _)| first_key <= key);
            if let Some(index) = chunk_count.checked_sub(1) {
                lookups.entry((run_index, index)).or_default().push(*key);
            }
        }
    }
    let search_chunk = |((run_index, index), keys): ((usize, usize), Vec<Key>)| async move {
        let run = &state.key_runs[run_index];
        let chunk =
            objects.load::<KeyChunk>(&run.chunks[index].1, || run.get_reference(index)).await?;
        let find_index = |key: &Key| chunk.0.binary_search_by_key(key, |record| record.0).ok();
        Ok::<Vec<_>, Error>(keys.iter().filter_map(find_index).map(|it| chunk.0[it]).collect())
    };
    let searches = stream::iter(lookups).map(search_chunk).buffered(REQUEST_CONCURRENCY);
    let mut records = searches.boxed().try_concat().await?;
    records.extend(keys.iter().filter_map(|key| Some((*key, *state.recent_keys.get(key)?))));
    // Oldest first, and the last record of a key wins.
    Ok(records.into_iter().collect())
}

/// Merges `state.recent_keys` with the runs that are not much larger. Returns the number of runs
/// that stay, which is in `kept_counts`, and the run that replaces the others. Holds a few chunks in
/// memory at a time.
pub(crate) async fn write_run(
    objects: &Objects,
    state: &State,
    kept_counts: RangeInclusive<usize>,
) -> Result<(usize, KeyRun)> {
    let mut record_count = state.recent_keys.len();
    let mut kept_count = state.key_runs.len();
    let recent = state.recent_keys.iter().map(|(key, record)| (*key, *record)).collect();
    let mut cursors = vec![Cursor::new(stream::iter([Ok(recent)]).boxed())];
    while let Some(run) = state.key_runs[..kept_count].last()
        && kept_count > *kept_counts.start()
        && (kept_count > *kept_counts.end() || run.record_count <= record_count * RUN_SIZE_RATIO)
    {
        (kept_count, record_count) = (kept_count - 1, record_count + run.record_count);
        let read = move |(path, reference): (Arc<str>, _)| async move {
            Ok(objects.read::<KeyChunk>(&path, reference).await?.0)
        };
        cursors
            .push(Cursor::new(stream::iter(run.list_references()).map(read).buffered(8).boxed()));
    }
    let chunks = stream::try_unfold(cursors, move |mut cursors| async move {
        let records = merge_chunk(&mut cursors, state, objects.options.chunk_key_count).await?;
        Ok::<_, Error>((!records.is_empty()).then_some((records, cursors)))
    });
    let write_chunk = move |records: Records| async move {
        let (first_key, count) = (records[0].0, records.len());
        Ok(((first_key, objects.stage(state, Arc::new(KeyChunk(records))).await?), count))
    };
    let written: Vec<_> = chunks.map_ok(write_chunk).try_buffered(16).boxed().try_collect().await?;
    let record_count = written.iter().map(|(_, count)| count).sum();
    let chunks = written.into_iter().map(|(chunk, _)| chunk).collect();
    Ok((kept_count, KeyRun { last_snapshot: state.id, record_count, chunks }))
}

struct Cursor<'a> {
    chunks: stream::Fuse<BoxStream<'a, Result<Records>>>,
    records: VecDeque<(Key, KeyRecord)>,
}

impl<'a> Cursor<'a> {
    fn new(chunks: BoxStream<'a, Result<Records>>) -> Self {
        Self { chunks: chunks.fuse(), records: VecDeque::new() }
    }
}

/// Takes up to `limit` live records in key order. Of equal keys, the first cursor's is the newest.
async fn merge_chunk(cursors: &mut [Cursor<'_>], state: &State, limit: usize) -> Result<Records> {
    let mut records = Vec::with_capacity(limit);
    while records.len() < limit {
        for cursor in cursors.iter_mut().filter(|cursor| cursor.records.is_empty()) {
            cursor.records = cursor.chunks.try_next().await?.unwrap_or_default().into();
        }
        let fronts = cursors.iter().filter_map(|cursor| cursor.records.front().copied());
        let Some((key, record)) = fronts.min_by_key(|(key, _)| *key) else { break };
        for cursor in cursors.iter_mut() {
            cursor.records.pop_front_if(|front| front.0 == key);
        }
        if record.is_live(state) {
            records.push((key, record));
        }
    }
    Ok(records)
}
