# Nodes that are short of CPU time out searches after a peer fails (open)

**Found by** the developers (models), in [a history check on two shared cores](../../starved-nodes.md#two-cores-beside-compilers).

**Symptom.** No node holds the whole index, one fails, and searches on the others get 503.

**Cause.** Not proven. One node spent up to 2.9 s in the seed round while a peer was down, and no profile shows why.

**Why it is open.** The same binary passed three of three runs once it had priority on its cores, so the failure could not be profiled. That entry has the fixes of the earlier causes.

**Test.** None. It needs a real shortage of CPU, so a test would fail only sometimes.
