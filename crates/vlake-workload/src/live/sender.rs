//! Sends the searches. Each thread has its own schedule, connections and log.
//!
//! Nodes are chosen as by a load balancer: the ready one with the fewest requests in flight. If a
//! connection fails, that search goes to another node.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, LocalSet, spawn_blocking};
use tokio::time::{Instant, sleep_until, timeout_at};
use vlake_client::{SearchRequest, SearchStats, TakenPath, Vector};

use super::answers::{Answer, AnswerChecker};
use super::connection::Connection;
use super::report::{NodeReport, Window};
use super::{K, Run};
use crate::QueryClass;

/// A search whose recall is measured.
pub struct Sample {
    pub class: QueryClass,
    pub vector: Vec<f32>,
    pub answer: Answer,
}

pub struct SearchLog {
    /// One for each second of the schedule.
    pub windows: Vec<Window>,
    pub nodes: Vec<NodeReport>,
    /// Sums over all answers.
    pub stats: SearchStats,
    /// The answers that waited for a store read.
    pub cold_answer_count: u64,
    pub calibrated_answer_count: u64,
    pub samples: Vec<Sample>,
    pub checker: AnswerChecker,
}

impl SearchLog {
    fn new(run: &Run) -> Self {
        let window_count = run.options.duration.as_secs_f64().ceil() as usize;
        Self {
            windows: vec![Window::default(); window_count],
            nodes: run.target.addresses.iter().map(|address| NodeReport::new(address)).collect(),
            stats: SearchStats::default(),
            cold_answer_count: 0,
            calibrated_answer_count: 0,
            samples: Vec::new(),
            checker: AnswerChecker::default(),
        }
    }

    fn add_stats(&mut self, stats: &SearchStats) {
        self.stats.probed_cluster_count += stats.probed_cluster_count;
        self.stats.scanned_row_count += stats.scanned_row_count;
        self.stats.uncovered_file_count += stats.uncovered_file_count;
        self.stats.storage_read_count += stats.storage_read_count;
    }

    fn merge(&mut self, other: Self) {
        self.windows.iter_mut().zip(&other.windows).for_each(|(sum, window)| sum.merge(window));
        self.add_stats(&other.stats);
        self.cold_answer_count += other.cold_answer_count;
        self.calibrated_answer_count += other.calibrated_answer_count;
        self.nodes.iter_mut().zip(other.nodes).for_each(|(sum, node)| sum.merge(node));
        self.samples.extend(other.samples);
        self.checker.merge(other.checker);
    }
}

pub async fn send_searches(run: &Arc<Run>) -> Result<SearchLog> {
    let spawn_thread = |thread_index| {
        let run = run.clone();
        spawn_blocking(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            anyhow::Ok(LocalSet::new().block_on(&runtime, follow_schedule(run, thread_index)))
        })
    };
    let mut merged = SearchLog::new(run);
    for log in try_join_all((0..run.options.thread_count).map(spawn_thread)).await? {
        merged.merge(log?);
    }
    Ok(merged)
}

async fn follow_schedule(run: Arc<Run>, thread_index: usize) -> SearchLog {
    let (options, sender) = (&run.options, Rc::new(Sender::new(run.clone())));
    let seed = options.seed.wrapping_mul(1 << 20).wrapping_add(thread_index as u64 + 1);
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let query_count = options.queries_per_second * options.duration.as_secs_f64();
    let mut tasks = JoinSet::new();
    let mut offset_seconds = 0.0;
    loop {
        let later_rate =
            options.later_rate.filter(|(start, _)| offset_seconds >= start.as_secs_f64());
        let rate = later_rate.map_or(options.queries_per_second, |(_, rate)| rate);
        offset_seconds += options.thread_count as f64 / rate * rng.sample::<f64, _>(Exp1);
        if offset_seconds >= options.duration.as_secs_f64() {
            break;
        }
        let scheduled_time = run.start + Duration::from_secs_f64(offset_seconds);
        // A timer fires on the next millisecond, even if its deadline has passed.
        if scheduled_time > Instant::now() {
            sleep_until(scheduled_time).await;
        }
        tokio::task::consume_budget().await;
        let (class, vector) = run.queries.sample_query(&mut rng);
        let class_query_count = query_count * run.queries.get_fraction(class);
        let is_sampled =
            rng.random::<f64>() * class_query_count < options.recall_sample_count as f64;
        tasks.spawn_local(sender.clone().search(scheduled_time, class, vector, is_sampled));
        while tasks.try_join_next().is_some() {}
    }
    tasks.join_all().await;
    sender.log.replace(SearchLog::new(&run))
}

struct Node {
    /// The request line and the headers, up to the value of the content length.
    request_head: String,
    idle_connections: RefCell<Vec<Connection>>,
    in_flight_count: Cell<usize>,
}

struct Sender {
    run: Arc<Run>,
    nodes: Vec<Node>,
    next_node_index: Cell<usize>,
    connection_permits: Semaphore,
    log: RefCell<SearchLog>,
}

enum Failure {
    /// HTTP status 429.
    Overloaded,
    Connection(std::io::Error),
    Other(String),
}

impl Sender {
    fn new(run: Arc<Run>) -> Self {
        let token = run.target.token.as_ref();
        let authorization = token.map(|token| format!("authorization: Bearer {token}\r\n"));
        let create_node = |address| Node {
            request_head: format!(
                "POST /v1/tables/{}/search HTTP/1.1\r\nhost: {address}\r\n{}\
                 content-type: application/json\r\ncontent-length: ",
                run.target.table,
                authorization.as_deref().unwrap_or_default(),
            ),
            idle_connections: RefCell::default(),
            in_flight_count: Cell::new(0),
        };
        let connection_count = run.options.max_connection_count.div_ceil(run.options.thread_count);
        Self {
            nodes: run.target.addresses.iter().map(create_node).collect(),
            next_node_index: Cell::new(0),
            connection_permits: Semaphore::new(connection_count),
            log: RefCell::new(SearchLog::new(&run)),
            run,
        }
    }

    async fn search(
        self: Rc<Self>,
        scheduled_time: Instant,
        class: QueryClass,
        values: Vec<f32>,
        is_sampled: bool,
    ) {
        let vector = Vector { values, encoding: self.run.options.vector_encoding };
        let request = SearchRequest::new(vector, K);
        let result = self.send_with_failover(&request, scheduled_time).await;
        let log = &mut *self.log.borrow_mut();
        let window = &mut log.windows[(scheduled_time - self.run.start).as_secs() as usize];
        match result {
            Ok(answer) => {
                window.record_answer(scheduled_time.elapsed());
                log.add_stats(&answer.stats);
                log.cold_answer_count += u64::from(answer.stats.storage_read_count > 0);
                log.calibrated_answer_count +=
                    u64::from(answer.stats.search_path == TakenPath::Calibrated);
                if is_sampled {
                    log.samples.push(Sample { class, vector: request.vector.values, answer });
                }
            }
            Err(Failure::Overloaded) => window.record_refusal(),
            Err(_) => window.record_failure(scheduled_time.elapsed()),
        }
    }

    async fn send_with_failover(
        &self,
        request: &SearchRequest,
        scheduled_time: Instant,
    ) -> Result<Answer, Failure> {
        let deadline = scheduled_time + self.run.options.timeout;
        let create_timeout_failure = || Failure::Other("timeout".to_owned());
        let _permit = self.connection_permits.acquire().await;
        if Instant::now() >= deadline {
            return Err(create_timeout_failure());
        }
        let body = serde_json::to_vec(request).expect("a request is serializable");
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let node_index = self.select_node();
            let node = &self.nodes[node_index];
            node.in_flight_count.update(|count| count + 1);
            let result = timeout_at(deadline, self.send_to_node(node_index, &body)).await;
            node.in_flight_count.update(|count| count - 1);
            let result = result.unwrap_or_else(|_| Err(create_timeout_failure()));
            let report = &mut self.log.borrow_mut().nodes[node_index];
            report.request_count += 1;
            match &result {
                Ok(_) | Err(Failure::Overloaded) => return result,
                Err(Failure::Other(message)) => {
                    report.record_error(message.clone());
                    return result;
                }
                Err(Failure::Connection(error)) => report.record_error(error.to_string()),
            }
            self.run.readiness.record_failure(node_index);
            node.idle_connections.take();
            if attempt_count == self.nodes.len() {
                return result;
            }
        }
    }

    fn select_node(&self) -> usize {
        let first_index = self.next_node_index.get();
        self.next_node_index.set(first_index + 1);
        let indices = (0..self.nodes.len()).map(|offset| (first_index + offset) % self.nodes.len());
        let get_cost = |&index: &usize| {
            (!self.run.readiness.is_ready(index), self.nodes[index].in_flight_count.get())
        };
        indices.min_by_key(get_cost).expect("a target has an address")
    }

    async fn send_to_node(&self, node_index: usize, body: &[u8]) -> Result<Answer, Failure> {
        let (node, address) = (&self.nodes[node_index], &self.run.target.addresses[node_index]);
        let pop_connection = || node.idle_connections.borrow_mut().pop();
        let idle_connection = std::iter::from_fn(pop_connection).find(Connection::is_reusable);
        let mut connection = match idle_connection {
            Some(connection) => connection,
            None => Connection::connect(address).await.map_err(Failure::Connection)?,
        };
        let min_snapshot = self.run.newest_snapshot.load(SeqCst);
        let response = connection.send_request(&node.request_head, body).await;
        let result = match response.map_err(Failure::Connection)? {
            (200, body) => serde_json::from_slice::<Answer>(body)
                .map_err(|error| Failure::Other(format!("invalid response: {error}"))),
            (429, _) => Err(Failure::Overloaded),
            (status, body) => {
                Err(Failure::Other(format!("status {status}: {}", String::from_utf8_lossy(body))))
            }
        };
        node.idle_connections.borrow_mut().push(connection);
        let answer = result?;
        if answer.snapshot > min_snapshot {
            self.run.newest_snapshot.fetch_max(answer.snapshot, SeqCst);
        }
        self.log.borrow_mut().checker.check_answer(&answer, min_snapshot);
        Ok(answer)
    }
}
