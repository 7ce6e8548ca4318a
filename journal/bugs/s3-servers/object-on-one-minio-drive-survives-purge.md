# An object that a kill leaves on one of MinIO's drives survives a purge (open)

**Found by** an independent tester of histories (a model), as a lead.

**Symptom.** A node was killed during uploads to a MinIO of four drives. One drive kept its part of an object that was never committed, also after a purge and a drop.

**Cause.** GC finds the uploads of failed writes by a listing, which omits an object that only one drive has.

**Tried.** With an object on one drive of four, neither `ListObjectsV2`, with or without a delimiter, nor `ListObjectVersions` nor `ListMultipartUploads` showed it in ten
tries each. Its name is random, and is lost with the node. A record of the name would not be enough: three minutes after a GET or a DELETE of the key, the drive still had it.
A PUT of the key before the DELETE did not help either: two seconds later the drive still had `xl.meta.bkp` and the part, for objects of 4 bytes and of 4 MiB.
So only MinIO or its operator can remove it, and no request can detect it. Encryption with a key that a purge destroys would end it.

**Test.** `minio_object_on_one_drive_is_deleted`, an expected failure.
