# O2, P1, K23, O12, O13, P7, L2: Front ends guessed whether their trouble was their own

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

A machine that was cut off kept its traders for as long as that lasted, and so, for too long, did a front end that lost packets. Replicas that were slow, paused or far away made every front end throw everybody out.

## Cause

A desk judged by its own pings, which look the same in both cases. The tests that would have shown it had been dropped or weakened.

## Fix

A desk only measures how long its outcomes take. When that is long it scouts the other front ends, and sends its clients away if one says that it is much quicker (`OtherFrontEnds`). If it cannot reach one of them it says `ask_others`, and both of our clients then scout for themselves. Clients do not scout on every `unavailable`, since in an outage 60,000 of them would make two handshakes each.

One guess is left. A desk that hears no sequencer, no replica and no other front end closes its connections, so that stock clients leave it too. A review found that a stock client still stayed, without limit, at a machine that was cut off together with a replica, which is the very case of P1. So after 1.5 s a desk also closes its connections if it hears just one replica, and none of two or more other front ends (`MovingTest.evenIfItCannotAskTheOtherFrontEnds`, which failed before). With only two front ends it cannot tell that from the loss of the other's machine, and waits.

## Test

`MovingTest`, and the cases that are back in `FrontEndFaultTest` and `SlowVenueTest`. Those for each ID failed before. One of them has [a longer limit than it had](L1-a-move-takes-five-round-trips.md). The reproductions of O2, K23, O12 and O13 say that the bugs are gone; in O2 the trader waited 0.9 s. The outsider, with a machine cut off for 8 s as in P1, found worst waits of 1.42 and 1.85 s. A third run, on six shared processors that were 99% busy, broke the limit with 3.0 s. There the leader was on the lost machine, and its desks closed their last connections only after 2.05 s, so a stock client can still be a little late.

## Cost

If two machines of three are lost, the third closes its connections until it hears more. Front ends for orders must reach each other's client addresses. Protocol: the notice `ask_others`, a number in the answer to a scout, and an answer to each of its heartbeats. A desk now stops if it would send a session's requests out of order, since moving the client would hide that mistake.
