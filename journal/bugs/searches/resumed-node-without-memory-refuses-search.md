# A resumed node with almost no memory for the index refuses a search (open)

**Found by** the developers (models). Commit 8f8c78c4 listed it, and no record of the run was kept.

**Symptom.** The node resumes after a pause and cannot reach its peers. A search gets 429 while it loads the rows of deltas.

**Cause.** Not diagnosed.

**Why it is open.** It has not been reproduced since, and no fix was tried. It is unknown whether the current code has it.

**Test.** None, because no seed or script is known that shows it.
