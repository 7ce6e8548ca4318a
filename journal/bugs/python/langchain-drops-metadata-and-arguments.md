# LangChain dropped metadata and ignored arguments

**Found by** independent testers (models).

**Symptom.** Attributes named `distance` or `vector` were missing from documents, and `columns.x` came back as `x`. `score_threshold` had no effect in a plain search. A table with structs in `metadata` raised `TypeError` after one `add_texts`. A repeat with an `idempotency_key` and no ids was refused.

**Cause.** The conversion removed every name that any result can have, and decoded JSON text once, whatever the column's type. `score_threshold` was discarded, and ids were always random.

**Fix.** Only the fields of the call are removed, and a column is decoded by its type. Every search applies the threshold. `add_texts` applies `batch_size`, refuses unknown arguments, and derives ids from the key, the index and the text.

**Cost.** A search with a threshold reads the table's status.

**Tests.** The last tests of `test_langchain.py`.
