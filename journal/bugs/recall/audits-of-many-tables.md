# Audits took one budget for each table, and lost their evidence

**Found by** independent testers (models), by a run and by reading.

**Symptoms.** 16 tables took 13% more of the cores than one, and read 375 MB/s. With 25 busy tables no audit ever failed, at a recall of 0.91. A failed commit left a stratum enabled, without its audits.

**Causes.** Each table had its own task, which slept by itself. The audits' history was part of the learner, of which a node kept 16. The history was cleared before the commit that acted on it.

**Fix.** One task audits all tables in turn. The history is outside the learner, and only the learner is evicted, by memory alone. Live traffic evicts none within two minutes of its load, so some tables always make progress.
A failure has its own task, which repeats the commit until it succeeds. An audit that gets no idle core for 20 s makes the next 32 run in turn with the searches, without their conservative search.

**Cost.** With many tables, each gets fewer audits. A suspicious one gets eight times the turns.

**Tests.** `tables_share_one_audit_budget_and_keep_their_audits_without_a_learner` and `failed_audits_raise_the_effort_once_the_store_accepts_their_commit`. No test starves an audit.
