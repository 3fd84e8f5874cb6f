# 1420: Where the target's time goes on the last design

## The questions, each written before its runs

1. No hour under load with faults has kept the 2 s, because each shared its machine with builds, and none has run on our own Raft. Does `soak.toml` pass on one machine that does nothing else? Can its nodes run under the systemd units?
2. Does `target.toml` meet its marks on 163 processors, and is the last design any quicker than 0.5.0 in three turns on the same machines? Do three risk replicas now propose less? It does not fit on one machine.
3. With TLS and the history, who is late when market data is: a front end, or the load that reads it? How far does the history fall behind?
4. Where does the ramp saturate, and how soon is a replica live that is 150 million records behind? These get a second, smaller venue, so that they need not wait for the first.

## 1. The hour

**`soak.toml` passed at 111e1db04,** on a Zen 5 machine of 12 processors whose host withheld 0.9 of them. None of 72 million requests had a wrong, missing or late outcome, p99 was 41 ms, and 0.4% were shed.
When every node was killed, orders waited up to 15 s, which the check excuses, and the cluster was whole 11 s after its restart. A paused front end cost 1,672 and 807 ms, and each of the other 20 faults at most 360. No live heap grew by over 2 MB after minute 30.

The machine had only 24 GB of disk. So the retention was five minutes and not four days, we lowered the sampler's floor of free disk, and we moved old parts of the benchmark's copy of the sequence into memory as it ran.
**The machines run no systemd,** so the units have still not been tried under load.

## 2. The target

The venue had 35 virtual machines with 163 processors, and 41 more with three each made the load. Those that we looked at were Zen 5. This release was 0fd7971a0 without [the patch of 1421](1421-duplicate-proposals.md), and with the marks on the order path, which 0.5.0 lacked.
The runs were made in this order, and the leader's zone was cut off from outside. **All failed.** Rates are in thousands a second and times in ms. The columns from p50 to the witness's lag are of the fall.

| Build | Executed in the fall | Without the zone | p50 | p99 | Processors withheld | Million proposals | The slowest witness at its end, in million records | Worst wait | Late outcomes |
|---|---|---|---|---|---|---|---|---|---|
| With the patch. The benchmark also made its own cut, by our mistake | 508 | 558 | 83 | 696 | 12 | 1.06 | 0.0 | 4,850 | 79,900 |
| 0.5.0 | 496 | 538 | 117 | 1,012 | 13 | 1.19 | 2.5, and it was cut off | 3,195 | 18,510 |
| This release | 430 | 472 | 142 | 877 | 18 | 1.49 | **1.9** | 6,586 | 493,666 |
| 0.5.0 | 492 | 462 | 55 | 733 | 12 | 1.51 | **1.1** | 12,780 | 374,088 |
| This release | 434 | 176 | 159 | 1,114 | 16 | 1.66 | **3.8** | 18,743 | 692,083 |
| 0.5.0 | 452 | 571 | 57 | 733 | 13 | 1.43 | 0.1 | 3,506 | 58,731 |
| This release | 498 | 493 | 80 | 782 | 17 | 1.45 | 0.1 | 2,720 | 5,236 |
| This release, with TLS and the history | 430 | 268 | 177 | 946 | 16 | 1.42 | 0.2 | 3,424 | 10,075 |

**This release is no quicker than 0.5.0, and may be slower.** Its median was 434 against 492. The hosts withheld more from each of its runs, and we cannot tell whether that was chance or something that it does. It makes about as many proposals as 0.5.0, so the doubling in 1280 came from the enrolled backstop firms or from chance.

**The longest waits come from the third witness.** Orders wait for two, so nothing holds back the venue for the slowest. When the cut takes one of the quick two, no outcome is released until the slow one has caught up. The three worst runs are the three in which a witness that was left was over a million records behind ([TW1](bugs/TW1-a-slow-third-witness-stalls-a-failover.md)).

No answer of this release was wrong. In the third run of 0.5.0 its own checker called 91 million wrong, from the eighth second of the fall on. That happened in 1280 too, and looks like [RU1](bugs/RU1-the-model-forgot-the-wrong-name.md), but the sequence was again not kept.

### Where the time goes

These tables are of the fall in this release's first run.

| Offered a second | Executed | p50, ms | p99 | The limit, and how it was counted |
|---|---|---|---|---|
| 600,000 | 430,000 | 142 | 877 | 525,000 with this code: the witnesses' deciding threads ran for 0.82 of the time, at 1.7 µs for each of 486,000 records a second. At the 0.7 µs that [memory and instructions allow](1220-one-thread-and-lanes-again.md), it would be 1.26 million |

Times are in ms, and each is the mean over the orders near the median, or over the slowest 1%. A step in italics crosses the network. Orders that the library refused have no steps, so this median is higher.

| Step | Kind | Typical | Slowest 1% |
|---|---|---|---|
| The load's own lateness | Waiting for its pace | 0.9 | 0.9 |
| *To the desk* | Sending | 5.6 | 11 |
| Admission | Waiting for the window | 18 | **837** |
| *To the leader* | Sending | 5.0 | 5.8 |
| Into an entry | Waiting for its pace | 1.0 | 1.8 |
| *To a follower* | Sending | 2.8 | 3.8 |
| Onto two disks | Disk | 1.2 | 1.6 |
| Until two sequencers know that, and have numbered it | Waiting for a peer | 2.7 | 2.9 |
| *To two witnesses' relays* | Sending | 6.6 | 3.6 |
| Until two have decided | Waiting for the records before | **112** | 125 |
| Hashing | Computing | 1.4 | 2.7 |
| The gateway role, and *to the desk* | Computing, sending, and waiting for the certifier | 21 | 17 |
| The desk's writes | Computing | 3.0 | 4.2 |
| *To the client* | Sending | 3.3 | 3.3 |
| **All** | | **183** | **1,021** |

A typical order spends 71% of its time waiting for the deciding thread, at its desk or in the stream. It spends 13% being sent, 14% in the roles and desks, and under 1% on disk. Of the slowest, 99% waited longest at their desk.
Five in six of them came in the two seconds in which the venue sequenced only 265,000 and 300,000 records. We did not profile those seconds.

| Machines | Processors each | Busy | Withheld: mean, most | Their fullest thread: running, waiting for a processor |
|---|---|---|---|---|
| 3 sequencers | 4 | 1.5 | 0.5, 0.8 | Consensus: 0.32, 0.11 |
| 3 witnesses | 8 | 3.8 | 1.6, 2.3 | Deciding: 0.82 on average and 0.94 at most, 0.07 |
| 3 risk replicas | 5 | 2.8 | 0.2, 0.4 | Deciding: 0.90, 0.07 |
| 2 snapshotters | 5 | 2.6 | 0.3, 0.4 | Deciding: 0.82, 0.06 |
| 18 front ends for orders | 4 | 1.8 | 0.4, 1.3 | A desk: 0.42, 0.13 |
| 6 other front ends | 5 | 2.4 | 0.4, 0.8 | Feeds: 0.64, 0.08 |

At the median, the three witnesses had decided a record 48, 75 and 331 ms after it reached them. The last witness at the end was the one whose host withheld over four processors for ten seconds. A bare echo from the load's machines took 5 ms at p50 and 50 at p99.

## 3. TLS and the history

Market data's p99 was 750 ms, so **the 27 s of 1280 did not recur, and its cause is not known.** Five front ends for feeds stayed within 0.6 s of the venue in the fall. The sixth was 3.6 s behind, and its host withheld 2.7 of its five processors.
Drop copy's p99 was 21 s instead. A firm was that far behind as the cut began, and we did not find out whether its front end or its reader was late. Without the zone, one of the two witnesses that were left lost 3.8 processors to its host.

The history had a further machine of eight processors, with PostgreSQL on it. It wrote about 85,000 records a second of the crash, was 62 s behind when the phases ended, and was still losing ground 50 s later. Its rows were not checked.

## 4. The ramp and the catch-up

This venue had 20 machines with 100 processors, and its hosts withheld about ten.

| Thousands offered | 200 | 300 | 400 | 500 | 600 | 800 | 1,000 | 1,300 |
|---|---|---|---|---|---|---|---|---|
| Executed | 200 | 300 | 400 | 500 | 600 | 578 | 739 | 587 |
| p99, ms | 45 | 100 | 116 | 101 | 185 | 897 | 815 | 885 |

The ramp shed nothing up to 600,000. Beyond that the witnesses' deciding threads ran for 0.79 to 0.92. It **failed,** since drop copy and one risk replica fell over 2 s behind, and one replica gave no hash at the end. That was presumably the same risk replica, which was 8.7 s behind and whose host withheld 3.2 processors.

`catchup.toml` ran at b521ff279. A script on the spare's machine killed it, and started it again 165 million records later. **It was live after 9.6 s,** of which 7 went on starting and loading a snapshot.
The phase's p99 was 116 ms against the control's 91, which is 27% more. Much of that is one stall 17 s after the replica was live, which we did not explain. The run **failed** on five late outcomes in that stall, and on a risk replica that the making of the history had left 41 s behind.

## The crash on one machine

These are whole runs of `crash.toml` in turns, on a Zen 3 machine of 32 processors. **They were stopped before the check,** for want of time. All figures are of the fall, and times are in ms.

| Build | Shed | p50 | p99 | Worst wait | µs a request | Processors withheld |
|---|---|---|---|---|---|---|
| 0.5.0 | 4.2% | 63 | 881 | 2,097 | 69 | 0.0 |
| 88b5ac6c8 | 1.3% | 88 | 807 | 1,696 | 68 | 0.0 |
| 0.5.0 | 2.7% | 69 | 737 | 2,376 | 68 | 0.0 |
| 88b5ac6c8 | 1.2% | 59 | 631 | 1,589 | 67 | 0.0 |
| 0.5.0 | 53% | 332 | 1,843 | 3,473 | 102 | 9.6 |
| 88b5ac6c8 | 1.8% | 111 | 852 | 2,073, with two late outcomes | 62 | 0.0 |

The host spoilt one run of 0.5.0. Against the other two, this release sheds about half as much for the same processor time, and most of that in the first four seconds. Earlier pairs showed no such gain. `cascade.toml` and `twice-the-peak.toml` were not run.

## What stands in the way

1. **The deciding thread.** It takes 1.7 µs for a record of the fall on Zen 5, where 600,000 requests a second leave it 1.5, and the dearest seconds take twice that. [Small steps](1400-small-steps-on-the-deciding-thread.md) have run out.
2. **Nothing bounds the slowest replica.** A risk replica was over 2 s behind in every run, and a slow third witness turned a failover into 7 to 19 s.
3. **The hosts,** which withheld a tenth of the venue's processors, and at times over half of one witness's.
4. **The links,** for the 25 ms. With room to spare, p99 was 45 to 116 ms.

The two sittings cost 272 processor-hours. About 13 were wasted by a script that left the catch-up's fault to the benchmark.
