# 552: The build's critical path

`.ci/run` took 736 s on a quiet machine, and should take under 720. **No run since has met that goal**.

| On the path | Change | Expected gain |
|---|---|---|
| Two old releases were built before any test began | They are built beside the tests, and a test that needs one waits for a lock | 38 s, by the files' times |
| `apps/operator` has twice the test time of any other module | It gets five JVMs instead of three | Not measured |
| The disk decided the order of the classes | They run in reverse alphabetical order, which starts `SimulationTest`, `WebTest` and `ReleaseUpgradeTest` early | Not measured |
| The timed tests took 66 s, and the outsider about 45 s after them | They run side by side, from 24 processors | Up to 45 s |

Other work shared the processors in every run below, and each had failing tests, so none reached the last step.

| Commit | `testing/run` | `apps/operator` | `testing/simulation` |
|---|---|---|---|
| f482784b, before | 1,012 s | 946 s | 840 s |
| f32c1d61 | 1,112 s | 867 s | 1,069 s |
| dd5c5995 | 1,164 s | 902 s | 1,136 s |

So on a full machine the changes only moved the end to the simulation, which has the lowest priority. `SimulationTest` ran from the first minute to the last on six threads, and for the last 134 s by itself.

The whole of `.ci/run` then passed at 7c691551, in 1,092 s.
