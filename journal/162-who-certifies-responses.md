# 162: Certifying at the front end is quicker at a moderate load, and is not shown to be at a high one

**Problem.** No client may hear a response that a majority of witnesses has not computed too. Front ends add a hop to each response, and certifying
there instead of at the replica would let that hop overlap the wait for the witnesses. We built both.

- **The replica certifies** (the product). An attestation goes from a witness to a relay, and through shared memory to the replica's thread, which wakes
  the gateway's. Only then does the batch go to the desk.
- **The front end certifies** ([the patch](../experiments/certify-at-front-end)). The core's thread wakes the gateway's, which sends the batch at once with its chain value.
  Each desk has a link to each witness. It holds a copy, before duplicates are dropped, until a majority has sent the same value for that batch or for a
  later one of the same replica. A sender that is a witness counts as one of them. Witnesses send the value of every record, 8 bytes each, because
  batches end at different numbers and a desk cannot compute one value from another.

## Measured

One build served both. The traffic was that of `peak.toml` with 5,000 sessions, in the compact layout with eight desks: 15 s of warm-up and 12 s measured, on 16 of
32 virtual processors. **The figures are noisy.** Other work kept the machine's load average between 23 and 100, and the host withheld 6 to 39 s of processor time in each run.
The kernel has no `netem`, so in the delayed runs each node kept what it sent to another node for 0.5 ms. Clients' links were not delayed.

Each row is one pair of runs, the replica's first. Each cell is replica / front end. All fourteen runs passed the checker and shed nothing.

| Requests a second | Added to a round trip | p50, ms | p99, ms | Processor, µs a request | Market data's lag, p50, ms | The load's own lateness, p99, ms |
|---|---|---|---|---|---|---|
| 40,000 | | 5.34 / 3.18 | 48.4 / 8.4 | 160 / 213 | 3.28 / 2.77 | 22.3 / 1.8 |
| 40,000 | | 3.02 / 3.09 | 13.8 / 10.6 | 184 / 203 | 2.08 / 2.64 | 7.6 / 2.3 |
| 40,000 | | 7.20 / 2.50 | 29.3 / 10.4 | 178 / 209 | 4.48 / 2.21 | 11.5 / 3.2 |
| 40,000 | 1 ms | 8.45 / 5.76 | 30.8 / 12.7 | 181 / 197 | 5.73 / 4.99 | 8.3 / 3.3 |
| 40,000 | 1 ms | 7.30 / 6.27 | 27.8 / 19.7 | 178 / 185 | 5.02 / 5.22 | 10.5 / 8.0 |
| 40,000 | 1 ms | 8.19 / 6.75 | 22.9 / 21.6 | 188 / 192 | 5.57 / 5.57 | 10.4 / 7.8 |
| 150,000 | | 13.95 / 17.79 | 86.0 / 152.6 | 54 / 54 | 3.73 / 5.38 | 67.6 / 130.6 |

An earlier delayed pair, at a load average of about 80 on processors that others were using, gave a p50 of 27.8 / 10.1 ms, a p99 of 204 / 34 ms and 116 / 169 µs.

- **With the delay, the front end wins the median by more than a tenth in every pair:** by 32, 14 and 18%. The last two pairs are the best evidence, since the host withheld about
  as much from both of their runs. They show 1.0 and 1.4 ms, of which the saved hop explains 0.5.
- **Without it, the front end won two pairs by 40 and 65% and lost one by 2%.** That much is not the design's doing. Certifying as a whole cost 0.3 to 0.5 ms in
  [004](004-certified-output.md), and market data, whose path is the same in both, was slow in the same two runs.
- **The tails settle nothing.** In every pair the worse p99 belongs to the run in which the load itself was later.
- **It costs processor time:** 18% more without the delay and 6% with it, by the medians. Each witness writes to every desk in each cycle, so this grows with the number of desks.
- **At 150,000 a second it lost the only pair,** by 28% at the median, in a run in which the load was twice as late.

## It does certify

In one run, two gateway replicas in turn read a new order's quantity as double. Desks reported `copy_held_back` for both and discarded their batches, up to 159 kB at a desk, and the replicas
were fenced after 176 and 163 ms. The checker found no wrong response, and no two copies differed. The run did fail, on `LATE_OUTCOME`, with waits of up to 5.2 s: the load average was 117, and the load's own p99
was 3.8 s. We did not repeat it. A run before it, with the ordinary `corrupt_state`, passed and showed nothing, because the seals caught both corruptions before the chain differed.

## What the experiment leaves out

- Changes of witnesses. A desk believes the first three matching replicas in the cluster file. It would have to learn of a change from output that the old set has certified.
- A bound on what a desk holds, a checksum on attestations, and noticing a witness's link that has gone silent.
- The gateway's own acts. It now logs abandoned sessions out on the strength of state that is not certified.
- Feeds, queries and drop copy, so the replica's certifier stays, as it must for fencing and snapshots. It looks for the witnesses' word every millisecond instead of every 50 µs, or when the core wakes it.
- The spread layout, where the sender is no witness and two attestations must arrive. The test suite and the simulation were not run on the patch.

## Recommendation

Adopt it for order entry between machines, where it takes 14% or more off the median at 40,000 a second for about 6% more processor time. First repeat the pairs on a quiet machine at 150,000 and at
peak, in both orders: the product is sized for those rates, and the one pair there went the other way. Until then the replica certifies.
