//! The recall monitor, calibration, the limit on loads, and admission control.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use tokio::time::{Instant, advance, sleep};
use vlake_api::{BatchSearchRequest, SearchRequest};
use vlake_cluster::Role;
use vlake_core::{Environment, ErrorKind};
use vlake_node::NodeOptions;
use vlake_storage::{Fault, LatencyProfile, RequestKind};
use vlake_workload::{Generator, Stream};

use crate::harness::{DIMENSION, K, TABLE, TestCluster, TestNode, measure_index_bytes};
use crate::recall::{BAD_EFFORT, commit_bad_effort, select_hard_queries};

#[tokio::test(start_paused = true)]
async fn monitor_repairs_a_bad_calibration() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let generation = commit_bad_effort(&cluster).await.get_generation().unwrap().number;
    select_hard_queries(&mut cluster, &[None]).await;
    let node = cluster
        .start_node("query", Role::Query, |options| {
            options.query.monitor_cpu_share = 0.02;
            options.query.monitor_window_size = 80;
        })
        .await;
    assert!(cluster.compute_recall(&cluster.search_all(&node).await) < 0.9);

    for query in cluster.queries.iter().cycle().take(100) {
        node.search(query).await;
        sleep(Duration::from_millis(50)).await;
    }
    let head = cluster.get_head().await;
    assert_eq!(head.get_generation().unwrap().number, generation);
    assert!(head.get_generation().unwrap().search_effort > BAD_EFFORT);
    assert!(cluster.compute_recall(&cluster.search_all(&node).await) >= 0.95);
}

#[tokio::test(start_paused = true)]
async fn pending_generation_is_calibrated_on_its_owners() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    let head = cluster.get_head().await;
    let mut generation = (**head.get_generation().unwrap()).clone();
    generation.search_effort = BAD_EFFORT;
    let engine = indexer.node.get_query_engine();
    let error = engine.calibrate_generation(&head, &generation).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);

    let memory_bytes = measure_index_bytes(&head) as usize * 4 / 3;
    let nodes = cluster.start_query_nodes(6, memory_bytes).await;
    assert!(
        engine.calibrate_generation(&head, &generation).await.unwrap().search_effort > BAD_EFFORT
    );
    cluster.rebuild_index().await;
    assert!(cluster.compute_recall(&cluster.search_all(&nodes[0]).await) >= 0.95);
}

/// Returns the effort that a calibration of the current generation finds.
async fn calibrate(cluster: &TestCluster, indexer: &TestNode) -> f32 {
    let head = cluster.get_head().await;
    let engine = indexer.node.get_query_engine();
    engine.calibrate_generation(&head, head.get_generation().unwrap()).await.unwrap().search_effort
}

#[tokio::test(start_paused = true)]
async fn calibration_has_the_same_result_on_a_slow_cluster() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    let head = commit_bad_effort(&cluster).await;
    let _nodes = cluster.start_query_nodes(6, measure_index_bytes(&head) as usize * 4 / 3).await;
    let expected = calibrate(&cluster, &indexer).await;
    assert!(expected > BAD_EFFORT);

    cluster.network.set_link_hook(|_, _| Some(Duration::from_millis(150)));
    let started_at = Instant::now();
    assert_eq!(calibrate(&cluster, &indexer).await, expected);
    assert!(started_at.elapsed() > Duration::from_secs(10), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn owners_that_refuse_searches_still_serve_a_calibration() {
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    let head = commit_bad_effort(&cluster).await;
    let nodes = cluster.start_query_nodes(6, measure_index_bytes(&head) as usize * 4 / 3).await;
    let expected = calibrate(&cluster, &indexer).await;

    // Each jump of the clock makes the timers of all nodes late, as a backlog of work does.
    let (environment, refused_count) = (Environment::for_test(0), Cell::new(0));
    let overload_nodes = async {
        loop {
            for (node, query) in nodes.iter().cycle().zip(cluster.queries.iter().cycle()).take(240)
            {
                let (node, request) = (node.node.clone(), SearchRequest::new(query.clone(), K));
                let is_refused = node.get_query_engine().check_admission().is_err();
                refused_count.set(refused_count.get() + usize::from(is_refused));
                environment.spawn(async move { drop(node.search(TABLE, request).await) });
            }
            for _ in 0..8 {
                advance(Duration::from_millis(25)).await;
            }
        }
    };
    tokio::select! {
        biased;
        actual = calibrate(&cluster, &indexer) => assert_eq!(actual, expected),
        () = overload_nodes => {}
    }
    assert!(refused_count.get() > 0);
}

#[tokio::test(start_paused = true)]
async fn calibration_that_reads_the_store_uses_fewer_queries() {
    let mut read_counts = Vec::new();
    for max_read_count in [u64::from(u32::MAX), 100] {
        let (mut cluster, indexer) = TestCluster::create_indexed().await;
        commit_bad_effort(&cluster).await;
        let configure = |options: &mut NodeOptions| {
            options.query.memory_bytes = 64 << 10;
            options.query.max_calibration_read_count = max_read_count;
        };
        let node = cluster.start_node("query", Role::Query, configure).await;
        assert!(calibrate(&cluster, &indexer).await > BAD_EFFORT);
        read_counts.push(node.store.get_totals(RequestKind::Get).request_count);
    }
    assert!(8 * read_counts[1] < read_counts[0], "{read_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn loads_in_flight_are_limited_while_the_node_serves_searches() {
    const MAX_LOAD_BYTES: usize = 32 << 10;
    const READ_TIME: Duration = Duration::from_secs(1);
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let configure = |options: &mut NodeOptions| {
        options.query.max_load_bytes_per_thread = MAX_LOAD_BYTES;
    };
    let node = cluster.start_node("query", Role::Query, configure).await;
    let read_times = Arc::new(Mutex::new(Vec::new()));
    let recorded_times = read_times.clone();
    node.store.set_fault_hook(move |request| {
        let is_base_read = request.kind == RequestKind::Get && request.path.ends_with(".base");
        recorded_times.lock().extend(is_base_read.then(Instant::now));
        is_base_read.then(|| Fault::PauseBefore(Box::pin(sleep(READ_TIME))))
    });
    let measure_load = async || {
        let read_count =
            measure_index_bytes(&cluster.rebuild_index().await) as usize / MAX_LOAD_BYTES;
        let read_times = std::mem::take(&mut *read_times.lock());
        (*read_times.last().unwrap() - read_times[0]).div_duration_f64(READ_TIME)
            / read_count as f64
    };
    let time_per_read = measure_load().await;
    assert!(time_per_read < 1.0, "an idle node took {time_per_read} times READ_TIME");
    let send_searches = async {
        loop {
            node.search(&cluster.queries[0]).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        biased;
        () = send_searches => {}
        time_per_read = measure_load() => assert!(time_per_read >= 1.0, "{time_per_read}"),
    }
}

#[tokio::test(start_paused = true)]
async fn searches_above_the_concurrency_limit_are_refused() {
    let mut cluster = TestCluster::create_mixed().await;
    let node = cluster
        .start_node("query", Role::Query, |options| options.query.max_concurrent_query_count = 20)
        .await;
    node.store.set_latency(Some(LatencyProfile::S3));
    let search = |query: &Vec<f32>| node.node.search(TABLE, SearchRequest::new(query.clone(), K));
    let responses = future::join_all(cluster.queries.iter().map(search)).await;
    let kinds: Vec<_> = responses.iter().filter_map(|it| Some(it.as_ref().err()?.kind())).collect();
    assert_eq!(kinds, vec![ErrorKind::Overloaded; cluster.queries.len() - 20]);
    node.search(&cluster.queries[0]).await;
}

#[tokio::test(start_paused = true)]
async fn wide_searches_wait_for_memory_beyond_their_deadline_and_the_excess_is_refused() {
    let duration = measure_wide_searches().await;
    assert!(duration > Duration::from_secs(3), "{duration:?}");
}

/// An open bug: see journal/bugs/searches/wide-search-exceeds-deadline.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the wide searches take")]
async fn wide_searches_end_within_the_deadline() {
    let duration = measure_wide_searches().await;
    assert!(duration < Duration::from_secs(3), "the wide searches take {duration:?}");
}

/// Returns the duration of concurrent searches that all count as wide, of which 8 are accepted.
async fn measure_wide_searches() -> Duration {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let owner = cluster.start_node("query", Role::Query, |_| {}).await;
    let expected = cluster.search_all(&owner).await;
    let configure = |options: &mut NodeOptions| {
        options.query.min_wide_cluster_count = 1;
        options.query.memory_bytes = 256 << 10;
        options.query.fallback_delay = Duration::from_secs(10);
    };
    let node = cluster.start_node("coordinator", Role::Ingest, configure).await;
    cluster.network.set_link_hook(|_, _| Some(Duration::from_millis(150)));

    let search = |query: &Vec<f32>| node.node.search(TABLE, SearchRequest::new(query.clone(), K));
    let started_at = Instant::now();
    let responses = future::join_all(cluster.queries.iter().map(search)).await;
    let kinds: Vec<_> = responses.iter().filter_map(|it| Some(it.as_ref().err()?.kind())).collect();
    assert_eq!(kinds, vec![ErrorKind::Overloaded; cluster.queries.len() - 8]);
    let duration = started_at.elapsed();

    let batch = BatchSearchRequest::new(cluster.queries.clone(), K);
    assert_eq!(node.node.search_batch(TABLE, batch).await.unwrap().results, expected);
    duration
}

/// An open bug: see journal/bugs/searches/cross-modal-searches-get-429-without-cache.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a concurrent search got Overloaded")]
async fn concurrent_cross_modal_searches_succeed_on_a_node_that_cannot_cache_the_index() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = &cluster.start_query_nodes(1, 64 << 10).await[0];
    node.store.set_latency(Some(LatencyProfile::S3));
    let queries = Generator::new(7, DIMENSION).generate_rows(Stream::CrossModalQuery, 0..8);
    node.search(&queries.row(0).to_vec()).await;
    let requests = queries.outer_iter().map(|query| SearchRequest::new(query.to_vec(), K));
    let responses = future::join_all(requests.map(|it| node.node.search(TABLE, it))).await;
    if let Some(error) = responses.into_iter().find_map(Result::err) {
        panic!("a concurrent search got {:?}: {error}", error.kind());
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_limited_number_of_refusals_take_longer_than_an_answer() {
    let mut cluster = TestCluster::create_empty(3600).await;
    let remove_capacity = |options: &mut NodeOptions| options.query.max_concurrent_query_count = 0;
    let node = cluster.start_node("query", Role::Query, remove_capacity).await;
    let started_at = Instant::now();
    cluster.writer.node.check_search_admission().await.unwrap();
    assert_eq!(started_at.elapsed(), Duration::ZERO);
    let is_delayed = async |_| {
        let error = node.node.check_search_admission().await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Overloaded);
        started_at.elapsed() > Duration::from_millis(100)
    };
    let outcomes = future::join_all((0..200).map(is_delayed)).await;
    assert_eq!(outcomes.into_iter().filter(|is_delayed| *is_delayed).count(), 128);
}

#[tokio::test(start_paused = true)]
async fn searches_that_would_queue_in_the_network_are_refused() {
    let micros = Duration::from_micros;
    assert!(overload_link(micros(100), micros(500), 3).await > 1000);
    assert!(overload_link(micros(100), micros(500), 0).await > 1000);
    assert!(overload_link(micros(500), micros(2500), 0).await > 1000);
    assert!(overload_link(micros(500), micros(500), 3).await > 200);
}

#[tokio::test(start_paused = true)]
async fn late_search_within_its_deadline_succeeds_on_idle_links() {
    const READ_TIME: Duration = Duration::from_secs(2);
    let (cluster, coordinator, _nodes) = start_with_shared_link(Duration::from_micros(500)).await;
    let request = SearchRequest::new(cluster.queries[0].clone(), K);
    let request = SearchRequest { columns: vec!["title".into()], ..request };
    cluster.search_all(&coordinator).await;
    // Every read of a data file ends at this time, however many follow each other.
    let ends_at = Instant::now() + READ_TIME;
    coordinator.store.set_fault_hook(move |request| {
        let is_data_read = request.path.ends_with(".parquet");
        is_data_read.then(|| Fault::PauseBefore(Box::pin(tokio::time::sleep_until(ends_at))))
    });
    assert_eq!(coordinator.node.search(TABLE, request).await.unwrap().results.len(), K);
    assert!(Instant::now() >= ends_at);
}

#[tokio::test(start_paused = true)]
async fn late_search_is_refused_only_while_the_links_are_overloaded() {
    const READ_TIME: Duration = Duration::from_secs(6);
    let (cluster, coordinator, _nodes) = start_with_shared_link(Duration::from_micros(500)).await;
    cluster.search_all(&coordinator).await;
    coordinator.store.set_fault_hook(|request| {
        request.path.ends_with(".parquet").then(|| Fault::PauseBefore(Box::pin(sleep(READ_TIME))))
    });
    let request = SearchRequest::new(cluster.queries[0].clone(), K);
    let slow_request = SearchRequest { columns: vec!["title".into()], ..request.clone() };
    let started_at = Instant::now();
    let error = coordinator.node.search(TABLE, slow_request.clone()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());

    let search = async |index: u32| {
        sleep(Duration::from_millis(1) * index).await;
        drop(coordinator.node.search(TABLE, request.clone()).await);
    };
    let started_at = Instant::now();
    let refuse_slow_search = async {
        let error = coordinator.node.search(TABLE, slow_request).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Overloaded);
        assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());
    };
    future::join(refuse_slow_search, future::join_all((0..4000).map(search))).await;
}

/// Returns a coordinator whose messages all share one link, and the other nodes.
async fn start_with_shared_link(
    transmission_time: Duration,
) -> (TestCluster, TestNode, Vec<TestNode>) {
    const PROPAGATION_TIME: Duration = Duration::from_millis(3);
    let (mut cluster, indexer) = TestCluster::create_indexed().await;
    let mut nodes = cluster.start_query_nodes(4, 64 << 20).await;
    nodes.push(indexer);
    let remove_limit =
        |options: &mut NodeOptions| options.query.max_concurrent_query_count = 10_000;
    let coordinator = cluster.start_node("coordinator", Role::Ingest, remove_limit).await;
    let idle_at = Mutex::new(Instant::now());
    cluster.network.set_link_hook(move |source, destination| {
        if source != "coordinator" && destination != "coordinator" {
            return Some(Duration::ZERO);
        }
        let (mut idle_at, now) = (idle_at.lock(), Instant::now());
        *idle_at = now.max(*idle_at) + transmission_time;
        Some(*idle_at - now + PROPAGATION_TIME)
    });
    (cluster, coordinator, nodes)
}

/// Starts a search every `interval`, after `warm_up_count` passes over the queries. Returns the
/// number of answers.
async fn overload_link(
    transmission_time: Duration,
    interval: Duration,
    warm_up_count: usize,
) -> usize {
    let (cluster, coordinator, _nodes) = &start_with_shared_link(transmission_time).await;
    for _ in 0..warm_up_count {
        cluster.search_all(coordinator).await;
    }
    let search = async |index: usize| {
        sleep(interval * index as u32).await;
        let request = SearchRequest::new(cluster.queries[index % cluster.queries.len()].clone(), K);
        let started_at = Instant::now();
        let response = coordinator.node.search(TABLE, request).await;
        response.map(|response| (started_at.elapsed(), response.stats.storage_read_count))
    };
    let results = future::join_all((0..5000).map(search)).await;
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    assert!(errors.all(|error| error.kind() == ErrorKind::Overloaded));
    let answers: Vec<_> = results.into_iter().flatten().collect();
    let max_latency = answers.iter().map(|(latency, _)| *latency).max().unwrap();
    let read_count: u64 = answers.iter().map(|(_, read_count)| read_count).sum();
    assert!(max_latency < Duration::from_secs(1), "{max_latency:?}");
    // The first search of a node reads the model.
    assert_eq!(read_count, u64::from(warm_up_count == 0));
    answers.len()
}

#[tokio::test(start_paused = true)]
async fn searches_that_would_queue_for_cold_reads_are_refused() {
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = &cluster.start_query_nodes(1, 1 << 20).await[0];
    node.store.set_latency(Some(LatencyProfile::S3));
    let (cluster, started_at) = (&cluster, Instant::now());
    // Each result's columns take a read, and the vectors make it as large as its file.
    let search = async |index: usize| {
        sleep(Duration::from_millis(10) * index as u32).await;
        let query = cluster.queries[index % cluster.queries.len()].clone();
        let columns = vec!["title".into(), "vector".into()];
        let request = SearchRequest { columns, ..SearchRequest::new(query, 1) };
        node.node.search(TABLE, request).await.map_err(|error| error.kind())
    };
    let results = future::join_all((0..1000).map(search)).await;
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!(errors.iter().all(|kind| *kind == ErrorKind::Overloaded), "{errors:?}");
    assert!((100..800).contains(&errors.len()), "{} refusals", errors.len());
    assert!(started_at.elapsed() < Duration::from_secs(13), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn point_reads_that_congest_the_store_block_neither_commits_nor_searches() {
    const BLOCK_TIME: Duration = Duration::from_millis(20);
    let (mut cluster, _indexer) = TestCluster::create_indexed().await;
    let node = &cluster.start_query_nodes(1, 2 << 30).await[0];
    // All requests share one link, which a read of a data file occupies for `BLOCK_TIME`.
    let idle_at = Arc::new(parking_lot::Mutex::new(Instant::now()));
    for store in [&node.store, &cluster.writer.store] {
        let idle_at = idle_at.clone();
        store.set_fault_hook(move |request| {
            let mut idle_at = idle_at.lock();
            let is_data_file = request.path.ends_with(".parquet");
            *idle_at = Instant::now().max(*idle_at) + BLOCK_TIME * u32::from(is_data_file);
            Some(vlake_storage::Fault::PauseBefore(Box::pin(tokio::time::sleep_until(*idle_at))))
        });
    }
    let queries = cluster.queries.clone();
    let search = async |index: usize| {
        sleep(Duration::from_millis(50) * index as u32).await;
        let query = queries[index % queries.len()].clone();
        let request =
            SearchRequest { columns: vec!["title".into()], ..SearchRequest::new(query, K) };
        let started_at = Instant::now();
        let error = node.node.search(TABLE, request).await.err();
        assert!(error.as_ref().is_none_or(|it| it.kind() == ErrorKind::Overloaded), "{error:?}");
        assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());
        error.is_none()
    };
    let measure_commit = async {
        sleep(Duration::from_secs(8)).await;
        let started_at = Instant::now();
        cluster.delete_rows(vec![0]).await;
        started_at.elapsed()
    };
    let (outcomes, latency) =
        future::join(future::join_all((0..200).map(search)), measure_commit).await;
    assert!(latency < Duration::from_millis(500), "{latency:?}");
    let answer_count = outcomes.into_iter().filter(|is_answered| *is_answered).count();
    assert!(answer_count > 60, "{answer_count} answers");
}
