# 580: The target on separate machines, again

## The questions, each written before its runs

1. An order takes 20 ms on separate machines whose bare echo takes 1.1, and 2.3 ms on one machine ([480](480-the-target-on-separate-machines.md)). Which stages take that time, at a light load and in a crash?
   One machine has no such links, so it cannot say. Six front ends and seven machines for the load are enough for the mix of `twice-the-peak.toml`.
2. What do compression of the links between nodes, CUBIC, the pace of entries and attestations, and spinning each gain there? One build takes turns among the designs within a run, so that all meet the same noise.
3. With the core in flat memory, a cheaper risk role, readers that catch up and clients that get past a lost zone, what does `target.toml` do, and what gives way next? Does `upgrade.toml` pass with its 36 replicas, which do not fit on one machine?
4. With those mended, is the target carried if market data and drop copy have replicas of their own, and no trader shares a link with the subscribers?
5. Now that a roll takes a zone's front ends together, does `upgrade.toml` switch its rules under load?
6. Is the target carried with a risk replica in each zone, snapshotters of their own, and more recent output in memory?

## 1. Where an order's time goes

25 Zen 5 machines with 120 processors ran 0e6e243c with [marks on the order path](../experiments/hops), for 9 processor-hours. The mix was that of `twice-the-peak.toml`, for 12 s at each rate. Nothing was shed, and neither run's answers were checked.

| p50 and p99, in ms | 40,000 a second | 300,000 | 450,000 |
|---|---|---|---|
| BBR, which is those machines' default. The host withheld half of the leader's processors | 15, 39 | 30, 72 | 24, 79 |
| CUBIC with no slow start after a pause, and a healthy leader | 10, 36 | 17, 57 | 24, 76 |

Two things differed, so this does not show what CUBIC gains. In the second run at 450,000, the six hops over the network took 15 of the median's 24 ms, and waiting for the core 3.3.
An order at p99 spent 56 of its 77 ms between the client and its desk, on links that carried 30,000 to 45,000 packets a second each way. A bare echo from the load's machines had a p99 of 7 to 57 ms meanwhile.
So the tail belongs to the clients' links, and the median to the bytes and packets on all links. A witness sent 170 to 260 MB a second, most of it for market data and drop copy.

## 2. The designs in turns

The same 25 machines were Zen 3 this time, and took 12 processor-hours. At 450,000 a second they executed only 422,000, so that run was thrown away. The second, at 280,000, had a p50 of 20 ms and a p99 of 67. Neither was checked.
The new links gave 20.0 ms where those of 0.3.0 gave 21.3, and compression was 0.9 of that. Spinning, O_DSYNC and paced desks gained nothing.

## 3. The target half way

50 Zen 5 machines with 204 processors ran 36366fc5, and six more joined for the upgrade. That took 83 processor-hours, of which 20 went on machines that stood idle while the target's record was checked.

**`target.toml` failed.** It executed 464,000 a second before its zone was cut off, and 420,000 afterwards. No answer was wrong, but 46,402 were late, the worst by 3.9 s, and 1,705 closes were shed. One witness and one risk replica were profiled.

| What gave way | How we knew |
|---|---|
| Waiting for the slower risk replica ([481](481-a-cheaper-risk-replica.md)) | The venue ran at 600,000 to 670,000 whenever that rule did not bind, and at 310,000 to 390,000 when it did, while two witnesses and the faster risk replica had no backlog |
| Market data | A subscriber fell 51 s behind. A subscription got 512 messages for each cycle of its thread, and cycles were long |
| The move of 40,000 sessions | It took 3 s, and the logins' garbage stopped a witness for 109 ms |
| A host | After the cut it withheld half of one of the two witnesses that were left, and the rate fell to 280,000 |

Drop copy was at most 3.3 s behind, where it had been 16.

`upgrade.toml` passed its checks with 36 replicas, with nothing shed and a worst wait of 393 ms. **That does not count as a pass:** the roll took 268 s, so both switches of the rules came after the load had ended, and the verdict did not notice.

## 4. With publishers of their own

84 Zen 5 machines with 282 processors ran f32c1d61, for 31 processor-hours. Three more replicas served market data and drop copy, their front ends had 8 processors, and each of the load's 51 threads had a machine.

**`target.toml` failed.** It executed 539,000 a second before the cut and 438,000 after it. No answer was wrong, 7,726 were late, and 3,674 closes were shed.
The witnesses carried 600,000 to 670,000 at 76 to 94% of a thread, and 600,000 a second were sequenced right through the cut. Market data's p99 fell from 50 s to 255 ms.

The risk replicas, which were also the snapshotters, gave way. Admission waited for them from the third to the twelfth second of the fall, which was all the shedding before the cut.
The cut then took the faster one. The other was 5 s behind and never gained, so perpetuals took only closing orders, and 5.3 million were rejected. Three sessions did not come back until the phases ended, after 41 s.

## 5. The upgrade with 36 replicas

56 Zen 5 machines with 228 processors ran 5eb978f9, for 25 processor-hours. **`upgrade.toml` passed,** with every answer checked and nothing shed. The roll took 154 s, and its worst wait was 229 ms.
The rules then switched and went back at 300,000 a second, with worst waits of 80 and 102 ms where p99 was 47. All 36 replicas agreed at both numbers.

## 6. With snapshotters of their own

88 Zen 5 machines with 314 processors ran dd5c5995, for 79 processor-hours. Each zone now had a risk replica, and two more replicas were the snapshotters. A bare echo had a p99 of 14 to 22 ms.

| Workload | Result | Offered | Executed | p50 | p99 | Worst wait |
|---|---|---|---|---|---|---|
| `crash`, with its leader killed | Passed, with nothing shed | 300,000 | 300,000 | 27 | 118 | 655 |
| [A ramp](../experiments/machines/ramp.toml) of 7 s steps | Kept the promises, and shed nothing at its last step | 800,000 | 800,000 | 48 | 123 | 309 |
| `twice-the-peak`, with its leader killed | Kept the promises, and shed nothing. **Missed** its other marks: liquidation's p99 was 2.6 s, and drop copy's 1.4 s | 600,000 | 600,000 | 43 | 179 | 514 |
| `target`, before its zone is cut off | Shed nothing, but **failed**: drop copy was up to 8.0 s behind, and market data 3.3 s. Liquidation's p99 was 2.3 s | 600,000 | 600,000 | 27 | 98 | 352 |
| The same run, without the leader's zone | Shed 1,347 orders, 72 of them later than its mark allows. The zone's risk replica was still behind at the end | 600,000 | 600,000 | 24 | 420 | 1,810 |

**The fall of `target.toml` was executed in full,** and no order waited 2 s. The code, the layout and the hosts all differ from those of the run before, so nothing here says what each gained.

It was close, and partly luck. One witness, on a slow machine, was 4 s behind by the end of the fall, and happened to be in the zone that was cut off. Had another zone gone, every order would have waited for it.
The publishers' deciding threads were 93 to 99% busy, and their subscribers fell seconds behind while liquidations took the stream to 730,000 records a second.

The run still failed, on three promises. Drop copy was 8.0 s behind and market data 3.3 s. The risk replica that had been cut off needed more than the 15 s that were left to catch up, and we had declared only the cut itself as its outage.
Of the 1,347 orders that were shed after the cut, 72 came later than 2 s after it. The worst wait in each second of the cut was about 0.9 s, probably that of sessions which reconnect by choice and try the lost zone first.

`crash.toml` had a p99 of 117 ms, where [480](480-the-target-on-separate-machines.md) had 59 without a fault. The bare echo's p99 was also three to five times as long, so we cannot say whether the code got slower.
The ramp no longer reaches saturation. Checking the target's record takes four and a half minutes on one thread, so the other machines should go first.
