//! Restores damaged objects of the file list: a path table from its file chunk, and a file chunk
//! from the log entries that added the paths in its path table.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Error, Result, SnapshotId};

use crate::DataFile;
use crate::files::{FileChunk, load_paths};
use crate::log::{Body, Log};
use crate::objects::REQUEST_CONCURRENCY;
use crate::paths::Scope;
use crate::state::State;
use crate::verify::check_objects;

/// Returns a message for each object that it has restored.
pub(crate) async fn restore_file_list(log: &Log, head: &State) -> Result<Vec<String>> {
    let paths = head.file_chunks.iter().flat_map(|chunk| [&chunk.files, &chunk.paths]);
    let mut messages = Vec::new();
    for (object, error) in check_objects(&log.objects, paths.map(Into::into).collect()).await? {
        let is_owner = |chunk: &&FileChunk| [&chunk.files, &chunk.paths].contains(&&object.path);
        let chunk = head.file_chunks.iter().find(is_owner).expect("the path is from a chunk");
        match restore_object(log, head, chunk, &object.path).await {
            Ok(()) => messages.push(format!("{error}; it is restored now")),
            Err(error) if error.is_damage() => {}
            Err(error) => return Err(error),
        }
    }
    Ok(messages)
}

async fn restore_object(log: &Log, head: &State, chunk: &FileChunk, path: &str) -> Result<()> {
    let path_table = load_paths(&log.objects, chunk).await?;
    if path == &*chunk.paths {
        return log.objects.write(path, path_table).await.map(drop);
    }
    let Some(Scope::Staged(end)) = head.get_namespace().parse_scope(path) else {
        return Err(Error::corrupt(format!("{path} is not a staged path")));
    };
    let positions = 0..chunk.file_ids.len();
    // A deferred file that was released has two positions.
    let mut missing: BTreeMap<String, Vec<usize>> = BTreeMap::new();
    for (path, index) in positions.filter_map(|index| Some((path_table.get_path(index)?, index))) {
        missing.entry(path).or_default().push(index);
    }
    let mut files = BTreeMap::new();
    let entry_ids = stream::iter((head.identity.created_snapshot..=end).rev());
    let mut entries =
        entry_ids.map(|id| read_added_files(log, id)).buffered(REQUEST_CONCURRENCY).boxed();
    while !missing.is_empty()
        && let Some(added) = entries.try_next().await?
    {
        for mut file in added {
            for position in missing.remove(&*file.path).unwrap_or_default() {
                files.insert(position, DataFile { index: file.index.take(), ..file.clone() });
            }
        }
    }
    if files.len() < chunk.file_ids.len() {
        return Err(Error::corrupt(format!("the log no longer holds every file of {path}")));
    }
    log.objects.write(path, Arc::new(Vec::from_iter(files.into_values()))).await.map(drop)
}

/// Leaves out the files in side objects that GC has deleted.
async fn read_added_files(log: &Log, id: SnapshotId) -> Result<Vec<DataFile>> {
    let Body::Commands { commands, .. } = log.read(id).await?.body else { return Ok(Vec::new()) };
    let mut files = Vec::new();
    for stored in commands {
        match log.load_command(stored).await {
            Err(error) if error.is_damage() => {}
            command => files.extend_from_slice(command?.change.get_files()),
        }
    }
    Ok(files)
}
