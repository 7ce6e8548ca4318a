# A swap on a billion rows refused searches (open)

**Found by** the developers (models), in [the run at scale](../../scale-run.md).

**Symptom.** While the query nodes loaded the next generation, the peer limit refused 13,818 searches. For 20 s after the commit, the p99 of a second was up to 510 ms.

**Cause.** The load was not paced by the searches. A node read up to 200 MB/s, and its system CPU time rose from 20 to 43%. The slow searches after the commit were not diagnosed.

**Direction of the fix.** `cache/residency/pacer.rs` in `vlake-query` has paced that load since. It has not run at this size, so the next step is to repeat the swap there.

**Test.** None: it takes a cluster with a billion rows.
