# Creations and drops get 503 on a congested store (open)

**Found by** the history check, behind a proxy that passed 700 requests a second.

**Symptom.** With about 0.25 s for each request, creations and drops failed at their deadline, and drops also when they were repeated. A few searches of earlier snapshots failed too.

**Cause.** A creation or a drop takes about 11 round trips: it reserves its name in the log of aliases, and writes a key pointer and its entry. A drop also competes with the table's commits. Only on MinIO does the deadline grow with the store's latency.

**Attempts.** [Three round trips are gone](../../congested-store.md), and the store's queue is shorter. That is not enough at this latency.
Over HTTP, such calls [now succeed late](../../congested-store.md#deadlines-on-a-store-that-answers-slowly), and the searches get 429. The limit of 3 s is still missed.

**Test.** `creation_and_drop_end_within_the_deadline_on_a_congested_store` is an expected failure. It has no other writer, and 0.4 s for each request.
