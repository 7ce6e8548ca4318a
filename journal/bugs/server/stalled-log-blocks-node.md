# A stalled log blocked every call of a node

**Found by** a developer (a model), in the search for [the cause of failed history checks](../../disk-stalls.md).

**Symptom.** A node whose standard error was a full pipe, or a file on a stalled disk, stopped answering.

**Cause.** The workers of the async runtime wrote each line themselves.

**Fix.** A thread of its own writes the log. A caller waits for its line until the output has been behind for 200 ms. Beyond 2 MiB of waiting lines, further ones are dropped and counted.

**Test.** `node_answers_while_nothing_reads_its_log`.
