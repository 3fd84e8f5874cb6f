# 600: Tests that share a machine

## The problem

`.ci/run` passed on one machine and then failed on another like it: 17 tests of the sequencer found no free ports. `FreePorts` has 115 blocks, a JVM kept up to 16 until it ended, and 11 JVMs ran at once. That is up to 176, so the outcome depended on which modules overlapped. After a failed claim its counter ran on, and later calls threw `IndexOutOfBoundsException`.

## Ports

| Option | Verdict |
|---|---|
| A wider range | 192 blocks at most, which only moves the limit |
| Giving ports back | A node that is down looks like one that has gone, so every caller would have to say which |
| A share of 8 blocks, used in turn, and more only if all of it is in use | Taken (`PortBlocks`). Twelve JVMs and six calls of an old `up` need 12 × 8 + 6 × 2 = 108 |
| A network namespace for each JVM | Taken, as root (`testing/bin/java`). Any number of JVMs then fits, and none can take the port of another's stopped node |

The wrapper's first version started itself for ever, because Surefire points `JAVA_HOME` at it. A test in a namespace cannot download, so `testing/run` starts the builds of the three other releases.

## Processors

We ran the modules with real clusters on 12 processors that other work also used, at load averages of 150 to 300.

| Run | Failures |
|---|---|
| Before, stopped part-way | `DurabilityTest`: no leader in 120 s |
| Before, stopped part-way | That again; `KeyChangeTest`, an order 5 s past its deadline; `ActionCopiesTest`, a copy that was not taken; `OrderEntryTest`, "try again" for a wrong password |
| After, all of those modules | None. `DurabilityTest` took 324 s |
| After, `apps/operator`, with less other work | None. Without the ballast, which was 1.1 of its trace's 1.7 GB, `DurabilityTest` took 94 s |

We read all four as starvation: each is the answer that the product should give when it gets no processor. Linux shares processors among sessions first. Each node of `meridian up` is a session, so each weighed as much as all the other tests together, and `nice` changes nothing about that. Within the tests' one session, a parallel stream took 32 shares.

Each JVM is now a session, with the weight of three such nodes, or a third of one if it only computes. All the tests' nodes run without the optimizing compiler, as most already did. The two changes were made together, so we do not know what each gains. No limit, seed or workload changed. On a machine that is starved enough, those four can still fail.

`SCHED_IDLE` for the computing modules was rejected untried: a thread that is preempted inside the file system would hold up everybody's fsync.

The two checks of time run one after the other again, which costs about 45 s. `WarmUpTest` has 2.5 s, and ran just as the outsider started its nodes.

## Other chances that were looked at

| What | Result |
|---|---|
| Several calls of Maven fill one empty repository | They no longer share partial files (`.mvn/maven.config`). We saw no failure before; one run from an empty repository had none after |
| `tradingAllocatesNothing` | A thread that triggers the optimizing compiler resolves that class's strings. The test now runs in a JVM without it. It had not been seen to fail |
| Tests that are expected to fail | All but three run in simulated time. Those miss by far: 7 s against 1, a backlog that is made larger than the limit, and a wait for a dead member |
| `HashSalt` differs between processes | `Damage` picks only from saved tables, so a seed damages the same field |
