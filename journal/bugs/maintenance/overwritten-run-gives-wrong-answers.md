# A run that is overwritten with another of its size gave wrong answers; one of an earlier release still does (open)

**Found by** an independent tester (a model).

**Symptom.** A `.delta` or `.ids` object gets the bytes of another one of the same size, as after a repair with the wrong file. Searches or `get` then miss rows, `verify` passes, and the next backup can replace its good copy.

**Cause.** The reference to an index object has only its size, and the checksums of its sections do not depend on its path.

**First fix.** The id runs of a table share no position, and the deltas of a generation no file. So `verify` now reports a delta with an entry of another file, and requests a rebuild.
Each reader of an id run checks a leaf's first position, and a lookup also the root's keys. It then reads the data files, and the run is written again. This changes no format, so it covers existing runs.

That costs two comparisons for a lookup. `verify` decodes the header of each entry, which was not timed.

Until `verify` ran, searches still missed the rows of an overwritten delta, a merge or a fold made that permanent, and a backup copied it. A base run, a model, or a run of another table with the same files passed.

**Second fix.** Each envelope of a run, an id run and a model has 23 bits of the hash of its path in its version field. Every read of the store ends with an envelope and sees one version of
the object, so the reader checks only the last 12 bytes of each read. A backup checks them too.

| Option | Verdict |
| --- | --- |
| A checksum in the reference | Readers fetch single sections and cache the directory, so it misses an overwrite under a running node |
| Seed each section's CRC with the path | An earlier version of this entry called that necessary. Every decoder would need the path, and a backup could not check an object without knowing its release |
| Append the hash, as catalog objects do | Changes the size and the alignment of each section |
| **A tag in the version field** | No size changes, and no decoder. The writer corrects the CRC from the four changed bytes |

**Cost.** The CRC of a path for each read and each written section, which was not timed. Two paths have the same tag once in 8 million pairs.

**Open.** An envelope without a tag passes, because a table keeps the runs of an earlier release until a fold or a rebuild replaces them. So the content of such a run is still accepted in place of another.
For two old runs no fix exists without rewriting them: their references have only the sizes, so a base run with the entries of other rows is one that the earlier release could have written. A rebuild of every index at the upgrade
would take hours on a large table, and would not cover backups. A new run could refuse old content through a mark in its name, which was not built.

**Tests.** `delta_that_is_overwritten_with_another_of_its_size_gives_no_wrong_search`, which was an expected failure, `index_object_that_is_overwritten_with_that_of_another_table_is_damaged`,
`delta_that_is_overwritten_with_another_of_its_size_fails_verify` and `id_run_that_is_overwritten_with_another_of_its_size_fails_verify_and_gives_no_wrong_get` pass.
`delta_that_is_overwritten_with_one_of_an_earlier_release_gives_no_wrong_search` is an expected failure.
