//! Appends that exceed the capacity of the store.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, sleep_until};
use vlake_catalog::TableSettings;
use vlake_core::ErrorKind;
use vlake_storage::{Fault, LatencyProfile, RequestKind};
use vlake_table::{RowFormat, Write};

use crate::fixture::*;

const LOAD_DURATION: Duration = Duration::from_secs(20);
const SMALL_SIZE_BYTES: usize = 100;
const LARGE_SIZE_BYTES: usize = 3 << 20;

/// One row, padded with spaces.
fn create_body(size_bytes: usize) -> Bytes {
    let mut body = br#"{"rows": [{"id": 1, "vector": [1, 2]}]}"#.to_vec();
    body.resize(size_bytes, b' ');
    body.into()
}

/// Starts `count` appends within `duration`, and returns how many commit. Each must commit or be refused
/// within 3 s.
async fn offer_appends(
    fixture: &Fixture,
    size_bytes: usize,
    count: u32,
    duration: Duration,
) -> u32 {
    let content = &create_body(size_bytes);
    let append = async |index| {
        sleep(duration * index / count).await;
        let started_at = Instant::now();
        let write = Write::Append { format: RowFormat::Json, content: content.clone() };
        let error = fixture.write(write).await.err();
        assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());
        assert!(error.as_ref().is_none_or(|it| it.kind() == ErrorKind::Overloaded), "{error:?}");
        u32::from(error.is_none())
    };
    join_all((0..count).map(append)).await.into_iter().sum()
}

/// Gives the store a capacity of 5 data files a second. Requests of `queued_kinds` wait behind them.
fn limit_capacity(fixture: &Fixture, queued_kinds: &'static [RequestKind]) {
    let idle_at = Arc::new(Mutex::new(Instant::now()));
    fixture.store.set_fault_hook(move |request| {
        let mut idle_at = idle_at.lock().unwrap();
        let is_data_file = request.path.ends_with(".parquet");
        *idle_at = Instant::now().max(*idle_at) + Duration::from_millis(200) * is_data_file.into();
        queued_kinds
            .contains(&request.kind)
            .then(|| Fault::PauseBefore(sleep_until(*idle_at).boxed()))
    });
}

#[tokio::test(start_paused = true)]
async fn appends_beyond_the_capacity_are_refused_and_the_store_stays_busy() {
    use RequestKind::{Get, Head, Put, PutIfAbsent};
    let (saturated_link, saturated_disks) = (&[Get, Head, Put, PutIfAbsent], &[Put, PutIfAbsent]);
    for queued_kinds in [saturated_link as &[_], saturated_disks] {
        let fixture = Fixture::new(TableSettings::new(2)).await;
        limit_capacity(&fixture, queued_kinds);
        let commit_count = offer_appends(&fixture, LARGE_SIZE_BYTES, 400, LOAD_DURATION).await;
        assert!(commit_count >= 90, "{commit_count} commits with {queued_kinds:?} in the queue");
        assert_eq!(fixture.count_files().await, commit_count);
    }
}

#[tokio::test(start_paused = true)]
async fn bulk_load_does_not_get_small_appends_refused() {
    let fixture = Fixture::new(TableSettings::new(2)).await;
    limit_capacity(&fixture, &[RequestKind::Head, RequestKind::Put]);
    let offer = |size_bytes, count| offer_appends(&fixture, size_bytes, count, LOAD_DURATION);
    let (large_count, small_count) =
        join(offer(LARGE_SIZE_BYTES, 200), offer(SMALL_SIZE_BYTES, 20)).await;
    assert!(large_count < 100 && small_count == 20, "{large_count} and {small_count} commits");
}

#[tokio::test(start_paused = true)]
async fn bursts_on_an_idle_store_with_s3_latency_are_not_refused() {
    let bursts =
        [(LARGE_SIZE_BYTES, 200, 2), (SMALL_SIZE_BYTES, 2000, 2), (LARGE_SIZE_BYTES, 400, 0)];
    for (size_bytes, count, seconds) in bursts {
        let fixture = Fixture::new(TableSettings::new(2)).await;
        fixture.store.set_latency(Some(LatencyProfile::S3));
        assert_eq!(
            offer_appends(&fixture, size_bytes, count, Duration::from_secs(seconds)).await,
            count
        );
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_key_gets_its_receipt_while_appends_are_refused() {
    let fixture = Fixture::new(TableSettings::new(2)).await;
    let append = async || {
        let write =
            Write::Append { format: RowFormat::Json, content: create_body(LARGE_SIZE_BYTES) };
        fixture.writer.write(&fixture.table, write, Some("key".into())).await.unwrap()
    };
    let expected = append().await;
    limit_capacity(&fixture, &[RequestKind::Head, RequestKind::Put]);
    let repeat_append = async {
        sleep(Duration::from_millis(10)).await;
        append().await
    };
    let (commit_count, actual) =
        join(offer_appends(&fixture, LARGE_SIZE_BYTES, 40, Duration::ZERO), repeat_append).await;
    assert!(commit_count < 40);
    assert_eq!(actual, expected);
}

#[tokio::test(start_paused = true)]
async fn long_uploads_to_an_idle_store_are_not_refused() {
    let fixture = Fixture::new(TableSettings::new(2)).await;
    fixture.store.set_fault_hook(|request| {
        let is_data_file = request.path.ends_with(".parquet");
        is_data_file.then(|| Fault::PauseBefore(sleep(Duration::from_millis(1200)).boxed()))
    });
    assert_eq!(offer_appends(&fixture, 80 << 20, 3, Duration::ZERO).await, 3);
}
