# 1480: Tiers of tests

**Problem.** The README's test command ran all 5,000 tests, which took an estimated 38 minutes on four processors. CI did not run the Spin models.

**Decision.** `testing/run` runs a quick tier, and `.ci/run` runs the slow tier after it. One tag on a class decides, and the slow tier is whatever the quick tier leaves, so no class can be in neither.
`.ci/nothing-skipped` checks that independently, by asking for a report from every class that has a test.

| Option | Verdict |
|---|---|
| A list of classes in the script | A renamed class drops out of it unseen |
| Whole modules as tiers | Most modules have both kinds. `cluster/stream` spent 156 of its 172 s in nine of its 28 classes |
| Tags on methods | A class would run in both tiers, and its second report would replace its first |
| Splitting the seeds between the tiers | The check that the seeds reach every rare event needs them all. The quick tier repeats the first 100 instead |

**Memory.** The tests' JVMs had no limit, and one of the harness grew to 22 GB on a starved machine while 0.9 GB was live. They now get 4 GB, and 1 GB in the quick tier.
Each has four threads for its collector, where 32 processors gave it 23. The modules that only compute have 16 JVMs at most, where they had 24.

**Spin.** `docs/models/check` now says of each search whether the model holds or fails, and counts only a violated assertion as a planted bug found. All 68 earlier searches gave their verdicts.
The search of `recovery.pml` with five records took 445 processor-seconds and 5.2 GB, so CI runs it with four, which is the bound at which its ten planted bugs are found.
CI's 68 searches take 800 processor-seconds and at most 3 GB each, three at a time.

**Measured** at 0fd7971a0, once each.

| Run | Result |
|---|---|
| `testing/run` in a fresh clone, without root, on four processors that other work shared | 2,553 tests in 498 s with the build, 1,114 processor-seconds, and at most 5.3 GB, which was during the build. Maven's downloads were already there. The machine had 125 GB, and no limit was set |
| `.ci/run` alone on 32 processors | The quick tier took 110 s, and the slow tier 770 s. Spin took 429 s beside them. Every test passed, and a warning of the linter then ended the run |
