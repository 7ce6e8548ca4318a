# The Python client took a cut response for a success

**Found by** an independent tester of the clients and input files (a model), by reading.

**Symptom.** A response that ended within its headers made `delete` raise `AttributeError`, and it was not retried.

**Cause.** `http.client` takes the end of the connection for the end of the headers, and the client accepted an empty body.

**Fix.** Every success has a JSON body, so any other counts as a failed attempt, and is repeated with its key.

**Cost.** None.

**Tests.** `test_response_that_is_cut_at_any_byte_is_no_success` in `python/tests/test_resumption.py`.
