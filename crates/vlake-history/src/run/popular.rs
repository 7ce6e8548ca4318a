//! Skewed traffic on the first table: a few queries are far more popular than the rest, and their
//! results get deleted. This is harder for the recall than independent queries are.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use futures::future::join;
use rand::{Rng, RngExt, SeedableRng};

use super::session::Session;
use super::workload::Workload;
use crate::history::{Request, Response, Search};
use crate::vectors::Query;

const TABLE: usize = 0;
const DISTINCT_QUERY_COUNT: f64 = 20_000.0;
/// The share of a load client's answers that the history keeps. The check scans the table for each.
const RECORDED_LOAD_FRACTION: f64 = 0.05;
/// Bounds the weight of one query in the mean recall, also while its delete is delayed.
const MAX_RACING_SEARCH_COUNT: usize = 5;

/// Ranks are log-uniform, which is Zipf's law with exponent 1.
fn generate_search(rng: &mut impl Rng) -> Search {
    let rank = DISTINCT_QUERY_COUNT.powf(rng.random()) as u32;
    let (is_cross_modal, noise_seed) = (rng.random_bool(0.2), rng.random());
    Search::new(Query::Popular { rank, is_cross_modal, noise_seed })
}

/// A search that meets a commit may reuse work from an older snapshot. A pinned one does not, so
/// the repeat is the reference for its results.
async fn search_and_repeat(session: &mut Session, search: Search) {
    if let Some(Response::Answer(answer)) =
        session.request_once(TABLE, Request::Search(search)).await
    {
        let pinned_search = Search { snapshot: Some(answer.snapshot), ..search };
        session.request_once(TABLE, Request::Search(pinned_search)).await;
    }
}

impl Workload {
    pub async fn run_popular_searcher(&self, mut session: Session) -> Result<()> {
        while self.wait_for_turn(&mut session.rng, 8).await {
            let search = generate_search(&mut session.rng);
            if session.rng.random_bool(0.2) {
                search_and_repeat(&mut session, search).await;
            } else {
                session.request_once(TABLE, Request::Search(search)).await;
            }
        }
        Ok(())
    }

    /// Searches back to back, to keep the nodes busy.
    pub async fn run_load_client(&self, mut session: Session) -> Result<()> {
        while !self.stop.is_cancelled() {
            let request = Request::Search(generate_search(&mut session.rng));
            let mut message = self.recorder.prepare_request(TABLE, request);
            message.is_success_recorded = session.rng.random_bool(RECORDED_LOAD_FRACTION);
            if session.send_once(&message).await.is_some_and(|response| !response.is_success()) {
                self.wait_for_turn(&mut session.rng, 20).await;
            }
        }
        Ok(())
    }

    /// Deletes the results of a search, and repeats that search while the delete is in flight.
    pub async fn run_result_deleter(&self, mut session: Session) -> Result<()> {
        let mut racing_session = self.create_session_from(session.rng.fork());
        while self.wait_for_turn(&mut session.rng, 200).await {
            let search = generate_search(&mut session.rng);
            let response = session.request_once(TABLE, Request::Search(search)).await;
            let Some(Response::Answer(answer)) = response else { continue };
            let ids = answer.results.iter().map(|result| result.id).collect();
            let is_in_flight = AtomicBool::new(true);
            let delete = async {
                session.send_with_failover(&self.prepare_delete(TABLE, ids)).await;
                is_in_flight.store(false, Ordering::Relaxed);
            };
            let searches = async {
                for _ in (0..MAX_RACING_SEARCH_COUNT)
                    .take_while(|_| is_in_flight.load(Ordering::Relaxed))
                {
                    search_and_repeat(&mut racing_session, search).await;
                }
            };
            join(delete, searches).await;
        }
        Ok(())
    }
}
