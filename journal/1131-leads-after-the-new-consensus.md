# 1131: Leads after the new consensus, shared connections and attached stops

None of these has been shown to be a bug. Each is written down so that it is not lost.

## What was checked

A check from outside recorded about 410,000 binary, FIX and web requests under 174 faults and steps of a roll, up to commit 4eeb4b377. It found no loss, and no wrong answer besides TT1, TT2 and TT3, which are mended.
It ran on full processors, so it says nothing about the two seconds. It did not cover power cuts, TLS, two sites, changes of members, high load, fractional fees, position limits or the back office's API.

## From runs on full processors

| Seen | State |
|---|---|
| Four of six runs with a paused leader had late outcomes, and one waited 14.9 s | Not examined |
| The outsider's `annex` reported `annex-replay-acted` 21 times | The three that it printed were replays of an order whose rejection was final, and which got that rejection again. The manual says so, and the checker now allows exactly the first rejection again. The others were not read |
| The outsider's `short` reported `wrong-repeat` and `wrong-gate` once | LK1 gives the first, but the run kept no record. The checker also takes a receipt for kept at the next heartbeat, even while repeats are owed |
| A new web server with 400 keys refused many orders at a venue of 0.5.0 | With 40 keys it refused none. Not examined |
| With its clients on shared connections, a scene of `StormTest` waited 2,285 ms | Unexplained. The committed test gives each client a connection of its own |
| `ShortOfDiskTest.noHistoryGoesBeforeThePeriodIsOver` allows 45 simulated seconds | Over twelve seeds it takes 33 to 44, and once took 46. Any change to the timing of messages draws it anew |

## From reading

- A take-profit and a stop-loss that each close a part of a position are not a pair, so both can fire.
- `MarginReader.depth` ignores that a liquidation of version 6 can reach bids within 1%.
- A damaged old entry that is read for a lagging follower stopped the leader. That was a bug, [DE1](bugs/DE1-a-damaged-old-entry-halted-the-leader.md).
- A FIX order that gets a session-level Reject leaves its attached stops until the next request.
- `Outlet.answer` does not ask `mayHearAll`. A second reading found that sound: a question is handled only once it holds, and a role stops running ahead while a front end that does not compare is linked.

## The planted answer before certification

Since roles run ahead, the plant `ANSWER_BEFORE_CERTIFICATION` raises other alarms first, and its own only at seed 179. That search filled the JVM's code cache, which stopped the compiler and held up the whole build, so the cache is now larger.
A plant that only answers early, and does not also move `released` back, would be found sooner.

## Late outcomes in a crash

[Journal 1110](1110-what-limits-a-crash-on-one-machine.md) found more late outcomes at eb404674 than at 908eb3d2. To see which changes caused that, we ran `crash.toml` at 61da1fc0b and 4b9be53a7, in turns on one machine of 32 processors.

| Commit | Verdict | Late | Shed | p99, ms | Worst wait, ms | µs a request | Withheld in the phases, s |
|---|---|---|---|---|---|---|---|
| 61da1fc0b | Failed | 3,377 | 28% | 1,843 | 3,883 | 89 | 417 |
| 4b9be53a7 | Failed | 29,708 | 40% | 2,277 | 3,899 | 98 | 708 |
| 61da1fc0b | Cut off during the check | | | 1,892 | 3,621 | | 1,932 in the whole run |
| 4b9be53a7 | Failed | 202 | 22% | 1,720 | 3,637 | 84 | 293 |
| 61da1fc0b | Failed | 1,543 | 29% | 1,851 | 3,588 | 89 | 507 |
| 4b9be53a7 | Passed | 0 | 2% | 655 | 1,474 | 73 | 2 |

No answer was wrong. Shedding followed the withheld time at both commits, and only one run was quiet, so these runs do not answer the question.

## The arbiter's drills

On a quiet machine the outsider's `arbiter` and `arbiter-2` held every promise, with the product of 4b9be53a7. At 2,000 requests a second, the worst wait for a lost site was 0.5 to 1.9 s over eight ways of losing it.
An earlier run of `arbiter` had failed only on the checker's list of answers to a replay.
