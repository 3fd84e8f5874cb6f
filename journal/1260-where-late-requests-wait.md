# 1260: Where late requests wait in a crash

## The problem

`crash.toml` had at most 17 late outcomes at 908eb3d2, and 2,497 and 207 at eb404674 ([1110](1110-what-limits-a-crash-on-one-machine.md)). Five changes were suspected, and no run said when or where a request had waited.

## Method

The benchmark now splits each wait of over 1.5 s at the moment of sending and at the sequencer's stamp, for each second (`SlowOutcomes`). `experiments/venue-profile/fall` runs the first 14 s of the fall, with the leader killed in the ninth, and stops before the check.
We ran it in turns on one virtual machine of 32 processors, at 908eb3d2 with that tally added, and at a54928fff with the same. The late counts are of the first 16 lines that a run printed, which cut the first pair short.

| Commit | Withheld, s | Executed a second | Over 1.5 s | Late | p99, ms | Worst wait, ms |
|---|---|---|---|---|---|---|
| 908eb3d2 | 282 | 153,000 | 61,755 or more | 205 or more | 1,614 | 2,933 |
| a54928fff | 323 | 207,000 | 37,734 or more | 21 or more | 1,516 | 3,244 |
| 908eb3d2 | 29 | 258,000 | 18,972 | 16 | 1,376 | 2,605 |
| a54928fff | 6 | 285,000 | 11 | 0 | 946 | 1,655 |
| 908eb3d2 | 2 | 277,000 | 249 | 0 | 918 | 1,835 |
| a54928fff | 1 | 284,000 | 399 | 0 | 1,004 | 1,942 |

## What it shows

**These runs show no regression.** The newer commit executed more in each pair, and lateness followed the host at both. Three more runs of it on another machine had 12 or more, 20 and 0 late outcomes. Nothing here covers the later 31 s of the fall.

**A slow request spends about 1.1 s before it is sequenced, and 0.3 to 0.5 s on the way back.** The load sends it another 0.1 to 0.4 s late. That happens in the first two seconds of the fall, when the venue executes half to three quarters of what is offered, and again wherever it slows down.
The first part is the desk's backlog. A client's window always lets one request through, so 60,000 quiet sessions hold back only once they wait about a second.

**Most late requests belong to sessions that reconnected.** They are 1% of the slow ones, and had all 69 late outcomes of the eight runs after the first. A session that moves by choice gives up its place in one backlog, logs in through the venue's queue, and joins another backlog.

## Waits that the checker passes

A storm of reconnections among 96,000 sessions was reported to have had waits of 8.6 s and no late outcome. We did not have that workload or its record, so this is from reading the code.
The report counts a wait from when the request was due, and the checker from when it was sent. Losing a front end excuses nothing, and a request that a client leaves unread is in neither figure. That leaves the load's own lateness, for which a run should end with `NOT SHOWN`.
A starved run of ours had just that form: waits of 10 s, nearly all of it before the request was sent, and none late. The new lines will say whether that storm is the same.

## Wrong guess

That one of the five changes had done it. Waits of 1.5 s are usual at both commits whenever the venue falls well short of its load, so a slightly slower host turns none into thousands.
