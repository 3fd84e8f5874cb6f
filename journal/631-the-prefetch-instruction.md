# Reading ahead with the processor's prefetch instruction

**Problem.** The loop that touches the wanted lines was the largest single piece of the deciding thread: 16% on a witness of the target, and 22% on its tape here. [502](502-what-is-left-in-the-deciding-thread.md) says that a prefetch instruction does no better than a burst of loads. That was wrong.
In C, among 1 GB, a burst of 256 loads or more took 13 to 15 ns a line in most runs and 7 in some. With prefetches before them it took 7 to 11.

| Option, on the tape of `target.toml` | Time against loads |
|---|---|
| Volatile loads whose values nobody uses | 1.94. The compiler seems to drop them |
| Loads by fours | 0.99 |
| `prefetcht0`, and then those loads | 0.95 |
| **`prefetcht0` alone** | 0.92 |
| `prefetcht1` alone | 1.43 |
| `prefetchw` alone | 0.92 |

Java has no such instruction. A C library would need a compiler in the build and a binary in the release, for a loop of seven instructions. So the core maps those 20 bytes itself, and calls them as a critical foreign function.
Where it cannot, which is on other processors, before Java 22 or if the kernel refuses, it uses loads as before.

As built, three copies of each took turns of 20,000 records through the first ten million of each fall, on a busy Zen 5 machine. All ended on the same chain.

| The deciding thread's nanoseconds for a record | Before | After |
|---|---|---|
| `target.toml` | 1,227; 1,225; 1,245 | 1,150; 1,145; 1,158 |
| Its worst 600,000 | 1,499; 1,536; 1,518 | 1,411; 1,437; 1,432 |
| `crash.toml` | 1,381; 1,360; 1,356 | 1,286; 1,268; 1,267 |
| Its worst 600,000 | 2,043; 1,906; 1,956 | 1,822; 1,797; 1,869 |
