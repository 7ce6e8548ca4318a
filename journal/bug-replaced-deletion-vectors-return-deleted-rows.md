# A catalog object with the content of another one returned deleted rows

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The wrong `.deletions` object was restored. An exact search returned a deleted row, and `verify` passed.

**Cause.** Neither the object nor its reference tied the content to the path.

**Fix.** In format version 3 the payload of every catalog object ends with the hash of its path. That needs no change of the references, and
lets `verify` restore a chunk with other bytes.

**Cost.** 8 bytes for each object. The objects of versions 1 and 2 have no hash, so one of them at the path of another is still accepted.

**Tests.** `catalog_object_with_the_content_of_another_one_is_damaged`.
`test_old_catalog_object_with_the_content_of_another_one_is_damaged` is an expected failure for version 2.
