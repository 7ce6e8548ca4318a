# Open: a table of billions of rows has more deltas than release 0.1.0 planned

**Found by** an independent review of the tests whose limits were loosened (a model).

**Symptom.** In the model of a fold round, a table of 4 billion rows has up to 111 deltas, and one of 30 billion up to 622. The test of 0.1.0 allowed 60 and 58.
A cold search reads from each delta. The answers are right.

**Cause.** A merge writes at most 8 GiB, so deltas of over 4 GiB are not merged.

**State.** No fix has been tried. It would merge large deltas by ranges of shards.

**Tests.** `four_billion_rows_have_at_most_60_deltas` in `crates/vlake-indexer/src/merge.rs` is the original limit, as an expected failure.
`write_amplification_and_delta_count_are_bounded_at_any_size` has today's counts as its limits.
