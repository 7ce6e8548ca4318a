# The keyed repeat of a Python replacement from a directory got 409

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** `idempotency_key_reused` in place of the first answer.

**Cause.** The client sent the directory and then its files under one key, and the commit changed which files those were.

**Fix.** The node expands the directory, and binds the key to the request as it was sent.

**Cost.** None.

**Tests.** `test_directory_is_searched_for_the_files_that_the_table_lacks` in `python/tests/test_removal.py`.
