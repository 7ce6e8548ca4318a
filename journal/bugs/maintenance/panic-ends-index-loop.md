# A panic ended one of a table's index loops silently

- **Found by** an independent reviewer of the indexer (a model).
- **Symptom.** None was seen on a real node: the reviewer found it by reading. With an injected panic, the table's files stayed uncovered until a restart.
- **Cause.** Nothing polled the handles of the loops.
- **Fix.** A panic is logged and counted as a failure of that work, and the loop starts again after 10 s. In a rebuild it is an error like any other, so
  it is retried and appears in `rebuild_error` if it lasts.
- **Test.** `work_that_panics_is_repeated`.
