# 250: A benchmark that can be missed

## The problem

`cascade.toml` could pass while it shed nearly half of its orders, because a rejection keeps every promise. No workload had market makers, and none had many positions to liquidate.
So we added marks, makers, offline positions and closes ([bench.md](../docs/bench.md)). The new workloads ask for 600,000 and 1,500,000 requests a second, and the load and the checker had been built for 300,000.

## The load

A load thread stopped to read after 64 requests. With 24 makers on it, no write carried more than three, and it could send only 130,000 a second.
More threads would only make more small writes, on the venue's processors. Instead, a maker's request that joins a write already waiting no longer counts against the 64, and a thread is given 250,000 a second.

"Between faults" is known only after the run, since faults can be made from outside. Each wait is therefore logged with its millisecond, in eight bytes outside the heap.

## The checker

The model must stay plain, but three of its loops grew with the new workloads.

| It did | It now does |
|---|---|
| Summed a maker's hundreds of positions three times for each order | Keeps the three sums |
| Asked each position whether its index is trusted | Asks only while some index is not |
| Visited every account for each deleveraging | Keeps the holders sorted |

`KeptFiguresTest` holds each kept figure against the plain one. What each of the three gained by itself was not recorded.

## Figures

One run each at c02a477d, on 32 processors, while the venue still shed two thirds of both workloads.

| Workload | Offered | The load's processors | Its own lateness, p50 and p99 | Checked | In | The host withheld |
|---|---|---|---|---|---|---|
| `twice-the-peak` | 600,000 a second | 4.2 | 0.4 and 72 ms | 15 million records | 51 s | 37 s |
| `makers` | 1,500,000 a second | 5.4 | 1.3 and 129 ms | 27 million records | 30 s | 100 s |

So both kept the rate, but the load's own p99 was above the mark of 25 ms.

## What went wrong

Once perpetuals needed a declared feed, the load's warm-up had half of its orders rejected, because it had no feed. Its test passed all the same. It now has a feed, and the test checks for those rejections.
