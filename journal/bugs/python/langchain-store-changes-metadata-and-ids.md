# The LangChain store lost metadata, and gave two documents one id

**Found by** an independent tester (a model).

**Symptoms.** With `text` as an attribute, a metadata key `text` was lost. With an id column other than `id`, each document got that column as metadata, over its own key of that name.
In a table of `int64` ids, the document `007` replaced the document `7`, and `get_by_ids` raised an error for an id that is no integer.

**Cause.** Metadata and the store's own columns shared one namespace, and Python's `int` accepts many spellings.

**Fix.** The store's own columns are never metadata. Only a plain decimal `int64` is an id of such a table, and `get_by_ids` leaves out other ids.

**Tests.** `test_metadata_key_may_have_the_name_of_a_column` and `test_integer_id_has_one_spelling`.
