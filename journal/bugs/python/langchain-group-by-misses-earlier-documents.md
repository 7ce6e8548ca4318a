# LangChain's `group_by` omitted the documents from before a key became an attribute

**Found by** an independent tester (a model). The last two cases were its leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A search with `group_by="source"` returned two of four sources. | Only `filter` was checked for [keys that are still in the JSON](langchain-filter-misses-earlier-documents.md), so the earlier documents formed one group of nulls. | `group_by` gets the same check, and is refused until `fill_attributes()`. |
| `filter={"id": 1}` selected the document with that id, and not the one with that metadata. A delete removed the wrong one. | A dict becomes SQL, in which the id column is valid. | A dict that names the id column is refused. A SQL condition selects by id. |
| A delete by filter missed the documents whose `metadata` column is a map. | Arrow returns a map as a list of pairs, which counted as one value. | A map is the document's metadata, like a struct. |

**Rejected.** Allowing `{"id": ...}` while no document has that key: each call would scan all metadata, because any write can add the key.

**Cost.** A grouped search reads the table's status, as a filtered one does.

**Tests.** `test_group_by_is_refused_until_earlier_documents_have_its_attribute`, `test_metadata_key_id_does_not_select_another_document` and `test_delete_finds_the_keys_of_a_map_of_metadata` in `python/tests/test_langchain.py`.
