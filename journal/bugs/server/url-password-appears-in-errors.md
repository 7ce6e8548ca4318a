# A password in an endpoint's URL appeared in errors

**Found by** an independent tester of the known limits (a model).

**Symptom.** With `http://USER:PASSWORD@HOST` as `AWS_ENDPOINT_URL` or `--iceberg`, errors held the password, also those for read-only clients.

**Cause.** The errors quoted the URL. They also quoted the store's whole error body, in which S3 echoes the access key id and the session token.

**Fix.** The S3 client gets its endpoints without the user and the password, which its signature replaced in any case. Of a 4xx body only `Code` and
`Message` are kept. `vlake sync` prints the catalog's URL without them.

**Cost.** Errors of S3 lack its request id.

**Tests.** `errors_hold_no_credential_of_the_store_or_of_a_catalog` in `crates/vlake/tests/end_to_end/security.rs`.
