# On MinIO, an object with a table's name hid the table

**Found by** an independent tester of histories (a model).

**Symptom.** The store had the object `items`. The table `items` was created, and after a restart it was not listed.

**Cause.** MinIO omits a directory from a listing if an object has the same path, and a creation did not check that path.

**Fix.** The creation is refused, on every store. Test: `table_is_not_created_with_the_name_of_an_object` in
`crates/vlake-catalog/tests/catalog/lifecycle.rs`.

**Cost.** One more request for a creation. An attempt to create a table that the node has open now skips all these requests.

**An object that is stored later** hid the table in the same way. So on MinIO each table also has the empty object `_tables/TABLE`, which its creation writes, or the
first node that lists it. That costs a put for each table and one more listing in each poll. Probing every object at the top of the store was rejected, because a
bucket can have any number of them. A table that no node of this release has listed before the object was stored is found only when a call names it.
Test: `test_table_is_listed_after_an_object_with_its_name_is_stored` in `python/tests/test_minio.py`.
