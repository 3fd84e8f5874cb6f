# 1880: The target, once the loop of stale proposals is ended

## The questions, each written before its runs

`target.toml` has 120,000 sessions and a million accounts, and does not fit on one machine.

1. Admission now waits for the slowest witness ([1680](1680-admission-waits-for-the-spare-witness.md)). What does that cost the target, and does the loss of a zone now take under 2 s? If not, which step is late? Do five witnesses carry more than three?
2. Tapes explain only a part of what the liquidating seconds cost on these machines. What does a profile of the witnesses show in those seconds? Do one leading risk replica, and fair shares of the looks at the core, mend the fall and the cut?
3. Does the last design meet the target's marks, and is it quicker than 0.6.0 in three turns on the same machines? Where does its time go, and where does the ramp saturate? A first run times the replicas' machines on the real records, and the slowest are then left out, as an operator would change a witness.

## 1. Before the work on speed

The build was d617d6c8e with the marks on the order path. The venue had 35 virtual Zen 4 machines with 178 processors, and 41 more with three each made the load. The hosts withheld 10 to 14 of the venue's processors.
The leader's zone was cut off from outside. **Both runs failed,** on lateness and on their marks. No answer was wrong, lost or repeated. Rates are in thousands a second, and times in ms.

| Witnesses | Executed in the fall | Without the zone | The fall's p50, p99 | Worst wait | Late outcomes | Liquidation's p50, p99 |
|---|---|---|---|---|---|---|
| Three | 358 | 581 | 63, 930 | 2,867 | 5,058 | 1,537, 3,353 |
| Five, and the risk replicas take the snapshots | 448 | 440 | 135, 909 | 2,900 | 7,277 | 855, 3,226 |

**The slowest witness sets the pace, and machines of one kind differ by a factor of 1.6.** In the first run the quickest witness ran for 70% of the time, at 1.3 to 1.5 µs a record. Another needed 2.3 µs, and the host of the third withheld two to four of its eight processors.
Once the cut had taken the slow one, the venue executed 581,000. Timing each machine for ten seconds beforehand had not shown which would be slow.

**Five witnesses move the loss, and do not end it.** The fall gained a quarter, since one of five may fall behind, and it did, by 5.9 million records. But a zone then holds two of them, so the venue needs all three that are left, and one of those lost up to six processors.

**The lost zone no longer costs 7 to 19 s, but it still costs 2.9.** The sequence went on after about half a second. The late orders were those of the 40,300 sessions that had to move, and they waited 1.8 s on average before a desk read them.
Market data was up to 2.9 s behind, because front ends that had lost one replica sent their subscribers away.

**The liquidating seconds are dear even with prompt risk replicas.** In seconds 9 to 12 the quickest replica needed 2.7 to 4 µs a record, and the venue sequenced 170,000 to 306,000.

The sitting cost 75 processor-hours.

## 2. The witnesses' profile

The build was ccc14bc03, which has [one leading risk replica](1800-one-risk-replica-leads.md), [the blackhole](1810-the-deciding-thread-to-a-tenth-of-a-percent.md) and [fair looks](1850-where-a-lost-zones-sessions-wait.md). The machines were new ones of the same kind, and async-profiler sampled the replicas every 2 ms.
**The run failed, and was no quicker:** 345,000 in the fall and 419,000 without the zone, with 31,281 late outcomes and a worst wait of 3,097. Two of its three witnesses were slow, at 2.6 µs a record. So single runs on different machines compare nothing.

- **The risk replicas made 0.55 million proposals, against 1.28 million.** The one that was seconds behind made 33,000.
- **A slow host has the same profile as a quick one,** and takes 1.5 to 2 times as long over every part of it. Reading ahead is 24%, sweeps 16%, adding to books 8% and mass cancels 7 to 9%. In the liquidating seconds, proposals are 26%.
- **Shedding makes the average record dearer.** The makers' cheap requests are shed first, while the sweeps and mass cancels of quiet sessions all pass. Those take about 0.3 s of each second on a good host. At 98,000 records a second, the quickest witness needed 3.3 µs for each.
  So a witness that is half as quick costs the venue well over half of its rate, and the seconds that look dear are partly an effect of shedding.
- **Moved sessions waited twice:** 851 ms for a desk, and then 1,462 ms for admission, on average over the slowest 1%. [1850](1850-where-a-lost-zones-sessions-wait.md) has the three causes that this showed.

The sitting cost 54 processor-hours. We wasted 19 of them by keeping all the machines while one finished the check.

## 3. The last design, in turns with 0.6.0

This release was df9beba37 with the marks on the order path, which 0.6.0 (f7269d1f2) lacked. The machines were Zen 4 again, laid out as before.
We started twelve machines for replicas, and played the fall once on all of them. They took 1.24 to 2.98 µs a record, and we kept eight. **That choice was worth more than any change of the code:** both builds did far better than the two earlier sittings.
It does not last, though. The machine that had taken 1.24 µs took 1.71 to 1.86 as a witness, and one that had been quiet lost 2.4 processors to its host in the next run.

The runs were made in this order. **All failed their marks,** and none had a wrong, lost or repeated answer. Rates are in thousands a second, and times in ms.

| Build | Executed in the fall | Without the zone | The fall's p50, p99 | Worst wait | Late outcomes | Closes shed | Million proposals | Liquidation's p50, p99 | Processors withheld from the replicas | Over 2 s behind |
|---|---|---|---|---|---|---|---|---|---|---|
| This release | 525 | 580 | 88, 684 | 1,606 | 0 | 0 | 0.62 | 1,737, 2,826 | 4.0 | A risk replica |
| 0.6.0 | 459 | 480 | 138, 807 | 3,670 | 81,162 | 2,268 | 2.10 | 1,752, 4,486 | 2.2 | A risk replica, market data, drop copy |
| This release | 506 | 563 | 127, 782 | 1,589 | 0 | 0 | 0.59 | 1,666, 3,133 | 1.0 | A risk replica, drop copy |
| 0.6.0 | 491 | 484 | 132, 1,221 | 3,867 | 182,462 | 1,390 | 1.70 | 1,632, 2,941 | 1.1 | Market data, drop copy |
| This release | 516 | 575 | 106, 803 | 1,745 | 0 | 0 | 0.60 | 1,648, 3,536 | 1.8 | Market data, by 42 ms |
| 0.6.0 | 509 | 567 | 110, 913 | 3,129 | 28,641 | 1,497 | 1.98 | 1,135, 2,501 | 1.0 | A risk replica, market data |
| This release, with TLS | 509 | 585 | 92, 709 | 3,375 | 21,045 | 15 | Not read | 809, 5,282 | Not read | A risk replica, market data, drop copy |

**The fall gains about 5%, by the medians.** This release was ahead in each pair, but the ranges overlap. The witnesses took 1.72 to 1.86 µs a record, and 1.70 to 1.92 under 0.6.0, so the gain is that fewer records are proposals.
**The lost zone now costs under 2 s,** in three runs of three, and no close was shed. With TLS it cost over 2 s for about 1,200 orders, and 20,000 more were late in the first three seconds of the fall. We did not find out why.
**Liquidation is no sooner.** Accounts wait for bids, and the target has no backstop. We did not find out why one firm's drop copy was 3.8 s behind in the second run.

### Where the time goes

These tables are of the fall in this release's first run.

| Offered a second | Executed | p50, ms | p99 | The limit, and how it was counted |
|---|---|---|---|---|
| 600,000 | 525,000 | 88 | 684 | 555,000 with this code: the witnesses' deciding threads ran for 0.95 of the time, at 1.76 µs a record. At the 0.7 µs that [memory and instructions allow](1220-one-thread-and-lanes-again.md), it would be 1.39 million |

Times are in ms, and each is the mean over the orders near the median, or over the slowest 1%. A step in italics crosses the network. Orders that the library refused have no steps, so this median is higher. Nine in ten were done within 292.

| Step | Kind | Typical | Slowest 1% |
|---|---|---|---|
| The load's own lateness | Waiting for its pace | 0.7 | 0.6 |
| *To the desk* | Sending | 3.6 | 5.4 |
| Admission | Waiting for the window | 1.0 | **589** |
| *To the leader* | Sending | 2.5 | 3.2 |
| Into an entry | Waiting for its pace | 1.0 | 1.0 |
| *To a follower* | Sending | 1.9 | 1.7 |
| Onto two disks | Disk | 0.8 | 0.7 |
| Until two sequencers know that, and have numbered it | Waiting for a peer | 2.0 | 1.7 |
| *To two witnesses' relays* | Sending | 3.3 | 2.7 |
| Until two have decided | Waiting for the records before | **78** | 110 |
| Hashing | Computing | 0.7 | 0.8 |
| The gateway role, and *to the desk* | Computing, sending, and waiting for the certifier | 7.8 | 12 |
| The desk's writes | Computing | 1.0 | 2.5 |
| *To the client* | Sending | 1.8 | 2.3 |
| **All** | | **106** | **734** |

A typical order spends 75% of its time waiting for the deciding thread, 14% being sent, 11% in the roles and desks, and under 1% on disk. All of the slowest waited longest at their desk, and all came in the first 15 s.
**The second half of the fall was carried in full.** The shedding is in the seconds in which makers withdraw or accounts are deleveraged, when the venue sequenced as few as 340,000 records.

| Machines | Processors each | Busy | Withheld: mean, most | Their fullest thread: running, waiting for a processor |
|---|---|---|---|---|
| 3 sequencers | 4 | 1.7 | 0.2, 0.3 | Consensus: 0.22 on average and 0.38 at most, 0.13 |
| 3 witnesses | 8 | 4.4 | 0.2, 0.4 | Deciding: 0.95, 0.03 |
| 3 risk replicas | 8 | 2.9 | 1.1, 2.4 | Deciding: 0.92, 0.01 |
| 2 snapshotters | 8 | 3.1 | 0.1, 0.1 | Deciding: 0.98, 0.00 |
| 18 front ends for orders | 4 | 1.9 | 0.2, 1.0 | A desk: 0.35, 0.13 |
| 6 other front ends | 5 | 2.7 | 0.1, 0.1 | Feeds: 0.61, 0.06 |

At the median, the three witnesses had decided a record 21, 84 and 94 ms after it reached them. The last replica was a risk replica at 3.3 s, whose host withheld 2.4 processors. A bare echo from the load's machines took 3.9 ms at p50 and 20 at p99.

### The ramp

This is one run of this release on the same machines.

| Thousands offered | 200 | 300 | 400 | 500 | 600 | 800 | 1,000 | 1,300 |
|---|---|---|---|---|---|---|---|---|
| Executed | 200 | 300 | 400 | 500 | 600 | 710 | 650 | 545 |
| p50, ms | 15 | 17 | 19 | 19 | 24 | 99 | 112 | |
| p99, ms | 86 | 177 | 153 | 205 | 198 | 537 | 709 | 672 |

No outcome was late, and the worst wait was 1,065. The run **failed** its check, because a snapshotter was still 914,000 records behind at the end and gave no hash. Beyond saturation it executes less as it is offered more, presumably because the dear requests of quiet sessions pass first.

The sitting cost 187 processor-hours, and the three together 316.

## What stands in the way

1. **The deciding thread, on a shared host.** It takes 1.76 µs for a record of the fall on these machines, and about 2.9 in the dearest seconds, where 600,000 requests a second leave it 1.6. [Its profile is flat](1810-the-deciding-thread-to-a-tenth-of-a-percent.md#what-stands-in-the-way), and twenty steps that were timed to a tenth of a percent gained nothing on Zen 4.
   Only lanes, or a core that no neighbour shares, can give the factor of 1.8 that the dearest seconds need. These machines show one thread for each core, so nothing can be pinned to a whole one.
2. **The slowest witness.** Admission has to wait for it, and one machine in three was 1.4 to 2 times as slow as the others. Five witnesses help only until a zone is lost.
3. **Nothing bounds a slower risk replica or a snapshotter.** They do the same work as a witness, so they fall behind whenever the witnesses are full.
4. **The links,** for the 25 ms. With room to spare, p99 was 25 to 205 ms.
