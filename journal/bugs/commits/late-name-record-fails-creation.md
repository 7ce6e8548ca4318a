# On MinIO, one late request failed the creation of a table

**Found by** the history check on MinIO with four drives: a creation committed within 0.7 s, and its call got 503.

**Cause.** The [record of the table's name](../s3-servers/object-with-table-name-hides-table-on-minio.md) was a conditional put in the class of commits, which
the store limiter does not hedge.

**Fix.** It is in the class of writes, like the age markers. No other conditional put of that class precedes a response, apart from log entries,
which the catalog hedges itself.

**Test.** `lost_put_of_the_name_record_costs_a_creation_a_fraction_of_the_deadline` in `crates/vlake-catalog/tests/catalog/lifecycle.rs`.
