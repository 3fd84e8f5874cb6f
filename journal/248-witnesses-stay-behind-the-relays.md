# 248: Witnesses stay behind the relays, and the replica still certifies

**Problem.** Two more hops could go. Witnesses could take blocks from the sequencers themselves, and front ends could compare the witnesses' results.
[162](162-who-certifies-responses.md) had the second winning by 14 to 65% on a noisy machine. A small model of the whole path had it winning by 5% at 40,000 requests a second.

Both were [tried](../experiments/waking) within the runs of [247](247-no-timers-on-the-order-path.md), which has the method.

| p50 and p99 in ms, at 40,000 a second | Calm host | One desk in each front end | Busy host |
|---|---|---|---|
| The product | 2.04, 4.4 | 2.35, 6.3 | 6.3, 33 |
| Witnesses take blocks from a majority of sequencers | 1.99, 8.6 | 2.32, 6.1 | 6.0, 19 |
| The gateway sends at once, and nobody compares | 1.97, 3.9 | 2.23, 4.5 | 4.9, 16 |

**Feeding the witnesses directly gains 1 to 2%.** It saves 80 µs between numbering and execution, and other stages give some back. Each sequencer then writes to five readers instead of two, and the thread that
limits the venue's throughput must read sockets and check digests. Its p99 may include the experiment's own reconnections. We kept the relays.

**Comparing at the front end gains at most 3 to 5%.** The last row is its upper bound, since it leaves out the work of comparing. That agrees with the model. 162 measured a product in which attestations went through a relay and
a nap, and direct links have removed both. Between machines it would still save one crossing of the network, which we did not measure again. We kept certification in the replica, so that front ends need not know the witnesses.
