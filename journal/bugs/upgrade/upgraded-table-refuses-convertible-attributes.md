# Columns of an upgraded table could not become attributes

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A JSON list of strings, prices that were whole in one append, and date strings were refused as attributes if 0.1.0 had taken the appends.

**Cause.** The upgrade read only footers, and recorded each column's declared type as the only one to which it converts.

**Fix.** It reads the pages of each column that can be an attribute, and passes them to the survey that validation uses. A column that cannot be decoded
converts to no type. Tables whose columns were recorded before the fix keep their types.

**Cost.** The upgrade reads those columns of all old files once, and the table accepts attributes only after that.

**Tests.** `survey_of_a_committed_file_finds_the_types_that_its_validation_has_found` in `vlake-table`.
