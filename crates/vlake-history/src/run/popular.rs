//! Skewed traffic on the first table: a few queries are far more popular than the rest, and their
//! results get deleted. This is harder for the recall than independent queries are.

use anyhow::Result;
use rand::{Rng, RngExt};

use super::session::Session;
use super::workload::Workload;
use crate::history::{Request, Response, Search};
use crate::vectors::Query;

const TABLE: usize = 0;
const DISTINCT_QUERY_COUNT: f64 = 20_000.0;
/// The share of a load client's answers that the history keeps. The check scans the table for each.
const RECORDED_LOAD_FRACTION: f64 = 0.05;

/// Ranks are log-uniform, which is Zipf's law with exponent 1.
fn generate_request(rng: &mut impl Rng) -> Request {
    let rank = DISTINCT_QUERY_COUNT.powf(rng.random()) as u32;
    let (is_cross_modal, noise_seed) = (rng.random_bool(0.2), rng.random());
    Request::Search(Search::new(Query::Popular { rank, is_cross_modal, noise_seed }))
}

impl Workload {
    pub async fn run_popular_searcher(&self, mut session: Session) -> Result<()> {
        while self.wait_for_turn(&mut session.rng, 8).await {
            let request = generate_request(&mut session.rng);
            session.request_once(TABLE, request).await;
        }
        Ok(())
    }

    /// Searches back to back, to keep the nodes busy.
    pub async fn run_load_client(&self, mut session: Session) -> Result<()> {
        while !self.stop.is_cancelled() {
            let mut message =
                self.recorder.prepare_request(TABLE, generate_request(&mut session.rng));
            message.is_success_recorded = session.rng.random_bool(RECORDED_LOAD_FRACTION);
            if session.send_once(&message).await.is_some_and(|response| !response.is_success()) {
                self.wait_for_turn(&mut session.rng, 20).await;
            }
        }
        Ok(())
    }

    pub async fn run_result_deleter(&self, mut session: Session) -> Result<()> {
        while self.wait_for_turn(&mut session.rng, 200).await {
            let request = generate_request(&mut session.rng);
            if let Some(Response::Answer(answer)) = session.request_once(TABLE, request).await {
                let ids = answer.results.iter().map(|result| result.id).collect();
                session.send_with_failover(&self.prepare_delete(TABLE, ids)).await;
            }
        }
        Ok(())
    }
}
