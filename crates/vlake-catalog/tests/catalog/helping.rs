//! Commits of nodes that share log entries through posts in the store.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join, join_all, join3, pending};
use rand::RngExt;
use tokio::time::{Instant, sleep, timeout};
use vlake_catalog::{BacklogLimits, CatalogOptions, Operation};
use vlake_cluster::Role;
use vlake_core::{Deadline, RowIdRef};
use vlake_storage::{Fault, LatencyProfile, RequestKind};

use crate::harness::*;

async fn start_cut_off_nodes(fixture: &Fixture, count: usize) -> Vec<Node> {
    let nodes = join_all((0..count).map(|_| fixture.start_member(&Role::ALL))).await;
    sleep(Duration::from_secs(6)).await;
    nodes.iter().for_each(|node| node.store.set_latency(Some(LatencyProfile::S3)));
    fixture.network.set_link_hook(|_, _| None);
    sleep(Duration::from_secs(6)).await;
    nodes
}

/// The call of each delete ends at a random time, and its post often stays in the store.
#[tokio::test(start_paused = true)]
async fn posted_delete_takes_effect_before_an_append_that_began_after_its_call() {
    for seed in 0..4 {
        let options = CatalogOptions::default().with_small_thresholds();
        let fixture = Fixture::with_options(seed, options, RETENTION).await;
        let nodes = start_cut_off_nodes(&fixture, 12).await;
        for node in &nodes {
            node.store.set_fault_hook(|request| {
                let is_deletion = request.kind == RequestKind::Delete;
                is_deletion.then(|| Fault::PauseBefore(sleep(Duration::from_millis(400)).boxed()))
            });
        }
        let run_pair = async |(pair, first_id): (&[Node], i64)| {
            let rng = &mut pair[0].environment.create_rng();
            for id in first_id..first_id + 40 {
                let append = pair[1].stage_append(&[id]).await;
                let call_timeout = Duration::from_millis(rng.random_range(10..600));
                timeout(call_timeout, pair[0].delete(&[id])).await.ok();
                pair[1].commit(append).await.unwrap();
            }
        };
        join_all(nodes.chunks(2).zip((0..).step_by(40)).map(run_pair)).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(nodes[0].read_ids().await, Vec::from_iter(0..240));
        assert!(nodes[0].get_head().await.get_id() < 400, "few entries were shared");
        assert_eq!(fixture.list_paths("/inbox/").await, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn writers_commit_in_time_beside_one_that_posts_and_never_puts() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = start_cut_off_nodes(&fixture, 5).await;
    nodes[0].store.set_fault_hook(|request| {
        is_log_put(&request).then(|| Fault::PauseBefore(pending().boxed()))
    });
    let ends_at = Instant::now() + Duration::from_secs(60);
    let run_client = async |node: &Node| {
        while Instant::now() < ends_at {
            Deadline::start_call().wait_for(node.delete(&[1])).await.unwrap();
        }
    };
    let run_failing_client = async {
        let mut commit_count = 0;
        while Instant::now() < ends_at {
            let commit = Deadline::start_call().wait_for(nodes[0].delete(&[1]));
            commit_count += usize::from(commit.await.is_some());
        }
        commit_count
    };
    let (_, commit_count) =
        join(join_all(nodes[1..].iter().map(run_client)), run_failing_client).await;
    assert!(commit_count > 20, "the others put only {commit_count} of its commands");
}

#[tokio::test(start_paused = true)]
async fn garbage_collection_deletes_posts_that_their_writers_could_not_delete() {
    let fixture = Fixture::new().await;
    let nodes = start_cut_off_nodes(&fixture, 4).await;
    for node in &nodes {
        node.store.set_fault_hook(|it| (it.kind == RequestKind::Delete).then_some(Fault::Fail));
    }
    join_all(nodes.iter().map(|node| node.append(&[7]))).await;
    sleep(Duration::from_secs(1)).await;
    assert_ne!(fixture.list_paths("/inbox/").await, [""; 0]);
    fixture.start_node().await.expire_history().await;
    assert_eq!(fixture.list_paths("/inbox/").await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn drop_commits_in_time_beside_many_writers_that_are_cut_off() {
    let fixture = Fixture::with_options(0, CatalogOptions::default(), RETENTION).await;
    let nodes = start_cut_off_nodes(&fixture, 16).await;
    let run_client = async |node: &Node| {
        while node.commit(Operation::RequestRebuild).await.is_ok() {}
    };
    let drop_table = async {
        sleep(Duration::from_secs(2)).await;
        let call = nodes[0].catalog.drop_table(TABLE, None);
        Deadline::start_call().run_operation("drop", call).await.unwrap();
    };
    join(join_all(nodes[1..].iter().map(run_client)), drop_table).await;
}

/// The post has the release of an abandoned upsert and then a delete, and the collector skips the release.
#[tokio::test(start_paused = true)]
async fn posted_delete_does_not_overtake_the_posted_release_of_an_abandoned_upsert() {
    let options = CatalogOptions { max_inline_size_bytes: 64, ..CatalogOptions::default() };
    let fixture = Fixture::with_options(0, options, RETENTION).await;
    let nodes = start_cut_off_nodes(&fixture, 3).await;
    let [writer, poster, collector] = &nodes[..] else { unreachable!() };
    let file = writer.get_index().stage_file(&writer.get_head().await, &[1, 2]).await.unwrap();
    let limits = BacklogLimits {
        max_uncovered_row_count: 0,
        max_delta_row_count: 0,
        is_acknowledged: false,
    };
    let upsert = Operation::Upsert { ids: create_ids([1, 2]), files: vec![file] };
    writer.commit(upsert.with_limits(limits)).await.unwrap();
    let (head, _) = join(poster.get_head(), collector.get_head()).await;
    assert_eq!(head.get_pending_writes().get_row_count(), 2);

    poster.store.set_fault_hook(|request| {
        is_log_put(&request).then(|| Fault::PauseBefore(pending().boxed()))
    });
    let release = poster.table.release_write(&head, 0, Deadline::NONE);
    let delete = async {
        sleep(Duration::from_millis(500)).await;
        let commit = poster.commit(Operation::Delete { ids: create_ids([2]) });
        poster.table.begin_write_call().run_commit(commit).await.unwrap();
    };
    let collect = async {
        sleep(Duration::from_secs(1)).await;
        writer.commit(Operation::RequestRebuild).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        collector.get_head().await;
        collector.store.set_fault_hook(|it| it.path.ends_with(".change").then_some(Fault::Fail));
        collector.commit(Operation::RequestRebuild).await.unwrap();
        poster.store.set_fault_hook(|_| None);
    };
    join3(release, delete, collect).await.0.unwrap();
    // The release gives the file the next id.
    let head = writer.get_head().await;
    assert!(!head.is_hidden(RowIdRef::Int64(1), 1, 0));
    assert!(head.is_hidden(RowIdRef::Int64(2), 1, 1), "the upsert has followed the later delete");
}
