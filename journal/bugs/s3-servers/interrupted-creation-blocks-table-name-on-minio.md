# On MinIO, an interrupted creation blocked the table's name for good

**Found by** an independent tester of histories (a model).

**Symptom.** After a node was killed or cut off during a creation, every creation of that name got 400, and the status and a drop got 404.

**Cause.** The first log entry was on two of four drives, as in [a blocked table](killed-node-blocks-table-on-minio.md). The check for
foreign objects saw it in a listing, missed it with a read that does not repair, and took it for a user's object.

**Fix.** The check reads the entry with `Store::get`, which repairs it. The repeat of the creation's key then gets its table, and another
creation gets 409. Until then the status and a drop still get 404, as for any creation that has not taken effect.

**Cost.** None, unless the paths of a new table hold an object.

**Test.** `minio_first_entry_on_half_of_the_drives_is_repaired_by_the_next_creation`.
