# 891: An engine's clock is judged by round trips alone

## The problem

A FIX order says when it was sent only by its engine's clock. The front end believed that clock if the Logon was about right by its own wall clock. A clock that is 4 s fast behind a link that is 4 s slow looks just so ([KN4](bugs/KN4-a-fast-clock-let-late-fix-orders-execute.md)).

## Options

| Option | Verdict |
|---|---|
| Test after every Logon, and take no order until the answer | Sound, but every failover then costs resent orders a round of the sequence and a round trip, out of their 1.5 s. The test also waits behind any backlog |
| Count from the Logon's answer until a test is answered | Sound, and free for an engine that speaks at once. But a program that reads only after it has sent an order answers late, and would have that order rejected |
| The same, and hold such an order for up to a second while testing again | Chosen |

`EngineClock` keeps two bounds on how far the clocks are apart. No message comes before it was sent, and no answer is sent before its question. The deadline goes by the bound that makes the order oldest.
A held order keeps the other bound as it was on arrival, so a clock that is set back while it waits cannot make it younger.

A stamp that goes backwards proves a step back, since messages keep their order, and that would spare one test. It was left out, because an engine that stamps messages when it queues them would then have old orders taken as fresh.

## The core's part

The core compares each Logon's delay with the last, to find a step back between two connections. Its figure could only fall, so one early stamp spoiled it ([KN6](bugs/KN6-one-early-stamp-made-fresh-resends-stale.md)).
Setting it from a record's own time would let a record that waits in the sequencer hide a later step. So the record also says how much the front end has seen the clock lose, and the figure rises by no more than that.

## What cannot be seen

A clock that steps forward just as its link slows by as much sends the same bytes at the same times as an engine that has been idle. A test would then show a long round trip, but so does an engine that is slow to read its reports, whose orders are fresh.

A program that never answers a TestRequest has all its orders aged by the time between the Logon's answer and its first message. The benchmark in `experiments/fix-orders` was one, and now answers.
