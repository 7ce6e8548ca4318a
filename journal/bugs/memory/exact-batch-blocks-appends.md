# A large exact batch blocks appends, or exceeds its budget (open)

**Found by** an independent tester (a model), in a fix that was never released.

**Symptom.** On a node of 256 MiB, an append of 25 MB to another table waited 9 to 30 s for an exact batch of 100,000 results.

**Cause.** The batch took what exceeded its own budget from that of decoding, and held it for its whole scan.

**Fix.** That part of the change is undone. One such batch at a time again holds up to 35 MB that are in no budget. Running it in parts would repeat the scan, and was not built.

**Test.** None.
