# Python truncated float16 vectors beside a list of integers

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** An append of 100 float16 arrays and one `[0] * dimension` stored only zeros. Also, `datetime64[10s]` lost its multiplier, `bytes` and sets passed
as vectors, a Polars frame as the vector matrix was transposed, and a search ignored the mask of its query.

**Cause.** The package trusted PyArrow's inference, which gives a list of integers for those vectors, and its conversion of those types.

**Fix.** Vectors for which PyArrow infers integers become float32 if one of them has floats. A Polars frame is a matrix. The other inputs are refused.

**Cost.** One more pass over integer vectors in a pandas column.

**Tests.** `test_float16_vectors_keep_their_values_beside_integers` and the tests after it in `python/tests/test_values.py`.
