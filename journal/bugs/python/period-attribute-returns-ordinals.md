# An attribute of pandas periods was returned as ordinals in an upgraded table, or if its files disagreed

**Found by** an independent tester (a model).

**Symptom.** A column with an Arrow extension type is an attribute. An earlier release wrote its files, or they have different types. Python returned the storage type: 652 for the month 2024-05.

**Cause.** A search takes an attribute from the index and opens no file, so only the catalog could give its type. Earlier releases recorded the storage type, and files that disagree leave none.

| Option | Result |
| --- | --- |
| Take the type from the footers when a search happens to open them | Rejected. It would change between two searches. |
| Store each row's type in the index | Rejected. It changes the index for a rare case. |
| Read such an attribute from the data files, like any other column | Chosen |

**Fix.** The summary of a column records whether some file has an extension that its description lacks. A search reads such an attribute from the files, and takes the type from their footers.
In an upgraded table that holds for all attributes, until an index node has read every footer and committed `VerifyColumns`.

**Cost.** One footer read for each file of an upgraded table that has attributes, and slower `columns` until then. Neither was timed.

**Tests.** `test_periods_of_an_attribute_are_never_returned_as_ordinals` and `attribute_has_its_extension_type_at_each_stage`.
