//! Request counts, and injected faults and latency, in simulated time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tokio::time::{Instant, sleep};
use vlake_core::{Environment, ErrorKind};
use vlake_storage::{
    Fault, InstrumentedStore, LatencyProfile, MemoryStore, PutOutcome, RequestKind, RequestTotals,
    Store, Upload,
};

const SECOND: Duration = Duration::from_secs(1);

fn create_stores() -> (MemoryStore, InstrumentedStore) {
    let memory = MemoryStore::new();
    (memory.clone(), InstrumentedStore::new(Arc::new(memory), Environment::for_test(0)))
}

#[tokio::test(start_paused = true)]
async fn each_fault_has_its_response_and_its_effect() {
    type Case = (fn() -> Fault, Option<PutOutcome>, [bool; 3]);
    // The last field: whether the object exists during a pause, at the response, and later.
    let cases: [Case; 6] = [
        (|| Fault::Fail, None, [false, false, false]),
        (|| Fault::FailAfterApply, None, [true, true, true]),
        (|| Fault::ApplyLater(5 * SECOND), None, [false, false, true]),
        (|| Fault::Reject, Some(PutOutcome::Rejected), [false, false, false]),
        (
            || Fault::PauseBefore(sleep(2 * SECOND).boxed()),
            Some(PutOutcome::Created),
            [false, true, true],
        ),
        (
            || Fault::PauseAfter(sleep(2 * SECOND).boxed()),
            Some(PutOutcome::Created),
            [true, true, true],
        ),
    ];
    for (create_fault, expected_outcome, expected_presence) in cases {
        let (memory, store) = create_stores();
        let is_present_after = async |delay| {
            sleep(delay).await;
            memory.head("entry").await.unwrap().is_some()
        };
        store.set_fault_hook(move |_| Some(create_fault()));
        let (outcome, during) =
            tokio::join!(store.put_if_absent("entry", Bytes::new()), is_present_after(SECOND));
        assert_eq!(outcome.ok(), expected_outcome);
        let presence =
            [during, is_present_after(Duration::ZERO).await, is_present_after(5 * SECOND).await];
        assert_eq!(presence, expected_presence);
    }
}

#[tokio::test(start_paused = true)]
async fn totals_count_hits_misses_and_outage_errors() {
    let (_, store) = create_stores();
    store.put("object", "12345".into()).await.unwrap();
    store.get("object").await.unwrap();
    store.get_range("object", 1..3).await.unwrap();
    store.get_if_present("absent").await.unwrap();
    store.set_outage(true);
    assert_eq!(store.get("object").await.unwrap_err().kind(), ErrorKind::Unavailable);
    assert_eq!(store.list_all("").await.unwrap_err().kind(), ErrorKind::Unavailable);
    store.set_outage(false);
    assert_eq!(store.list_all("").await.unwrap().len(), 1);
    let expected = RequestTotals { request_count: 4, miss_count: 1, error_count: 1, size_bytes: 7 };
    assert_eq!(store.get_totals(RequestKind::Get), expected);
    assert_eq!(store.get_totals(RequestKind::Put).size_bytes, 5);
}

#[tokio::test(start_paused = true)]
async fn s3_profile_has_its_percentiles_and_bandwidth() {
    async fn assert_percentiles<T>(expected_millis: [f64; 2], request: impl AsyncFn() -> T) {
        let mut durations = Vec::new();
        for _ in 0..20_000 {
            let started_at = Instant::now();
            request().await;
            durations.push(started_at.elapsed().as_secs_f64() * 1000.0);
        }
        durations.sort_by(f64::total_cmp);
        for (measured, expected) in
            [durations[10_000], durations[19_800]].into_iter().zip(expected_millis)
        {
            // Timers round up to a millisecond.
            assert!(
                (measured - expected).abs() <= 1.0 + 0.05 * expected,
                "{measured} ms against {expected} ms"
            );
        }
    }
    let (_, store) = create_stores();
    store.put("large", vec![0; 8_000_000].into()).await.unwrap();
    store.set_latency(Some(LatencyProfile::S3));
    assert_percentiles([10.0, 30.0], async || store.get_if_present("absent").await).await;
    assert_percentiles([10.0, 30.0], async || store.head("large").await).await;
    assert_percentiles([26.0, 100.0], async || store.get_range("large", 0..1).await).await;
    assert_percentiles([126.0, 200.0], async || store.get("large").await).await;
    assert_percentiles([40.0, 150.0], async || store.put("small", Bytes::new()).await).await;
}

#[tokio::test]
async fn power_failure_loses_only_objects_that_nobody_synced() {
    let memory = MemoryStore::new();
    for path in ["lost", "synced"] {
        assert_eq!(memory.put_if_absent_unsynced(path, Bytes::new()), PutOutcome::Created);
    }
    memory.put("durable", Bytes::new()).await.unwrap();
    memory.sync("synced").await.unwrap();
    assert_eq!(memory.lose_unsynced_objects(), ["lost"]);
    assert_eq!(memory.list_all("").await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn upload_sends_as_many_parts_at_once_as_its_buffer_holds() {
    const PART_SIZE_BYTES: usize = 1000;
    let environment = Environment::for_test(0);
    let store = InstrumentedStore::new(Arc::new(MemoryStore::new()), environment.clone());
    store.set_fault_hook(|request| {
        let pause = Box::pin(tokio::time::sleep(Duration::from_secs(1)));
        (request.kind == RequestKind::UploadPiece).then(|| Fault::PauseBefore(pause))
    });
    // The part that is being written is in flight beside those of the buffer.
    for (buffered_part_count, expected_seconds) in [(0, 12), (3, 3), (11, 1)] {
        let (started_at, size_bytes) = (Instant::now(), buffered_part_count * PART_SIZE_BYTES);
        let mut upload = Upload::new(&environment, Arc::new(store.clone()), "object", size_bytes);
        for index in 0..12 {
            upload.write(vec![index; PART_SIZE_BYTES].into()).await.unwrap();
        }
        upload.finish().await.unwrap();
        assert_eq!(started_at.elapsed().as_secs(), expected_seconds);
        let expected: Vec<u8> = (0..12).flat_map(|index| [index; PART_SIZE_BYTES]).collect();
        assert!(store.get("object").await.unwrap() == expected);
    }
}
