//! Hedging, retries and the limits of the classes, in simulated time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all, pending};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vlake_core::{Environment, ErrorKind, Resource};
use vlake_storage::{
    Fault, InstrumentedStore, Latency, LatencyProfile, LimitedStore, MemoryStore, PutOutcome,
    Request, RequestKind, Store, StoreClass, check_put_if_absent,
};

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
const MILLISECOND: Duration = Duration::from_millis(1);

struct Fixture {
    backend: InstrumentedStore,
    sent_count: Arc<AtomicUsize>,
}

impl Fixture {
    async fn new() -> Self {
        Self::with_seed(0).await
    }

    /// Holds `object`, of 8 MiB.
    async fn with_seed(seed: u64) -> Self {
        let store = MemoryStore::new();
        store.put("object", vec![0; 8 * MIB].into()).await.unwrap();
        let backend = InstrumentedStore::new(Arc::new(store), Environment::for_test(seed));
        let fixture = Self { backend, sent_count: Arc::default() };
        fixture.set_hook(|_| None);
        fixture
    }

    /// Each has its own limiter.
    fn start_node(&self) -> Arc<LimitedStore> {
        Arc::new(LimitedStore::new(Arc::new(self.backend.clone()), Environment::for_test(1)))
    }

    fn set_hook(&self, hook: impl Fn(Request<'_>) -> Option<Fault> + Send + Sync + 'static) {
        let sent_count = self.sent_count.clone();
        self.backend.set_fault_hook(move |request| {
            sent_count.fetch_add(usize::from(!is_sample(request)), Ordering::Relaxed);
            hook(request)
        });
    }

    /// Makes all requests share one first-in, first-out link. A read of `object` counts as 1 MiB.
    fn limit_link(&self, bytes_per_second: f64) {
        let idle_at = Mutex::new(Instant::now());
        self.set_hook(move |request| {
            let read_size_bytes = if request.path == "object" { MIB } else { 0 };
            let size_bytes = request.content.map_or(read_size_bytes, Bytes::len);
            let mut idle_at = idle_at.lock();
            *idle_at = Instant::now().max(*idle_at)
                + Duration::from_secs_f64(size_bytes as f64 / bytes_per_second);
            Some(Fault::PauseBefore(sleep_until(*idle_at + 2 * MILLISECOND).boxed()))
        });
    }

    /// Without latency samples.
    fn take_sent_count(&self) -> usize {
        self.sent_count.swap(0, Ordering::Relaxed)
    }
}

fn is_sample(request: Request<'_>) -> bool {
    request.path.ends_with("latency-sample")
}

/// Keeps 256 reads of 1 MiB waiting for `duration`, and returns how many complete.
async fn read_continuously(store: Arc<dyn Store>, duration: Duration) -> usize {
    let reads = stream::repeat(()).map(|()| store.get_range("object", 0..MIB as u64));
    reads.buffer_unordered(256).map(Result::unwrap).take_until(sleep(duration)).count().await
}

async fn measure_duration<T>(operation: impl Future<Output = T>) -> Duration {
    let started_at = Instant::now();
    operation.await;
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn two_lost_responses_delay_no_request_by_more_than_a_few_round_trips() {
    let fixture = Fixture::new().await;
    for index in 0..2500 {
        fixture.backend.put(&format!("many/{index:04}"), Bytes::new()).await.unwrap();
    }
    // Each third request of a kind gets its response.
    let counts = Mutex::new([0; 8]);
    fixture.set_hook(move |request| {
        let count = &mut counts.lock()[request.kind as usize];
        *count += usize::from(!is_sample(request));
        (*count % 3 != 0).then(|| Fault::PauseAfter(pending().boxed()))
    });
    for class in [StoreClass::Commit, StoreClass::Background] {
        let store = fixture.start_node().with_class(class);
        let requests = [
            async { assert_eq!(store.get_if_present("absent").await.unwrap(), None) }.boxed(),
            async { assert_eq!(store.get_range("object", 0..1).await.unwrap(), [0][..]) }.boxed(),
            async { assert!(store.head("object").await.unwrap().is_some()) }.boxed(),
            async { store.put("new", "content".into()).await.unwrap() }.boxed(),
            async { store.delete("new").await.unwrap() }.boxed(),
            async { assert_eq!(store.list_directories("").await.unwrap(), ["many"]) }.boxed(),
        ];
        for request in requests {
            timeout(SECOND * 6 / 10, request).await.unwrap();
        }
        // Three pages, and a part, a shorter part and their completion.
        let objects = timeout(2 * SECOND, store.list_all("many")).await.unwrap().unwrap();
        assert!(
            objects.len() == 2500 && objects.is_sorted_by(|left, right| left.path < right.path)
        );
        let content = Bytes::from(vec![7; 9 * MIB]);
        timeout(4 * SECOND, store.put("large", content.clone())).await.unwrap().unwrap();
        assert!(store.get("large").await.unwrap() == content);
    }
}

/// The write class of a MinIO that has a fault in request `fault_index` among the parts of `large`.
/// Also returns the count of those requests.
async fn open_minio_with_part_fault(
    fault_index: usize,
    create_fault: fn() -> Fault,
) -> (Arc<dyn Store>, Arc<AtomicUsize>) {
    let (fixture, sent_count) = (Fixture::new().await, Arc::new(AtomicUsize::new(0)));
    fixture.backend.declare_blocking_reads();
    let counter = sent_count.clone();
    fixture.set_hook(move |request| {
        let is_part = request.kind == RequestKind::UploadPiece && request.path == "large";
        (is_part && counter.fetch_add(1, Ordering::Relaxed) == fault_index).then(create_fault)
    });
    (fixture.start_node().with_class(StoreClass::Write), sent_count)
}

#[tokio::test(start_paused = true)]
async fn lost_response_to_an_unhedged_part_does_not_block_other_writes() {
    for fault_index in 0..5 {
        let (store, sent_count) =
            open_minio_with_part_fault(fault_index, || Fault::PauseAfter(pending().boxed())).await;
        let write_object = async |path, size_bytes| {
            let _permit = store.admit_call(size_bytes).await?;
            store.put(path, vec![0; size_bytes].into()).await
        };
        let other_writes = async {
            for _ in 0..5 {
                sleep(2 * SECOND).await;
                let result = timeout(SECOND, write_object("other", 5 * MIB)).await;
                assert!(matches!(result, Ok(Ok(()))), "fault_index {fault_index}: {result:?}");
            }
        };
        let large_write = timeout(20 * SECOND, write_object("large", 40 * MIB));
        join(large_write, other_writes).await.0.unwrap_err();
        assert!(sent_count.load(Ordering::Relaxed) <= 5, "a part was sent twice");
    }
}

/// An open bug: see journal/bugs/s3-servers/hedged-part-fails-large-put-on-minio.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the put has timed out")]
async fn lost_response_to_a_part_delays_a_large_put_by_a_few_round_trips() {
    let (store, _) = open_minio_with_part_fault(2, || Fault::PauseAfter(pending().boxed())).await;
    let put = store.put("large", vec![0; 40 * MIB].into());
    timeout(10 * SECOND, put).await.expect("the put has timed out").unwrap();
}

#[tokio::test(start_paused = true)]
async fn throttled_part_does_not_repeat_the_other_parts_of_a_put() {
    let (fixture, parts) = (Fixture::new().await, Arc::new(Mutex::new(Vec::new())));
    fixture.backend.declare_blocking_reads();
    let sent_parts = parts.clone();
    fixture.set_hook(move |request| {
        let content = request.content.filter(|_| request.kind == RequestKind::UploadPiece)?;
        let mut parts = sent_parts.lock();
        let is_throttled = parts.len() % 4 == 2;
        parts.push((content.len(), is_throttled));
        is_throttled.then_some(Fault::Throttle)
    });
    let store = fixture.start_node().with_class(StoreClass::Write);
    for _ in 0..6 {
        store.put("large", vec![0; 24 * MIB].into()).await.unwrap();
    }
    let (throttled, stored): (Vec<(usize, bool)>, Vec<_>) =
        parts.lock().iter().partition(|it| it.1);
    assert!(!throttled.is_empty());
    let stored_size_bytes: usize = stored.iter().map(|it| it.0).sum();
    assert_eq!(stored_size_bytes, 6 * 24 * MIB, "stored parts were sent again");
}

#[tokio::test(start_paused = true)]
async fn each_attempt_of_a_put_to_a_new_path_on_minio_is_one_request_for_another_path() {
    let lost_response = Fault::PauseAfter(pending().boxed());
    for (fault, expected_paths) in [
        (None, &["new/0"][..]),
        (Some(lost_response), &["new/0", "new/1"]),
        (Some(Fault::Throttle), &["new/0", "new/1"]),
    ] {
        let (fixture, fault) = (Fixture::new().await, Mutex::new(fault));
        let paths = Arc::new(Mutex::new(Vec::new()));
        let sent_paths = paths.clone();
        fixture.backend.declare_blocking_reads();
        fixture.set_hook(move |request| {
            request.content.filter(|_| !is_sample(request))?;
            sent_paths.lock().push(request.path.to_owned());
            fault.lock().take()
        });
        let (store, count) =
            (fixture.start_node().with_class(StoreClass::Write), AtomicUsize::new(1));
        let create_path = move || format!("new/{}", count.fetch_add(1, Ordering::Relaxed)).into();
        let put = store.put_to_new_path("new/0".into(), Box::new(create_path), "content".into());
        let path = put.await.unwrap();
        assert_eq!(*paths.lock(), expected_paths);
        assert_eq!(Some(&&*path), expected_paths.last());
        assert_eq!(store.get(&path).await.unwrap(), "content");
    }
}

#[tokio::test(start_paused = true)]
async fn conditional_put_of_a_commit_is_not_hedged() {
    let fixture = Fixture::new().await;
    for (class, expected) in
        [(StoreClass::Commit, PutOutcome::Created), (StoreClass::Background, PutOutcome::Rejected)]
    {
        let fault = Mutex::new(Some(Fault::PauseAfter(sleep(10 * SECOND).boxed())));
        fixture.set_hook(move |request| fault.lock().take_if(|_| !is_sample(request)));
        let (store, path) = (fixture.start_node().with_class(class), format!("{class:?}"));
        assert_eq!(store.put_if_absent(&path, Bytes::new()).await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn check_of_the_store_abandons_no_put_that_could_follow_its_delete() {
    let (fixture, started_at) = (Fixture::new().await, Instant::now());
    let fault = Mutex::new(Some(Fault::PauseBefore(sleep(2 * SECOND).boxed())));
    fixture.set_hook(move |request| fault.lock().take_if(|_| !is_sample(request)));
    let store = fixture.start_node().with_class(StoreClass::Write);
    check_put_if_absent(&*store, &Environment::for_test(0)).await.unwrap();
    assert!(started_at.elapsed() >= 2 * SECOND, "the check has not waited for its slow put");
}

#[tokio::test(start_paused = true)]
async fn all_requests_recover_soon_after_a_silent_outage_that_they_did_not_multiply() {
    let fixture = Fixture::new().await;
    let (store, outage_end) = (fixture.start_node(), Instant::now() + 10 * SECOND);
    fixture.set_hook(move |_| {
        (Instant::now() < outage_end).then(|| Fault::PauseBefore(pending().boxed()))
    });
    join_all((0..500).map(async |_| store.get_range("object", 0..1).await.unwrap())).await;
    assert!(outage_end.elapsed() < SECOND, "{:?}", outage_end.elapsed());
    // One probe at a time during the outage, and one repeat of each request after it.
    assert!(fixture.take_sent_count() < 2 * 500 + 100);
}

#[tokio::test(start_paused = true)]
async fn long_transfer_that_makes_progress_is_sent_once() {
    let fixture = Fixture::new().await;
    fixture
        .backend
        .set_latency(Some(LatencyProfile { bytes_per_second: 1e5, ..LatencyProfile::S3 }));
    assert!(measure_duration(fixture.start_node().get("object")).await > 80 * SECOND);
    assert_eq!(fixture.take_sent_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn store_with_s3_latency_gets_few_hedges_and_reaches_the_maximum_limit() {
    let fixture = Fixture::new().await;
    fixture.backend.set_latency(Some(LatencyProfile::S3));
    let store = fixture.start_node().with_class(StoreClass::Background);
    let read_count = read_continuously(store, 10 * SECOND).await;
    // 256 reads at once, of 44 ms on average, would make 58,000.
    assert!(read_count > 40_000, "{read_count} reads");
    assert!(fixture.take_sent_count() < read_count * 102 / 100);
}

#[tokio::test(start_paused = true)]
async fn idle_node_sends_no_latency_samples() {
    let fixture = Fixture::new().await;
    fixture.backend.set_latency(Some(LatencyProfile::S3));
    let node = fixture.start_node();
    read_continuously(node.clone().with_class(StoreClass::Background), SECOND).await;
    sleep(SECOND).await;
    let sample_count = fixture.backend.get_totals(RequestKind::Head).request_count;
    assert!(sample_count > 0);
    for _ in 0..100 {
        node.get_if_present("absent").await.unwrap();
        sleep(SECOND).await;
    }
    assert_eq!(fixture.backend.get_totals(RequestKind::Head).request_count, sample_count);
}

#[tokio::test(start_paused = true)]
async fn background_work_fills_a_link_and_leaves_commits_a_short_queue() {
    let fixture = Fixture::new().await;
    fixture.limit_link(200.0 * MIB as f64);
    let node = fixture.start_node();
    let measure_commits = async {
        // Long enough for a standing queue to become the idle latency, if it could.
        sleep(100 * SECOND).await;
        for _ in 0..100 {
            let latency = measure_duration(node.get_if_present("absent")).await;
            assert!(latency < 80 * MILLISECOND, "{latency:?}");
            sleep(37 * MILLISECOND).await;
        }
    };
    let reads = read_continuously(node.clone().with_class(StoreClass::Background), 120 * SECOND);
    let (read_count, ()) = join(reads, measure_commits).await;
    assert!(read_count > 120 * 190, "{read_count} reads");
    assert!(fixture.take_sent_count() < read_count * 101 / 100);
}

#[tokio::test(start_paused = true)]
async fn lower_class_yields_to_a_higher_one_on_another_node_but_keeps_a_share() {
    use StoreClass::{Background, Search, Write};
    for classes in [[Search, Write], [Search, Background], [Write, Background]] {
        let fixture = Fixture::new().await;
        fixture.limit_link(1000.0 * MIB as f64);
        let read = |class| read_continuously(fixture.start_node().with_class(class), 20 * SECOND);
        let (higher_count, lower_count) = join(read(classes[0]), read(classes[1])).await;
        let message = format!("{classes:?}: {higher_count} and {lower_count} reads");
        assert!(higher_count > 4 * lower_count && lower_count > 100, "{message}");
        assert!(higher_count + lower_count > 19_000, "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_is_slow_at_any_load_gets_a_high_limit_again() {
    let fixture = Fixture::new().await;
    fixture.set_hook(|_| Some(Fault::PauseBefore(sleep(150 * MILLISECOND).boxed())));
    let store = fixture.start_node().with_class(StoreClass::Background);
    read_continuously(store.clone(), 60 * SECOND).await;
    assert!(read_continuously(store, 3 * SECOND).await > 4000);
}

/// One of 32 servers answers 20 requests a second in turn, also those that were cancelled.
#[tokio::test(start_paused = true)]
async fn slow_server_of_a_store_is_not_flooded_with_background_reads_and_their_hedges() {
    let fixture = Fixture::new().await;
    fixture.backend.put("slow", vec![0; MIB].into()).await.unwrap();
    let idle_at = Arc::new(Mutex::new(Instant::now()));
    let shared_idle_at = idle_at.clone();
    fixture.set_hook(move |request| {
        let mut done_at = Instant::now() + 10 * MILLISECOND;
        if request.path == "slow" {
            let mut idle_at = shared_idle_at.lock();
            *idle_at = Instant::now().max(*idle_at) + 50 * MILLISECOND;
            done_at = *idle_at;
        }
        Some(Fault::PauseBefore(sleep_until(done_at).boxed()))
    });
    let store = fixture.start_node().with_class(StoreClass::Background);
    let paths = stream::iter(["slow"].into_iter().chain(["object"; 31]).cycle());
    let reads = paths.map(|path| store.get_range(path, 0..100_000)).buffer_unordered(2000);
    let mut reads = reads.map(Result::unwrap);
    let mut counts = Vec::new();
    for _ in 0..2 {
        counts.push(reads.by_ref().take_until(sleep(120 * SECOND)).count().await);
    }
    let queue_delay = idle_at.lock().saturating_duration_since(Instant::now());
    // The slow server allows 76,800 in that time.
    assert!(counts[1] > 25_000 && queue_delay < 20 * SECOND, "{counts:?} reads, {queue_delay:?}");
}

#[tokio::test(start_paused = true)]
async fn throttling_lowers_the_request_rate_and_fails_no_background_read() {
    let fixture = Fixture::new().await;
    // 100 requests in each 100 ms pass. Latency samples, under another prefix, always do.
    let (started_at, window) = (Instant::now(), Mutex::new((0, 0)));
    fixture.backend.set_latency(Some(LatencyProfile::S3));
    fixture.set_hook(move |request| {
        let (mut window, index) = (window.lock(), started_at.elapsed().as_millis() / 100);
        *window =
            (index, if window.0 == index { window.1 } else { 0 } + u32::from(!is_sample(request)));
        (window.1 > 100 && !is_sample(request)).then_some(Fault::Throttle)
    });
    let store = fixture.start_node().with_class(StoreClass::Background);
    let read_count = read_continuously(store.clone(), 20 * SECOND).await;
    let sent_count = fixture.take_sent_count();
    assert!(
        read_count > 14_000 && sent_count < read_count * 11 / 10,
        "{read_count} of {sent_count}"
    );

    let throttling_end = Instant::now() + 120 * SECOND;
    fixture.set_hook(move |_| (Instant::now() < throttling_end).then_some(Fault::Throttle));
    let search_store = store.clone().with_class(StoreClass::Search);
    let (search, background) = join(search_store.head("object"), store.head("object")).await;
    assert_eq!(search.unwrap_err().kind(), ErrorKind::Unavailable);
    assert!(background.unwrap().is_some() && fixture.take_sent_count() < 60);
}

#[tokio::test(start_paused = true)]
async fn occasional_throttling_does_not_slow_searches() {
    let fixture = Fixture::new().await;
    fixture.backend.set_latency(Some(LatencyProfile::S3));
    let environment = Environment::for_test(2);
    fixture
        .set_hook(move |_| environment.generate_u64().is_multiple_of(5).then_some(Fault::Throttle));
    let store = fixture.start_node().with_class(StoreClass::Search);
    // The minimum limit allows about 350 reads.
    assert!(read_continuously(store, 10 * SECOND).await > 20_000);
}

#[tokio::test(start_paused = true)]
async fn uploads_that_fill_a_link_from_the_start_are_not_hedged() {
    let fixture = Fixture::new().await;
    fixture.limit_link(25e6);
    let content = Bytes::from(vec![0; 2 * MIB]);
    let upload = async |_| {
        let store = fixture.start_node().with_class(StoreClass::Write);
        join_all((0..10).map(async |_| store.put("new", content.clone()).await.unwrap())).await;
    };
    join_all((0..4).map(upload)).await;
    assert_eq!(fixture.take_sent_count(), 40);
}

#[tokio::test(start_paused = true)]
async fn large_calls_beyond_the_capacity_are_refused_and_small_ones_pass() {
    let fixture = Fixture::new().await;
    fixture.limit_link(20.0 * MIB as f64);
    let (store, content) =
        (fixture.start_node().with_class(StoreClass::Write), Bytes::from(vec![0; 4 * MIB]));
    let offer_calls = async |size_bytes: usize, interval: Duration| {
        let call = async |index: u32| {
            sleep(interval * index).await;
            let (started_at, permit) = (Instant::now(), store.admit_call(size_bytes).await);
            match &permit {
                Ok(_) => store.put("new", content.slice(..size_bytes)).await.unwrap(),
                Err(error) => assert_eq!(error.get_exhausted_resource(), Some(Resource::Store)),
            }
            assert!(started_at.elapsed() < 2 * SECOND, "{:?}", started_at.elapsed());
            usize::from(permit.is_ok())
        };
        let call_count = (20 * SECOND).div_duration_f64(interval) as u32;
        join_all((0..call_count).map(call)).await.into_iter().sum::<usize>()
    };
    let counts = join(offer_calls(4 * MIB, 50 * MILLISECOND), offer_calls(100, SECOND / 2)).await;
    assert!(matches!(counts, (90..=110, 40)), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn store_counts_as_failing_only_after_lasting_errors() {
    let fixture = Fixture::new().await;
    let node = fixture.start_node();
    fixture.backend.set_outage(true);
    for expected in [false, false, true] {
        node.head("object").await.unwrap_err();
        assert_eq!(node.is_failing(), expected);
        sleep(6 * SECOND).await;
    }
    fixture.backend.set_outage(false);
    node.head("absent").await.unwrap();
    assert!(!node.is_failing());
}

#[tokio::test(start_paused = true)]
async fn searches_soon_get_a_high_limit_again_when_the_latency_and_its_spread_grow_tenfold() {
    check_recovery_from_tenfold_latency(StoreClass::Search, 30 * SECOND, 0).await;
}

#[tokio::test(start_paused = true)]
async fn background_work_gets_a_high_limit_again_when_the_latency_grows_tenfold() {
    check_recovery_from_tenfold_latency(StoreClass::Background, 60 * SECOND, 0).await;
}

/// An open bug: see journal/bugs/s3-servers/background-work-recovers-slowly-on-slower-store.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the limit is still low")]
async fn background_work_soon_gets_a_high_limit_again_when_the_latency_grows_tenfold() {
    for seed in 0..8 {
        check_recovery_from_tenfold_latency(StoreClass::Background, 30 * SECOND, seed).await;
    }
}

async fn check_recovery_from_tenfold_latency(
    class: StoreClass,
    recovery_time: Duration,
    seed: u64,
) {
    let fixture = Fixture::with_seed(seed).await;
    let store = fixture.start_node().with_class(class);
    fixture.backend.set_latency(Some(LatencyProfile::S3));
    read_continuously(store.clone(), SECOND).await;
    let (miss, read) = (Latency::from_millis(100, 300), Latency::from_millis(260, 1000));
    fixture.backend.set_latency(Some(LatencyProfile { miss, read, ..LatencyProfile::S3 }));
    read_continuously(store.clone(), recovery_time).await;
    // The minimum limit allows about 70 reads.
    let read_count = read_continuously(store, 10 * SECOND).await;
    assert!(read_count > 1000, "the limit is still low: {read_count} reads");
}

#[tokio::test(start_paused = true)]
async fn check_of_the_store_waits_for_up_to_a_minute_of_throttling() {
    for (duration, expected) in [(20 * SECOND, Ok(())), (90 * SECOND, Err(ErrorKind::Unavailable))]
    {
        let (fixture, started_at) = (Fixture::new().await, Instant::now());
        fixture.set_hook(move |_| (started_at.elapsed() < duration).then_some(Fault::Throttle));
        let store = fixture.start_node().with_class(StoreClass::Write);
        let result = check_put_if_absent(&*store, &Environment::for_test(0)).await;
        assert_eq!(result.map_err(|error| error.kind()), expected);
    }
}
