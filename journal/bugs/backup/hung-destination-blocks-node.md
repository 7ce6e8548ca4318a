# Backups to a disk that hangs stopped the node

**Found by** an independent tester (a model).

**Symptom.** With a frozen file system and as many backup calls as threads, searches, writes and `/healthz` got no answer.

**Cause.** The route created and synced the destination on a worker of the runtime.

**Fix.** It does so on a thread for file I/O, one directory at a time, so repeats cannot take all of those either.

**Cost.** Backups to other directories wait behind the one that hangs.

**Tests.** `destination_is_opened_off_the_runtime` in `vlake`.
