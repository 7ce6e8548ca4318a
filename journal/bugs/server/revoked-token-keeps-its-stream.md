# A revoked token kept its stream

**Found by** a reviewer (a model), by reading.

**Symptom.** An Arrow scan went on to the end of the table after its token was removed from the file.

**Cause.** A token was checked only when its request arrived.

**Fix.** Each chunk of a streamed response checks that the token still has the table, and the alias if it used one. Otherwise the connection closes with an incomplete body. Comparing the grant's identity was rejected, because each reload replaces all grants.

**Cost.** One SHA-256 of the token for each chunk.

**Tests.** `revoked_token_ends_its_stream` in `vlake`.
