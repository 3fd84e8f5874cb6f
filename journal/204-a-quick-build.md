# 204: A quicker build

## The problem

`.ci/run` took 40 minutes on 32 processors. Maven built and tested 25 modules one after another, with one test JVM each.

## The options

- **`mvn -T`.** A module still waits for the *tests* of those that it depends on, and the slowest modules lie at the end of one chain.
- **Build everything first, and then test the modules side by side.** This is `testing/run`. Each module's tests run in a Maven call of their own, against jars that are already built.
  The two slowest modules start first. Those that only compute run at a lower priority with twice the JVMs, so that they take what the tests of real clusters leave over.
- **Other garbage collectors for the tests.** On two classes, one run each, the default took 102 processor-seconds, three collecting threads 110, and the parallel collector 97. That is noise, so nothing changed.

## What is left

From a fresh clone of 86728ad9, `testing/run` took 552 s on 32 processors, with the linters beside it. The suite took about 13,000 processor-seconds before this release's tests were added, which is seven minutes of 32 processors at best.
The longest classes are the simulation's `PlantedBugsTest` and the operator's `LiveUpgradeTest`. The checks of time come after all that, since they must run alone.

## What it cost

Tests now share their processors, and several that had always passed failed under that load: `RoleThreadsTest`, `RejoinTest`, `WrongRelayTest`, `ForeignRelayTest`, `MaintenanceTest` and `MigrationTest`.
Most were races in fixtures, and one was a command that gave up on a slow peer. `MemberChangeTest`, `DurabilityTest` and `FailoverTest` each failed once with the load average above 130.
The load also showed a real fault, [R34](bugs/R34-a-replica-learned-of-a-timeline-late.md).

## Linting

Error Prone runs on a copy of the sources, without `-Werror`: with it, the first module's findings hid those of all that depend on it. Its check `MissingSummary` is off, since our comments may be only a tag.
