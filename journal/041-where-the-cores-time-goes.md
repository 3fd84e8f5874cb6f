# 041: Where the core's time goes, and why it misses two million a second

**Problem.** Every replica runs the core, so its cost is paid about twenty times on one machine. The goal is 2 million
messages a second with a million resting orders, and 1.5 million with five million. **Both are missed.** [042](042-making-the-core-cheaper.md)
goes on from here, and has newer figures.

**Conditions.** The benchmark of [docs/core.md](../docs/core.md), on Java 25 with the parallel collector and huge pages unless
stated. The machine, a 32-vCPU Xeon guest, was shared throughout, with load averages of 11 to 67. Each figure is one run, and the
same build varied by up to a third between runs. So compare only figures on the same line, which were taken side by side or back to back.
Nothing has been measured on a quiet machine.

| Case | Million messages/s, median (range) of five rounds | CPU a message | Retained |
|---|---|---|---|
| A million resting orders | 0.74 (0.65-0.75) | 1,396 ns | 243 MB |
| Five million | 0.71 (0.56-0.75) | 1,514 ns | 933 MB |
| 90% on one book | 0.56 (0.35-0.82) | 1,385 ns | 218 MB |

It allocates about a byte a message while the tables are still growing, and 0.00 in the small case where they have stopped.

| Shared order types, same traffic, 978,991 trades in each | Million messages/s | CPU a message |
|---|---|---|
| Meridian; exchange-core's stages on one thread | 0.79; 0.31 | 1,379 ns; 3,216 ns |
| The same on an earlier build | 0.82; 0.44 | 1,248 ns; 2,254 ns |
| On Java 17: Meridian; its stages on one thread; its own pipeline | 0.79; 0.32; 0.94 | 1,274 ns; 3,005 ns; 9,410 ns |

At its leanest exchange-core takes 1.8 to 2.4 times our CPU, so the goal of a factor of two is within the noise. Its pipeline
is a fifth faster than our one thread, for seven times the CPU, some of it spent spinning.

**What was tried.**

| Change | Before | After |
|---|---|---|
| `invariant` moved out of the exception class (all cached; consecutive runs) | 1,162 ns | 694 ns |
| The margin shortcut, against visiting every position | 4,380 ns | 1,342 ns |
| Reading ahead, touching while working out the places | 1,788 ns | 1,728 ns |
| Reading ahead, listing the places and then touching in tight loops | 1,720 ns | 1,342 ns |
| ZGC, against G1 with huge pages | 2,090 ns | 1,362 ns |

- **HotSpot does not inline a `Throwable`'s methods**, even static ones. Every field write made a real call.
- **Margin.** Marks move all the time, so exact totals cannot be kept by differences. A worst case over a 1% corridor can, and
  only an account near its limit pays for the exact sum. At first every funding invalidated all worst cases, which took 5% of
  the profile; funding now counts as a move within the corridor.
- **Memory.** A dependent load over 256 MB takes 137 ns here with huge pages and 188 without, and the shared cache is of little
  help beyond a few megabytes. Independent loads take 10 ns and 17. A request needs about twenty lines, in chains of five, so
  `ReadAhead` holds up to 64 requests and walks their chains together. It holds nothing back past the end of a poll. Its first
  version put so many instructions between loads that few were in flight. It is under `experiments/core-prefetch-inline`.
- **Huge pages.** ZGC's heap is shared memory, which gets none where the kernel's `shmem_enabled` is `never`.
- Constant row widths, our own open-addressed index and another hash function went in together, with no gain that we could
  tell from the noise.

**Wrong guess.** We expected cache misses to be nearly everything. With all state cached a message still takes about 550 ns,
which alone is under two million a second.

**The profile now:** reading ahead 31%, seal checks and the misses that they are first to meet 16%, fills 9%, exact margin 5%,
hashing input and output 5%; the rest is spread thin.

**What is left** (reasoned). Makers are not read ahead. Sessions, accounts and positions are checked two or three times in a
message. Each is worth perhaps 5%. Reaching the goal would take cheaper access to fields, by address off the heap or through
plain objects, and fewer lines for each request.
