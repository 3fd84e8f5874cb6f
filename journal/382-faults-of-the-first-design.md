# 382: Faults of the first design

These runs are of the first design, in which gateways held clients' sockets and ran the core. [guarantees.md](../docs/guarantees.md) and
[performance.md](../docs/performance.md) have those of the present one.

Every run here had the [checker](../docs/checker.md) on, unless it says otherwise. **No run that it judged lost or altered anything that had been answered,
repeated an order, or showed a client a wrong byte.** The two-second promise mostly held through single faults at peak. It did not always hold after a loss of quorum, behind
a gateway that was short of processor time, or under overload. **On an older build, two minutes of overload at full scale made 10,000 sessions give up, without
the outcomes of orders that had executed.** `journal/090` to `099`, `102`, `108` and `118` have each failure, with its cause and fix where we have them.

All machines were virtual, on shared AMD EPYC hosts whose speed varied by up to a factor of two. Their network was tunnelled,
with a round trip of 1 to 2 ms, and cost them processor time. Some lost three of their eight cores to the host. Real hardware should be faster. Most figures are from one run.

## Random schedules

`./meridian chaos --seed N`, with a whole cluster of 18 processes on each idle 8-core machine.

| Build | Seeds | Result |
|---|---|---|
| The first | 67 of 1 to 100 | 15 failed: ports, and a fence that was not reported |
| With those fixed | 1 to 100 | 4 and 37 failed: late outcomes |
| With those fixed | 4, 37, 101 to 300 | 111 failed, twice: the harness raced with itself |
| `763b969` | 1 to 100, 335 to 358, 401 to 460 | All 184 passed |
| `14df30d` | 1 to 100 | All passed |
| `0041083` | 1 to 100 | 49 failed: the harness asked a leader to hand over that was already doing so |
| `d0ed490` | 1 to 100 | All passed |
| `ac6a12e` | 1 to 100 | All passed |
| `dd5c784` | 1 to 100 | All passed |
| `dd5c784`, dropping history | 101 to 108 | **107 failed**: 1,026 late outcomes, because a wiped relay depended on the other (`journal/118`) |
| `97b1985`, with that fixed | 1 to 100 | **All passed**, with 4.2 million requests |
| `97b1985`, dropping history | 101 to 108 | **All passed** |
| `55eb72d`, which also judges late rejections and lag | 1 to 100; 101 to 108 dropping history; 201 to 220 with two desks | **25, 54, 58, 103 and 209 failed**: the drop copy client waited 2 s for a silent replica ([journal/149](149-checking-0-2-0-under-faults.md)) |
| With that fixed | The same | **All 128 passed** |
| `cdc5d8a3` for 1 to 52 and `700d11f2` for the rest, on four processors of a busy machine | 1 to 100 | **1, 6 and 16 failed**: after every node had been killed, the venue took 20 s to return, where 15 are allowed. Nothing was wrong or lost |
| `700d11f2`, on eight | 1, 6 and 16 | Passed, in 8 s each |

The usual runs are too short to drop history, and so to reuse a stream file. The others add `--seconds 30 --set RETAIN_MESSAGES=20000
--set SNAPSHOT_EVERY_MESSAGES=4000 --set ENTRY_INTERVAL_US=700`, and on `dd5c784` each reused at least nine. The runs on `97b1985` shared one machine,
three at a time on 8 cores each.

Time without a quorum [is excused](../docs/harness.md). Counting it, 38 of the hundred on `97b1985` had a wait of over 2 s, and the longest was 12.8 s.

The [simulation](../docs/simulation.md) passed seeds 1 to 10,008 on `0041083` and 1 to 10,000 on `ac6a12e`, `dd5c784` and `97b1985`, and the odd ones with two desks as well.

## On separate machines

The venue had 22 machines of 4 or 8 cores: one for each sequencer, witness and gateway (12 of them), and two for feeds and
snapshots. Thirteen more made the load: the traffic of `workloads/peak.toml`, **300,000 requests a second** from 60,000
sessions, on a million resting orders. Without faults, p50 was 12 ms and p99 28 ms. [harness.md](../docs/harness.md) says how to run
against such a cluster. The faults were made by the machines' host or kernel, not by Meridian's own hooks.

| Fault | Worst wait, ms, in each run | |
|---|---|---|
| Leader killed | 589, 329, 162 | |
| Leader cut off | 647, 561, 962 | |
| All that the leader sends is lost | 389, 1,482, 835 | |
| All that is sent to the leader is lost | **4,685**, 1,294, 720 | The first was before a fix |
| Leader cut off from replicas, but not from its peers | 481 | It hands over |
| A gateway's machine cut off | 1,122, 954, 921 | |
| Leader's disk slowed to 20 operations a second | 1,720 | It hands over |
| Leader's clock an hour ahead, then an hour behind | 278 | No election, and no order expired |
| Leader's disk full | 569 | It stops, and rejoins when restarted with room |
| A snapshotter's and its relay's disk full | 208 | Subscribers move |
| A gateway's relay's disk full | 1,261 | Its clients move |
| Leader loses power | 802, 667, 1,097 | |
| A sequencer lost for good and replaced | **4,849**, 356, 1,515 | The first was before a fix. The change takes 3 to 4 s |
| Three sequencers grow to five | 73, **6,160**, 518 | The second was one slow gateway, before the change; not explained |
| Two of five cut off, the leader among them | 1,359, 782, 622 | |

### Without a quorum

A power loss dropped every write that had not been synced. Traffic came in bursts, and clients resent nothing that had been
answered, so a lost order could not be covered up. The two seconds start afresh when the nodes are ready again.

| Fault | Ready after | At 150,000 a second | At 300,000 a second |
|---|---|---|---|
| Sequencers cut off from each other for 3 s | 0.7 s more | Passed | Nothing lost; **5,433 outcomes late** |
| All sequencers lose power | 4 to 5 s | Passed | Nothing lost; **7,672 and 9,180 outcomes late** |
| All 22 machines lose power | 10 s; 19 s at the higher rate | Passed | Nothing lost; a gateway ran out of files, which is now prevented |

The late outcomes are mostly cancels. They queue behind the million requests that clients made meanwhile, for about 3 s.

### Repeated on the newest builds

Other machines, and ten gateways of two desks on 8 cores each. Without faults p50 was 30 ms at 300,000 a second. At that rate on `0041083`,
**the leader was cut off once and killed twice, and the run passed**: the worst waits were 1,433, 364 and 450 ms.

Each run below cut the sequencers off from each other for 3 s, and later took their power. Resends were off, and each 100 ms of traffic came
within 50. Nothing was lost or altered, and sequencers needed no operator.

| Build | Rate | The two outages, s | Late outcomes | Worst wait, outage included |
|---|---|---|---|---|
| `14df30d` | 150,000 | 3.5, 4.4 | **0: passed** | 5.7 s |
| `d0ed490` | 150,000 | 4.8, 4.4 | 895 | 5.7 s |
| `0041083` | 190,000 | 4.5, 5.3 | 12,515 | 6.6 s |
| `14df30d` | 225,000 | 3.6, 5.5 | 3,824 | 7.0 s |
| `0041083` | 300,000 | 3.7, 5.5 | 59,925 | 8.8 s |

So **150,000 a second was then the highest rate to pass, and it had no margin**: what must be worked off in 2 s is the rate times the outage.
What looked like a stall after a power loss was followers saying that they were ready before they had replayed their logs. That is
mended (`journal/017`). `journal/094` has this, and eight earlier runs, which all failed.

We ran it three more times on `1c433f6`, which takes a backlog in the order that it was sent, and also killed the leader near the end. There were again
ten gateways of two desks on 8 cores; each sequencer and witness had 4. The p50 and p99 are the medians of 14 calm seconds, bursts included.

| Rate | Calm p50, p99, ms | The two outages, s | Late outcomes | Worst wait, outage included | Worst at the leader's kill |
|---|---|---|---|---|---|
| 150,000 | 19, 37 | 3.4, 4.3 | **0: passed** | 4.7 s | 294 ms |
| 150,000 | 24, 48 | 3.5, 4.7 | **0: passed** | 5.1 s | 335 ms |
| 225,000 | 32, 66 | 4.5, 6.2 | 5,244 | 7.4 s | 331 ms |

Nothing was lost or altered. Neither pass met a partition as long as the one that failed
before. At 225,000 one gateway, whose machine lost 30% of its time to the host, finished its backlog after the other nine (`journal/099`).
Letting such a gateway's backlog go first made more outcomes late, not fewer (`journal/102`).

### On `dd5c784`, at the full rate

The same layout and the same schedule, now with Raft segments reused. These machines were faster than any before: a calm p50 was about 11 ms.

| Rate | Faults | The two outages, s | Worst wait, outage included | Result |
|---|---|---|---|---|
| 150,000 | Sequencers cut off from each other; all lose power; the leader killed | 3.5, 3.5 | 3.8 s | **Passed** |
| 300,000 | The same | 3.6, 4.7 | 5.1 s | **Passed** |
| 300,000 | The same | 3.5, 4.4 | | **No verdict**: we gave the machines up before the checker had finished |
| 300,000, even traffic | The leader is cut off; hands over; loses power; is killed | None | 778 ms | **Passed** |

**We credit the pass at 300,000 to the machines, not to the build, so the earlier failures are still an open fault.** Nothing in the handling of a backlog had changed but the window at a new leader, and on one machine
an outage of 4 s at that rate [still fails](102-a-slow-gateway-going-first.md) on late outcomes. A venue keeps the two seconds after an outage only if it can apply the whole backlog in that time.

A small venue with segments of 1 MB was reusing every kind of file, on six machines at 8,000 a second (`a445f98`). All its sequencers lost power six times, and a snapshotter
with its relay three times. It passed, and no node reported damage. So did `97b1985`, through a partition, two such power losses, one of the snapshotter and a killed leader. These machines keep a direct write without its fsync, so these runs do not show that fsync for a reused Raft segment. [A trace of system calls](../docs/guarantees.md#the-promises) does.

## Overload

On one machine, six gateways whose replicas [were made to manage](../experiments/overload) 70,000 to 95,000 requests a second were offered 240,000, from 30,000
sessions, for 20 s. Every request got its outcome, and there was no election or fence. Each run fails, because the benchmark's sessions have no
rate limits and so it excuses none of the floods' late cancels.

| `session_zipf` | Build | Waits of the quieter half of the sessions: p50, p99, worst | Sessions sent away |
|---|---|---|---|
| 1.1: a few sessions flood | `d289af1` | 836, 5,800, **9,896** ms | 9,943 |
| | `5fb0db7` | 16, 578, 1,106 ms | 0 |
| 0.8: most send too much | `d289af1` | 2,359, 14,680, **28,180** ms | 10,966 |
| | `5fb0db7` | 19, 1,982, **12,255** ms | 0 |

On separate machines see [below](#overload-since-gateways-wait-for-each-other). Older builds, with eighteen processes on four cores, kept the quieter half waiting for
1.1 to 26 s at worst, in eleven runs. `journal/092` and `097` have the causes.

## Half an hour

`14df30d`, eight gateways, 60,000 sessions and a million resting orders: 88 million requests at 40,000 a second, with a peak of 20 s after each of the
first four stretches. Retention was 20 million messages, and the archive 1 GB. **The run failed: 37 outcomes took up to 2.4 s in the peak of 300,000.** There was no election.

| Minutes | 0-6 | 6-12 | 12-18 | 18-24 | 24-30 |
|---|---|---|---|---|---|
| p99 at 40,000 a second, ms | 23 | 26 | 24 | 24 | 19 |
| The peak that followed | 200,000 | 250,000 | 300,000 | 200,000 | |
| Its p99, ms | 47 | 324 | 446 | 35 | |
| Most memory, MB: sequencer | 782 | 841 | 871 | 873 | 890 |
| relay | 189 | 195 | 200 | 204 | 209 |
| witness | 631 | 655 | 671 | 692 | 704 |
| gateway | 866 | 890 | 913 | 935 | 947 |
| snapshotter | 907 | 970 | 1,027 | 1,079 | 1,128 |
| Most disk, MB: sequencer | 1,020 | 1,577 | 1,600 | 1,633 | 1,646 |
| relay | 795 | 1,432 | 1,458 | 1,471 | 1,492 |
| snapshotter | 1,059 | 1,147 | 1,158 | 1,169 | 1,167 |

The p99 does not drift, and disks level off. **Memory is not flat:** a replica gained about 3 MB a minute, and a snapshotter 9.
[journal/027](027-where-the-memory-goes.md) has the causes, and what has changed since.

## Idle damage

On `14df30d`, with 1.03 million resting orders and no client connected, we flipped one bit in a replica 26 times, 19 of them in an order, and in every role.
**Each was fenced within 4.8 s**, half of them within 2. The checker was not used; all hashes agreed at the end.

## An empty machine

After the 150 million messages of `workloads/catchup.toml`, a matching replica and its relay started on an empty machine, at 300,000 a second.

| | Build | Live after | Goal |
|---|---|---|---|
| With snapshots, and the benchmark's retention of 5 million | `0041083` | **24 s**, with an equal hash | 30 s |
| With no snapshot, 163 million behind | `14df30d` | **273 s**, with an equal hash, 12 s after the load had ended. It replayed 885,000 a second, and the first 150 million in 178 s | 180 s: missed |
| With snapshots, but all 208 million retained | `14df30d` | **363 s**. Its relay first fetched the whole stream, at first over a link that carried 19 MB/s | |

Neither run passed. The first has no verdict or latency, because the checker's copy of the sequence fell behind retention. The other two were one run, in which 608 outcomes
took up to 2.8 s, and the benchmark gave up on the last replica (`journal/095`). Replicas no longer wait for their relay's history (`journal/019`), but that run has not been repeated.

## Scale

48 replicas, 120,000 sessions and five million resting orders, on about 30 machines of 8 cores, and 25 more for the load.
**The goal of a million a second is missed.** This venue saturated near 465,000 and then collapsed, which [has been mended](#overload-since-gateways-wait-for-each-other)
but not tried again at this size. This ramp was on `0041083`, with 18 gateways.
A witness and five gateways were on machines that lost much of their time to the host.

| Offered a second, for 6 s each | Answered | p50, ms | p99, ms |
|---|---|---|---|
| 100,000 | 99,948 | 17 | 63 |
| 200,000 | 199,926 | 22 | 86 |
| 300,000 | 298,046 | 29 | 299 |
| 400,000 | 395,758 | 40 | 1,171 |
| 500,000 | 463,507 | 140 | 2,966 |
| 600,000 | 465,095 | 922 | 102,760 |
| 800,000 | 375,654 | 32,899 | 103,809 |
| 1,000,000 | 339,173 | 46,137 | 94,372 |

Every request was answered in the end, 1.95 million of them late. The leader used at most 1.2 cores and sent at most 70 MB/s. Two more runs, on `d0ed490`, left out the slowest machines and killed the leader. **Both failed.**

| Offered | Gateways | |
|---|---|---|
| 300,000 for 27 s | 13 | p50 28 ms. Around the kill 288 outcomes took up to 2.9 s, and 3,386 sessions were sent to other gateways |
| 500,000 for 120 s | 14 | It answered 396,000 a second, and was overloaded long before the kill. Waits reached 212 s. **About 10,000 sessions gave up**, when the responses that they lacked had left the 1 GB archive. 7.8 million requests had no outcome, and 6.5 million of them were never sequenced |

Replicas took 1.5 to 2.4 GB each. An earlier build, on other machines, answered 527,000 a second of a million with a p99 of 13 s, so the cheaper core has
bought nothing here. `journal/096` has that ramp, and what we know of the collapse. These figures are from then too:

| Replicas, at 100,000 a second | 12 | 23 | 48 |
|---|---|---|---|
| Leader's cores | 0.6 to 0.7 | 0.5 to 0.6 | 0.4 to 0.6 |
| Leader sends, MB/s | 15 | 16 | 18 |
| p99, ms | 15 | 14 | 15 |

### Overload, since gateways wait for each other

`1c433f6`, on the machines of the last runs without a quorum: 21 replicas, 60,000 sessions and a million resting orders, with 13 machines of 8 cores for the
load. Each run had 60 s of overload with `session_zipf` 1.1, then 20 s at 30,000 a second. The archive was 1 GB, and filled.
**There was no collapse.** Every request got its outcome, no session gave up or was told that its responses were gone, and there was no election or fence.
**Both runs failed, for late outcomes only, and some quiet sessions waited over 2 s too.**

| Offered a second | 900,000 | 1,400,000 |
|---|---|---|
| Answered a second, rejections included | 718,407 | 708,068 |
| Requests, and those of them that were shed | 55.4 million, 9.8 | 85.4 million, 30.4 |
| Late outcomes | 28,215 | 248,183 |
| Worst wait | 51 s | 77 s |
| The quieter half: p50, p99, worst | 146, 647, **2,179** ms | 226, **3,523**, **27,656** ms |
| Clients sent away by a gateway that was behind | 7,739 | 9,409 |
| Clients that left a silent gateway | 492 | 15,874 |
| Most records that a gateway was behind | 474,000 | 1,532,000, as it sent its clients away |
| Most memory, MB: gateway, sequencer | 764, 815 | 833, 882 |
| The generator's own lateness: p99, worst | 12, 332 ms | 133, 573 ms |

**At 1,400,000 these machines' network is saturated too**, so that column does not measure the venue alone. We repeated it for 20 s on `6f7dfbe`, watching TCP.
It answered 554,249 a second and failed for late outcomes only. The quieter half waited 274, 1,876 and **4,522** ms, and clients left a silent gateway 4,010 times.
The gateways' tunnels dropped 40,633 packets and delayed many more: there were 60,877 retransmission timeouts, and up to 1,755 clients' sockets were backing off at once,
some for over 3 s. No socket dropped anything for want of memory. The wait of 28 s did not recur; we infer longer back-offs, but have not shown them.
While no gateway is prompt, a client whose requests are held up like this stays where it is for up to 15 s, because it still hears heartbeats (`journal/099`).

This venue is smaller than the one that collapsed, and its overload half as long. That run has not been repeated, nor the older build tried here.
