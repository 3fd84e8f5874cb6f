# 1071: An idle core publishes a small batch itself

## The problem

On a witness an order woke three threads in a row: the core's, the replica's and the gateway's. A prototype that joined all three, and the sequencer's two, was 6 to 25% quicker under a light load.

## Options

| Option | Verdict |
|---|---|
| One thread for all three, as a setting | The deciding thread is the limit in a crash, so the setting would be off wherever a crash can come |
| One thread for the replica and the gateway | A stuck gateway would then stop attestations and market data, which promise 76 forbids |
| The core wakes the other threads before it decides, and they spin | It buys time with processors, as `spin_us` does already |
| Threads lend each other their duties while the load is light | A network belongs to the thread that first polled it, so no other can write to its sockets |
| **The core's thread publishes when it has just run out of records** | Publishing touches no socket. Once [gateways run ahead](1070-front-ends-compare-chain-values.md), the replica's thread has nothing else that an order waits for |

The core publishes only if its batch has at most 128 records and is the only one waiting. A busy core fills batches of 256, so it never does. It takes a lock that it never waits for, and a snapshotter never does this.

## What it gains

In [the same runs](1070-front-ends-compare-chain-values.md#what-it-gains), it took 5, 3 and 2% off p50 at 1,000 a second, which is 0.04 to 0.13 ms. At 40,000 a second it changed p50 by 1% or less.
The replica's thread is still woken, to attest, so no processor time is saved. `OrderPathTest` counts one thread fewer.

## The sequencer's threads

Joining `consensus` and `stream` cannot take turns within a run, so whole runs alternated with those above. The ratios of p50 were 0.90, 0.91 and 1.09 at 40,000 a second, and 0.84, 1.00 and 1.06 at 1,000.
That is no clear gain, and the `stream` thread sometimes waits for its disk, which would then hold up a leader's heartbeats. It stays in [the experiment](../experiments/path-steps).
