# A float attribute kept 32 bits after its column had got 64

**Found by** an independent tester (a model).

**Symptom.** After Iceberg's promotion of a `float` column to `double`, or the restore of a Delta table to its `double` version, `ratio = 0.1` also matched 0.10000000149011612,
and `ratio > 0.1` missed that value.

**Cause.** A sync narrowed an inferred `float64` attribute, but never widened one. With `float32`, a literal equals its nearest 32-bit value too.

**Fix.** An inferred float attribute takes the width of the source's schema in both directions. The index stores both types alike, so it needs no rebuild. A declared type stays.

**Second fix.** A reviewer (a model) found the same symptom if the column was promoted before the type was inferred, and no file had 64 bits yet. A sync now records `float64` as the natural type of every such column.

**Tests.** `test_attribute_of_a_column_that_was_promoted_before_its_inference_has_64_bits`,
`test_inferred_float_attribute_takes_the_wider_type_of_a_restored_source` and `test_float_attribute_follows_the_promotion_of_its_column`.
