# A step of the learner could delay a publication without limit

**Found by** an independent tester (a model), who saw no publication in 170 s on saturated nodes, and inferred this cause.

**Cause.** The measurement of the classes on a pending generation had a timeout of 90 s, which began only after it had the learner's lock. If that measurement failed instead, the generation had no classes, and all searches were conservative.

**Fix.** The timeout includes the wait. After it, or after a failure on both calibrating nodes, the generation gets the committed classes as unmeasured ones, with at least twice their efforts.

**Rejected.** Publishing at once, and always measuring afterwards, would double the effort of all searches after every rebuild.

**Tests.** `publication_does_not_wait_for_a_stalled_step_of_the_learner` and `generation_keeps_the_classes_if_their_measurement_fails`. The tester's run was not repeated.
