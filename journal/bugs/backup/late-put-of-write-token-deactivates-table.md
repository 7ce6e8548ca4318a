# A late put of the write token made an activated table read-only again

**Found by** an independent tester (a model), with a proxy that delayed one request by 3 s.

**Symptom.** `activate` and an append succeeded. After a restart, appends got 409 `table_inactive`.

**Cause.** The activation of a copy overwrites its token, and recorded the token's timestamp. The delayed first attempt of that put changed the timestamp.

| Option | Result |
| --- | --- |
| Keep the copied token | A copy that `cp -a` writes back over its original [would count as active](copy-over-its-original-counts-as-active.md), and builds could not tell the two apart |
| Delete it, and use put-if-absent | A late deletion does the same harm |
| Numbered tokens, each by put-if-absent | Each open must search for the last, and a copy of an earlier token over the directory would go unnoticed |
| **Take the timestamp from a second object, which is named after the token and created by put-if-absent** | A late put of the token writes the same bytes |

**Fix.** The last option, for a token that replaces another. Its record is written first, so the late token of an attempt that has failed is valid too.

**Cost.** One more put and one small object for each activation of a copy that has a token. Opening a table takes the same requests.

**Test.** `late_put_of_any_attempt_of_an_activation_leaves_the_table_active`.
