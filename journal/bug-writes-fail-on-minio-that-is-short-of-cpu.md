# Writes get 503 when MinIO is short of CPU (open)

**Found by** the history check on MinIO, in a CI run on 12 cores that other jobs shared: one write of 1,107 missed its deadline on a healthy node.

**Symptom.** On 6 cores for MinIO, four nodes and the clients, MinIO alone took 3 cores, and the median write took up to 0.8 s.
The check then reported 25 calls with f488cb4, and 9 with 7bc512d, in one run each. No answer was wrong, and no row was lost.

**Cause.** Not isolated. A commit on MinIO takes several requests in sequence, and each check for a new snapshot a listing. Admission
does not refuse with 429 before their sum exceeds the deadline. It is probably the open case of [write admission](write-admission-by-the-committer.md).

**Fix.** None was tried.

**Test.** `guarantees_hold_under_faults_on_minio` shows it under `taskset -c 0-5`. It has no expected failure of its own.
