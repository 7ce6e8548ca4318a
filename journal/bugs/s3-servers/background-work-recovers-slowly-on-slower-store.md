# Open: background work recovers slowly when the store becomes ten times slower

**Found by** an independent review of the tests whose limits were loosened (a model).

**Symptom.** The store's latency and its spread grow tenfold. After 30 s, rebuilds and folds make 726 reads in 10 s, where the original test required over 1,000.
After 60 s they do. Searches recover within 30 s, and no call fails.

**Cause,** from reading. The background class yields to a slow store until the limiter has learned its new idle latency.

**State.** No fix has been tried, because it is speed work.

**Tests.** `background_work_soon_gets_a_high_limit_again_when_the_latency_grows_tenfold` in `crates/vlake-storage/tests/limiter.rs` is the original limit, as an
expected failure. The test beside it requires the recovery within 60 s.
