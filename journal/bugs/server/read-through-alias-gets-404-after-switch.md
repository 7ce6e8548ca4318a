# A read through an alias got 404 if the old table was dropped just after a switch

**Found by** an independent tester (a model).

**Symptom.** A call had resolved its alias, the alias was pointed to another table, and the old table was dropped. The call got 404, although the alias named an existing table all the time.

**Cause.** After a 404, a node resolved the name again only if it had taken the name for a table's.

**Fix.** It also does so for a read through an alias, and repeats the read on the new table. With a large body, which the node has released, the read gets 503 and its client repeats it.
A write still gets 404. It belongs to the table on which it began, and its vectors may come from that table's embedding model.

**Test.** `only_reads_in_flight_follow_the_alias_when_their_table_is_dropped`.
