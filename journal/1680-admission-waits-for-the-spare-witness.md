# 1680: Admission waits for the spare witness

## The problem

An outcome needs two witnesses of three, so the desks' windows follow the second fastest. The third could fall behind without limit, and the loss of another then stopped all answers for as long as it took to catch up ([TW1](bugs/TW1-a-slow-third-witness-stalls-a-failover.md)).
Promise 40 says that a replica which dies, stalls or comes back delays nobody, so the venue cannot simply wait for all three.

## Options

We reasoned through these, and built only the last.

| Option | Why not |
|---|---|
| The quick witnesses hold their cores back | It delays cancels too, and a core that waits for a peer can deadlock with one that waits for certification |
| Count what the third has not applied as in flight, as for risk replicas | A witness at a ninth of the pace has 4.5 s of work when it is 500 ms behind. A window would admit nothing for that long |
| Name another witness | The usual layout has no fourth matching replica |
| **The replicas give the desks a limit, which moves on at a part of the slow one's pace** | Chosen |

The limit is a record's number, so desks share it without hearing of each other. It is what the witness has applied and 400 ms of its own pace. While the sequence is beyond that, the limit moves on at nine tenths of its pace, or at half if it is far behind.
The wait begins by the lag in time, and not in records. A witness behind a long link has a steady lag, and holding the venue to a number of records would strangle it.

## What failed

These are single runs in simulated time, with 600 sessions and two witnesses that carry 20 orders a millisecond. Each figure is the third one's worst lag in ms, from 14 to 18 s after it slowed.

| Its pace, and the load | The limit alone | And a short window for clients | And only urgent requests pass | Longest wait at the end |
|---|---|---|---|---|
| 19 and 25 | 971 | 978 | 978 | 737 |
| 15 and 40 | 734 | 460 | 463 | 878 |
| 10 and 25 | 977 | 472 | 471 | 747 |
| 5 and 15 | 4,307 | 486 | 493 | 821 |
| 3 and 25 | 12,819 | 3,818 | 506 | 927 |

At first, overdue requests passed the limit after 500 ms. A client's usual window is 1,250 ms, so it never closed, and all the load came through half a second late. The short window mends that.
Each session could then still send a few requests every 500 ms, which was all that the slowest witness could apply. Waiting for 800 ms lowers that floor.

## What is left

The floor remains, since no order may wait 2 s: about three requests a second for each busy session. A witness that cannot apply that many falls behind, and is not ready.
A sudden slowdown is noticed after about 300 ms, and what was admitted meanwhile takes a witness at a ninth of the pace some seconds to work off.
The cost at the brief's peak on equal machines has not been measured.
