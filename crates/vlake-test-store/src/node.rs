//! Keeps records in a database and chunks in files.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{self, Query, State};
use axum::http::StatusCode;
use axum::routing::{MethodRouter, get, post};
use bytes::Bytes;
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use tokio::net::TcpListener;

use crate::listing::list_entries;
use crate::protocol::{Change, ChangeOutcome, Content, ListEntry, ListRequest, Record};

/// A listing reads only the first table.
const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("metadata");
const CONTENTS: TableDefinition<&str, &[u8]> = TableDefinition::new("contents");

type NodeState = State<Arc<StoreNode>>;
type ChunkId = extract::Path<u128>;
type Response<T> = Result<T, (StatusCode, String)>;

/// Serves as a record node, a chunk node or both.
pub struct StoreNode {
    database: Database,
    chunk_directory: PathBuf,
    /// Each with its key.
    queued_changes: Mutex<Vec<(String, Change, mpsc::Sender<ChangeOutcome>)>>,
    commit_lock: Mutex<()>,
}

impl StoreNode {
    /// Continues with the objects that `directory` has.
    pub fn open(directory: &Path) -> Result<Self> {
        let chunk_directory = directory.join("chunks");
        fs::create_dir_all(&chunk_directory)?;
        let database = Database::create(directory.join("records.redb"))
            .with_context(|| format!("cannot open the database in {directory:?}"))?;
        let transaction = database.begin_write()?;
        for table in [METADATA, CONTENTS] {
            transaction.open_table(table)?;
        }
        transaction.commit()?;
        for ancestor in directory.canonicalize()?.ancestors() {
            File::open(ancestor)?.sync_all()?;
        }
        let (queued_changes, commit_lock) = Default::default();
        Ok(Self { database, chunk_directory, queued_changes, commit_lock })
    }

    pub async fn serve(self, listener: TcpListener) -> Result<()> {
        let read_chunk = async |State(node): NodeState, id: ChunkId, range: Query<Range<u64>>| {
            run_blocking(move || node.read_chunk(id.0, range.0)).await
        };
        let write_chunk = async |State(node): NodeState, id: ChunkId, content: Bytes| {
            run_blocking(move || node.write_chunk(id.0, &content)).await
        };
        let delete_chunk = async |State(node): NodeState, id: ChunkId| {
            run_blocking(move || node.delete_chunk(id.0)).await
        };
        let router = Router::new()
            .route("/read", create_route(Self::read_record))
            .route("/change", create_route(Self::change_record))
            .route("/list", create_route(Self::list_records))
            .route("/chunks/{id}", get(read_chunk).put(write_chunk).delete(delete_chunk));
        crate::serve_router(listener, router.with_state(Arc::new(self))).await
    }

    fn read_record(&self, key: String) -> Result<Option<Record>> {
        let transaction = self.database.begin_read()?;
        let (metadata, contents) =
            (transaction.open_table(METADATA)?, transaction.open_table(CONTENTS)?);
        let Some((metadata, content)) = metadata.get(&*key)?.zip(contents.get(&*key)?) else {
            return Ok(None);
        };
        Ok(Some(Record {
            metadata: postcard::from_bytes(metadata.value())?,
            content: postcard::from_bytes(content.value())?,
        }))
    }

    /// The first caller that gets `commit_lock` commits the changes of all callers with one sync.
    fn change_record(&self, (key, change): (String, Change)) -> Result<ChangeOutcome> {
        let (sender, outcome) = mpsc::channel();
        self.queued_changes.lock().push((key, change, sender));
        let _guard = self.commit_lock.lock();
        if let Ok(outcome) = outcome.try_recv() {
            return Ok(outcome);
        }
        let changes = std::mem::take(&mut *self.queued_changes.lock());
        let (transaction, mut responses) = (self.database.begin_write()?, Vec::new());
        for (key, change, sender) in changes {
            responses.push((sender, apply_change(&transaction, &key, change)?));
        }
        transaction.commit()?;
        responses.into_iter().for_each(|(sender, outcome)| drop(sender.send(outcome)));
        outcome.try_recv().context("the transaction with this change has failed")
    }

    fn list_records(&self, request: ListRequest) -> Result<Vec<ListEntry>> {
        let table = self.database.begin_read()?.open_table(METADATA)?;
        list_entries(&request, |start| {
            Ok(table.range(start..)?.map(|pair| {
                let (key, metadata) = pair?;
                Ok((key.value().to_owned(), postcard::from_bytes(metadata.value())?))
            }))
        })
    }

    fn get_chunk_path(&self, id: u128) -> PathBuf {
        self.chunk_directory.join(format!("{id:032x}"))
    }

    fn read_chunk(&self, id: u128, range: Range<u64>) -> Result<Vec<u8>> {
        let mut content = vec![0; range.end.saturating_sub(range.start) as usize];
        File::open(self.get_chunk_path(id))?.read_exact_at(&mut content, range.start)?;
        Ok(content)
    }

    fn write_chunk(&self, id: u128, content: &[u8]) -> Result<()> {
        let mut file = NamedTempFile::new_in(&self.chunk_directory)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(self.get_chunk_path(id))?;
        Ok(File::open(&self.chunk_directory)?.sync_all()?)
    }

    fn delete_chunk(&self, id: u128) -> Result<()> {
        match fs::remove_file(self.get_chunk_path(id)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => Ok(result?),
        }
    }
}

fn apply_change(
    transaction: &WriteTransaction,
    key: &str,
    change: Change,
) -> Result<ChangeOutcome> {
    let mut metadata = transaction.open_table(METADATA)?;
    let mut contents = transaction.open_table(CONTENTS)?;
    let old_content: Option<Content> =
        contents.get(key)?.map(|it| postcard::from_bytes(it.value())).transpose()?;
    let mut unused_chunks = old_content.as_ref().map_or(&[][..], Content::get_chunks).to_vec();
    match change {
        Change::PutIfAbsent(_) if old_content.is_some() => return Ok(ChangeOutcome::Rejected),
        Change::Put(record) | Change::PutIfAbsent(record) => {
            metadata.insert(key, &*postcard::to_stdvec(&record.metadata)?)?;
            contents.insert(key, &*postcard::to_stdvec(&record.content)?)?;
            // The repeated completion of an upload has the chunks of the first one.
            unused_chunks.retain(|chunk| !record.content.get_chunks().contains(chunk));
        }
        Change::Delete => {
            metadata.remove(key)?;
            contents.remove(key)?;
        }
    }
    Ok(ChangeOutcome::Applied { unused_chunks })
}

fn create_route<Input: DeserializeOwned + 'static, Output: Serialize + 'static>(
    method: fn(&StoreNode, Input) -> Result<Output>,
) -> MethodRouter<Arc<StoreNode>> {
    post(move |State(node): NodeState, body: Bytes| {
        run_blocking(move || {
            Ok(postcard::to_stdvec(&method(&node, postcard::from_bytes(&body)?)?)?)
        })
    })
}

async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> Result<T> + Send + 'static,
) -> Response<T> {
    let result = async { tokio::task::spawn_blocking(job).await? }.await;
    result.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
}
