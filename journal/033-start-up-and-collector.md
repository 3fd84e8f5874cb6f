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
warm-up, which is what an order feels after a restart. (We have since tried one for sequencers, and declined that too: 054.)

**Collector: our first guess was wrong.** We began with ZGC everywhere, for its short pauses. But its heap is shared memory,
which gets no huge pages where `shmem_enabled` is `never`, and the core's reads are scattered. All figures are from a busy
machine (load average 19 to 52), so trust the ratios in CPU more than any time.

| | ZGC | G1 | G1, huge pages | Serial, huge pages |
|---|---|---|---|---|
| The core alone, µs of CPU a message (side by side, two runs) | 2.8, 3.3 | 3.1, 3.3 | 1.9, 2.5 | 2.2, 2.3 |
| A cluster at 100,000/s with 30,000 sessions: cores of all replicas (one run) | 9.05 | | 7.49 | |

The cluster's p99 was 408 ms with ZGC, which also broke the 2 s promise during warm-up, and 71 ms with G1; but the machine
was busier during the first, so that says little. With a 128 MB young generation no replica paused in the measured phase.
While the million resting orders were placed, though, each paused two or three times for up to 413 ms, copying new chunks of
the core's tables. We cut the young generation to 16 MB and expected pauses an eighth as long. Measured later, the worst was
still 212 ms (`journal/006`).

**Choice.** At first, G1 with huge pages for replicas and relays. After `journal/006` they run Serial instead, with huge pages,
a 12 MB young generation and the core's growth allocated old (`jvm/replica.options`). Sequencers keep ZGC, by reasoning: Ratis
makes garbage, and every order waits for the leader. To compare with ZGC again:
`MERIDIAN_JVM_FLAGS="-XX:-UseSerialGC -XX:+UseZGC -Xms1g -Xmn3g -XX:MaxTenuringThreshold=14"`.
