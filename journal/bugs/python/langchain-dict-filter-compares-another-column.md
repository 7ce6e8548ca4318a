# A LangChain delete by a dict deleted the wrong document

**Found by** an independent tester (a model), as a gap in the fix for the key `id`.

**Symptom.** With `id_column="doc_id"`, `delete(filter={"id": "1"})` deleted the document with that id, and kept the one with that metadata. So did the key `text` if the text column was an attribute, and `Source` beside `source`.

**Cause.** The store refused only the id column's name. The node also takes `id` for any id column, and ignores case.

**Fix.** A key must be exactly one of the attributes that hold metadata. A list of refused names was the wrong design, because it has to repeat the node's rules.

**Cost.** A dict that named the text column, or an attribute in another case, now needs a SQL condition.

**Test.** `test_dict_filter_compares_no_other_column_than_that_of_its_key`.
