# `verify` restored a file chunk with outdated records

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Files had been rewritten and registered again, in a call whose `.change` object had expired. After their chunk was lost, `verify` restored it, and 300 intact
files gave `data_loss`.

**Cause.** The restore matched the log's files by path alone, so an earlier registration filled the position.

**Fix.** It looks for consecutive files in the log with the chunk's paths, and accepts them only if they have the checksums in the path table.

**Cost.** A block of 32 records with both an acknowledged and an unacknowledged released write is not restored, because the log does not tell them apart.

**Tests.** `file_chunk_is_never_restored_from_another_registration_of_its_paths` in `vlake-catalog`.
