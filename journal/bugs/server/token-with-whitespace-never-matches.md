# A token with surrounding whitespace never matched

**Found by** an independent tester of operations (a model).

**Symptom.** A node started with `VLAKE_TOKEN="a, b"`, or with a token that ended in a line feed, and answered 401 to that token.

**Cause.** Only the token of the request was trimmed.

**Fix.** The node and both clients trim their tokens. `vlake sync` also trims the token and the credential of an Iceberg REST catalog, which a later reading found.

**Cost.** A node refuses to start with a token that is only whitespace, as with an empty one.

**Tests.** `test_whitespace_around_a_secret_of_a_catalog_is_ignored` in `python/tests/test_sync_iceberg.py`, and
`test_whitespace_around_a_token_is_ignored` in `python/tests/test_connection.py`.
