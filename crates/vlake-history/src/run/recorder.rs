//! Sends requests over HTTP and records each call in the history.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use super::encoding::{Body, decode_id, encode_id, encode_json};
use crate::history::{
    Answer, Call, History, Neighbor, Request, Response, Search, Selection, Table, Write, WriteKind,
};
use crate::vectors::Query;

/// Only a hung call reaches this timeout, even on a slow and busy machine.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// A request that can be sent to any node, any number of times.
#[derive(Clone)]
pub struct Message {
    pub table: usize,
    pub request: Request,
    /// A failure is always recorded.
    pub is_success_recorded: bool,
    method: Method,
    path: String,
    body: Option<Body>,
    idempotency_key: Option<String>,
}

pub struct Recorder {
    pub tables: Vec<Table>,
    urls: Vec<String>,
    token: Option<String>,
    http_client: reqwest::Client,
    started_at: Instant,
    history: Mutex<History>,
}

impl Recorder {
    pub fn new(tables: Vec<Table>, urls: Vec<String>, token: Option<String>) -> Result<Self> {
        let history = History {
            tables: tables.clone(),
            serving_node_count: urls.len(),
            ..History::default()
        };
        Ok(Self {
            tables,
            urls,
            token,
            http_client: create_http_client()?,
            started_at: Instant::now(),
            history: Mutex::new(history),
        })
    }

    pub fn get_node_count(&self) -> usize {
        self.urls.len()
    }

    pub fn get_time(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn convert_time(&self, time: Instant) -> Duration {
        time.saturating_duration_since(self.started_at)
    }

    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// Adds `write` to the history and returns its message.
    pub fn prepare_write(&self, write: Write, body: Option<Body>) -> Message {
        let mut history = self.lock_history();
        let index = history.writes.len();
        let (method, suffix) = match write.kind {
            WriteKind::Append => (Method::POST, "/append"),
            WriteKind::Upsert => (Method::POST, "/upsert"),
            WriteKind::Register | WriteKind::Compact => (Method::POST, "/files"),
            WriteKind::Delete => (Method::POST, "/delete"),
            WriteKind::Drop => (Method::DELETE, ""),
        };
        let name = &self.tables[write.table].name;
        let query = if write.is_deferred { "?defer=true" } else { "" };
        let message = Message {
            table: write.table,
            request: Request::Write(index),
            is_success_recorded: true,
            method,
            path: format!("/v1/tables/{name}{suffix}{query}"),
            body,
            idempotency_key: write.has_idempotency_key.then(|| format_key(index)),
        };
        history.writes.push(write);
        message
    }

    /// Returns the message of a request that is not a write.
    pub fn prepare_request(&self, table_index: usize, request: Request) -> Message {
        let table = &self.tables[table_index];
        let table_path = format!("/v1/tables/{}", table.name);
        let (method, path, body) = match request {
            Request::Create => (Method::POST, "/v1/tables".into(), Some(encode_settings(table))),
            Request::Search(Search { selection: Selection::Get(id), snapshot, .. }) => {
                let body = json!({"ids": [encode_id(table, id)], "columns": ["serial"], "snapshot": snapshot});
                (Method::POST, table_path + "/get", Some(encode_json(&body)))
            }
            Request::Search(search) => {
                let suffix = if search.is_batched { "/search-batch" } else { "/search" };
                (Method::POST, table_path + suffix, Some(encode_search(table, search)))
            }
            Request::InvalidAppend | Request::ReusedKey(_) => {
                (Method::POST, table_path + "/append", Some(encode_refused_rows(table, request)))
            }
            Request::Status => (Method::GET, table_path, None),
            Request::ListFiles { offset, snapshot } => {
                let pin = snapshot.map(|snapshot| format!("&snapshot={snapshot}"));
                let query = format!("offset={offset}&limit=20{}", pin.unwrap_or_default());
                (Method::GET, format!("{table_path}/files?{query}"), None)
            }
            Request::ListSnapshots => (Method::GET, table_path + "/snapshots", None),
            Request::Sample => (Method::GET, table_path + "/sample?limit=5", None),
            Request::Flush => (Method::POST, table_path + "/flush", None),
            Request::Rebuild => (Method::POST, table_path + "/rebuild", None),
            Request::Gc => (Method::POST, table_path + "/gc", None),
            Request::Verify => (Method::POST, table_path + "/verify", None),
            Request::Write(_) => unreachable!("the message of a write comes from prepare_write"),
        };
        let idempotency_key = match request {
            Request::ReusedKey(index) => Some(format_key(index)),
            _ => None,
        };
        let (table, is_success_recorded) = (table_index, true);
        Message { table, request, is_success_recorded, method, path, body, idempotency_key }
    }

    pub async fn call_node(&self, node: usize, message: &Message) -> Response {
        let sent_at = self.get_time();
        let response = (self.send_message(node, message).await)
            .unwrap_or_else(|error| Response::Lost(format!("{:#}", anyhow::Error::from(error))));
        if response.is_success() && !message.is_success_recorded {
            self.lock_history().unrecorded_answer_count += 1;
            return response;
        }
        let call = Call {
            node,
            table: message.table,
            sent_at,
            returned_at: self.get_time(),
            request: message.request,
            response: response.clone(),
        };
        self.lock_history().calls.push(call);
        response
    }

    /// Returns the value of a counter without labels, or 0 if `node` does not export it.
    pub async fn read_counter(&self, node: usize, name: &str) -> Result<usize> {
        let metrics =
            self.build_request(node, Method::GET, "/metrics").send().await?.text().await?;
        let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        Ok(value.map_or(Ok(0), str::parse)?)
    }

    /// Sends a call that the history's `calls` do not describe. Returns its status and its body.
    pub async fn post_json(
        &self,
        node: usize,
        path: &str,
        body: &Value,
        key: &str,
    ) -> Result<(u16, Value)> {
        let request = self.build_request(node, Method::POST, path).header("Idempotency-Key", key);
        let request = request.header("Content-Type", "application/json").body(body.to_string());
        let response = request.send().await?;
        Ok((response.status().as_u16(), serde_json::from_slice(&response.bytes().await?)?))
    }

    fn build_request(&self, node: usize, method: Method, path: &str) -> reqwest::RequestBuilder {
        let builder = self.http_client.request(method, format!("{}{path}", self.urls[node]));
        match &self.token {
            Some(token) => builder.bearer_auth(token),
            None => builder,
        }
    }

    async fn send_message(&self, node: usize, message: &Message) -> reqwest::Result<Response> {
        let mut builder = self.build_request(node, message.method.clone(), &message.path);
        if let Some(key) = &message.idempotency_key {
            builder = builder.header("Idempotency-Key", key);
        }
        if let Some(body) = &message.body {
            builder = builder.header("Content-Type", body.content_type).body(body.bytes.clone());
        }
        let response = builder.send().await?;
        let (status, has_retry_after) =
            (response.status(), response.headers().contains_key("Retry-After"));
        let body = response.bytes().await?;
        let decoded = if status.is_success() {
            decode_success(&self.tables[message.table], message, &body)
        } else {
            decode_error(status.as_u16(), has_retry_after, &body)
        };
        Ok(decoded.unwrap_or_else(|error| {
            let excerpt = String::from_utf8_lossy(&body[..body.len().min(300)]);
            Response::Malformed(format!("{error:#}: status {status}, body {excerpt}"))
        }))
    }
}

pub fn create_http_client() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder().no_proxy().timeout(CALL_TIMEOUT).build()
}

fn format_key(write_index: usize) -> String {
    format!("write-{write_index}")
}

/// The first row is valid, and has an id that no write uses.
fn encode_refused_rows(table: &Table, request: Request) -> Body {
    let id = encode_id(table, u32::MAX.into());
    let mut rows = vec![json!({"id": id, "vector": table.generate_row_vector(0)})];
    if request == Request::InvalidAppend {
        rows.push(json!({"id": id, "vector": vec![1; table.dimension + 1]}));
    }
    encode_json(&json!({"rows": rows}))
}

fn encode_settings(table: &Table) -> Body {
    encode_json(&json!({
        "name": table.name,
        "dimension": table.dimension,
        "metric": table.metric,
        "id_type": if table.has_string_ids { "string" } else { "int64" },
        "retention_seconds": table.retention.as_secs(),
        "attributes": ["group"],
    }))
}

/// Omits the fields that have their default values.
fn encode_search(table: &Table, search: Search) -> Body {
    let filter = match search.selection {
        Selection::GroupsBelow(end) => Some(format!("group < {end}")),
        Selection::Id(id) => Some(match encode_id(table, id) {
            Value::String(id) => format!("id = '{id}'"),
            id => format!("id = {id}"),
        }),
        _ => None,
    };
    let optional_fields = [
        (filter.is_some(), "filter", json!(filter)),
        (search.k != 10, "k", json!(search.k)),
        (search.snapshot.is_some(), "snapshot", json!(search.snapshot)),
        (search.exact, "exact", json!(true)),
        (search.rescore, "rescore", json!(true)),
        (search.reads_serial_column, "columns", json!(["serial"])),
    ];
    let mut body = if search.is_batched {
        let queries = [Query::Similar(0), search.query, Query::CrossModal(0)];
        json!({"vectors": queries.map(|query| table.generate_query_vector(query))})
    } else if let Selection::SimilarTo(row) = search.selection {
        json!({"id": encode_id(table, row.id)})
    } else {
        json!({"vector": table.generate_query_vector(search.query)})
    };
    for (_, name, value) in optional_fields.into_iter().filter(|(is_set, ..)| *is_set) {
        body[name] = value;
    }
    encode_json(&body)
}

fn decode_success(table: &Table, message: &Message, body: &[u8]) -> Result<Response> {
    #[derive(Deserialize)]
    struct Verification {
        problems: Vec<Value>,
    }
    Ok(match message.request {
        Request::Create | Request::Rebuild | Request::InvalidAppend | Request::ReusedKey(_) => {
            Response::Accepted
        }
        Request::Write(_) if message.method == Method::DELETE => Response::Accepted,
        Request::Write(_) => Response::Commit(serde_json::from_slice(body)?),
        Request::Search(search) => Response::Answer(decode_answer(table, search, body)?),
        Request::ListFiles { .. } => Response::Listing(serde_json::from_slice(body)?),
        Request::ListSnapshots => Response::SnapshotListing(serde_json::from_slice(body)?),
        Request::Sample => Response::Sample(serde_json::from_slice(body)?),
        Request::Status => Response::Status(serde_json::from_slice(body)?),
        Request::Flush => Response::Flush(serde_json::from_slice(body)?),
        Request::Gc => Response::Gc(serde_json::from_slice(body)?),
        Request::Verify => {
            let Verification { problems } = serde_json::from_slice(body)?;
            Response::Verification { problems: problems.iter().map(Value::to_string).collect() }
        }
    })
}

fn decode_answer(table: &Table, search: Search, body: &[u8]) -> Result<Answer> {
    #[derive(Deserialize)]
    struct JsonAnswer {
        snapshot: u64,
        generation: Option<u64>,
        #[serde(alias = "rows")]
        results: Value,
        #[serde(default)]
        stats: JsonStats,
    }
    #[derive(Default, Deserialize)]
    struct JsonStats {
        searched_snapshot: Option<u64>,
    }
    #[derive(Deserialize)]
    struct JsonResult {
        id: Value,
        distance: Option<f32>,
        vector: Option<Vec<f32>>,
        file: String,
        row: usize,
        #[serde(default)]
        columns: Value,
    }
    let JsonAnswer { snapshot, generation, results, stats } = serde_json::from_slice(body)?;
    let results = Vec::deserialize(if search.is_batched { &results[1] } else { &results })?;
    let results =
        results.into_iter().map(|JsonResult { id, distance, vector, file, row, columns }| {
            let compute_distance = |vector| {
                let [query, vector] = [table.generate_query_vector(search.query), vector]
                    .map(|it| table.metric.prepare_vector(it));
                table.metric.compute_distance(&query, &vector)
            };
            let is_get = matches!(search.selection, Selection::Get(_));
            let distance = if is_get { vector.map(compute_distance) } else { distance }
                .context("a row lacks its distance or vector")?;
            let id =
                decode_id(table, &id).with_context(|| format!("no client wrote the id {id}"))?;
            Ok(Neighbor { id, distance, file, row, serial: columns["serial"].as_u64() })
        });
    let mut results: Vec<Neighbor> = results.collect::<Result<_>>()?;
    if matches!(search.selection, Selection::Get(_)) {
        results.sort_by(|left, right| left.distance.total_cmp(&right.distance));
    }
    Ok(Answer { snapshot, generation, results, searched_snapshot: stats.searched_snapshot })
}

fn decode_error(status: u16, has_retry_after: bool, body: &[u8]) -> Result<Response> {
    let body: Value = serde_json::from_slice(body)?;
    let get_field = |name: &str| {
        body["error"][name].as_str().map(str::to_owned).with_context(|| format!("no error.{name}"))
    };
    let (code, message) = (get_field("code")?, get_field("message")?);
    Ok(Response::Error { status, code, message, has_retry_after })
}
