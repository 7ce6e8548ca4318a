# A compaction returned a replaced row if only one file had a column

**Found by** an independent tester of replacements and keys (a model).

**Symptom.** An upsert added a column and kept the vectors. After a compaction that wrote the newer file first, the old rows were back and
the new ones deleted. Rows that differed only in NaN and null were swapped too.

**Cause.** A column was compared only if every row with the id had it, so the rows looked equal and were matched in order. JSON text has
`null` for NaN.

**Fix.** A column counts if an added and a removed row have it, and is null where a file lacks it. The compared text tells NaN from null.

**Cost.** A compaction that fills the missing values of a deleted row gets 400, as for any changed copy.

**Test.** `test_compaction_with_the_union_of_two_schemas_keeps_the_upserted_row`, cases `added`, `omitted` and `nan`.
