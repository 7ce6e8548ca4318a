# `calibrate` forgets earlier samples once the table has grown (open)

**Found by** an independent tester (a model), as a gap in the [check of later samples](calibrate-ignores-later-samples.md).

**Symptom.** One call had easy samples and one hard ones. After an append of 3%, a third call had easy ones again. Searches like the hard samples then had a recall of 0.918 to 0.949, against 0.983 if the append came first.

**Cause, from reading.** A growth of 2% or a rebuild makes the measurement stale. The next 224 samples then replace the stratum's curve, as fresh live queries do.

**No fix was tried.** The effort has to fall on fresh evidence, so a fix must decide for how long earlier samples count as traffic.

**Test.** `calibrate_keeps_the_harder_samples_from_before_an_append` is an expected failure, with a recall of 0.933.
