# Samples of few effective dimensions teach no class

**Found by** an independent tester (a model): `calibrate` left about 900 of 1,000 samples pending, with 2, 3 or 6 effective dimensions.

**Cause.** In few dimensions, 2-means splits one kind of queries into groups of about 60. They are merged again only if the medians of their distance ratios differ by at most a factor of 1.25.
With two dimensions I measured 0.08 to 0.11, so no group was large enough. My tables of three and six dimensions had 0.29 to 0.34 and 0.92 to 1.10, just within the factor.

**Fix.** A ratio below 1 counts as 1. Such results lie within a cell's radius, as those of another modality do not.

**Cost.** None. The test's table of two dimensions scans 10,400 rows in place of the conservative path's 14,900, at the same recall.

**Test.** `calibrate_teaches_queries_of_few_effective_dimensions`. Without the fix, no query of two dimensions is calibrated.
