# An update's `column_types` aborted the node

**Found by** an independent tester (a model).

**Symptom.** The type name `List(List(...))` with 2,000 levels overflowed the stack. `{"decimal": [77, 2]}` got 500 `data_loss`, and 24 MB of descriptions took 2 GiB.
A list of 15 million integers in one value took 875 MiB under a limit of 512 MiB.

**Cause.** Names went to Arrow's recursive parser of types, ranges were not checked, and each description was parsed into a tree without a limit.

**Fix.** A table has the 16 documented names, and decimals and list sizes are checked. `column_types` has at most 256 KiB, and a null of its types at most 64 MiB. The JSON parser limits the depth to 128.
Arrow's parser is reached only through `FromStr` and `TryFrom`, which Clippy's `disallowed-methods` cannot name for one type, so only the test guards against its return.
Each element of a nested value counts 80 bytes toward its batch, and a row above the node's memory for writes gets 413.

**Tests.** `test_invalid_column_type_gets_400` and `test_update_of_a_value_above_the_memory_for_writes_gets_413` in `python/tests/test_value_round_trips.py`.

**Cost.** Undocumented names such as `LargeUtf8` are refused.
