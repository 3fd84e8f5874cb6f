# 601: Where the build's time goes

`testing/run` took 812 s on a quiet machine with 32 processors, and the simulation ended last ([552](552-the-builds-critical-path.md)). We sampled each thread's processor time every two seconds, one run for each module.

| Module | Processor-seconds | Of which compiling |
|---|---|---|
| `apps/operator` | 4,500 | 1,100 |
| `testing/simulation` | 1,700 | 560 |
| `testing/harness` | at least 1,450 | 540 |
| `core/scenarios` | 900 | 260 |
| `frontend/orders` | at least 600 | 280 |

| Change | Gain by itself |
|---|---|
| The simulation has 2 GB of heap instead of 1 | Collection had stopped its six threads for 15 s of 50. It is now 6% of the module's processor time |
| `frontend/orders` runs with the modules that only compute | Its 288 s no longer come after the other modules |
| `apps/operator` has six JVMs instead of five | Its classes add up to 2,500 s, so about 80 s; not measured |
| The formatting is checked, and the other releases are built, beside the build | Not measured |

**Wrong guesses.** That the simulation has a hot spot: no method has 3% of the samples, and a seed takes under 0.2 s. That Jazzer's agent slows the classes that follow a fuzzer: it is loaded only in `frontend/orders`, where each class has its own JVM.
