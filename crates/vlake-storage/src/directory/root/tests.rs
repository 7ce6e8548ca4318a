//! Killing a process cannot reveal a missing fsync, so these tests observe the calls.

use std::cell::RefCell;

use super::*;

thread_local! {
    static SYNCED_INODES: RefCell<Vec<u64>> = const { RefCell::new(Vec::new()) };
}

pub fn record_sync(file: &File) {
    SYNCED_INODES.with_borrow_mut(|inodes| inodes.push(file.metadata().unwrap().ino()));
}

fn put_object(root: &Root, path: &str) {
    let file = root.create_staging_file().unwrap();
    assert_eq!(root.publish(file, &root.path.join(path), false).unwrap(), PutOutcome::Created);
}

/// Asserts that `action` syncs exactly `expected_paths`, in that order.
fn assert_syncs<T>(root: &Root, expected_paths: &[&str], action: impl FnOnce() -> T) {
    SYNCED_INODES.take();
    action();
    let get_inode = |path: &&str| fs::metadata(root.path.join(path)).unwrap().ino();
    assert_eq!(SYNCED_INODES.take(), expected_paths.iter().map(get_inode).collect::<Vec<_>>());
}

#[test]
fn put_and_sync_make_the_file_and_every_unsynced_ancestor_durable() {
    let directory = tempfile::tempdir().unwrap();
    let [root, other] = [(); 2].map(|()| Root::open(directory.path()).unwrap());
    assert_syncs(&root, &["a/b/1", "a/b", "a", ""], || put_object(&root, "a/b/1"));
    assert_syncs(&root, &["a/b/2", "a/b"], || put_object(&root, "a/b/2"));
    assert_syncs(&root, &["a/b/1", "a/b", "a", ""], || other.sync(&root.path.join("a/b/1")));

    // Another process removes the directories and creates them again, and may have died then.
    ["a/b/1", "a/b/2"].iter().for_each(|path| other.remove(&root.path.join(path)).unwrap());
    fs::create_dir_all(root.path.join("a/b")).unwrap();
    assert_syncs(&root, &["a/b/3", "a/b", "a", ""], || put_object(&root, "a/b/3"));
}
