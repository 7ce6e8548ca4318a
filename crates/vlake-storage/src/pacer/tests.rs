use std::sync::Arc;

use futures::StreamExt;
use vlake_core::Environment;

use super::*;
use crate::{Fault, InstrumentedStore, MemoryStore, RequestKind};

fn create_store() -> InstrumentedStore {
    InstrumentedStore::new(Arc::new(MemoryStore::new()), Environment::for_test(0))
}

fn set_latency(store: &InstrumentedStore, latency: Duration) {
    store.set_fault_hook(move |_| Some(Fault::PauseBefore(Box::pin(sleep(latency)))));
}

async fn run_test(store: &InstrumentedStore, pacers: &[&Pacer], test: impl Future<Output = ()>) {
    future::select(pin!(run_pacers(store, pacers)), pin!(test)).await;
}

/// Returns the permits that are free now.
fn acquire_all(pacer: &Pacer, is_optional: bool) -> Vec<PacerPermit<'_>> {
    std::iter::from_fn(|| pacer.acquire_permit(is_optional).now_or_never()).collect()
}

/// Keeps the limit in use for `duration`, and returns it.
async fn saturate_limit(pacer: &Pacer, duration: Duration) -> usize {
    let _permit = pacer.acquire_weighted_permit(false, pacer.pacing.max_limit).await;
    sleep(duration).await;
    pacer.state.lock().limit
}

#[tokio::test(start_paused = true)]
async fn only_a_slow_store_stops_optional_reads() {
    let (store, pacer) = (create_store(), Pacer::new(Pacing::SHARD_LOADS));
    let Pacing { max_limit, max_queue_delay, .. } = pacer.pacing;
    let count_permits_after_loading = async || {
        saturate_limit(&pacer, 20 * SAMPLE_INTERVAL).await;
        [false, true].map(|is_optional| acquire_all(&pacer, is_optional).len())
    };
    run_test(&store, &[&pacer], async {
        assert_eq!(count_permits_after_loading().await, [max_limit; 2]);
        set_latency(&store, 2 * max_queue_delay);
        assert_eq!(count_permits_after_loading().await, [1, 0]);
        store.clear_fault_hook();
        assert_eq!(count_permits_after_loading().await, [max_limit; 2]);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn burst_after_light_or_no_load_gets_the_initial_limit() {
    let (store, pacer) = (create_store(), Pacer::new(Pacing::BUILDS));
    let Pacing { initial_limit, max_limit, .. } = pacer.pacing;
    run_test(&store, &[&pacer], async {
        let permit = pacer.acquire_permit(false).await;
        sleep(LIMIT_LIFETIME).await;
        drop(permit);
        assert_eq!(acquire_all(&pacer, false).len(), initial_limit);
        assert_eq!(saturate_limit(&pacer, LIMIT_LIFETIME).await, max_limit);
        sleep(2 * LIMIT_LIFETIME).await;
        assert_eq!(acquire_all(&pacer, false).len(), initial_limit);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn burst_on_an_idle_store_reaches_the_maximum_limit_within_a_second() {
    let store = create_store();
    store.declare_blocking_reads();
    let pacer = Pacer::new(Pacing::for_point_reads(&store));
    let read = async |_| {
        let _permit = pacer.acquire_permit(false).await;
        sleep(Duration::from_millis(30)).await;
    };
    let reads = futures::stream::iter(0..).for_each_concurrent(2 * pacer.pacing.max_limit, read);
    run_test(&store, &[&pacer], timeout(Duration::from_secs(1), reads).map(drop)).await;
    assert_eq!(pacer.state.lock().limit, pacer.pacing.max_limit);
}

#[tokio::test(start_paused = true)]
async fn pacers_share_a_sample_and_keep_their_own_delays() {
    let store = create_store();
    let [loads, reads] = [Pacing::SHARD_LOADS, Pacing::for_point_reads(&store)].map(Pacer::new);
    run_test(&store, &[&loads, &reads], async {
        saturate_limit(&reads, 2 * SAMPLE_INTERVAL).await;
        set_latency(&store, Duration::from_millis(60));
        let saturate = |pacer| saturate_limit(pacer, 100 * SAMPLE_INTERVAL);
        let limits = future::join(saturate(&loads), saturate(&reads)).await;
        assert_eq!(limits, (loads.pacing.min_limit, reads.pacing.max_limit));
        assert!(store.get_totals(RequestKind::Head).request_count < 100);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn standing_queue_does_not_become_the_idle_latency() {
    const TRANSFER_TIME: Duration = Duration::from_micros(500);
    let (store, pacer) = (create_store(), Arc::new(Pacer::new(Pacing::BUILDS)));
    let hook_pacer = pacer.clone();
    store.set_fault_hook(move |_| {
        let queue_delay = TRANSFER_TIME * hook_pacer.state.lock().limit as u32;
        Some(Fault::PauseBefore(Box::pin(sleep(queue_delay))))
    });
    run_test(&store, &[&pacer], async {
        saturate_limit(&pacer, Duration::from_secs(600)).await;
        for _ in 0..20 {
            let queue_delay = TRANSFER_TIME * saturate_limit(&pacer, SAMPLE_INTERVAL).await as u32;
            assert!(queue_delay < 2 * pacer.pacing.max_queue_delay, "{queue_delay:?}");
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn store_that_stays_slow_at_the_minimum_limit_gets_a_higher_one() {
    let (store, pacer) = (create_store(), Pacer::new(Pacing::BUILDS));
    set_latency(&store, Duration::from_millis(150));
    run_test(&store, &[&pacer], async {
        assert_eq!(saturate_limit(&pacer, Duration::from_secs(5)).await, pacer.pacing.min_limit);
        assert_eq!(saturate_limit(&pacer, Duration::from_secs(120)).await, pacer.pacing.max_limit);
    })
    .await;
}
