# 254: Rehearsing a crash

## The problem

The compiler leaves out every branch that it has not seen taken. A calm market has no lapsed order, liquidation or deleveraging, so the core's compiled code is thrown away just as a crash begins.
We played a tape of `twice-the-peak.toml`, at a quarter of its rate, through a core with a replica's options. Compiled code was left 73 to 84 times after the fall began, and in two runs of three the first batches of the fall were among the slowest of all.

## Options

Each pair ran side by side on a busy machine. Times are processor time for a record.

| | As it was | With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, as the front ends have |
|---|---|---|
| Compiled code left | 84, 78, 73 times | 2, 2, 2 times |
| The core of b250c394 | 2,586 ns | 3,046 ns |
| An early form of the lean core, two runs | 1,391 and 1,660 ns | 1,937 and 2,212 ns |

Those options cost the load 1% ([185](185-what-is-left-in-the-load.md)), because it spends its time in the kernel. They cost the core 18 to 39%, so replicas do without them.

Instead, the warm-up now has a crash in it. Half of its perpetuals swing by 6% to either side, 32 accounts follow them at full leverage and are liquidated, and three makers hold many orders.
`WarmUpTest` checks that lapses, liquidations and deleveraging are reached. What this takes off the latency was not measured by itself.

## Left open

A warm-up ends after three times its set time, however little it has done. On a machine with no processor to spare it applied only 6,000 requests, which is too few.
