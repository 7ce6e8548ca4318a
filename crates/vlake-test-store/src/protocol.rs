//! What gateways and nodes exchange. Requests and responses are postcard values.

use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Metadata {
    pub size_bytes: u64,
    pub modified_at: SystemTime,
    pub etag: u128,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    /// Belongs to one content of one upload.
    pub id: u128,
    pub size_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Content {
    Inline(Bytes),
    Chunks(Vec<Chunk>),
}

impl Content {
    pub fn get_chunks(&self) -> &[Chunk] {
        match self {
            Self::Inline(_) => &[],
            Self::Chunks(chunks) => chunks,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub metadata: Metadata,
    pub content: Content,
}

#[derive(Serialize, Deserialize)]
pub enum Change {
    Put(Record),
    PutIfAbsent(Record),
    Delete,
}

#[derive(Serialize, Deserialize)]
pub enum ChangeOutcome {
    /// No record references `unused_chunks` any more.
    Applied {
        unused_chunks: Vec<Chunk>,
    },
    Rejected,
}

#[derive(Serialize, Deserialize)]
pub struct ListRequest {
    pub prefix: String,
    pub delimiter: Option<String>,
    /// Only greater keys are listed.
    pub after: String,
    pub max_entry_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct ListEntry {
    pub key: String,
    /// `None` for a common prefix.
    pub metadata: Option<Metadata>,
}
