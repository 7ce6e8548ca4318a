//! The log on MinIO servers whose drives the tests change. `.ci/with-minio` puts `minio` on the path.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use tempfile::TempDir;
use tokio::net::TcpSocket;
use vlake_backup::BackupDestination;
use vlake_catalog::copy::ContentCheck;
use vlake_catalog::{
    Catalog, CatalogOptions, DataFile, IdempotencyKey, Operation, Table, TableSettings,
};
use vlake_core::{Environment, ErrorKind, MemoryBudget, Result, RowId, SnapshotId};
use vlake_storage::{
    CloudOptions, InstrumentedStore, LimitedStore, MemoryStore, Store, check_put_if_absent,
    open_store,
};

struct Server {
    process: Child,
    directory: TempDir,
    endpoint: String,
    /// Bound, but not listening. Otherwise another test can get the port, which two MinIO servers then share.
    _port_reservation: TcpSocket,
}

fn spawn_minio(address: &str, directory: &Path, pools: &[&str]) -> Child {
    Command::new("minio")
        .args(["server", "--quiet", "--address", address])
        .args(pools.iter().map(|pool| directory.join(pool)))
        .envs([("MINIO_ROOT_USER", "testkey"), ("MINIO_ROOT_PASSWORD", "testsecret")])
        .envs(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|it| (it, "off")))
        .env("MINIO_CI_CD", "1")
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .expect("minio is on the path")
}

impl Server {
    fn start(pools: &[&str]) -> Self {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).and_then(|()| socket.bind(([127, 0, 0, 1], 0).into())).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let directory = TempDir::new().unwrap();
        let process = spawn_minio(&address, directory.path(), pools);
        let endpoint = format!("http://{address}");
        let server = Self { process, directory, endpoint, _port_reservation: socket };
        let create_bucket = Command::new("curl")
            .args([
                "--fail",
                "--silent",
                "--retry",
                "180",
                "--retry-delay",
                "1",
                "--retry-all-errors",
            ])
            .args(["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "testkey:testsecret"])
            .args(["--request", "PUT", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"])
            .arg(format!("{}/lake", server.endpoint))
            .status();
        assert!(create_bucket.unwrap().success());
        server
    }

    async fn restart(&mut self, pools: &[&str]) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
        let address = self.endpoint.trim_start_matches("http://");
        self.process = spawn_minio(address, self.directory.path(), pools);
        // The store retries until the server answers. The bucket is missing until a new pool has it too.
        let (store, started_at) = (self.open_store(), tokio::time::Instant::now());
        while let Err(error) = store.put("restarted", "".into()).await {
            assert!(started_at.elapsed() < Duration::from_secs(180), "{error}");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    fn get_drive(&self, number: usize) -> PathBuf {
        self.directory.path().join(format!("drive{number}"))
    }

    /// Leaves a link to itself at the path of each drive, which fails every access. Below a file, MinIO
    /// takes objects for absent for a second. At a free path, it formats a new drive about 20 s after
    /// its start, and then deletes the objects that too few drives hold.
    fn take_drives_offline(&self, numbers: &[usize]) {
        for drive in numbers.iter().map(|number| self.get_drive(*number)) {
            std::fs::rename(&drive, drive.with_extension("offline")).unwrap();
            while let Err(error) = std::os::unix::fs::symlink(&drive, &drive) {
                // MinIO has created the directory again meanwhile.
                assert_eq!(error.kind(), std::io::ErrorKind::AlreadyExists, "{error}");
                std::fs::remove_dir_all(&drive).ok();
            }
        }
    }

    fn open_store(&self) -> Arc<dyn Store> {
        self.open_instrumented_store().0
    }

    fn open_instrumented_store(&self) -> (Arc<dyn Store>, InstrumentedStore) {
        let options = CloudOptions::for_s3_endpoint(&self.endpoint, "testkey", "testsecret");
        let (store, environment) =
            (open_store("s3://lake", &options).unwrap(), Environment::for_system(1));
        let link = InstrumentedStore::new(store, environment.clone());
        (Arc::new(LimitedStore::new(Arc::new(link.clone()), environment)), link)
    }

    /// Starts as a node without peers does.
    async fn start_catalog(&self) -> Catalog {
        start_catalog(self.open_store()).await
    }

    /// The table's requests fail until `set_outage(false)`. Otherwise a hedged probe that outlives the
    /// opening can read the next entry.
    async fn open_disconnected_table(&self) -> (Table, InstrumentedStore) {
        let (store, link) = self.open_instrumented_store();
        let table = start_catalog(store).await.open_table("media").await.unwrap();
        link.set_outage(true);
        (table, link)
    }

    async fn create_table(&self) -> Table {
        self.start_catalog().await.create_table("media", TableSettings::new(8), None).await.unwrap()
    }

    /// Deletes the newest log entry from the drives `numbers`, as if its write had missed them.
    async fn remove_last_entry(&self, numbers: &[usize]) -> String {
        // `media/log` also has a key pointer if the creation has had to read its own entry.
        let path = self.open_store().list_all("media/log/0").await.unwrap().pop().unwrap().path;
        for number in numbers {
            std::fs::remove_dir_all(self.get_drive(*number).join("lake").join(&path)).unwrap();
        }
        path
    }

    /// As in a rolling restart of three servers with two drives each: one has missed `paths`, and the
    /// next one stops.
    async fn make_unreadable(&self, paths: &[String]) {
        for (path, number) in paths.iter().flat_map(|path| [(path, 1), (path, 2)]) {
            std::fs::remove_dir_all(self.get_drive(number).join("lake").join(path)).unwrap();
        }
        self.take_drives_offline(&[3, 4]);
        // The quorum of a listing falls once MinIO has noticed that the drives are offline.
        let store = self.open_store();
        let wait_until_listed = async {
            while !store.list_all("").await.unwrap_or_default().iter().any(|it| it.path == paths[0])
            {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait_until_listed).await.unwrap();
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

async fn start_catalog(store: Arc<dyn Store>) -> Catalog {
    let environment = Environment::for_system(1);
    check_put_if_absent(&*store, &environment).await.unwrap();
    Catalog::new(environment, store, None, CatalogOptions::default())
}

/// Ends the outage of a table that has not read entry 2.
fn reconnect_table((table, link): (Table, InstrumentedStore)) -> Table {
    assert_eq!(table.get_cached_head().unwrap().get_id(), 1);
    link.set_outage(false);
    table
}

async fn delete_row(table: &Table, id: i64) -> Result<SnapshotId> {
    let operation = Operation::Delete { ids: [RowId::Int64(id)].into() };
    Ok(table.commit(&table.get_cached_head()?, operation).await?.snapshot)
}

fn create_key(id: i64) -> IdempotencyKey {
    IdempotencyKey { key: format!("delete-{id}"), content_hash: 0 }
}

async fn delete_row_with_key(table: &Table, id: i64) -> Result<SnapshotId> {
    let (operation, key) = (Operation::Delete { ids: [RowId::Int64(id)].into() }, create_key(id));
    Ok(table.commit_with_key(&table.get_cached_head()?, operation, Some(&key)).await?.snapshot)
}

/// `snapshots` are the receipts of the deletes of ids 2, 3 and so on, which follow snapshot 2. Competing
/// writers may share an entry, so the log must have each delete's key in the snapshot of its receipt.
async fn check_deletes(table: &Table, snapshots: &[SnapshotId]) {
    let head = table.get_fresh_head().await.unwrap();
    assert!(snapshots.iter().all(|it| (3..=head.get_id()).contains(it)), "{snapshots:?}");
    assert!((3..=head.get_id()).all(|it| snapshots.contains(&it)), "{snapshots:?}");
    for (id, &snapshot) in (2..).zip(snapshots) {
        let receipt = table.find_receipt(&head, &create_key(id)).await.unwrap();
        assert_eq!(receipt.map(|it| it.snapshot), Some(snapshot), "id {id}");
    }
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_entry_on_half_of_the_drives_is_repaired_by_the_next_writers() {
    let server = Server::start(&["drive{1...4}"]);
    let writer = server.create_table().await;
    let mut tables = Vec::new();
    for _ in 0..3 {
        tables.push(server.open_disconnected_table().await);
    }
    assert_eq!(delete_row(&writer, 1).await.unwrap(), 2);
    let path = server.remove_last_entry(&[]).await;
    let content = server.open_store().get(&path).await.unwrap();
    server.remove_last_entry(&[1, 3]).await;

    let tables = Vec::from_iter(tables.into_iter().map(reconnect_table));
    let deletes = tables.iter().zip(2..).map(|(table, id)| delete_row_with_key(table, id));
    let snapshots = futures::future::try_join_all(deletes).await.unwrap();
    assert_eq!(server.open_store().get(&path).await.unwrap(), content);
    let table = server.start_catalog().await.open_table("media").await.unwrap();
    check_deletes(&table, &snapshots).await;
    assert_eq!(table.verify().await.unwrap().problems, [""; 0]);
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_entry_on_half_of_the_drives_is_repaired_by_writers_that_start() {
    let server = Server::start(&["drive{1...4}"]);
    assert_eq!(delete_row(&server.create_table().await, 1).await.unwrap(), 2);
    let path = server.remove_last_entry(&[]).await;
    let content = server.open_store().get(&path).await.unwrap();
    server.remove_last_entry(&[1, 3]).await;

    let catalogs = futures::future::join_all((0..3).map(|_| server.start_catalog())).await;
    let open_and_delete = async |(catalog, id): (&Catalog, i64)| {
        delete_row_with_key(&catalog.open_table("media").await?, id).await
    };
    let deletes = catalogs.iter().zip(2..).map(open_and_delete);
    let snapshots = futures::future::try_join_all(deletes).await.unwrap();
    assert_eq!(server.open_store().get(&path).await.unwrap(), content);
    let table = server.start_catalog().await.open_table("media").await.unwrap();
    check_deletes(&table, &snapshots).await;
    assert_eq!(table.verify().await.unwrap().problems, [""; 0]);
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_first_entry_on_half_of_the_drives_is_repaired_by_the_next_creation() {
    let server = Server::start(&["drive{1...4}"]);
    let key = IdempotencyKey { key: "creation".into(), content_hash: 1 };
    let create_table = async |name, key| {
        let catalog = server.start_catalog().await;
        let creation = catalog.commit_creation(name, TableSettings::new(8), &[], key).await;
        creation.map(|snapshot| snapshot.get_uuid()).map_err(|error| error.kind())
    };
    for (name, repeated_key) in [("repeated", Some(&key)), ("other", None)] {
        let uuid = create_table(name, Some(&key)).await.unwrap();
        for number in [1, 3] {
            let path = server.get_drive(number).join(format!("lake/{name}/log/0/000/1"));
            std::fs::remove_dir_all(path).unwrap();
        }
        let expected = repeated_key.map(|_| uuid).ok_or(ErrorKind::TableExists);
        assert_eq!(create_table(name, repeated_key).await, expected);
        server.start_catalog().await.drop_table(name, None).await.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_without_a_read_quorum_gives_no_fresh_head() {
    let server = Server::start(&["drive{1...4}"]);
    let writer = server.create_table().await;
    let reader = server.open_disconnected_table().await;
    delete_row(&writer, 1).await.unwrap();
    server.remove_last_entry(&[1]).await;
    server.take_drives_offline(&[2, 3, 4]);
    let reader = reconnect_table(reader);
    // MinIO answers listings from one drive once it has noticed that the others are offline.
    let probe = async |index| {
        tokio::time::sleep(Duration::from_secs(index)).await;
        reader.get_fresh_head().await.map(|head| head.get_id()).map_err(|error| error.kind())
    };
    let results = futures::future::join_all((0..8).map(probe)).await;
    assert_eq!(results, [Err(ErrorKind::Unavailable); 8]);
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_entry_whose_drives_are_offline_is_neither_absent_nor_replaced() {
    let mut server = Server::start(&["drive{1...6}"]);
    let writer = server.create_table().await;
    let (behind, starting) = (server.open_disconnected_table().await, server.start_catalog().await);
    delete_row(&writer, 1).await.unwrap();
    let store = server.open_store();
    let content = store.get(&server.remove_last_entry(&[]).await).await.unwrap();
    let path = server.remove_last_entry(&[]).await;
    assert_eq!(path, "media/log/0/000/2");
    server.make_unreadable(std::slice::from_ref(&path)).await;
    let behind = reconnect_table(behind);
    let errors = futures::join!(
        async { starting.open_table("media").await.err() },
        async { behind.get_fresh_head().await.err() },
        async { delete_row(&behind, 2).await.err() },
    );
    for error in <[_; 3]>::from(errors) {
        let kind = error.expect("the call takes the entry for absent").kind();
        assert!(matches!(kind, ErrorKind::Corrupt | ErrorKind::Unavailable), "{kind:?}");
    }
    for drive in [3, 4].map(|number| server.get_drive(number)) {
        std::fs::remove_file(&drive).unwrap();
        std::fs::rename(drive.with_extension("offline"), drive).unwrap();
    }
    server.restart(&["drive{1...6}"]).await;
    assert_eq!(store.get(&path).await.unwrap(), content);
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_objects_whose_drives_are_offline_count_neither_as_absent_nor_as_lost() {
    let server = Server::start(&["drive{1...6}"]);
    let (catalog, store) = (server.start_catalog().await, server.open_store());
    let create_table =
        async |name| catalog.create_table(name, TableSettings::new(8), None).await.unwrap();
    let key = IdempotencyKey { key: "key".into(), content_hash: 1 };
    let commit_keyed_delete = async |catalog: &Catalog| {
        let table = catalog.open_table("written").await?;
        let operation = Operation::Delete { ids: [RowId::Int64(1)].into() };
        table.commit_with_key(&table.get_cached_head()?, operation, Some(&key)).await
    };
    create_table("dropped").await;
    catalog.drop_table("dropped", Some(&key)).await.unwrap();
    // A repeat writes the pointer of the last entry.
    catalog.drop_table("dropped", Some(&key)).await.unwrap();
    let mut paths = Vec::from_iter(
        store.list_all("dropped/log/keys").await.unwrap().into_iter().map(|it| it.path),
    );
    assert_eq!(paths.len(), 2);
    // This creation's pointer stays readable. Otherwise a repeat rewrites all pointers, and succeeds.
    create_table("dropped").await;
    catalog.drop_table("dropped", Some(&key)).await.unwrap();
    let table = create_table("written").await;
    commit_keyed_delete(&catalog).await.unwrap();
    delete_row(&table, 2).await.unwrap();
    catalog.drop_table("written", None).await.unwrap();
    create_table("written").await;
    create_table("created").await;
    store.put("file", "content".into()).await.unwrap();
    paths.extend(["written/log/0/000/2", "created/log/0/000/1", "file"].map(String::from));

    let other = server.start_catalog().await;
    server.make_unreadable(&paths).await;
    let errors = futures::join!(
        async { other.drop_table("dropped", Some(&key)).await.err() },
        async { commit_keyed_delete(&other).await.err() },
        async { other.open_table("created").await.err() },
        async { server.open_store().get_range("file", 0..1).await.err() },
    );
    let kinds = <[_; 4]>::from(errors).map(|error| error.map(|error| error.kind()));
    assert_eq!(kinds, [Some(ErrorKind::Unavailable); 4]);
}

/// An open bug: see
/// journal/bugs/s3-servers/object-on-one-minio-drive-survives-purge.md.
#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
#[should_panic(expected = "a drive still has the object")]
async fn minio_object_on_one_drive_is_deleted() {
    let server = Server::start(&["drive{1...4}"]);
    let store = server.open_store();
    store.put("data/upload", "rows".into()).await.unwrap();
    let get_path = |number| server.get_drive(number).join("lake/data/upload");
    (2..=4).for_each(|number| std::fs::remove_dir_all(get_path(number)).unwrap());
    // As GC does.
    for object in store.list_all("data").await.unwrap() {
        store.delete(&object.path).await.unwrap();
    }
    assert!(!get_path(1).exists(), "a drive still has the object");
}

/// For files that are not Parquet.
struct UncheckedContent;

impl ContentCheck for UncheckedContent {
    fn check_part(&mut self, _: &[u8], _: bool) -> Result<()> {
        Ok(())
    }
}

async fn back_up_table(table: &Table, store: Arc<dyn Store>) -> Result<()> {
    let destination = BackupDestination { store, check_path: Box::new(|_| Ok(())) };
    let memory = MemoryBudget::new(1 << 20);
    vlake_backup::back_up_table(table, destination, |_| Ok(Box::new(UncheckedContent)), memory)
        .await
        .map(drop)
}

async fn create_table_with_file(store: Arc<dyn Store>, name: &str, path: &str) -> Table {
    create_table_with_content(store, name, path, b"rows").await
}

async fn create_table_with_content(
    store: Arc<dyn Store>,
    name: &str,
    path: &str,
    content: &[u8],
) -> Table {
    let size_bytes = content.len() as u64;
    store.put(path, content.to_vec().into()).await.unwrap();
    let catalog = Catalog::new(Environment::for_system(1), store, None, CatalogOptions::default());
    let table = catalog.create_table(name, TableSettings::new(8), None).await.unwrap();
    let file = DataFile { path: path.into(), size_bytes, row_count: 1, ..DataFile::default() };
    let operation = Operation::RegisterFiles { files: vec![file] };
    table.commit(&table.get_cached_head().unwrap(), operation).await.unwrap();
    table
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_objects_whose_drives_are_offline_do_not_count_as_absent_in_a_backup() {
    let server = Server::start(&["drive{1...6}"]);
    let (store, create_memory_store) = (server.open_store(), || Arc::new(MemoryStore::new()));
    check_put_if_absent(&*store, &Environment::for_system(1)).await.unwrap();
    // Only its record tells that this backup has lost its delete.
    let copied = create_table_with_file(create_memory_store(), "media", "copied").await;
    delete_row(&copied, 1).await.unwrap();
    back_up_table(&copied, store.clone()).await.unwrap();
    store.delete("media/log/0/000/3").await.unwrap();
    let colliding = create_table_with_file(create_memory_store(), "colliding", "foreign").await;
    store.put("foreign", "another file".into()).await.unwrap();
    let degraded = create_table_with_file(store.clone(), "degraded", "intact").await;

    let catalog = server.start_catalog().await;
    let paths = ["media/data/backup-record", "foreign", "intact"];
    server.make_unreadable(&paths.map(String::from)).await;
    let errors = futures::join!(
        async { catalog.open_table("media").await.err() },
        async { back_up_table(&colliding, store.clone()).await.err() },
        async { back_up_table(&degraded, create_memory_store()).await.err() },
    );
    let kinds = <[_; 3]>::from(errors).map(|error| error.map(|error| error.kind()));
    assert_eq!(kinds, [Some(ErrorKind::Unavailable); 3]);
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_foreign_file_on_half_of_the_drives_is_not_written_by_a_backup() {
    let server = Server::start(&["drive{1...4}"]);
    let store = server.open_store();
    check_put_if_absent(&*store, &Environment::for_system(1)).await.unwrap();
    store.put("foreign", "another file".into()).await.unwrap();
    let get_path = |number| server.get_drive(number).join("lake/foreign");
    let read_metadata = || std::fs::read(get_path(4).join("xl.meta")).unwrap();
    let expected = read_metadata();
    (1..=2).for_each(|number| std::fs::remove_dir_all(get_path(number)).unwrap());
    let table = create_table_with_file(Arc::new(MemoryStore::new()), "media", "foreign").await;
    // MinIO answers each read at random with the content or with `NoSuchKey`.
    for _ in 0..8 {
        back_up_table(&table, store.clone()).await.unwrap_err();
        assert!(read_metadata() == expected, "the backup has written the foreign file");
    }
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_unreadable_file_is_replaced_by_a_backup_only_if_it_is_its_copy() {
    let server = Server::start(&["drive{1...4}"]);
    let store = server.open_store();
    check_put_if_absent(&*store, &Environment::for_system(1)).await.unwrap();
    let get_path = |number, path: &str| server.get_drive(number).join("lake").join(path);
    let remove_half = |path: &str| {
        (1..=2).for_each(|number| std::fs::remove_dir_all(get_path(number, path)).unwrap());
    };
    // One part, one full part, and several parts.
    for (path, size_bytes) in [("a", 4), ("files/b", 8 << 20), ("files/c.parquet", (16 << 20) + 1)]
    {
        let content = Vec::from_iter((0..size_bytes).map(|index| (index % 251) as u8));
        let name = format!("media{size_bytes}");
        let table =
            create_table_with_content(Arc::new(MemoryStore::new()), &name, path, &content).await;
        back_up_table(&table, store.clone()).await.unwrap();
        for is_first_backup in [false, true] {
            if is_first_backup {
                for object in store.list_all(&name).await.unwrap() {
                    store.delete(&object.path).await.unwrap();
                }
            }
            remove_half(path);
            // A backup leaves the file alone if all its reads succeed, which MinIO decides at random.
            for _ in 0..100 {
                back_up_table(&table, store.clone()).await.unwrap();
                if get_path(1, path).exists() {
                    break;
                }
            }
            assert!(get_path(1, path).exists(), "{path} was not copied again");
            assert!(store.get(path).await.unwrap() == content, "{path} has other content");
        }
    }

    let table = create_table_with_file(Arc::new(MemoryStore::new()), "media", "foreign").await;
    back_up_table(&table, store.clone()).await.unwrap();
    // The owner's file has the size and the part count of the copy that it replaces.
    store.put("foreign", "mine".into()).await.unwrap();
    let read_metadata = || std::fs::read(get_path(4, "foreign").join("xl.meta")).unwrap();
    let expected = read_metadata();
    remove_half("foreign");
    for _ in 0..8 {
        // `UncheckedContent` accepts the file if all reads succeed.
        back_up_table(&table, store.clone()).await.ok();
        assert!(read_metadata() == expected, "the backup has written the foreign file");
    }
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_head_entry_on_half_of_the_drives_is_repaired_by_a_node_that_has_read_it() {
    let server = Server::start(&["drive{1...4}"]);
    let writer = server.create_table().await;
    delete_row(&writer, 1).await.unwrap();
    server.remove_last_entry(&[1, 3]).await;
    assert_eq!(delete_row(&writer, 2).await.unwrap(), 3);
    assert_eq!(writer.verify().await.unwrap().problems, [""; 0]);
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_with_two_pools_is_refused_at_every_start() {
    let server = Server::start(&["first{1...2}", "second{1...2}"]);
    for _ in 0..20 {
        let result = check_put_if_absent(&*server.open_store(), &Environment::for_system(1)).await;
        let error = result.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
    }
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_that_gets_a_second_pool_is_refused_by_a_running_node() {
    // A put that is retried can follow a periodic trial, and so be refused by chance.
    for _ in 0..3 {
        let mut server = Server::start(&["first{1...2}"]);
        let store = server.open_store();
        check_put_if_absent(&*store, &Environment::for_system(1)).await.unwrap();
        server.restart(&["first{1...2}", "second{1...2}"]).await;
        store.get("restarted").await.unwrap();
        let outcome = store.put_if_absent("entry", "content".into()).await;
        let error = outcome.expect_err("the store accepts a put-if-absent");
        assert!(error.to_string().contains("several server pools"), "{error}");
    }
}

#[tokio::test]
#[ignore = "needs the minio that .ci/run installs"]
async fn minio_sync_of_all_objects_writes_to_each_of_37_erasure_sets() {
    // 37 is prime, so each set has two drives.
    let server = Server::start(&["drive{1...74}"]);
    let options = CloudOptions::for_s3_endpoint(&server.endpoint, "testkey", "testsecret");
    let store = open_store("s3://lake/prefix", &options).unwrap();
    let store = LimitedStore::new(store, Environment::for_system(1));
    store.check_atomicity().await.unwrap();
    let open_uploads = |number| {
        std::fs::File::open(server.get_drive(number).join(".minio.sys/multipart")).unwrap()
    };
    (1..=74).for_each(|number| open_uploads(number).set_modified(UNIX_EPOCH).unwrap());
    store.sync_all().await.unwrap();
    let is_unwritten = |number: &usize| {
        open_uploads(*number).metadata().unwrap().modified().unwrap() == UNIX_EPOCH
    };
    assert_eq!(Vec::from_iter((1..=74).filter(is_unwritten)), [0; 0]);
}
