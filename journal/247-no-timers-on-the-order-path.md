# 247: No timers on the order path

**Problem.** At 40,000 requests a second an order took 2.4 to 2.9 ms, and met five timed waits. The limit Y, a write to two disks of three plus five hops between
sleeping threads, is 0.55 to 0.65 ms on the same machine. The goal was 2.5 Y, or 1.5 Y with spinning. **We reached 3.7 Y, and at best 2.1 Y with spinning.**

## What changed

- A relay sends each replica of its machine a notice over TCP when it has added blocks. The core's thread used to look every 50 µs.
- Gateway replicas have a link to each witness, and count their own word at once. Attestations used to go through a relay's memory, with another look every 50 µs.
  The relays still get them, at most once a millisecond, for all other replicas and for a gateway whose link is down.
- A desk sends in the cycle that read the request. It used to wait for up to 300 µs.
- A thread with over 1,000 sockets used to look at them every 300 µs. It now blocks on them below 25,000 events a second. **Above that the nap stays,** because
  [006](006-one-machine-at-peak.md) found it worth much near saturation. The threshold is a little under a desk's rated load, and was not tuned.

## Method

Whole runs in turns failed. The host withheld between 3 and 170 s of processor time in a run, and one build gave medians of 14.0, 2.7 and 3.5 ms, against 2.7, 4.5 and 2.9 for
its parent. So [the experiment](../experiments/waking) has all processes change design twice a second within one run. The load is `spot.toml` without its fault, for 35 s, on 32 virtual processors of an AMD EPYC.

| p50 in ms | Calm host (2 s withheld), Y = 0.55 | One desk in each front end (18 s), Y = 0.62 | Busy host (200 s), Y = 0.64 |
|---|---|---|---|
| Notices and direct attestations | 2.44 | 2.88 | 4.8 |
| and no timer for sending | 2.29 | 2.76 | 5.2 |
| or no nap over sockets | 2.20 | 2.45 | 5.7 |
| **Neither timer.** Each row below adds one thing to this | **2.04** | **2.35** | 6.3 |
| The core also looks every 50 µs | 2.09 | 2.40 | 5.4 |
| An entry every 150 µs, while the disk is busy too | 2.09 | 2.37 | 5.8 |
| One entry in flight | 2.32 | 2.64 | 4.2 |
| The load does not gather its requests for 200 µs | 1.99 | 2.32 | 4.7 |
| `spin_us = 100` | 1.96 | 2.23 | 5.8 |
| `spin_us = 2000` | | 2.04 | |

The busy host's column is mostly noise: the load's 200 µs cannot be worth 1.6 ms. It may also mean that fewer, larger batches win when every wake-up is slow. On the calm host p99 was 4.1 ms with the timers and 4.4 without.
About two thirds of the gain from not napping was in the load's own reading, since the client library shares that code.

A whole run with `spin_us = 2000` and one desk gave 1.46 ms, with Y = 0.71, and took twice the processor time. Nothing was pinned, and Ratis's log thread cannot spin.
Aeron Cluster's bare echo with fsync, run in turns, had 1.39, 1.46 and 2.19 ms. **The venue is slower than that.**

**A wrong guess:** that waking the core would be quicker than its naps. From the relay to the end of execution took 140 to 156 µs with naps and 172 to 198 with notices, probably because a napping thread keeps its
processor awake. Direct attestations took certification from 168 to 183 µs down to 110 to 123. The two together gain nothing measurable in the median. They take an idle witness's core from 490 wake-ups a second to 115.

## What is left, in µs, on the calm host

| From the load to the leader's next entry | Commit | Numbering and relay | Execution | Certification | Gateway to desk | To the client |
|---|---|---|---|---|---|---|
| 548 | 779 | 100 | 171 | 109 | 197 | 134 |

The wait for an entry (285) and the commit make 1.06 ms, against the yardstick's 0.35. From an entry's stamp, the leader begins to write after 75 µs and has synced after 377. A follower has the entry after about 130,
but begins to write only after 310, syncs after 610 and has numbered it after 770. Entries come every 424 µs, so the follower's log thread is nearly always still busy with the last one. Sending entries
sooner only moved the wait from before the stamp to after it. **About 0.7 ms is therefore the price of Ratis's log thread and our hand-offs around it,** with a write that takes 300 µs where a bare one takes 210.
A log of our own, with several writes in flight, is the next step.

## Idle, and at higher rates

An idle `./meridian up` took 1.5 processors a minute after its start, **against a goal of 0.25.** The naps were never the main cost. It had 14,000 wake-ups a second of about 100 µs each:
consensus 0.25, the compilers 0.24, desks 0.20, and the rest spread thinly over statuses, pings and the Raft entries of ticks and announcements. Idle desks now step every 25 ms instead of every 2.
On eight shared processors, that took the desks from 1,070 wake-ups a second to 350, and with the notices the whole cluster from 11,300 to 8,500. Processor time there did not fall: it was 1.2 before and 1.9 after, with other work beside both runs and two more processes in the second.
The rest needs slower heartbeats, on which the detection of faults depends, so we left it.

The gateway role and delivery are not the bottleneck. In one run each at b6416c64 on a busy host, the busiest gateway thread used 0.18 of a processor on `peak.toml`, and 0.12 on `twice-the-peak.toml`, where the core gave way.
On `peak.toml` p50 was 346 and 457 ms in two runs, nearly all of it before a desk sent the order on: eight desks were saturated by 60,000 sockets. **The goals for peak are missed by far.**
