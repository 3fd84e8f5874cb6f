# 187: What the old tests found in the new order entry

**Problem.** Order entry was rewritten as a front end with replicas behind it, and its tests were ported by a model that had not written it. The old
tests stepped one object that was both socket and core. They now step three front ends and three replicas, which fail apart, on one thread and a
simulated clock. A request that is turned away before it reaches a book costs a stepped replica a fifth of an order, which is within what
[184](184-shedding-without-folds.md) measured (an eighth to two fifths). The times below are simulated, so they repeat exactly.

**What failed.** Nineteen of 249 cases failed at first. These were faults of the system:

| Fault | How it showed | Remedy |
|---|---|---|
| A rejection took a whole credit, and desks have equal credits, so the busiest desk could not get rid of its excess | Waits of 2.3 to 2.8 s at twice capacity | A late request takes a quarter, and turns that come too seldom take only late requests |
| A session counted as quiet if it had nothing in flight. A steady small trader always has something, and with very many sessions nobody has | Quiet sessions waited 10.4 s at three times capacity | Quiet is under half the rate of the average session that waits |
| Two equally slow replicas were never behind each other, so neither was replaced | Waits of 14.6 s while the third was well | A pair is also held to the clock |
| A session over its rate limit was held back for a second, and its backlog was then shed, which is free | It wrote its whole backlog, 1.2 MB | Time lost to its own waste does not count |
| A rationed login was kept and tried again | It evicted a newer login at another front end | It gets `try_again` at once |
| A restarted front end's sessions stayed until the timeout | Cancel-on-disconnect was up to 3 s late | It tells a replica that it has started |
| A login that was sequenced in a gap stayed if its password then changed | The session was logged in for ever | A refusal, too, says who holds the session |
| Every first desk chose the same two of three replicas | Found by reading | A different sum |

**What did not help.** Letting credits fall below their floor when the round trip passed 350 ms. With 3,000 sessions on a venue of 2,000 requests a
second, the quiet waited 4.4 s with it and 3.7 s without. The cause was that at the start of a crowd everybody looks quiet. A session that has
waited long among the quiet is now judged again (2.3 s), and may be two requests ahead of its rate and not three (under 2 s). For a while that test had been
replaced by one on a faster venue, and both now stay.

**Tests that changed.** All others are as they were, with a fault of the old gateway put on the front end, its link or both its replicas.
Nobody else has yet checked this table.

| Old test | Now | As strict? |
|---|---|---|
| `ConvoyTest`: the quiet keep up at the slowest gateway | `OverloadTest`, with three sets of speeds | Stricter: the loud too have 2 s, and the quiet lose nothing. Only the fastest replica's queue is bounded, since nobody waits for the others |
| A far slower or frozen gateway does not set the pace | The same for a replica, and for a frozen front end | Yes, and a slow replica now moves nobody |
| A price feed is not held back, while traders wait over 2 s | Also an operator. Traders need only wait 500 ms longer than it | Yes. Waits over 2 s are now a fault |
| An outage's backlog goes first (3.75 s) | It is cleared within 2 s (4 s), and nobody moves | Stricter |
| A busy session keeps its part of the pool | It loses nothing beside a flood | Yes: outcomes in place of a gauge |
| A cancel goes straight in during an outage | It is answered within 5 ms of the quorum's return, ahead of nearly all of the flood | The same limit. It now waits for a credit meanwhile |
| A session on probation is trusted again with 4,000 in flight | With all of the desk's credits | Yes: probation allows 128 |
| A fenced gateway is left in time; a rebuilt one serves again; one that falls behind sheds its clients | `ReplicaFaultTest`: nobody is delayed by 10 ms or moved; a gap. A front end that falls behind still sheds | Stricter |
| A stall while the other gateways are too busy to report | Every core stalls, and two replicas are frozen | Nearly. If all three are frozen for 850 ms, clients are now sent away |
| Reconnecting gives no fresh start | It goes on after a login that is rationed | Yes |
| Three races of logins | Their steps follow the new round trips. A retried login has 20 ms, not 10 | The same assertions |
| Of a gateway that runs twice, the earlier stands down (`TwinReplicaTest`, three cases of `TwinWatchTest`) | Both copies of a front end serve, and no session is ended | The mechanism is gone: a replica has no clients, and a front end no state |
