# `columns` `["*"]` failed on an Iceberg table with an escaped name

**Found by** an independent tester (a model).

**Symptom.** With a column `content-type`, searches, lookups and scans of all columns got 400.

**Cause.** `*` has both names of the column, and the decoder refused that pair, because a leaf has one cursor.

**Fix.** The decoder reads the column once, and copies its text to the other name. If one of the names is an attribute, both have the attribute's value.

**Options that were dropped.** Leaving the escaped name out of `*` needs a mark in the table's column set, which the synced tables lack.

**Cost.** `*` returns such a column twice.

**Tests.** `test_all_columns_include_both_names_of_an_escaped_column`.
