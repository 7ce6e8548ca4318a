# A GC round got 503 on a MinIO that throttled

**Found by** the history check on MinIO, in one CI run.

**Symptom.** While a fifth of the requests got `SlowDown`, one `gc` call failed after 3.1 s, at the put of its marker.

**Cause.** A conditional put on MinIO takes four or five requests, and starts again if one fails. Under half of its attempts then succeed, and the store repeats them for 3 s.

**Fix.** A round repeats that put once more. The failure is then about as rare as two such failures in a row, not impossible.

**Cost.** A round whose marker cannot be written fails 3 s later.

**Test.** `round_repeats_a_failed_put_of_its_marker`.
