# On MinIO, an object with a table's name hid the table

**Found by** an independent tester of histories (a model).

**Symptom.** The store had the object `items`. The table `items` was created, and after a restart it was not listed.

**Cause.** MinIO omits a directory from a listing if an object has the same path, and a creation did not check that path.

**Fix.** The creation is refused, on every store. Test: `table_is_not_created_with_the_name_of_an_object` in
`crates/vlake-catalog/tests/catalog/lifecycle.rs`.

**Cost.** One more request for a creation. An attempt to create a table that the node has open now skips all these requests.

**Still open.** An object that is stored after the creation hides the table in the same way. Finding such tables would take a request for
each object at the top of the store, in each poll, or a registry of tables. Neither was tried.
`test_table_is_listed_after_an_object_with_its_name_is_stored` in `python/tests/test_minio.py` is expected to fail.
