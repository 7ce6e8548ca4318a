# `verify` does not read the samples of the query classes (fixed)

- **Found by** an independent tester of the search paths (a model).
- **Symptom.** `verify` reports no problem for a damaged `.class-samples` object. It names a missing one, but starts no repair. A backup succeeds without the object, and lists it in `damaged_paths`.
  `activate` then refuses that copy with `data_loss`, and asks for `--force`. Searches do not read the object.
- **Cause.** `verify_runs` decodes only the `.classes` object, because the format of the samples is private to `vlake-query`.
- **No fix was tried.** A check of the envelope's checksum would suffice, and a rebuild replaces the object.
- **Test.** `test_verify_names_damaged_class_samples` in `python/tests/test_class_objects.py`, an expected failure.

**Fix.** `verify` checks the checksum of the samples, and requests a rebuild if they are damaged or lost. A backup made before that repair still needs `activate --force`. Its test is no longer an expected failure.
