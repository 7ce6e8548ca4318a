//! Starts nodes, and calls them with plain JSON, so that the tests check the wire format.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow_array::types::Float32Type;
use arrow_array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray};
use parquet::arrow::ArrowWriter;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use reqwest::Method;
use reqwest::blocking::{Client, RequestBuilder};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::concurrency::acquire_test_permit;

pub const BINARY: &str = env!("CARGO_BIN_EXE_vlake");
/// Only ends a test that would hang.
const TIMEOUT: Duration = Duration::from_secs(120);

/// A `vlake` command that no variable of the test's environment affects.
pub fn create_command(arguments: &[&str]) -> Command {
    acquire_test_permit();
    let mut command = Command::new(BINARY);
    command.env_clear().env("VLAKE_THREADS", "2").args(arguments);
    command
}

/// A running `vlake serve`, which is killed when this is dropped.
pub struct Server {
    pub url: String,
    pub child: Child,
    directory: Arc<TempDir>,
    client: Client,
}

impl Server {
    pub fn start(flags: &[&str]) -> Self {
        Self::start_in(Arc::new(TempDir::new().unwrap()), flags, Stdio::inherit())
    }

    /// Starts another node on the same store.
    pub fn start_peer(&self, flags: &[&str]) -> Self {
        Self::start_in(self.directory.clone(), flags, Stdio::inherit())
    }

    pub fn start_in(directory: Arc<TempDir>, flags: &[&str], log: Stdio) -> Self {
        let mut child = create_command(&["serve", "--store", "store", "--exit-on-stdin-close"])
            .args(flags)
            .envs([("VLAKE_LISTEN", "127.0.0.1:0"), ("VLAKE_LOG_LEVEL", "warn")])
            .current_dir(directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log)
            .spawn()
            .unwrap();
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next();
        let url =
            line.expect("the node exited").unwrap().strip_prefix("ready ").unwrap().to_owned();
        let client =
            Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build().unwrap();
        Self { url, child, directory, client }
    }

    /// The working directory of commands. The store is its subdirectory `store`.
    pub fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn write_file(&self, path: &str, content: impl AsRef<[u8]>) -> PathBuf {
        let path = self.get_directory().join(path);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, content).unwrap();
        path
    }

    pub fn create_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("{}{path}", self.url))
    }

    pub fn get(&self, path: &str) -> Reply {
        send_request(self.create_request(Method::GET, path))
    }

    pub fn post(&self, path: &str, body: Value) -> Reply {
        send_request(self.create_request(Method::POST, path).json(&body))
    }

    /// Creates the table `t` with the metric `l2`.
    pub fn create_table(&self, dimension: usize) {
        let settings = json!({"name": "t", "dimension": dimension, "metric": "l2"});
        self.post("/v1/tables", settings).expect_status(201);
    }

    pub fn append_parquet(&self, rows: &RecordBatch) -> Reply {
        let request = self.create_request(Method::POST, "/v1/tables/t/append");
        let request = request.header("content-type", "application/vnd.apache.parquet");
        send_request(request.body(encode_parquet(rows)))
    }

    pub fn search_ids(&self, request: Value) -> Vec<Value> {
        let response = self.post("/v1/tables/t/search", request).expect_status(200);
        response["results"].as_array().unwrap().iter().map(|result| result["id"].clone()).collect()
    }

    pub fn get_status(&self) -> Value {
        self.get("/v1/tables/t").expect_status(200)
    }

    /// Rebuilds the index of `t`, and waits until it covers every row.
    pub fn build_index(&self) {
        self.post("/v1/tables/t/rebuild", json!({})).expect_status(202);
        wait_until("the index covers every row", || {
            let status = self.get_status();
            status["rebuild"].is_null() && status["uncovered_file_count"] == 0
        });
    }

    /// Runs a client command against this node. `line` holds its arguments, split at spaces.
    pub fn run_command(&self, line: &str) -> Output {
        self.create_client_command(line).output().unwrap()
    }

    pub fn create_client_command(&self, line: &str) -> Command {
        let mut command = create_command(&line.split(' ').collect::<Vec<_>>());
        command.env("VLAKE_URL", &self.url).env("HOME", self.get_directory());
        command.current_dir(self.get_directory());
        command
    }

    #[track_caller]
    pub fn run_json_command(&self, line: &str) -> Value {
        let output = self.run_command(&format!("{line} --json"));
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).unwrap()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}

pub struct Reply {
    pub status: u16,
    pub headers: reqwest::header::HeaderMap,
    pub body: Value,
}

impl Reply {
    #[track_caller]
    pub fn expect_status(self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.body);
        self.body
    }

    #[track_caller]
    pub fn expect_error(self, status: u16, code: &str, message_part: &str) {
        let error = &self.expect_status(status)["error"];
        assert_eq!(error["code"], code, "{error}");
        assert!(error["message"].as_str().unwrap().contains(message_part), "{error}");
    }
}

/// A body that is not JSON becomes a JSON string.
pub fn send_request(request: RequestBuilder) -> Reply {
    let response = request.send().unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    let text = response.text().unwrap();
    Reply { status, headers, body: serde_json::from_str(&text).unwrap_or(Value::String(text)) }
}

#[track_caller]
pub fn expect_failure(output: Output, exit_code: i32, message_parts: &[&str]) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(exit_code), "{message}");
    assert!(message_parts.iter().all(|part| message.contains(part)), "{message}");
}

#[track_caller]
pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn send_signal(process_id: u32, signal: Signal) {
    kill_process(Pid::from_raw(process_id as i32).unwrap(), signal).unwrap();
}

pub fn generate_vectors(seed: u64, row_count: usize, dimension: usize) -> Vec<Vec<f32>> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    (0..row_count).map(|_| (0..dimension).map(|_| rng.random_range(-1.0..1.0)).collect()).collect()
}

/// The columns `id`, which counts from `first_id`, `vector` and `title`.
pub fn create_rows(first_id: i64, vectors: &[Vec<f32>]) -> RecordBatch {
    let ids = first_id..first_id + vectors.len() as i64;
    let titles = StringArray::from_iter_values(ids.clone().map(|id| format!("title {id}")));
    let vectors = vectors.iter().map(|vector| Some(vector.iter().copied().map(Some)));
    let columns: [(_, ArrayRef); 3] = [
        ("id", Arc::new(Int64Array::from_iter_values(ids))),
        ("vector", Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>(vectors))),
        ("title", Arc::new(titles)),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

pub fn encode_parquet(rows: &RecordBatch) -> Vec<u8> {
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    writer.write(rows).unwrap();
    writer.into_inner().unwrap()
}

/// Sends a request that declares `size_bytes` and has only `content`, and reads nothing.
pub fn start_request(server: &Server, call: &str, size_bytes: usize, content: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(server.url.trim_start_matches("http://")).unwrap();
    let head = format!(
        "POST /v1/tables/t/{call} HTTP/1.1\r\nhost: localhost\r\n\
         content-type: application/json\r\ncontent-length: {size_bytes}\r\n\r\n"
    );
    stream.write_all(&[head.as_bytes(), content].concat()).unwrap();
    stream
}
