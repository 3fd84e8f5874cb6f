# 1280: Where the target's time goes

## The questions, each written before its runs

1. `target.toml` has not run on this design: our own Raft, shared connections, and desks that compare the witnesses. It does not fit on one machine. On at most 165 processors, where the sizing page lists 220, does it meet its marks?
   Which steps take a typical order's time, which take that of the slowest, and which thread has no room? Where does the ramp saturate? Is release 0.5.0 any different on the same machines?
2. The publishers fell behind because nobody waits for them. Can the witnesses publish, now that a link costs them less, so that admission waits for the feeds too? Their machines' links are the doubt.
   Deciding threads waited for a processor for up to a seventh of the time, on machines that were half idle. Does a priority end that, or a processor of their own? And do replicas still stop to collect what copying a snapshot leaves?
3. With the backstop, the new rule of admission and the cheaper core, does the target meet its marks on machines that were timed first, as in 680? Is 0.5.0 any different there? Where does the ramp saturate, and what does TLS cost?

## 1. At a54928fff

The venue had 38 virtual machines with 163 processors, and 41 more with two each made the load. [The scripts](../experiments/machines/README.md#where-the-time-goes) marked the order path, and async-profiler sampled the fall. There was no TLS.
**These machines were Zen 3, and their hosts withheld 26 of the venue's processors throughout.** Those of [680](680-the-target-on-the-release.md) were Zen 5, so the two do not compare. We left out 0.5.0, because our first start had wasted the time for it.

| Machines | Processors each | Busy in the fall | Of that, the links' tunnels and the kernel's threads | Withheld: mean, most | Most MB a second, in or out | A bare echo then: p50, p99 |
|---|---|---|---|---|---|---|
| 3 sequencers | 4 | 1.8 | 0.9 | 0.5, 0.7 | 42 | 3.6, 17 ms |
| 3 witnesses | 6 | 3.2 | 1.0 | 0.6, 1.5 | 69 | 4.2, 20 |
| 3 risk replicas | 5 | 2.5 | 0.6 | 0.2, 0.4 | 34 | 2.7, 12 |
| 3 publishers | 6 | 3.3 | 0.8 | 1.2, 1.8 | 232 | 5.8, 36 |
| 2 snapshotters | 5 | 2.7 | 0.6 | 1.0, 1.4 | 113 | 4.8, 28 |
| 18 front ends for orders | 3 | 1.6 | 1.1 | 0.6, 1.8 | 12 | 8.4, 83 |
| 6 other front ends | 6 | 2.5 | 1.0 | 1.1, 2.9 | 151 | 5.0, 58 |
| 41 of the load | 2 | 1.0 | 0.7 | 0.4, 1.1 | 44 | 11.6, 141 |

**`target.toml` failed.** No answer was wrong, lost or repeated, but 223,685 were late, and market data and drop copy were up to 56 s behind. The ramp was stopped before its check had ended.

| | Offered a second | Executed | p50, ms | p99 | Worst wait | The limit, and how it was counted |
|---|---|---|---|---|---|---|
| The fall | 600,000 | 387,000 | 163 | 1,720 | 6,652 | 445,000: the deciding thread took 2.0 µs for each of 440,000 records a second, and 1.15 records make a request |
| Without the leader's zone | 600,000 | 420,000 | 193 | 1,958 | 4,588 | 530,000, likewise. The two witnesses that were left ran for 78% of the time |
| The ramp, at 300,000 | 300,000 | All | 23 | 72 | 200 | 4 ms on idle links: six crossings of 0.55 ms, and two fsyncs of 0.35. On these links under that load it is 9.5 ms |
| The ramp, saturated | 800,000 to 1,300,000 | 574,000 to 600,000 | | 758 to 995 | 1,794 | 650,000: 1.5 µs a record, with 200,000 accounts |

### An order's steps

Times are in ms, and each is the mean over the orders near the median, or over the slowest 1%. A step in italics crosses the network. Orders that the library refused have no steps.

| Step | Kind | The ramp at 300,000: typical | Slowest 1% | The fall: typical | Slowest 1% |
|---|---|---|---|---|---|
| The load's own lateness | Waiting for its pace | 0.8 | 7.3 | 2.9 | 5.9 |
| *To the desk* | Sending | 2.6 | 18.9 | 11.2 | 83 |
| Admission | Waiting for the window | 0 | 0 | 9.5 | **2,142** |
| *To the leader* | Sending | 1.7 | 3.8 | 5.1 | 25 |
| Into an entry | Waiting for its pace | 1.0 | 1.0 | 1.0 | 1.0 |
| *To a follower* | Sending | 1.6 | 1.8 | 2.3 | 2.9 |
| Onto two disks, with the mark | Disk | 1.0 | 1.2 | 1.6 | 1.7 |
| Until two sequencers know that, and have numbered it | Waiting for the second follower | 1.3 | 1.6 | 2.1 | 2.6 |
| *To two witnesses' relays* | Sending | 2.3 | 2.4 | 2.9 | 5.3 |
| Until two have decided | Computing, and waiting for the records before | 2.5 | 7.8 | **165** | **315** |
| Hashing | Computing | 0.7 | 0.7 | 1.0 | 0.9 |
| The gateway role | Computing | 1.9 | 2.4 | 4.6 | 4.6 |
| *To the desk, from two* | Sending | 2.6 | 6.5 | 6.0 | 45 |
| The desk's writes | Computing | 0.4 | 2.8 | 5.5 | 40 |
| *To the client* | Sending | 2.1 | 25.8 | 7.6 | 19 |
| **All** | | **22.6** | **84** | **228** | **2,693** |

With room, a typical order spends 57% of its time being sent, 24% computed, 14% waiting for a pace or a peer, and 4% on disk. The slowest are slow on the clients' links in seven cases of ten, where the bare echo's p99 was 26 ms.
Without room, three quarters of a typical order's time is the queue before the second fastest witness, and the slowest wait at their desks.

### Why the last were last

| Thread | Running in the fall: mean, most | Waiting for a processor | |
|---|---|---|---|
| A witness's deciding thread | 0.87, 0.92 | 0.07 | **The limit.** Reading ahead is 23% of it, new orders 31% and liquidations 13%. In the four seconds with most liquidations the venue sequenced 210,000 to 350,000 records a second |
| A publisher's | 0.83, 0.90 | 0.12 | **Nobody waits for these,** and they have the same work. One was 2.5 s behind at the end of the fall, and two were 10 s behind. Their front ends then stopped serving until they had caught up |
| A risk replica's | 0.83, 0.84 | 0.05 | They kept up |
| A front end's for feeds | 0.59, 0.76 | 0.05 | Next, at about 550,000 |
| The role market data | 0.50, 0.75 | 0.12 | Likewise. A third of it lays out the same messages once for each of twelve links |
| The risk role | 0.45, 0.46 | 0.03 | |
| The role gateway | 0.41, 0.53 | 0.09 | At about 800,000. Its time is on the order path |
| A desk | 0.39, 0.47 | 0.24 | Its machine's tunnel takes three times as much |
| The leader's consensus | 0.36 | 0.15 | |

Most of a replica's lag was its host's: the two publishers and the witness that fell furthest behind were the three from which most was withheld. The longest collection of a replica took 26 ms.

### What went wrong

The first start cost 56 of the sitting's 97 processor-hours, and gave nothing. Machines with 5 processors have just under 20 GB, so five replicas could not start, and our script went on without them. They now get a heap of 18 GB, and the script stops.

## 2. With witnesses that publish

The build was a54928fff with [1281](1281-one-layout-for-all-links.md), [1282](1282-copying-a-snapshot-quietly.md) and the core's changes of 210af3b2b. The venue had 163 processors again, of Zen 5 this time, and its hosts withheld 20 of them. The sitting cost 29 processor-hours.
There were no publishers. Witnesses had 8 processors, front ends for orders 4, and the other front ends 5.

**`target.toml` failed again,** with no wrong answer. It executed 496,000 a second in the fall and 526,000 without the zone, and 87,721 outcomes were late.

**The witnesses can publish.** They ran 4.4 processors and sent up to 339 MB a second, and their bare echo still had a p99 of 28 ms. Market data's p99 fell from 53 s to 2.0, and drop copy's from 51 s to 7.9.
The firm that was furthest behind read from a front end whose host withheld two of its five processors. The same happened to two risk replicas, of which one fell 14 s behind.

**The fall is not evenly dear.** Its second half was carried in full, and nearly all shedding was in the first.

| Seconds of the fall | What happens | µs a record on the quickest witness | On the quickest replica | Requests a second |
|---|---|---|---|---|
| 2 and 3 | Open orders fall from 2.9 million to 1.4. The compilers take a tenth of a processor | 2.2 | 1.7 to 1.9 | 380,000 |
| 11 and 12 | Deleveraging, with 100,000 proposals a second | 2.5 to 2.8 | 2.2 | 260,000 |
| 19 to 24 | | 1.2 to 1.5 | 1.0 to 1.1 | 600,000 |

Three quarters of the proposals were copies or out of date. Each risk replica proposes everything, and the two that were behind went on at 25,000 a second after the prompt one had finished. We reckon those at 2% of a deciding thread, and left them, since they are what liquidates if the prompt one dies.

**Neither a priority nor a processor of its own helps a deciding thread.** The three took turns of 3 s on the two snapshotters. These are the shares of the time in which that thread waited for a processor.

| | As it is | `nice -10` | Alone on a processor, as far as our own threads go |
|---|---|---|---|
| The slower machine | 0.066 | 0.050 | 0.096 |
| The quicker | 0.024 | 0.022 | 0.042 |

What matters is the host. Machines of one kind took from 1.03 to 1.55 µs for the same records.

## 3. With the backstop and the new admission

The layout was that of the second question. We started 96 machines, timed each for 12 s, and gave back the 17 slowest. All were Zen 3. [performance.md](1423-earlier-figures.md#the-target) has every run that finished, and **all failed.**
This table is of the fall of the first, at 20890e254.

| | Offered a second | Executed | p50, ms | p99 | The limit, and how it was counted |
|---|---|---|---|---|---|
| The fall | 600,000 | 355,000 | 147 | 1,044 | 405,000: a witness's deciding thread ran for 0.88 of the time, at 2.1 µs a record. With no proposals and the 1.3 µs of the quickest replica's best seconds, it would be 770,000 |

| Step | Kind | Typical, ms | Slowest 1% |
|---|---|---|---|
| The load's own lateness | Waiting for a processor | 2.5 | 248 |
| *To the desk* | Sending | 7.0 | 133 |
| Admission | Waiting for the window | 51 | **829** |
| *To the leader* | Sending | 3.4 | 20 |
| Into an entry, *to a follower*, onto two disks and numbered | 1.0 waiting, 1.4 sending, 0.7 disk and 1.1 waiting | 4.1 | 4.4 |
| *To two witnesses' relays* | Sending | 4.6 | 4.9 |
| Until two have decided | Waiting for the records before | **130** | 132 |
| Hashing | Computing | 1.6 | 1.5 |
| The gateway role | Computing, and waiting for the certifier while far ahead of it | 14.5 | 13 |
| *To the desk, from two* | Sending | 2.8 | 39 |
| The desk's writes | Computing | 3.5 | 31 |
| *To the client* | Sending | 6.5 | 151 |
| **All** | | **231** | **1,606** |

Four fifths of a typical order's time is waiting for the deciding thread, at the desk or in the stream. Of the slowest, two thirds waited longest at their desk, and nearly all the rest on a load's machine or its link, in the first seven seconds.
The witnesses' deciding threads ran for 0.88 and waited for a processor for 0.06, and their hosts withheld 1.4 of their 8 processors. No other thread that an order waits for ran for over 0.52. Timing the machines first did not help: a witness's host that withheld next to nothing in the timing withheld up to four processors in the run.

**Proposals are now a third of the records in the worst ten seconds.** The three risk replicas made 2.1 million in the fall, against 0.7 million for 0.5.0 on the same machines. At 2499ed7a4, where a takeover restores the initial margin, they made 1.3 million.

**[Taking turns to propose](../experiments/proposers-in-turn) saved nothing in its one run:** 1.29 million proposals against 1.30. All three risk replicas were further behind for most of that fall than the 250 ms for which they wait for each other, so it was a poor test.
That run was still draining nearly two minutes after its phases, and we gave the machines back without its figures or its check. The sitting cost 184 processor-hours.

**After the first pair of runs we took the difference for a regression,** 355,000 against 448,000. The second pair was 394,000 against 374,000. Two pairs cannot tell. The rate without the zone also fell from run to run, from 468,000 to 287,000, and we did not find out whether the hosts or the builds did that.

## What stands in the way

1. **The deciding thread,** which needs 2.1 µs for a record of the fall on Zen 3 and 1.2 to 2.8 on Zen 5, where 600,000 requests a second leave it 1.4. The profile is flat: reading ahead is a quarter, and no method of the rules has 4%. Only [several threads](950-rules-for-a-core-in-lanes.md) can give that much.
2. **Three copies of every proposal.**
3. **The hosts.** Any replica or front end that loses two processors falls seconds behind, and each run had several.
4. **The links,** for the 25 ms. With room to spare, p99 was 72 ms where a bare echo's was 26.
