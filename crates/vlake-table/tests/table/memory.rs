//! Requests that compete for the memory for writes.

use std::sync::Arc;
use std::time::Duration;

use arrow_array::{ArrayRef, RecordBatch, StringArray};
use futures::{FutureExt, future};
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use tokio::time::{sleep, timeout};
use vlake_catalog::{Snapshot, Table, TableSettings};
use vlake_core::Result;
use vlake_storage::{Fault, RequestKind};
use vlake_table::{CommitPermit, PurgedFile, RowFormat, TableOptions, WriteGate};

use crate::fixture::*;

const MEMORY_BYTES: usize = 8 << 20;
const TIMEOUT: Duration = Duration::from_secs(5);

struct UnreachedGate;

#[async_trait::async_trait]
impl WriteGate for UnreachedGate {
    fn try_admit(&self, _: &Snapshot, _: u64) -> Option<CommitPermit> {
        unreachable!()
    }

    async fn admit_commit(&self, _: &Table, _: &Snapshot, _: u64) -> Result<CommitPermit> {
        unreachable!()
    }
}

async fn create_fixture() -> Fixture {
    Fixture::with_options(TableSettings::new(2), TableOptions::default(), MEMORY_BYTES).await
}

#[tokio::test(start_paused = true)]
async fn copy_of_large_pages_leaves_memory_for_other_writes() {
    let rows = create_float32_batch(&generate_values(2000, 1), 2);
    let texts = (0..1000).map(|row| format!("{row:>1000}"));
    let texts: ArrayRef = Arc::new(StringArray::from_iter_values(texts));
    let columns = ["id", "vector"].map(|name| (name.to_owned(), rows[name].clone()));
    let text_columns = (0..12).map(|index| (format!("text_{index}"), texts.clone()));
    let long_texts = (0..1000).map(|row| format!("{row:>5000}"));
    let long_texts: ArrayRef = Arc::new(StringArray::from_iter_values(long_texts));
    let columns = columns.into_iter().chain(text_columns).chain([("body".to_owned(), long_texts)]);
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_dictionary_enabled(false)
        .set_data_page_size_limit(1 << 30);
    let content = encode_parquet(&RecordBatch::try_from_iter(columns).unwrap(), properties);
    let fixture = create_fixture().await;
    let record = fixture.append(RowFormat::Parquet, content).await.unwrap();
    let head = fixture.table.get_fresh_head().await.unwrap();
    fixture.store.set_fault_hook(|request| {
        (request.kind == RequestKind::Put).then(|| Fault::Hold(future::pending().boxed()))
    });
    let files = vec![PurgedFile { id: 0, record, deleted_rows: [7].into() }];
    let check_memory = sleep(TIMEOUT).map(|()| {
        assert!(fixture.write_budget.try_reserve(MEMORY_BYTES / 2).is_none());
        assert!(fixture.write_budget.try_reserve(MEMORY_BYTES / 4).is_some());
    });
    tokio::select! {
        result = fixture.writer.rewrite_files(&fixture.table, &head, files, &UnreachedGate) => {
            panic!("the copy has ended with {result:?}")
        }
        () = check_memory => {}
    }
}

#[tokio::test(start_paused = true)]
async fn append_that_gets_no_memory_is_refused() {
    let fixture = create_fixture().await;
    let _reservation = fixture.write_budget.reserve(MEMORY_BYTES).await;
    let append = fixture.append(RowFormat::Json, r#"{"rows": [{"id": 1, "vector": [1, 2]}]}"#);
    let result = timeout(12 * TIMEOUT, append).await;
    result.expect("the append waits for memory without a deadline").unwrap_err();
}
