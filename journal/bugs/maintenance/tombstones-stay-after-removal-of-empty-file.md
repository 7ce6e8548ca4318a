# No fold began after an empty file was removed

- **Found by** an independent reviewer of the indexer (a model).
- **Symptom.** A file without rows was registered and removed before a delta covered it. The tombstones of later deletes then stayed until the next append.
- **Cause.** The delta loop saw neither a row nor a visible file, and the fold waited until every file id was covered.
- **Fix.** A delta is due for every uncovered file id that deltas do not skip (`is_delta_due`). It costs one empty delta.
- **Test.** `tombstones_retire_after_the_removal_of_an_uncovered_empty_file`.
