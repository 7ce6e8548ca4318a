//! Restores damaged objects of the file list: a path table from its file chunk, and a file chunk
//! from the log entries that added the paths in its path table.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use vlake_core::{Error, FileId, Result, SnapshotId};
use vlake_storage::is_damaged_or_unreadable;

use crate::inspection::objects::check_objects;
use crate::log::files::load_paths;
use crate::log::objects::REQUEST_CONCURRENCY;
use crate::log::path_table::{BLOCK_PATH_COUNT, PathTable};
use crate::log::{Body, Log};
use crate::state::State;
use crate::state::checkpoint::FileChunk;
use crate::state::command::Change;
use crate::state::paths::Scope;
use crate::state::references::Reference;
use crate::{DataFile, Operation, RowOrigins, RowPosition, is_managed_path};

/// Returns a message for each object that it has restored.
pub(crate) async fn restore_file_list(log: &Log, head: &State) -> Result<Vec<String>> {
    let mut objects = head.list_objects();
    objects.retain(|it| matches!(it.reference, Reference::Files(_) | Reference::Paths(_)));
    let mut messages = Vec::new();
    for (object, error) in check_objects(&log.objects, objects).await? {
        let is_owner = |chunk: &&FileChunk| [&chunk.files, &chunk.paths].contains(&&object.path);
        let chunk = head.file_chunks.iter().find(is_owner).expect("the path is from a chunk");
        match restore_object(log, head, chunk, &object.path).await {
            Ok(()) => messages.push(format!("{error}; it is restored now")),
            Err(error) if is_damaged_or_unreadable(&error) => {}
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
    let paths = (0..chunk.file_ids.len()).map(|index| path_table.get_path(index));
    let paths: Option<Vec<String>> = paths.collect();
    let paths = paths.ok_or_else(|| Error::corrupt(format!("{} is malformed", chunk.paths)))?;
    // The log added the files of a chunk consecutively. It may have added the same paths at other times.
    // Without a release, it has added each path that vlake wrote once. Such records need no checksum, which
    // fails if a field of the record has been added or removed since.
    let has_unique_paths = head.pending.get_void_files().is_empty();
    let mut window = VecDeque::new();
    let entry_ids = stream::iter((head.identity.created_snapshot..=end).rev());
    let mut entries =
        entry_ids.map(|id| read_added_files(log, id)).buffered(REQUEST_CONCURRENCY).boxed();
    while let Some(added) = entries.try_next().await? {
        for file in added.into_iter().rev() {
            window.truncate(paths.len() - 1);
            window.push_front(file);
            if window.iter().map(|(file, _)| &*file.path).eq(&paths)
                && let Some(files) =
                    match_checksums(&path_table, window.make_contiguous(), has_unique_paths)
            {
                return log.objects.write(path, Arc::new(files)).await.map(drop);
            }
        }
    }
    Err(Error::corrupt(format!("the log no longer holds every file of {path}")))
}

/// A file that has got an id, and its first id if this is that of its release.
type AddedFile = (DataFile, Option<FileId>);

/// Returns the records of `added` if they have the checksums of `path_table`. Version 1 has none, and no
/// path twice.
fn match_checksums(
    path_table: &PathTable,
    added: &[AddedFile],
    has_unique_paths: bool,
) -> Option<Vec<DataFile>> {
    // The log does not tell whether a release has kept the origins of the first id.
    let create_record = |(file, first_id): &AddedFile, keeps_origins: bool| {
        let start = first_id.filter(|_| keeps_origins).map(RowPosition::at_file);
        let origins = start.map(|start| Arc::new(RowOrigins::from_start(start)));
        DataFile { origins: file.origins.clone().or(origins), ..file.clone() }
    };
    let mut files = Vec::new();
    for added in added.chunks(BLOCK_PATH_COUNT) {
        let is_unique = has_unique_paths
            && added
                .iter()
                .all(|(file, first_id)| first_id.is_none() && is_managed_path(&file.path));
        let block = path_table.find_record(files.len()).filter(|_| !is_unique);
        let candidates = [false, true].into_iter();
        let mut candidates =
            candidates.map(|keeps| Vec::from_iter(added.iter().map(|it| create_record(it, keeps))));
        files.extend(candidates.find(|it| block.is_none_or(|(block, _)| block.has_files(it)))?);
    }
    Some(files)
}

/// Leaves out the files in side objects that GC has deleted.
async fn read_added_files(log: &Log, id: SnapshotId) -> Result<Vec<AddedFile>> {
    let Body::Commands { commands, .. } = log.read(id).await?.body else { return Ok(Vec::new()) };
    let mut added = Vec::new();
    for stored in commands {
        let change = match log.load_command(stored).await {
            Err(error) if error.is_damage() => continue,
            command => command?.change,
        };
        added.extend(change.get_files().iter().map(|file| (file.clone(), None)));
        if let Change::Operation(Operation::ReleaseWrite { first_file_id, files }) = &*change {
            let files = files.iter().map(|file| DataFile { index: None, ..file.clone() });
            added.extend(files.zip((*first_file_id..).map(Some)));
        }
    }
    Ok(added)
}
