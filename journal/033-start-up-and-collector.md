# 033: How nodes are started

**Problem.** A local cluster is 18 JVMs, a roll restarts up to 41 in turn, and none may pause for long.

**Builds never change.** The launcher copies each build to a directory named after a checksum of the sources. Running from
`target/` would pull jars from under a running cluster at the next build, and leave nothing to upgrade from.

**No orphans.** A supervised node holds a pipe from its parent and halts when that closes, which also covers a parent
killed with SIGKILL. A node that is paused at that moment stays until somebody resumes it.

**Class-data sharing: measured, not adopted.** We archived the 10,000 classes that a cluster loads. Java 25, two runs each,
on a machine with a load average above 60, so the wall times are rough; CPU is up to the end of `up`.

| | Without | With the archive |
|---|---|---|
| `up`, wall time | 5.2-5.7 s | 3.7-4.1 s |
| CPU of a relay | 2.1-2.2 s | 1.4-1.5 s |
| CPU of a sequencer | 3.9-4.3 s | 2.8-2.9 s |

It saves about a third, but needs a training run and 5 s more for every build and JDK. It does nothing for the compiler's
warm-up, which is what an order feels after a restart.

**Collector.** ZGC, by reasoning: Ratis and logins make garbage, and a young pause of a few milliseconds is the whole
latency budget. It costs load barriers, and its heap is shared memory, which gets huge pages only where
`shmem_enabled` allows them. `MERIDIAN_JVM_FLAGS="-XX:-UseZGC -XX:+UseG1GC -XX:+UseTransparentHugePages"` tries the other side.
