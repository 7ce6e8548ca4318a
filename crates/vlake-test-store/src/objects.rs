//! Reads and writes objects on the nodes that their hashes select.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use reqwest::RequestBuilder;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

use crate::protocol::{Change, ChangeOutcome, Chunk, Content, ListEntry, ListRequest, Record};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// From one gateway to one chunk node. Without this limit, the requests of all clients collect on the
/// slowest node, whose throughput then collapses. See journal/scale-run.md.
const MAX_TRANSFER_COUNT: usize = 3;
/// The same for the reads of records, other than those of a log.
const MAX_RECORD_READ_COUNT: usize = 12;

/// The `HOST:PORT` of each node. All gateways of a store need the same lists.
#[derive(Clone)]
pub struct StoreAddresses {
    /// If there are several, the first one has only the tables' logs.
    pub record_nodes: Vec<String>,
    pub chunk_nodes: Vec<String>,
}

pub fn is_log_key(key: &str) -> bool {
    key.contains("/log/")
}

pub struct Objects {
    addresses: StoreAddresses,
    client: reqwest::Client,
    /// For each chunk node.
    transfer_permits: Vec<Semaphore>,
    record_read_permits: Semaphore,
}

impl Objects {
    pub fn new(addresses: StoreAddresses) -> Result<Self> {
        ensure!(!addresses.record_nodes.is_empty(), "record_nodes is empty");
        ensure!(!addresses.chunk_nodes.is_empty(), "chunk_nodes is empty");
        let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let client = builder.connect_timeout(CONNECT_TIMEOUT).timeout(REQUEST_TIMEOUT).build()?;
        let create_permits = |_| Semaphore::new(MAX_TRANSFER_COUNT);
        let transfer_permits = addresses.chunk_nodes.iter().map(create_permits).collect();
        let record_read_permits = Semaphore::new(MAX_RECORD_READ_COUNT);
        Ok(Self { addresses, client, transfer_permits, record_read_permits })
    }

    pub async fn read_record(&self, key: &str) -> Result<Option<Record>> {
        let _permit = match is_log_key(key) {
            true => None,
            false => Some(self.record_read_permits.acquire().await?),
        };
        self.call_node(self.select_record_node(key), "read", &key).await
    }

    /// Returns false if the change was rejected.
    pub async fn change_record(&self, key: &str, change: &Change) -> Result<bool> {
        match self.call_node(self.select_record_node(key), "change", &(key, change)).await? {
            ChangeOutcome::Applied { unused_chunks } => self.delete_chunks(&unused_chunks).await,
            ChangeOutcome::Rejected => return Ok(false),
        }
        Ok(true)
    }

    /// Concatenates the responses of the record nodes.
    pub async fn list_records(&self, request: &ListRequest) -> Result<Vec<ListEntry>> {
        let calls =
            self.addresses.record_nodes.iter().map(|it| self.call_node(it, "list", request));
        let responses: Vec<Vec<ListEntry>> = try_join_all(calls).await?;
        Ok(responses.into_iter().flatten().collect())
    }

    /// Returns the bytes of `range` as consecutive pieces.
    pub async fn read_content(&self, content: &Content, range: Range<u64>) -> Result<Vec<Bytes>> {
        if let Content::Inline(bytes) = content {
            return Ok(vec![bytes.slice(range.start as usize..range.end as usize)]);
        }
        let (mut offset, mut reads) = (0, Vec::new());
        for chunk in content.get_chunks() {
            let start = range.start.saturating_sub(offset);
            let end = range.end.saturating_sub(offset).min(chunk.size_bytes);
            if start < end {
                let url = format!("{}?start={start}&end={end}", self.get_chunk_url(chunk));
                reads.push(self.transfer_chunk(chunk, self.client.get(url)));
            }
            offset += chunk.size_bytes;
        }
        try_join_all(reads).await
    }

    pub async fn write_chunk(&self, id: u128, content: Bytes) -> Result<Chunk> {
        let chunk = Chunk { id, size_bytes: content.len() as u64 };
        self.transfer_chunk(&chunk, self.client.put(self.get_chunk_url(&chunk)).body(content))
            .await?;
        Ok(chunk)
    }

    /// A chunk whose node is down stays there.
    pub async fn delete_chunks(&self, chunks: &[Chunk]) {
        join_all(chunks.iter().map(|it| self.client.delete(self.get_chunk_url(it)).send())).await;
    }

    fn select_record_node(&self, key: &str) -> &str {
        match &self.addresses.record_nodes[..] {
            [_, others @ ..] if !others.is_empty() && !is_log_key(key) => {
                &others[xxh3_64(key.as_bytes()) as usize % others.len()]
            }
            nodes => &nodes[0],
        }
    }

    fn select_chunk_node(&self, chunk: &Chunk) -> usize {
        chunk.id as usize % self.addresses.chunk_nodes.len()
    }

    fn get_chunk_url(&self, chunk: &Chunk) -> String {
        let address = &self.addresses.chunk_nodes[self.select_chunk_node(chunk)];
        format!("http://{address}/chunks/{}", chunk.id)
    }

    async fn transfer_chunk(&self, chunk: &Chunk, request: RequestBuilder) -> Result<Bytes> {
        let _permit = self.transfer_permits[self.select_chunk_node(chunk)].acquire().await?;
        fetch_body(request).await
    }

    async fn call_node<Output: DeserializeOwned>(
        &self,
        address: &str,
        method: &str,
        input: &(impl Serialize + Sync),
    ) -> Result<Output> {
        let request = self.client.post(format!("http://{address}/{method}"));
        Ok(postcard::from_bytes(&fetch_body(request.body(postcard::to_stdvec(input)?)).await?)?)
    }
}

async fn fetch_body(request: RequestBuilder) -> Result<Bytes> {
    let response = request.send().await?;
    let (status, url) = (response.status(), response.url().clone());
    let body = response.bytes().await?;
    ensure!(status.is_success(), "{url} answered {status}: {}", String::from_utf8_lossy(&body));
    Ok(body)
}
