# The rerun of an interrupted `ingest` duplicated rows

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** After Ctrl-C, the same command left 431,776 rows of 400,000.

**Cause.** The random idempotency key appeared only in the message of an error. Python lost its key on `KeyboardInterrupt` too.

**Fix.** Before its first commit, `ingest` saves the key in a file that is named for the table's UUID and the hash of all its
requests, and it removes the file at its end. The same command takes the key from there. It refuses if rows were deleted
meanwhile, or if the key has expired. A large load also prints the key first, for a rerun on another machine. Python names the key
in the interruption.

**Cost.** One hash of the input, one more status request and two fsyncs. A rerun that has neither the file nor the key still
duplicates rows.

**Rejected.** A key that is derived from the input alone would make a second load within 24 hours commit nothing, also after its
rows were deleted. A signal handler does not cover SIGKILL.

**Tests.** The three tests `killed_ingest_*` in `crates/vlake/tests/end_to_end/loads.rs`, and
`test_append_resumes_with_the_key_of_its_error` in `python/tests/test_resumption.py`.
