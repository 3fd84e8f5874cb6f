# 1831: Why FIX and the web waited longer than the venue in an overload

## The problem

In `web.toml` on a full machine, FIX waited for up to 60 s and REST for up to 11 s, while most binary orders had their outcome within one. The causes below were found by reading, after [runs](1830-the-peak-by-the-web-on-one-machine.md) had shown which interface waited. They were not mended one at a time on a whole venue.

## FIX

| Cause | Change |
|---|---|
| A thread has 4,096 places for requests whose reports are unwritten ([451](451-a-flood-of-fix-orders.md)). At 15,000 a second, a round trip of 300 ms fills them with requests that only wait in the venue. Each engine then has 64 for each round trip, and the busiest sends 1,400 a second | A request takes no place from 100 ms after it was passed on until its outcome. A flood's outcomes come promptly, so its reports are bounded as before |
| An order that found its session's window of 275 ms full was held until every earlier request had its outcome, and then took a round trip of its own | FIX keeps only the usual window of 1.25 s |

**FIX cannot refuse an order by itself.** Its MsgSeqNum must enter the sequence, and so must the number of its report. So the short window spared the venue nothing, and only moved the queue to where no desk could shed it.
We considered sending a `Shed` in place of each such order. But a busy engine's oldest request stays over 275 ms old for as long as the overload lasts, so all its orders would be rejected, at nearly the cost of carrying them out.

A venue that gets more FIX requests than it can sequence will therefore still answer them late. None executes late.

## The web

| Cause | Change |
|---|---|
| A pipelined REST request waited for the answer before it, so three in a row took three round trips | Orders, amendments and cancels are begun at once, and answered in order. That brought in [CG2](bugs/CG2-pipelined-orders-were-carried-out-and-not-answered.md) |
| A thread ran 4,096 tasks and then read its sockets again, so a queue of tasks could grow without limit | It runs all that a poll can bring |
| A thread that could not keep up refused only orders that were 1.5 s old | It refuses those that have waited for it for 250 ms, while over 1,000 wait |

To read a pipelined request under TLS, the server must tell it from a close_notify, after which it could not answer ([RD1](bugs/RD1-closed-https-connections-still-counted.md)). It now takes a record of over 288 bytes for a request.
A client that pads its alerts beyond that, and ends TLS before it has read its answer, loses that answer. We know of none.

**Refusing early does not save a thread that is far beyond its capacity.** A refusal still takes two system calls and two TLS records, and cancels are never refused. On five crowded processors, two servers with two threads each were offered somewhat more than those could take, and had waits of up to 9.5 s.

We did not build a window for all of a server's keys together. The desks give the quietest sessions their turns first, so the quickest outcome says nothing of an overload, and the slowest may be one key's own doing.
