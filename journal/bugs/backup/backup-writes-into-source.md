# A backup could write into a source or into the store

**Found by** an independent tester of load and limits (a model).

**Symptom.** With `--source /warehouse/embeddings`, a backup of `embeddings` to `/warehouse` or to `/warehouse/absent/../embeddings/copy` wrote into the source.

**Cause.** The guard tested the destination, but the backup writes below it. A `..` after a directory that did not exist stayed text.

**Fix.** Locations are resolved one component at a time, and the resolved one is opened. The guard tests each directory that the backup manages, in both
directions, and the directory of each registered file, all before the first object is copied.

**Cost.** A destination whose table directory contains a source is refused.

**Tests.** `backup_that_would_write_into_a_source_is_refused` in `vlake`.
