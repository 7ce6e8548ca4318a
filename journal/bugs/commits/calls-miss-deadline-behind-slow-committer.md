# Two kinds of commit had no time left for a direct attempt

**Found by** the simulator's random runs on a lossy network, after unrelated changes had shifted their schedules.

**Symptom.** A request for a rebuild got 503 after 2.9 s on a healthy node, in two runs. In a third, an append that became pending took 3.02 s
beside a committer with a slow store.

**Cause.** The calls that commit one operation, such as a request for a rebuild, did not tell the catalog their deadline. So its waits for other nodes
could take all of their time. A pending write whose commit had been slow began its release 2.6 s after its arrival, which left no time for a direct
commit after the wait for the committer.

**Fix.** Those calls pass their deadline. A write whose commit took over 0.7 s begins its release 0.3 s earlier.

**Cost.** Such a write waits 0.3 s less for its delta, so it becomes visible without an index more often.

**Tests.** Seed 25 of `promises_hold_under_random_faults` and seed 2024 of `promises_hold_on_machines_of_different_sizes` failed before the fix. No
test forces these cases, and a later change can shift the seeds.
