# An update of `Regions` added a column beside the attribute `regions`

**Found by** two independent testers (models), as a lead.

**Symptom.** The update reported success, and filters, which ignore the case of a name, still saw the old value.

**Cause.** The names of an update are exact, and any unknown one adds a column.

**Fix.** A new column that differs only in case from an attribute gets 400, which names the attribute. Applying the update to the attribute would be a guess, since a file may have both columns.

**Test.** `test_update_refuses_another_case_of_an_attribute` in `python/tests/test_value_round_trips.py`.

**Cost.** Only an append or an upsert can add such a column.
