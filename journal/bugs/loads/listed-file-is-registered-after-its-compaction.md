# `add_files` of a directory registered a file that another job had compacted meanwhile

**Found by** an independent tester (a model).

**Symptom.** The call listed a file as new. Another job registered it, and replaced it by a compacted file. The call then registered it again, so its rows were there twice, and a deleted one was back.

**Cause.** A removed path may be registered again by name, and the request did not say that its names came from a listing. Python, `vlake add-files` and the node's own search of a directory in a replacement all had that gap.

**Fix.** The registration carries a snapshot from before the listing, in the header `Vlake-Listed-Snapshot`. The key index has the last snapshot that registered or removed each path, and the commit is refused if that is later.

**Test.** `listed_file_is_not_registered_after_another_job_has_compacted_it`, also across a checkpoint.

**Rejected.** Both clients already send `Vlake-Seen-Snapshot` from before the listing. But a program may send one old value there for good, and could then never register a removed file again.

**Cost.** No request: the submitter read those records before. The refused call succeeds when it is repeated.
