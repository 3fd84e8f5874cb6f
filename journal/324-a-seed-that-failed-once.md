# 324: A seed that failed once

The simulation's seed -173 had once ended with "drop copy has stopped", and nobody had noted the commit.

We ran it on every commit from a8213a42 to 0cf14c33 that changes product code or the simulation, about 125 in all. It failed on one, ca673864, and there with a report that differed from the model's. So the code that it failed on was probably rebased before it was merged.

A seed's schedule changes with any change of timing, so we looked for the symptom instead, with the seeds from -1,200 to 300.

| Commit | Failed | How |
|---|---|---|
| 3ad2d7ab | 82 | The false `history_lost` of [300](300-the-check-of-release-0-3-0.md) |
| 277aecbd, 0949d64d | 0 | |
| 5dbbd2b1 | 6 | Five with output that was no longer retained, and seed 7 with "drop copy has stopped" |
| cdcd5b84 | 5 | Output that was no longer retained |
| 0cf14c33 | 0 | |

Those two commits have [C9](bugs/C9-the-archive-lost-output-before-a-marker.md), in which the archive lost the output before a marker. In seed 7 both front ends for clearing had a gap, so the firm needed the archive. With only C9's fix applied to 5dbbd2b1, that seed passes.

So seed -173 was most likely C9, which is fixed. That is not proved. A report of a failed seed should name its commit.
