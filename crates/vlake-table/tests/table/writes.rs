//! Upserts, deletes, registration, idempotency keys and the fence.

use std::sync::Arc;
use std::time::Duration;

use arrow_array::{Float32Array, Int64Array};
use bytes::Bytes;
use futures::FutureExt;
use parquet::file::properties::WriterProperties;
use serde_json::json;
use tokio::sync::watch;
use vlake_catalog::{CatalogOptions, TableSettings};
use vlake_core::{ErrorKind, RowId, RowIdRef};
use vlake_storage::{Fault, LatencyProfile, RequestKind, Store};
use vlake_table::{FileChange, RowFormat, TableOptions, Write};

use crate::fixture::*;

fn encode_rows(ids: &[i64]) -> Bytes {
    let rows: Vec<_> = ids.iter().map(|id| json!({"id": id, "vector": [1, 2]})).collect();
    json!({"rows": rows}).to_string().into()
}

fn create_append(ids: &[i64]) -> Write {
    Write::Append { format: RowFormat::Json, content: encode_rows(ids) }
}

fn create_upsert(ids: &[i64]) -> Write {
    Write::Upsert { format: RowFormat::Json, content: encode_rows(ids) }
}

/// Pauses each put of a data file after it is stored, until the sender is dropped.
fn pause_data_puts(fixture: &Fixture) -> watch::Sender<()> {
    let (sender, receiver) = watch::channel(());
    fixture.store.set_fault_hook(move |request| {
        let mut receiver = receiver.clone();
        let is_data_put = request.kind == RequestKind::Put && request.path.contains("/data/");
        is_data_put.then(|| Fault::HoldAfter(async move { drop(receiver.changed().await) }.boxed()))
    });
    sender
}

#[tokio::test]
async fn upsert_and_delete_hide_only_earlier_rows() {
    let fixture = Fixture::new(TableSettings::new(2)).await;
    assert_eq!(fixture.write(create_append(&[1, 1, 2, 3])).await.unwrap().row_count, 4);
    assert_eq!(fixture.write(create_upsert(&[2, 4])).await.unwrap().row_count, 2);
    let outcome = fixture.write(Write::Delete { ids: vec![RowId::Int64(3)] }).await.unwrap();
    let head = fixture.table.get_fresh_head().await.unwrap();
    assert_eq!(outcome.snapshot, head.get_id());
    let hidden = [(1, 0), (2, 0), (3, 0), (2, 1), (4, 1)]
        .map(|(id, file_id)| head.is_hidden(RowIdRef::Int64(id), file_id, 0));
    assert_eq!(hidden, [false, true, true, false, false]);

    let error = fixture.write(create_upsert(&[5, 6, 5])).await.unwrap_err();
    assert!(error.to_string().starts_with("row 2: id 5 is in row 0 too"), "{error}");
    let error =
        fixture.write(Write::Delete { ids: vec![RowId::String("03".into())] }).await.unwrap_err();
    assert_eq!(error.to_string(), "ids[0] is \"03\", but the table's id_type is int64");
    let error =
        fixture.write(Write::Delete { ids: vec![RowId::Int64(1); 1_000_001] }).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::TooLarge);
    assert_eq!(fixture.table.get_fresh_head().await.unwrap().get_id(), head.get_id());
}

#[tokio::test(start_paused = true)]
async fn repeated_key_commits_once_also_while_the_first_write_is_in_flight() {
    let fixture = Fixture::new(TableSettings::new(2)).await;
    let write_with_key =
        |write| fixture.writer.write(&fixture.table, write, Some("key".to_owned()));
    let pause = pause_data_puts(&fixture);
    let resume = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(fixture.store.list_all("media/data").await.unwrap().len(), 2);
        drop(pause);
    };
    let (first, second, ()) = tokio::join!(
        write_with_key(create_append(&[1])),
        write_with_key(create_append(&[1])),
        resume
    );
    let first = first.unwrap();
    assert_eq!(second.unwrap(), first);
    assert_eq!(write_with_key(create_append(&[1])).await.unwrap(), first);
    for other in [create_append(&[2]), create_upsert(&[1])] {
        assert_eq!(
            write_with_key(other).await.unwrap_err().kind(),
            ErrorKind::IdempotencyKeyReused
        );
    }
    assert_eq!(fixture.count_files().await, 1);
}

#[tokio::test(start_paused = true)]
async fn write_whose_staged_file_was_collected_stages_it_again() {
    let settings = TableSettings { retention_seconds: 1, ..TableSettings::new(2) };
    // The write must outlast the staging grace period.
    let options = vlake_table::TableOptions { call_timeout: Duration::MAX, ..Default::default() };
    let fixture = Fixture::with_options(settings, options, 1 << 30).await;
    let pause = pause_data_puts(&fixture);
    let collect_staged_file = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(fixture.store.list_all("media/data").await.unwrap().len(), 1);
        for id in 0..4 {
            fixture.write(Write::Delete { ids: vec![RowId::Int64(id)] }).await.unwrap();
            fixture.table.collect_garbage().await.unwrap();
            tokio::time::sleep(2 * CatalogOptions::default().staging_grace).await;
        }
        assert_eq!(fixture.store.list_all("media/data").await.unwrap(), []);
        drop(pause);
    };
    let (outcome, ()) = tokio::join!(fixture.write(create_append(&[7])), collect_staged_file);
    assert_eq!((outcome.unwrap().row_count, fixture.count_files().await), (1, 1));
    fixture.reader.verify_file(&fixture.get_last_file().await).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn paused_write_does_not_reach_a_recreated_table() {
    let fixture = Fixture::new(TableSettings::new(2)).await;
    let pause = pause_data_puts(&fixture);
    let recreate_table = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        fixture.catalog.drop_table("media", None).await.unwrap();
        fixture.catalog.create_table("media", TableSettings::new(5), None).await.unwrap();
        drop(pause);
    };
    let (outcome, ()) = tokio::join!(fixture.write(create_append(&[7])), recreate_table);
    assert_eq!(outcome.unwrap_err().kind(), ErrorKind::TableNotFound);
    assert_eq!(fixture.count_files().await, 0);
}

#[tokio::test]
async fn files_are_registered_together_or_not_at_all() {
    let fixture = Fixture::new(TableSettings::new(2)).await;
    let content = encode_parquet(&create_float32_batch(&[1.0; 6], 2), WriterProperties::builder());
    let paths: Vec<_> = (0..100).map(|index| format!("import/{index}.parquet")).collect();
    for path in paths.iter().map(String::as_str).chain(["media/data/own.parquet"]) {
        fixture.store.put(path, content.clone()).await.unwrap();
    }
    fixture.store.put("import/text", "id,vector".into()).await.unwrap();
    fixture.store.put("import/empty", Bytes::new()).await.unwrap();
    let bad_paths = [
        "import/absent",
        "import/text",
        "import/empty",
        "import/3.parquet",
        "import/./3.parquet",
        "../import/0.parquet",
        "media/data/own.parquet",
        "import/../media/data/own.parquet",
    ];
    for bad_path in bad_paths {
        let paths = [&paths[..], &[bad_path.to_owned()]].concat();
        let error = fixture.write(Write::add_files(paths)).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
        assert!(error.to_string().contains(bad_path.rsplit('/').next().unwrap()), "{error}");
    }
    assert_eq!(fixture.count_files().await, 0);
    assert_eq!(fixture.write(Write::add_files(paths.clone())).await.unwrap().row_count, 300);
    assert_eq!(fixture.get_last_file().await.path, Arc::from("import/99.parquet"));
    assert!(fixture.write(Write::add_files(paths[..1].to_vec())).await.is_err());
    assert_eq!(fixture.store.get(&paths[0]).await.unwrap(), content);
}

#[tokio::test(start_paused = true)]
async fn file_that_is_replaced_during_validation_is_refused() {
    let fixture = Fixture::new(TableSettings::new(8)).await;
    let encode_file = |name: &str| {
        let properties = WriterProperties::builder().set_created_by(name.to_owned());
        encode_parquet(&create_float32_batch(&generate_values(40_000, 1), 8), properties)
    };
    let (sender, receiver) = watch::channel(());
    let read_count = std::sync::atomic::AtomicUsize::new(0);
    fixture.store.set_fault_hook(move |request| {
        let is_read = request.kind == RequestKind::Get && request.path.starts_with("import/");
        // The first two reads are of the footer.
        let is_third =
            is_read && read_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) == 2;
        let mut receiver = receiver.clone();
        is_third.then(|| Fault::Hold(async move { drop(receiver.changed().await) }.boxed()))
    });
    let replace_file = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        fixture.store.put("import/0.parquet", encode_file("new")).await.unwrap();
        drop(sender);
    };
    let (result, ()) = tokio::join!(fixture.register(encode_file("old")), replace_file);
    assert!(result.unwrap_err().to_string().ends_with("the file changed while it was read"));
}

#[tokio::test(start_paused = true)]
async fn replacement_whose_ids_exceed_its_memory_matches_all_rows() {
    const FILE_ROW_COUNT: i64 = 20_000;
    // A quarter of it holds the hashes of 43,690 rows, so they take five partitions.
    let fixture =
        Fixture::with_options(TableSettings::new(1), TableOptions::default(), 8 << 20).await;
    let put_file = async |path: &str, ids: Vec<i64>| {
        let vectors = Float32Array::from_iter_values(ids.iter().map(|id| *id as f32 + 1.0));
        let batch =
            create_batch(Arc::new(Int64Array::from(ids)), create_list(Arc::new(vectors), 1));
        fixture
            .store
            .put(path, encode_parquet(&batch, create_small_page_properties()))
            .await
            .unwrap();
        path.to_owned()
    };
    let (mut old_paths, mut new_paths) = (Vec::new(), Vec::new());
    for index in 0..5 {
        let ids = index * FILE_ROW_COUNT..(index + 1) * FILE_ROW_COUNT;
        old_paths.push(put_file(&format!("old/{index}.parquet"), ids.collect()).await);
        let ids = (index..5 * FILE_ROW_COUNT + 100).step_by(5).collect();
        new_paths.push(put_file(&format!("new/{index}.parquet"), ids).await);
    }
    fixture.write(Write::add_files(old_paths.clone())).await.unwrap();
    let ids = (0..6 * FILE_ROW_COUNT).step_by(7).map(RowId::Int64).collect();
    fixture.write(Write::Delete { ids }).await.unwrap();
    fixture.write(Write::ChangeFiles(FileChange::from_paths(new_paths, old_paths))).await.unwrap();

    let head = fixture.table.get_fresh_head().await.unwrap();
    let files = head.get_files(5..10).await.unwrap();
    for id in 0..5 * FILE_ROW_COUNT + 100 {
        let (index, row, is_new) = (id % 5, (id / 5) as u32, id >= 5 * FILE_ROW_COUNT);
        let is_hidden = head.is_hidden(RowIdRef::Int64(id), 5 + index as u32, row);
        assert_eq!(is_hidden, id % 7 == 0 && !is_new, "{id}");
        assert_eq!(files[index as usize].origins.as_ref().unwrap().new_rows.contains(row), is_new);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_replacement_keeps_its_temporary_objects_beside_gc() {
    let settings = TableSettings { retention_seconds: 60, ..TableSettings::new(1) };
    let fixture = Fixture::with_options(settings, TableOptions::default(), 48 << 10).await;
    let vectors = create_list(Arc::new(Float32Array::from(vec![1.0; 2000])), 1);
    let batch = create_batch(Arc::new(Int64Array::from_iter_values(0..2000)), vectors);
    let content = encode_parquet(&batch, create_small_page_properties());
    fixture.store.put("new.parquet", content.clone()).await.unwrap();
    let old_path = fixture.register(content).await.unwrap().path.to_string();
    fixture.write(Write::Delete { ids: vec![RowId::Int64(7)] }).await.unwrap();

    let options = CatalogOptions::default();
    let end = tokio::time::Instant::now() + 3 * options.staging_grace;
    fixture.store.set_fault_hook(move |request| {
        let is_slow = request.kind == RequestKind::Get && request.path.ends_with(".row-hashes");
        is_slow.then(|| Fault::PauseBefore(tokio::time::sleep_until(end).boxed()))
    });
    let collect_garbage = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        for _ in 0..2 * options.checkpoint_interval {
            let head = fixture.table.get_fresh_head().await.unwrap();
            fixture.table.commit(&head, vlake_catalog::Operation::RequestRebuild).await.unwrap();
        }
        tokio::time::sleep(2 * options.staging_grace).await;
        fixture.table.collect_garbage().await.unwrap();
    };
    let change = FileChange::from_paths(vec!["new.parquet".into()], vec![old_path]);
    let (receipt, ()) = tokio::join!(fixture.write(Write::ChangeFiles(change)), collect_garbage);
    receipt.unwrap();
    assert!(fixture.table.get_fresh_head().await.unwrap().is_hidden(RowIdRef::Int64(7), 1, 7));
}

/// Replaces files of 2,000 rows on a writer whose partitions hold 256 rows. With `skips_inputs`, the old
/// files are in an added directory. Returns the bytes that the replacement has read.
async fn replace_with_small_memory(file_count: i64, skips_inputs: bool) -> u64 {
    const FILE_ROW_COUNT: i64 = 2000;
    let fixture =
        Fixture::with_options(TableSettings::new(1), TableOptions::default(), 48 << 10).await;
    let (mut old_paths, mut new_paths) = (Vec::new(), Vec::new());
    for index in 0..file_count {
        let ids =
            Int64Array::from_iter_values(index * FILE_ROW_COUNT..(index + 1) * FILE_ROW_COUNT);
        let vectors = create_list(Arc::new(Float32Array::from(vec![1.0; ids.len()])), 1);
        let content =
            encode_parquet(&create_batch(Arc::new(ids), vectors), create_small_page_properties());
        for (paths, name) in [(&mut old_paths, "old"), (&mut new_paths, "new")] {
            paths.push(format!("export/{name}-{index}.parquet"));
            fixture.store.put(paths.last().unwrap(), content.clone()).await.unwrap();
        }
    }
    fixture.write(Write::add_files(old_paths.clone())).await.unwrap();
    let ids = (0..file_count * FILE_ROW_COUNT).step_by(7).map(RowId::Int64).collect();
    fixture.write(Write::Delete { ids }).await.unwrap();
    let skipped_paths = old_paths.iter().filter(|_| skips_inputs).cloned().collect();
    let change = FileChange { skipped_paths, ..FileChange::from_paths(new_paths, old_paths) };
    if skips_inputs {
        let incomplete = FileChange { add: change.add[1..].to_vec(), ..change.clone() };
        let error = fixture.write(Write::ChangeFiles(incomplete)).await.unwrap_err();
        assert!(error.to_string().contains("may lack rows of \"export/old-0.parquet\""), "{error}");
        // The refusal precedes the comparison of deleted rows, so only its own keys are in the store.
        let size_bytes = fixture.store.get_totals(RequestKind::Put).size_bytes;
        let key_count = (file_count - 1) * FILE_ROW_COUNT + file_count * FILE_ROW_COUNT * 6 / 7;
        assert!(size_bytes > 25 * key_count as u64, "{size_bytes}");
    }
    let start_bytes = fixture.store.get_totals(RequestKind::Get).size_bytes;
    fixture.write(Write::ChangeFiles(change)).await.unwrap();
    let size_bytes = fixture.store.get_totals(RequestKind::Get).size_bytes - start_bytes;

    let head = fixture.table.get_fresh_head().await.unwrap();
    for id in 0..file_count * FILE_ROW_COUNT {
        let (file_id, row) = (file_count + id / FILE_ROW_COUNT, id % FILE_ROW_COUNT);
        assert_eq!(head.is_hidden(RowIdRef::Int64(id), file_id as u32, row as u32), id % 7 == 0);
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    let objects = fixture.store.list_all("media").await.unwrap();
    assert!(objects.iter().all(|object| !object.path.ends_with(".row-hashes")));
    size_bytes
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_replacement_are_not_quadratic_in_its_rows() {
    // 282 and 844 partitions, so ranges of them are divided again.
    let small_bytes = replace_with_small_memory(18, false).await;
    let large_bytes = replace_with_small_memory(54, false).await;
    assert!(large_bytes < 4 * small_bytes, "{small_bytes} {large_bytes}");
}

#[tokio::test(start_paused = true)]
async fn keys_of_skipped_files_that_exceed_the_memory_go_to_the_store() {
    replace_with_small_memory(4, true).await;
}

async fn replace_rewritten_file_during_deletes(memory_bytes: usize) -> Result<(), ErrorKind> {
    replace_rows_during_deletes(50_000, 3000, memory_bytes).await
}

/// Rewrites a file of `row_count` rows in place, and replaces it during deletes of `id_count` other ids each.
async fn replace_rows_during_deletes(
    row_count: usize,
    id_count: i64,
    memory_bytes: usize,
) -> Result<(), ErrorKind> {
    const DELETE_COUNT: usize = 2000;
    let encode_file = |seed| {
        let batch = create_float32_batch(&generate_values(2 * row_count, seed), 2);
        encode_parquet(&batch, create_small_page_properties())
    };
    let options = TableOptions::default();
    let fixture = Fixture::with_options(TableSettings::new(2), options, memory_bytes).await;
    let path = fixture.register(encode_file(1)).await.unwrap().path.to_string();
    fixture.store.put(&path, encode_file(2)).await.unwrap();
    fixture.store.set_latency(Some(LatencyProfile::S3));
    let delete_other_ids = async {
        for start in (1_000_000..).step_by(id_count as usize).take(DELETE_COUNT) {
            let ids = (start..start + id_count).map(RowId::Int64).collect();
            fixture.write(Write::Delete { ids }).await.unwrap();
        }
    };
    let change = FileChange::from_paths(vec![path.clone()], vec![path]);
    tokio::select! {
        biased;
        result = fixture.write(Write::ChangeFiles(change)) => result.map(drop).map_err(|it| it.kind()),
        () = delete_other_ids => panic!("the replacement has outlasted {DELETE_COUNT} deletes"),
    }
}

#[tokio::test(start_paused = true)]
async fn replacement_of_a_rewritten_file_ends_during_continuous_deletes() {
    let result = replace_rewritten_file_during_deletes(1 << 30).await;
    assert_eq!(result, Ok(()));
}

/// Nearly each delete has a false positive in the filter of the file's ids.
#[tokio::test(start_paused = true)]
async fn rewritten_file_of_a_million_rows_is_replaced_during_large_deletes_of_other_ids() {
    assert_eq!(replace_rows_during_deletes(1_000_000, 20_000, 1 << 30).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn rewritten_file_is_replaced_during_deletes_of_other_ids_within_any_memory() {
    for memory_bytes in [2 << 20, 1 << 30] {
        if let Err(kind) = replace_rewritten_file_during_deletes(memory_bytes).await {
            panic!("replacement with memory_bytes {memory_bytes} got {kind:?}");
        }
    }
}
