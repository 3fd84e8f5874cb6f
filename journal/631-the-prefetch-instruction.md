# The prefetch instruction gains 7%, and stays out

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

Java has no such instruction. A C library would need a compiler in the build and a binary in the release, for a loop of seven instructions. So f83b5245 maps those 20 bytes itself, and calls them as a critical foreign function.
Where it cannot, which is on other processors, before Java 22 or if the kernel refuses, it uses loads as before.

As built, three copies of each took turns of 20,000 records through the first ten million of each fall, on a busy Zen 5 machine. All ended on the same chain.

| The deciding thread's nanoseconds for a record | Before | After |
|---|---|---|
| `target.toml` | 1,227; 1,225; 1,245 | 1,150; 1,145; 1,158 |
| Its worst 600,000 | 1,499; 1,536; 1,518 | 1,411; 1,437; 1,432 |
| `crash.toml` | 1,381; 1,360; 1,356 | 1,286; 1,268; 1,267 |
| Its worst 600,000 | 2,043; 1,906; 1,956 | 1,822; 1,797; 1,869 |

## On a quiet Zen 3 machine

[alternate.py](../experiments/core-turns/alternate.py) ran the timed process of `bench --core-only` three times for each build, alternately. The four comparisons ran side by side, on eight processors each. These are wall nanoseconds for a request.

| | Against | That | f83b5245, two threads | Speed, by the medians | Processor time, before and after |
|---|---|---|---|---|---|
| `crash.toml` | The same build with loads | 1,270; 1,286; 1,215 | 1,243; 1,299; 1,191 | 1.02 times | 1,648; 1,615 |
| `crash.toml` | a8213a42, one thread | 2,398; 2,058; 2,161 | 1,284; 1,375; 1,261 | 1.7 times | 2,414; 1,705 |
| `peak.toml` | Likewise | 981; 1,017; 1,070 | 691; 710; 650 | 1.5 times | 1,067; 881 |
| 90% on one book | Likewise | 880; 921; 935 | 635; 635; 640 | 1.5 times | 987; 834 |

**So the instruction showed no gain there,** and no loss. We do not know whether the processor or the quiet makes the difference. All the figures of f83b5245 are the experiment's, and not the product's.

## Why it is not in the product

Meridian gets its speed in Java, on well-kept libraries, and this is hand-assembled machine code in executable memory. It also failed `DeterminismTest`'s rule on what the core may call, which we ran only after it had gone in.
It was taken out again, and is kept as [a patch](../experiments/core-turns/prefetch/README.md).

## The product, without it

These were taken in the same way on another quiet Zen 3 machine, so they do not compare with those above. The goals of 3.5 and 2.5 times are missed.

| | a8213a42, one thread | 832875d7, two threads | Speed, by the medians | Processor time, before and after |
|---|---|---|---|---|
| `crash.toml` | 2,445; 2,185; 2,423 | 1,581; 1,346; 1,296 | 1.8 times | 2,691; 1,788 |
| `peak.toml` | 1,027; 1,081; 1,277 | 727; 814; 891 | 1.3 times | 1,152; 1,047 |
| 90% on one book | 1,109; 1,011; 1,172 | 701; 713; 854 | 1.6 times | 1,178; 936 |
