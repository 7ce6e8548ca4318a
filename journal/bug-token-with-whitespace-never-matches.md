# A token with surrounding whitespace never matched

**Found by** an independent tester of operations (a model).

**Symptom.** A node started with `VLAKE_TOKEN="a, b"`, or with a token that ended in a line feed, and answered 401 to that token.

**Cause.** Only the token of the request was trimmed.

**Fix.** The node and both clients trim their tokens.

**Cost.** A node refuses to start with a token that is only whitespace, as with an empty one.

**Test.** `test_whitespace_around_a_token_is_ignored` in `python/tests/test_connection.py`.
