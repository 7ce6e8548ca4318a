//! Killing a process cannot reveal a missing fsync, so these tests observe the calls.

use std::cell::RefCell;

use vlake_core::ErrorKind;

use super::*;
use crate::directory::convert_error;
use crate::{is_damaged_or_unreadable, reject_failed_writeback};

thread_local! {
    static SYNCED_INODES: RefCell<Vec<u64>> = const { RefCell::new(Vec::new()) };
    /// The errors of the next syncs and reads.
    static INJECTED_ERRORS: RefCell<Vec<Errno>> = const { RefCell::new(Vec::new()) };
}

pub fn record_sync(file: &File) -> io::Result<()> {
    SYNCED_INODES.with_borrow_mut(|inodes| inodes.push(file.metadata().unwrap().ino()));
    take_injected_error()
}

pub fn take_injected_error() -> io::Result<()> {
    INJECTED_ERRORS.with_borrow_mut(Vec::pop).map_or(Ok(()), |errno| Err(errno.into()))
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

#[test]
fn failed_sync_of_a_file_is_told_from_a_source_that_has_no_sync() {
    let directory = tempfile::tempdir().unwrap();
    let store = Root::open(directory.path()).unwrap();
    let source = Root::open_read_only(directory.path()).unwrap();
    put_object(&store, "a/1");
    assert_syncs(&source, &["a/1", "a", ""], || source.sync(&source.path.join("a/1")));
    let has_failed_writeback = |root: &Root, errno| {
        INJECTED_ERRORS.set(vec![errno]);
        let result = root.sync(&root.path.join("a/1"));
        result.map_err(|error| {
            reject_failed_writeback(convert_error("a/1", error)).kind()
                == ErrorKind::InvalidArgument
        })
    };
    for errno in [Errno::IO, Errno::NOSPC] {
        assert_eq!(has_failed_writeback(&store, errno), Err(true));
        assert_eq!(has_failed_writeback(&source, errno), Err(true));
    }
    assert_eq!(has_failed_writeback(&store, Errno::ROFS), Err(true));
    assert_eq!(has_failed_writeback(&source, Errno::ROFS), Ok(true));
    assert_eq!(has_failed_writeback(&source, Errno::INVAL), Ok(true));
}

#[test]
fn range_is_unreadable_only_after_a_repeated_media_error() {
    let file = tempfile::tempfile().unwrap();
    file.set_len(8).unwrap();
    let is_unreadable = |errors: &[Errno]| {
        INJECTED_ERRORS.set(errors.to_vec());
        let result = read_range(&file, 0..8).map(|content| content.len());
        result.map_err(|error| is_damaged_or_unreadable(&convert_error("a", error)))
    };
    assert_eq!(is_unreadable(&[Errno::IO]), Ok(8));
    assert_eq!(is_unreadable(&[Errno::IO; 2]), Err(true));
    assert_eq!(is_unreadable(&[Errno::BADMSG; 2]), Err(true));
    assert_eq!(is_unreadable(&[Errno::NOMEM; 2]), Err(false));
}

#[test]
fn sync_follows_a_directory_that_was_replaced_by_a_rename() {
    let directory = tempfile::tempdir().unwrap();
    let root = Root::open(directory.path()).unwrap();
    ["a/b/1", "new/b/2"].iter().for_each(|path| put_object(&root, path));
    let rename = |from, to| fs::rename(root.path.join(from), root.path.join(to)).unwrap();
    rename("a", "old");
    rename("new", "a");
    assert_syncs(&root, &["a/b/2", "a/b", "a", ""], || root.sync(&root.path.join("a/b/2")));
}
