# The repeat of a keyed append committed into the table of a later alias

**Found by** an independent tester (a model).

**Symptom.** A keyed append succeeded, its table was dropped, and an alias took the name. The repeat got 200, and added the row to the alias's table. With a new table of that name it gets 409.

**Cause.** The alias was resolved first, so only the earlier tables of the resolved name were searched for the key.

**Fix.** An alias records the drop of the last table with its name. A keyed write through such an alias searches that table's keys, as one to a table that was created again does.

**Test.** `keyed_repeat_does_not_reach_the_alias_that_has_replaced_its_table`.

**Cost.** None for other aliases. The command line and Python send writes to the alias's table by name, so a key that a user passes to a later run belongs to that table.
