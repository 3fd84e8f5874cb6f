# 084: A sell-off, three fences and a long absence

One run each unless said, on one otherwise idle machine of 32 virtual cores.

**`selloff.toml`, unchanged.** We had blamed its late outcomes on a busy machine. They came on a quiet one too: up to 2.9 s, all in
the first two seconds of trading, before the code was compiled. With the warm-up (064) it passed: 14,615 liquidations, nothing shed,
p50 36 ms, p99 100 ms, worst 278 ms, on two gateways. The mix sent had 30% cancels and 53% limit orders, where 38.5% and 44% are
asked for. The fall trades away resting orders, and the generator holds the books' size rather than the mix (081).

**`divergence.toml` at 150,000 a second** passed, with these fences and no others:

| Replica | Damaged | Fenced after | Live again after | Worst wait |
|---|---|---|---|---|
| Gateway | a session | 219 ms | 36.7 s | 1,144 ms |
| Witness | a balance | 905 ms | 37.4 s | 135 ms |
| Market data | the venue's record | 14 ms | 18.7 s | 116 ms |

A restart takes only 6 s (083). The rest is probably the evidence, a sorted and compressed listing of the whole state, which is written
before the rebuild begins. Until then the venue has no witness to spare. (It was only a part: see 025.)

**Scrubbing** checked 600 records in each duty cycle of at least 1 ms. Reasoned: long cycles or five million orders would take a pass
beyond 10 s. It now goes by the time since the last step and the size of the state, for a pass of 5 s, in steps as short as half a
millisecond apart. Time lost beyond 50 ms is not made up for, so 10 s holds while cycles stay under 100 ms. That is tested on the
arithmetic alone. The run above used it, but does not say whether a message or the scrubbing found each damage.

**`catchup.toml` with all 150 million messages,** at 100,000 a second, and with phases cut to 8, 15 and 30 s, passed. The replica was
152.7 million behind, and live after 16.7 s. The p99 was 70 ms in the phase of its return and 151 ms in the control. That meets the
bound of 1.25 times, but says little: seconds with a p99 above 100 ms came in both phases, and we have not found their cause.

The history took 404 s, at 370,000 a second, and the checker nearly kept up. The whole run took 523 s and at most 14 GB of disk.

**Without snapshots** (`--set SNAPSHOT_EVERY_MESSAGES=1000000000 --set SNAPSHOT_EVERY_S=86400`; 12 million of history, 20,000 sessions,
100,000 a second, on an earlier and slower core), a replica 12.8 million behind was live after 32.4 s. With what came meanwhile and
its start, that is about 500,000 a second. So 150 million would take six minutes at this load, and **the goal of three is missed**.

We did not measure a replica on a separate, empty machine.
