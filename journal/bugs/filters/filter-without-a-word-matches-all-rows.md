# `contains_tokens` without a word matched, and so deleted, all rows

**Found by** an independent tester (a model).

**Symptom.** A delete by `contains_tokens(title, '🔞')` removed 100 of 100 rows, of which one had the emoji. `''` and `'++'` did the same.

**Cause.** The text had no token, and "has all tokens" holds for an empty list.

**Fix.** The parser refuses such a filter in every call, and names `LIKE`. Matching no row was the alternative, but `NOT contains_tokens(title, '++')` would then select all rows,
and a takedown would report success without deleting anything.

**Test.** `contains_tokens_without_a_word_is_refused` in `crates/vlake-filter/tests/filter.rs`.

**Cost.** A search box that passes its empty text into the filter now gets 400.
