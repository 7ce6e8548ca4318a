# How the cost of cross-modal queries grows

## Problem

A prototype found that real captions scan rows^0.77 on 101,000 images, and generated cross-modal queries rows^0.45. All large benchmarks use the generator, so they understate the hardest case.

## Measurement

The rows that a calibrated search scans at a recall of 0.95, interpolated between efforts, for 500 queries at 768 dimensions. The real rows are prefixes of one set of SigLIP embeddings of clip art that is composed over pictures.
Each row is in its nearest cluster. One run each.

| Queries | 20,000 rows | 40,000 | 80,000 | 320,000 | Exponent |
| --- | --- | --- | --- | --- | --- |
| Real captions | 8,400 | 14,800 | 28,100 | | 0.86 |
| Generated, cross-modal | | | 10,300 | 19,800 | 0.47 |
| Half their signal, and 1.3 times their noise | | | 10,600 | | |
| Only their noise and their offset | | | 10,700 | | |
| **0.3 of their signal, and white noise of norm 2.5** | | | 16,800 | 54,800 | 0.85 |
| No signal, and noise that is strongest where rows vary least | | | 17,100 | 49,800 | 0.77 |

**Wrong guess:** that more noise makes a query harder. Noise with the rows' spectrum changes nothing, because the cells predict the scores in those directions. Captions differ in their spectrum: around their mean, 28% of their variance lies
on the rows' first 128 principal axes, against 71% for the generator's queries.

## Choice

`--hard-cross-modal` gives generated cross-modal queries the bold line. Their cost grows as that of captions does, but it is 0.6 of it at 80,000 rows, and no change of the queries alone raised it further. The default is unchanged, so that figures stay comparable.
No real set above 82,000 rows was measured, so the exponent at a billion rows is unknown.
