# An update whose body arrived slowly changed a later table of that name

**Found by** an independent tester (a model), in the code and then on a real node.

**Symptom.** An update began, its table was dropped and created again, and then the rest of its body arrived. It got 200 and changed a row of the new table. Other writes get 404.

**Cause.** The server compares the table before and after a slow body only for a list of calls, and `update` was not added to it.

**Fix.** The list has `update`.

**Test.** `write_whose_body_arrives_after_a_drop_commits_nothing_to_the_new_table`.
