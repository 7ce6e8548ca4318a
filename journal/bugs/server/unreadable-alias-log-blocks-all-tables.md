# One unreadable entry of the log of aliases blocked all tables

**Found by** an independent tester (a model), after each store had got that log.

**Symptom.** With an I/O error on the newest entry of `_aliases/log`, every call of an intact table got 503 after a restart.

**Cause.** A name fell back to its table only after proven damage of that log.

**Fix.** It also does so if an entry is unreadable.

**Test.** `table_keeps_its_name_while_the_log_of_aliases_is_unreadable`.
