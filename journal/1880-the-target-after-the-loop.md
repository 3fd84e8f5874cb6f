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
