# The tests on MinIO's drives failed intermittently

**Found by** developers (models), on a loaded machine.

**Symptom.** In `minio_objects_whose_drives_are_offline_count_neither_as_absent_nor_as_lost`, the repeated drop once succeeded. Other runs got `NoSuchBucket`.

**Causes.** All are in the tests' setup.

- The test made all key pointers unreadable that existed after the second creation. In a slow run they included that of the creation itself. The repeat then rewrote all
  three pointers from the log, found its key and rightly succeeded. In the reproduced failure, no drive got a further log entry.
- A test took a drive offline by renaming it. MinIO created the directory again 17 s after its start, formatted it at 21 s, and then deleted the object, which four of six drives now lacked.
  So a paused run saw a store that had lost more drives than its parity.
- A test released its port before MinIO had bound it, and two MinIO servers share a port without an error. In 25 of 2,000 trials, 13 such ports had a duplicate.

**Fix.** The pointers are listed before the second creation. A file occupies the path of an offline drive, and a socket stays bound to the port. The expected results are unchanged.

**The file was wrong too.** `minio_without_a_read_quorum_gives_no_fresh_head` then once got an old head. MinIO checks a drive once a second, and until then takes `ENOTDIR` for an absent object.
So three drives denied the entry in place of being offline, and a read just before that check, with a listing just after it, both missed it. Plain requests showed that, in three runs of each kind:

| At the drive's path | Read; listing in the first second | Afterwards |
| --- | --- | --- |
| Nothing | `NoSuchBucket`; `NoSuchBucket` | `SlowDownRead`; empty |
| A file | `NoSuchKey`; `InternalError` | As above |
| A symbolic link to itself | `SlowDownRead`; `InternalError` | As above |

The tests now use the link, with unchanged timing and expected results. Drives that deny an object break the [assumptions](../../../docs/guarantees.md#assumptions) about the store.
A second reader (a model) accepted that, and noted that the first second is easier than the 404 of a free path, which only `only_no_such_key_means_absent` still covers. No test has the file any more.
