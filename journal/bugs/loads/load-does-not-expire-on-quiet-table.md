# A stopped load did not expire on a quiet table (open)

**Found by** an independent tester (a model).

**Symptom.** A table kept its snapshots for 7 days, and had 20 commits a day. Three days after its client had stopped, a load was still open, and each upsert load got 409.

**Cause.** A load expires with the watermark of the idempotency keys. GC committed the watermarks only if a snapshot had expired, or the fence had moved by 256 commits. An idle table's next round also waited for a snapshot's expiry.

**Fix.** GC also commits them for an open load that is old enough, and an idle table with an open load has a round at least every hour. An inactive load causes no further commit.

**What remains.** If a part of the load is the table's last commit, the load expires after two days. A watermark must precede its own commit, so the first one only makes the later snapshot that the second needs.
A second commit at once would give 503 to each write that began before the first, as "older than the retention of its key".

**Cost.** One or two commits for each stopped load.

**Tests.** `idle_load_expires_before_any_snapshot_does`. `idle_load_that_made_the_head_expires_with_its_key` is an expected failure.
