# `fill_attributes` turned metadata objects into strings, and refused NaN

**Found by** an independent tester (a model), before any release had that method.

**Symptoms.** A metadata column of structs or JSON objects had strings in the changed rows. One NaN made the call report that the rows of its id differed.

**Causes.** The call always wrote the remaining keys back as text. It compared an id's values with `!=`.

**Fix.** It leaves an object or a struct as it is, since a read prefers the attribute's column. It compares the values' `repr`.

**Tests.** `test_fill_attributes_keeps_a_struct_of_metadata` and `test_fill_attributes_takes_nan`.
