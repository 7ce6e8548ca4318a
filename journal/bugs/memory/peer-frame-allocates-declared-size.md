# A peer's frame took the memory that it declared

**Found by** a reviewer (a model), by reading.

**Symptom.** A header of 12 bytes made the node zero up to 4 GiB. Only a holder of the cluster key can send one.

**Cause.** `read_frames` trusted the size.

**Fix.** The buffer grows with the bytes that arrive.

**Cost.** A frame above 16 MiB is reallocated at each doubling.

**Tests.** `payload_grows_with_the_bytes_that_arrive` in `vlake-cluster` checks the growth and the truncated frame, not the memory.
