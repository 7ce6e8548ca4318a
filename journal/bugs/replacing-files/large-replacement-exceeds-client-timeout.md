# A large replacement on a small node exceeds the client's timeout (open)

**Found by** an independent tester (a model).

**Symptom.** A compaction of millions of rows can take longer than the client waits, and a cancelled call starts again.

**Cause.** It compares all ids of both sides, through temporary objects if they exceed the memory.

**Why it is open.** [The time is no longer quadratic](replacement-time-is-quadratic.md). A comparison that a repeat can resume was not tried.

**Test.** None. The symptom is the CPU time of millions of rows.
