# 006: One machine at peak is short of processor, not of design

**Problem.** The first full `peak.toml` did not finish in 330 s on a quiet machine, and used 28 of its 32 processors the whole
time. On a busy one it shed a quarter of its orders. Every byte was right. The same load on 36 separate machines passed, so the
question was where one machine's time goes.

**Method.** `peak.toml` shortened to a ramp and 15 s at 300,000 a second, with each thread's time and run-queue wait read from
`/proc`, and async-profiler. The machine was never quiet: other work took 2 to 7 processors throughout. So wherever we could, we
compared two replicas *in the same run*, since they apply the same records under the same noise. Final figures
are in [docs/performance.md](../docs/performance.md).

**Where it goes**, in processors, with six gateways:

| | |
|---|---|
| 17 copies of the core, at 2.2-2.4 µs a message | 11.9 |
| The load generator, 60% of it in the kernel | 5.6 |
| The gateways' sockets, 70% of it in the kernel | 4.0 |
| Three sequencers | 1.5 |
| Output archives, relays, compilers | 1.3 |

The 32 processors are 16 cores. A register-only loop ran at half speed once 28 of them were busy, and a chain of dependent
loads took 84-130 ns a step over 16 MB and 137-148 ns over 256 MB: the shared cache is hardly faster than memory. So "24 of 32
busy" is a machine that is nearly full, and each busy thread is runnable but waiting for another 15-40% of the time. The queues
are at the gateways' two threads, each about 70% busy.

**What helped.** Together these took the ramp from a p99 of 14 s with 1.3 million shed to a pass with a p99 of 137 ms. We did not
separate them.

- Six gateways instead of eight, and five load JVMs instead of thirteen. Each JVM compiles the same code, and the load's compilers
  alone had been taking 3.6 processors in the middle of a reconnect storm.
- The collector, below.
- Warming replicas before they serve, and not moving clients when everything is slow (064, 065), came just after.

**The collector for replicas.**

| | Pauses | Other cost |
|---|---|---|
| ZGC | Under 1 ms | No huge pages on a stock Linux. 3,214 ns a message beside 2,836 and 3,042 in the same run |
| G1, 16 MB young | Mean 47 ms, worst 212, while the books grew | |
| G1, 4 MB young, pages touched in advance | Median 6 ms while trading | It took frequent collections as a reason to grow the heap to 4 GB, and paused up to 4.3 s doing so |
| **Serial**, 12 MB young, large arrays pretenured | 15 in 35 s over 19 processes; median 14 ms, worst 41 | A full collection when 4 GB of old garbage has built up |

Huge pages do matter: one market data replica without them took 3,637 ns a message beside its twin's 2,654. We chose Serial because
the machine is short of processor. On machines that are not, ZGC's pauses are the better trade, and
`MERIDIAN_JVM_FLAGS` selects it. The pauses are longer than copying a few megabytes explains; first touches of memory and waiting for
a processor are suspects, and we did not tell them apart.

The core's rows were then aligned to cache lines (042), which G1 respects for large arrays and Serial does not. In one run, gateways
took 3,750-3,780 ns a message on plain Serial, 3,310-3,340 on G1, and 3,370-3,390 on Serial with objects aligned to 64 or 128 bytes. So
replicas align to 64. That run was noisier than the one above, and its figures compare only with each other.

**Napping instead of blocking.** Five or six processors stayed idle while the load's threads and the desks queued for one. A send over
loopback wakes its reader, and Linux tends to put the woken thread behind the waker. So a network with over a thousand links now
sleeps for 60 µs and polls, and blocks only after eight empty naps. We [switched it](../experiments/napping-sockets) on and off every
5 s within a run; these are medians over the seconds of each kind.

| | Napping: p50, p99 | Blocking: p50, p99 |
|---|---|---|
| A busy machine, 10 and 11 seconds | 103, 490 ms | 93, 700 ms |
| A nearly quiet one, 5 and 6 seconds | 11, 53 ms | 25, 288 ms |
| The same run, off-path replicas at nice 10, 6 seconds each | 10, 60 ms | 36, 122 ms |

The first row nearly made us drop it. It can add about 0.1 ms at each of three waits when the venue is quiet.

**What did not help.**

| Tried | Result |
|---|---|
| Larger inlining limits, no tiers, AVX2 only, no bounds checks in Agrona | All within 10% of a twin, in both directions |
| Letting an off-path replica gather 4, 30 or 300 ms of records before it applies them | 5-8% less; not worth the lag. We had guessed that waking with cold caches was half the cost |
| Seven or eight gateways, once the core was cheaper | p99 197 and 174 ms, against 67 with six (one run each) |
| No scrubbing | No difference |
| Pinning the nine replicas on the order path to processors of their own | The same time a message |
| The idle scheduling class for replicas off the path | Run-queue waits on the path fell by a third, but market data fell 26 s behind |
| Nice 10 for replicas off the path, on and off every 10 s | No clear difference |
| Writing straight to the socket, past Netty's pipeline | Kept, since it makes `queuedBytes` cheap, but the saving (about 0.1 processor) is inside the noise too |

**What would help, and is not built.** Journal 003 said: if one thread cannot apply 2 million messages a second, or edge processor
time becomes the bottleneck, build option C. Both have happened. A gateway is a process only because it holds 10,000 sockets, yet
each runs a whole core. Socket-only processes in front of two gateway replicas would save four copies, about 3 processors, and take
the 70%-busy thread out of most orders' way. `VenueFeed` is already the seam. What is missing is the rule for when the replica
behind 30,000 sessions dies, without making them all log in again.

**Our last wrong guess** was that a pass meant a margin. The build that passed `failover.toml` with a p50 of 9 ms failed `peak.toml`
three times out of three on another machine, whose host was busy; and its successor failed twice here, with only a checker running
beside it. Near saturation, a tenth less processor is the difference between 9 ms and seconds. Napping was chosen on the first
machine alone, and has not been compared on the second.
