# 1130: A host that withholds the processors

**Problem.** `.ci/run` failed at 61da1fc0b after 2,961 s, where it usually takes about 1,000. Nineteen tests of real clusters failed, and those whose messages we saw had run out of time.
All of them had passed on the same commit minutes before. We have no measure of that run's host, but ours withheld about 65% of the processors' time in the same hour.
On ours, the outsider's restart of a front end took 4.2 to 7.3 s against a limit of 2, and 908eb3d2 took 4.3 s. The ten runs on record before it had passed.

| Option | Verdict |
|---|---|
| Longer limits, or a second try | No. The limits are promises, and a second try hides real races |
| Fewer tests at once | With one JVM for each module, `apps/operator` alone would need about 80 minutes on a sound machine |
| Run the tests that only compute after the others | `nice` means nothing to the host, so this should help. But the simulation took 2,848 s on the starved machine, and the sum would come too near the 90 minutes that a run may take |
| **Measure what the host withholds, and wait** | Chosen. No test, limit or order changes, and a sound machine loses six seconds |

`.ci/await-processors` keeps every processor busy for three seconds, and reads the stolen time from `/proc/stat`. The run waits until minute 25 at most before the tests, and until minute 80 before the checks of time.

This does not help if the host begins to withhold during the tests, or goes on for hours. The failures themselves are not explained one by one, so [X44](bugs/X44-tests-that-failed-once.md) stays open.
One of them, in `WrongRelayTest`, had three sequencers without a leader, which may be [X21](bugs/X21-stalls-of-25-seconds.md).
