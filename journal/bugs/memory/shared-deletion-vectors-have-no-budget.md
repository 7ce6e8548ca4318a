# The deletion vectors of long counts have no budget (open)

**Found by** the developers (models), while they [shared them between calls](../../deleted-positions.md).

**Symptom, by inference.** Counts and exact searches of one snapshot share one copy of its deletion vectors. On billions of rows with many deleted ones, that copy can take a node above its limit.

No fix was tried, and it has no test.
