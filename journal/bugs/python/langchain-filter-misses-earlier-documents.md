# LangChain's filters and deletes missed the documents from before a key became an attribute

**Found by** three independent testers (models).

**Symptom.** After `set_attributes`, which the error of a filter recommends, a filter found 1 of 21 documents, and a delete by it left 20.

**Cause.** A key that is no attribute is only in the JSON column, which no filter reads.

**Fix.** A filter is refused while a document has one of its attributes only in the JSON. `fill_attributes` moves those keys by updates, without embedding again. A delete checks each time. Searches remember a passed check until they see that the key is no attribute, or that the name has another table. `add_texts` reads the attributes after it has embedded the texts.

**Options that were dropped.** A column for every scalar key leaves the existing documents wrong, and fails for a key with values of several types. Moving the keys within a search would make a read write, and fail with a read-only token.

**Cost.** A filtered call reads the status, and a check scans the metadata of the rows whose attribute is null. A search does not notice a document that another process adds under the old attributes after its check.

**Tests.** `test_filter_is_refused_until_earlier_documents_have_its_attribute`.
