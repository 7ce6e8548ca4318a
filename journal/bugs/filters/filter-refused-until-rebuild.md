# A filter on a new attribute was refused until a rebuild

- **Found by** a comparison of the documents with the promise that rebuilds never block queries (a model).
- **Symptom.** After an attribute was added to an indexed table, a filter on it got 400 until the next generation, unless the search was `exact`. On an index of 0.1.0, every filter got 503.
- **Cause.** The index lacks the values, and the search was refused in place of reading the data files.
- **Fix.** Such a search joins the shared pass of `exact` searches, at background priority. A batch takes one pass.
- **Cost.** Until the rebuild, these searches take as long as `exact` ones. They count against the node's limit on long scans, and get 429 beyond it.
  Without that limit, ordinary traffic with such a filter would use up the node's searches in flight, and all others would be refused.
- **Tests.** `test_filter_on_a_new_attribute_works_before_the_rebuild`, `stored_tables_are_filtered_before_their_rebuild` in `vlake-node`, and
  `added_attribute_is_filtered_in_the_data_files_until_a_rebuild_has_stored_it` in `vlake-query`, which expected the refusal before.
