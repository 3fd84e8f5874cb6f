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
- A damaged old entry that is read for a lagging follower seems to stop the leader.
- A FIX order that gets a session-level Reject leaves its attached stops until the next request.
- `Outlet.answer` does not ask `mayHearAll`. A second reading found that sound: a question is handled only once it holds, and a role stops running ahead while a front end that does not compare is linked.

## The planted answer before certification

Since roles run ahead, the plant `ANSWER_BEFORE_CERTIFICATION` raises other alarms first, and its own only at seed 179. That search filled the JVM's code cache, which stopped the compiler and held up the whole build, so the cache is now larger.
A plant that only answers early, and does not also move `released` back, would be found sooner.
