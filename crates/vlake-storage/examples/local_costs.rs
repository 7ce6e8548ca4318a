//! Times the storage calls that a query or a commit waits for, below the directory in the first
//! argument. The page cache is warm.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tokio::time::Instant;
use vlake_core::{Environment, ReadMode, Result};
use vlake_storage::{CacheKey, CloudOptions, DiskCache, open_store};

const VALUE_SIZE_BYTES: usize = 4 << 20;

async fn time_calls<T>(name: &str, mut call: impl AsyncFnMut(u32) -> T) {
    let (started_at, mut call_count) = (Instant::now(), 0);
    while started_at.elapsed() < Duration::from_millis(500) {
        std::hint::black_box(call(call_count).await);
        call_count += 1;
    }
    println!("{name}: {:.2?}", started_at.elapsed() / call_count);
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let parent = std::env::args().nth(1).expect("the first argument is a directory");
    let directory = tempfile::tempdir_in(parent).expect("the directory is writable");
    let store = open_store(&directory.path().to_string_lossy(), &CloudOptions::default())?;
    let value = Bytes::from(vec![1; VALUE_SIZE_BYTES]);
    store.put("table/log/0/large", value.clone()).await?;

    time_calls("probe", async |_| store.get_if_present("table/log/0/absent").await).await;
    time_calls("4 KiB range", async |_| store.get_range("table/log/0/large", 0..4096).await).await;
    time_calls("1 KiB put-if-absent", async |index| {
        store.put_if_absent(&format!("table/log/0/{index}"), value.slice(..1024)).await
    })
    .await;
    time_calls("sync", async |_| store.sync("table/log/0/0").await).await;

    let cache = DiskCache::open(directory.path(), 64 << 20)?;
    time_calls("4 MiB cache put", async |index| {
        cache.put(&CacheKey::new(0, &index.to_string(), 0), value.clone()).await
    })
    .await;
    let key = CacheKey::new(0, "key", 0);
    cache.put(&key, value).await;
    time_calls("cache reader", async |_| cache.open_reader(&key, ReadMode::Blocking)).await;
    let reader = cache.open_reader(&key, ReadMode::Blocking).expect("the value fits");
    let (mut rng, mut row) = (Environment::for_test(0).create_rng(), Vec::new());
    time_calls("700 B cache read", async |_| {
        let start = rng.random_range(0..VALUE_SIZE_BYTES - 700);
        let range = start..start + 700;
        row.clear();
        assert!(reader.read_ranges(&[range], ReadMode::Blocking, &mut row));
    })
    .await;
    Ok(())
}
