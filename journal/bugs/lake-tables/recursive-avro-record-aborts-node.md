# A recursive Avro record aborted the node

**Found by** an independent tester (a model).

**Symptom.** A manifest list of 20 KB whose record type refers to itself overflowed the stack.

**Cause.** The library decodes with the file's own schema, without a limit.

**Fix.** An own decoder, whose types have at most 32 levels. See [the decision](../../bounded-decoders.md).

**Cost.** About 350 lines to maintain.

**Tests.** `deep_or_expanding_record_is_refused` in `vlake-sync`.
