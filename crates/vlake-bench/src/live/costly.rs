//! Costly searches beside those of a run, to show what they do to the others' latency.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use tokio::time::{Instant, sleep_until};
use vlake_client::{Client, ClientError, ClientOptions, SearchPath, SearchRequest};
use vlake_workload::live::{
    K, LoadOptions, QueryMix, QueryPool, SearchSummary, Target, Window, summarize_windows,
};

use super::Arguments;

const LARGE_K: usize = 1000;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum CostlyKind {
    /// A cross-modal query on the conservative path.
    Conservative,
    /// A search for 1,000 results.
    LargeK,
    /// A filter on the id, whose column is not resident.
    IdFilter,
}

/// Sends `--costly-fraction` times the rate of `options`, at equal intervals.
pub async fn send_costly_searches(
    arguments: &Arguments,
    target: &Target,
    options: &LoadOptions,
) -> Result<Option<SearchSummary>> {
    let Some(kind) = arguments.costly else { return Ok(None) };
    let rate = arguments.costly_fraction * options.queries_per_second;
    let search_count = (rate * options.duration.as_secs_f64()) as usize;
    let pool = QueryPool::read(&arguments.data.open_dataset()?, search_count.max(1));
    let cross_modal_fraction = f64::from(matches!(kind, CostlyKind::Conservative));
    let queries = QueryMix::new(pool, cross_modal_fraction, 0.0)?;
    let client_options = ClientOptions { token: target.token.clone(), ..ClientOptions::default() };
    let connect =
        |address| Client::with_options(&format!("http://{address}"), client_options.clone());
    let clients: Vec<_> = target.addresses.iter().map(connect).collect::<Result<_, _>>()?;

    let (mut rng, started_at) = (Xoshiro256PlusPlus::seed_from_u64(options.seed), Instant::now());
    let searches = (0..search_count).map(|index| {
        let mut request = SearchRequest::new(queries.sample_query(&mut rng).1, K);
        match kind {
            CostlyKind::Conservative => request.search_path = SearchPath::Conservative,
            CostlyKind::LargeK => request.k = LARGE_K,
            CostlyKind::IdFilter => request.filter = Some(format!("id < {}", 1000 + index)),
        }
        let client = &clients[index % clients.len()];
        async move {
            let scheduled_at = started_at + Duration::from_secs_f64(index as f64 / rate);
            sleep_until(scheduled_at).await;
            let mut window = Window::default();
            match client.search(&target.table, &request).await {
                Ok(response) => {
                    let (count, k) = (response.results.len(), request.k);
                    ensure!(count == k, "a costly search with k {k} has {count} results");
                    window.record_answer(scheduled_at.elapsed());
                }
                Err(ClientError::Api { status: 429, .. }) => window.record_refusal(),
                Err(_) => window.record_failure(scheduled_at.elapsed()),
            }
            Ok(window)
        }
    });
    Ok(Some(summarize_windows(&try_join_all(searches).await?)))
}
