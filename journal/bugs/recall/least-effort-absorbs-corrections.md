# A stratum's least effort absorbs the factors that are written into its curve

**Found by** an independent tester (a model), as a lead.

**Symptom.** On an easy table of 200,000 x 64, an append of 12% raised the scanned rows to 31,500. A measurement that had no evidence then lowered them to 12,600, although it must keep the factor for the change.
The recall stayed at 0.998 there, so only the margin of safety was lost.

**Cause.** A search has at least [the effort of its seed round](seed-round-absorbs-effort-factors.md), and its factors multiply that. But the learner multiplied the curve's own effort, which can be a fifth of it.
The doubling after a failed audit had the same mistake. So had that of a margin, which has at least three times the effort of its strata.

**Fix.** The learner applies each factor to the effort that the searches have had.

**Cost.** None for a stratum that is measured on its index. Otherwise it has the work that the manual states.

**Test.** `measurement_without_evidence_keeps_the_work_of_a_changed_index` fails without the fix. The doubling has no test of its own: a failed audit also sets the effort that its searches needed, which hides most of the difference.
