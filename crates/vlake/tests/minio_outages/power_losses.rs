//! A MinIO that loses power between a write and its flush, behind a proxy that waits for its restart.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use vlake_catalog::{Catalog, CatalogOptions, TableSettings};
use vlake_core::{Environment, ErrorKind, MemoryBudget, RowFormat};
use vlake_storage::{LimitedStore, Part, PutOutcome, Store};
use vlake_table::{TableOptions, Write, Writer};

use crate::{ENTRY_PATH, MockMinio, delete_row, limit_store, open_two_writers, start_server};

const RESTART_DURATION: Duration = Duration::from_millis(1100);
const CONTENT: Bytes = Bytes::from_static(b"rows");

/// Applies `power_loss_suffix`. All requests wait for the restart.
pub async fn interrupt_flush(server: &Mutex<MockMinio>, key: &str) {
    let mut server = server.lock().await;
    let is_unsynced = server.unsynced_keys.contains(key);
    if server.power_loss_suffix.take_if(|suffix| is_unsynced && key.ends_with(*suffix)).is_none() {
        return;
    }
    match server.restored_content.take() {
        Some(content) => server.objects.insert(key.into(), content),
        None => server.objects.remove(key),
    };
    if !server.is_restart_instant {
        sleep(RESTART_DURATION).await;
    }
}

/// The server loses the first write of the key `object`, and then has `restored_content` there.
async fn start_failing_server(
    restored_content: Option<&'static str>,
) -> (Arc<Mutex<MockMinio>>, Arc<dyn Store>) {
    let (server, store) = start_server().await;
    server.lock().await.power_loss_suffix = Some("object");
    server.lock().await.restored_content = restored_content.map(Bytes::from);
    (server, limit_store(&store))
}

async fn assert_durable(server: &Mutex<MockMinio>, key: &str) {
    let server = server.lock().await;
    assert_eq!(server.power_loss_suffix, None, "the power has not failed");
    assert_eq!(server.objects.get(key), Some(&CONTENT), "the write of {key} is lost");
    assert!(!server.unsynced_keys.contains(key), "{key} is not flushed");
}

#[tokio::test]
async fn put_that_a_power_loss_undoes_is_repeated() {
    for restored_content in [None, Some("same")] {
        let (server, store) = start_failing_server(restored_content).await;
        store.put("object", CONTENT).await.unwrap();
        assert_durable(&server, "object").await;
    }
}

#[tokio::test]
async fn put_to_a_new_path_that_a_power_loss_undoes_is_repeated() {
    let (server, store) = start_failing_server(None).await;
    let put = store.put_to_new_path("object".into(), Box::new(|| "hedged/object".into()), CONTENT);
    assert_durable(&server, &put.await.unwrap()).await;
}

#[tokio::test]
async fn put_if_absent_that_a_power_loss_undoes_is_repeated_or_loses_to_another_writer() {
    let (server, store) = start_failing_server(None).await;
    assert_eq!(store.put_if_absent("object", CONTENT).await.unwrap(), PutOutcome::Created);
    assert_durable(&server, "object").await;
    let (_server, store) = start_failing_server(Some("same")).await;
    assert_eq!(store.put_if_absent("object", CONTENT).await.unwrap(), PutOutcome::Rejected);
}

#[tokio::test]
async fn upload_that_a_power_loss_undoes_fails() {
    let (_server, store) = start_failing_server(None).await;
    let upload = store.start_multipart("object").await.unwrap();
    upload.put_part(Part { index: 0, offset: 0, content: CONTENT }).await.unwrap();
    assert_eq!(upload.complete().await.unwrap_err().kind(), ErrorKind::Unavailable);
}

#[tokio::test]
async fn sync_of_an_object_that_a_power_loss_removes_fails() {
    let (server, store) = start_failing_server(None).await;
    server.lock().await.objects.insert("object".into(), CONTENT);
    server.lock().await.unsynced_keys.insert("object".into());
    assert_eq!(store.sync("object").await.unwrap_err().kind(), ErrorKind::Unavailable);
}

#[tokio::test]
async fn prompt_flush_on_another_node_finds_that_the_object_is_lost() {
    let (server, store) = start_server().await;
    let create_object = Box::new(|| ("hedged".into(), CONTENT));
    let path =
        limit_store(&store).put_unsynced(("object".into(), CONTENT), create_object).await.unwrap();
    assert!(limit_store(&store).flush_object(&path).await.unwrap());
    server.lock().await.objects.remove(&*path);
    assert!(!limit_store(&store).flush_object(&path).await.unwrap());
}

#[tokio::test]
async fn prompt_writes_send_no_read() {
    let (server, store) = start_server().await;
    let store = limit_store(&store);
    for index in 0.. {
        let (started_at, read_count) = (Instant::now(), server.lock().await.read_count);
        store.put(&format!("media/put-{index}"), CONTENT).await.unwrap();
        store.put_if_absent(&format!("media/created-{index}"), CONTENT).await.map(drop).unwrap();
        let path = format!("media/new-{index}").into();
        store.put_to_new_path(path, Box::new(|| "hedged".into()), CONTENT).await.unwrap();
        // The writes of a stalled test process are not prompt.
        if started_at.elapsed() < Duration::from_millis(400) {
            return assert_eq!(server.lock().await.read_count, read_count);
        }
    }
}

#[tokio::test]
async fn entry_that_a_power_loss_removes_is_put_again_before_its_acknowledgment() {
    let (server, store) = start_server().await;
    let (writer, reader) = open_two_writers(&store).await;
    server.lock().await.power_loss_suffix = Some(ENTRY_PATH);
    assert_eq!(delete_row(&writer, 1).await.unwrap().snapshot, 2);
    assert_eq!(server.lock().await.power_loss_suffix, None);
    assert_eq!(reader.get_fresh_head().await.unwrap().get_id(), 2);
}

#[tokio::test]
async fn write_whose_object_a_power_loss_removes_is_refused_and_blocks_no_other_commit() {
    for suffix in [".parquet", ".change"] {
        let ((server, store), environment) = (start_server().await, Environment::for_system(1));
        let store = limit_store(&store);
        let options = CatalogOptions { max_inline_size_bytes: 0, ..CatalogOptions::default() };
        let catalog = Catalog::new(environment.clone(), store.clone(), None, options);
        let table = catalog.create_table("media", TableSettings::new(2), None).await.unwrap();
        let options =
            TableOptions { call_timeout: Duration::from_secs(60), ..TableOptions::default() };
        let writer =
            Writer::new(environment, store, catalog, MemoryBudget::new(1 << 30), None, options);
        let content = r#"{"rows": [{"id": 1, "vector": [1, 2]}]}"#.into();
        server.lock().await.power_loss_suffix = Some(suffix);
        let upsert = writer.write(&table, Write::Upsert { format: RowFormat::Json, content }, None);
        let delete_during_outage = async {
            while server.lock().await.power_loss_suffix.is_some() {
                sleep(Duration::from_millis(1)).await;
            }
            delete_row(&table, 2).await
        };
        let (upsert, delete) = tokio::join!(upsert, delete_during_outage);
        let error = upsert.expect_err("the entry names a lost object");
        assert!(
            error.kind() == ErrorKind::Unavailable && error.to_string().contains(suffix),
            "{error}"
        );
        assert_eq!(delete.unwrap().snapshot, 2);
    }
}

#[tokio::test]
async fn confirmed_write_is_repeated_after_an_instant_restart() {
    let (server, store) = start_failing_server(None).await;
    server.lock().await.is_restart_instant = true;
    store.put_and_confirm("object", CONTENT).await.unwrap();
    assert_durable(&server, "object").await;

    let (server, store) = start_server().await;
    let store = LimitedStore::new(store, Environment::for_system(1)).with_confirmed_flushes();
    server.lock().await.is_restart_instant = true;
    server.lock().await.power_loss_suffix = Some("object");
    assert_eq!(store.put_if_absent("object", CONTENT).await.unwrap(), PutOutcome::Created);
    assert_durable(&server, "object").await;
}

/// An open bug: see journal/bugs/s3-servers/instant-restart-loses-a-write.md.
#[tokio::test]
#[should_panic(expected = "an acknowledged entry is lost")]
async fn entry_is_put_again_after_an_instant_restart() {
    // A stall of the test process makes a flush late, which a read then follows.
    for _ in 0..10 {
        let (server, store) = start_server().await;
        let (writer, _) = open_two_writers(&store).await;
        server.lock().await.is_restart_instant = true;
        server.lock().await.power_loss_suffix = Some(ENTRY_PATH);
        delete_row(&writer, 1).await.unwrap();
        let is_stored = server.lock().await.objects.contains_key(ENTRY_PATH);
        assert!(is_stored, "an acknowledged entry is lost");
    }
}
