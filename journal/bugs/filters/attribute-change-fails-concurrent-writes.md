# A change of the attributes gives concurrent writes 503 (open)

**Found by** the developers (models), as the cost of [a fix](removed-file-blocks-attribute.md).

**Symptom.** Only a removed file rules out a new attribute. The writes that overlap the end of the call get 503, and their repeats succeed.

**Cause.** The call replaces the summary of the columns. A write records only the types that its summary lacked, so `apply` rejects one that has seen an earlier revision.

**Why it is open.** The writer would have to compare its file with the new summary and commit again. That was not tried.

**Test.** `append_succeeds_beside_a_change_of_attributes_after_a_removal` in `vlake-node` is an expected failure.
