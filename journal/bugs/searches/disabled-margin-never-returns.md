# A disabled margin never returns

**Found by** the developers (models), in [a study of two suspected regressions](../../outlier-cost.md).

**Symptom.** On a new table of 9M x 64 under the main job, 0.3 to 0.5% of all searches were stored-like and conservative for the whole run of three minutes, at 1.4 to 2.0 million rows each.

**Cause.** Cross-modal queries fell into the margin of the class of the rows, and their burst disabled it in the third second. They had their own class 24 s later. But a margin was measured again only when its own class gained a stratum,
and a margin without a curve was not even outdated by a new generation.

**Fix.** Each new class has the disabled margins measured again, except in a class that has failed its audits. If the burst goes on, it disables the margin again.

**Cost.** One measurement of a margin. A margin that a passing burst has disabled still waits for a further class or stratum.

**Test.** `margin_returns_once_the_traffic_of_its_burst_has_a_class` in `vlake-node`.
