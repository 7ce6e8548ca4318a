# The unchanged rerun of `ingest` was refused after it had inferred a type

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** Some files stored a float or timestamp attribute, and others had it as a partition. The rerun of a stopped load was refused as changed.

**Cause.** A partition column takes the type of its attribute. The first run had none, and the rerun had the inferred one, so their batches differed.

**Fix.** The validation yields the types that the attributes will have. If those change a partition column, the first run applies them too.

**Cost.** Such a load is validated twice.

**Tests.** `test_ingest_resumes_after_it_has_inferred_the_type_of_a_partition` in `python/tests/test_commands.py`.
