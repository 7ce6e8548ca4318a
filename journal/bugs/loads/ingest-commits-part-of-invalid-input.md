# `ingest` committed a part of an invalid input

**Found by** an independent tester of the clients and input files (a model).

**Symptom.** An invalid attribute value or a repeated upsert id stopped a load after some commits, and the message named no line.

**Cause.** The command's validation lacked the two checks that the node makes after its own.

**Fix.** It applies the catalog's selection of attribute types to the batches in order, and splits a failing batch to find its
row. It reads the ids of each batch of an upsert. If an inferred type depends on which batch commits first, the commits are
sequential.

**Cost.** The validation of an upsert converts each batch twice. A node that refuses a batch for its own memory, or a concurrent
change of the attributes, can still stop a load after some commits.

**Tests.** `invalid_attribute_value_or_repeated_upsert_id_is_named_and_nothing_is_committed` in
`crates/vlake/tests/end_to_end/loads.rs`.
