# A copy of a table under another name deleted the original's files

**Found by** independent testers of the operator's tools and of writes (models).

**Symptom.** A backup was restored beside the live table. Its GC deleted the live table's files, and searches of each table returned rows of
the other.

**Cause.** The copy took its name, and with it all its paths, from the checkpoint. The caches are keyed by the uuid and the path, which both
tables shared.

**Fix.** A node refuses a log whose checkpoint is in another table's directory, before it reads it, or whose creation has another name. The
creations of earlier versions have no name. Their logs fail at the first object that vlake wrote, and without one they share no object. To
make the copy work, every stored path would have to be relative to the table.

**Cost.** None. A table cannot be renamed.

**Tests.** `copy_of_a_table_under_another_name_does_not_open`.
