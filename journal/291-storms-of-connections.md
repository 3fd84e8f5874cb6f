# 291: Storms of connections

**Problem.** On separate machines with full links, clients left 127,000 connections for silence, and orders waited 30 s. In an outage the load ran out of files.

**Method.** `StormTest`, in simulated time, with six front ends. Each row is one change, and the case that it is for.

| Case | Before | After | The change |
|---|---|---|---|
| An outage of 30 s with one front end dead: dials for each session | 122 | 2.6 | Scouts are kept without TLS too, and a search slows down after two answers |
| The same: open connections for each session | 5.1 | 3.2 | |
| No front end for 10 s: dials for each session | 665 | 104 | The rest between rounds doubles up to a second, as the readers' did |
| Silence at one front end after another for 30 s: logins | 41 | 7 | From the second such move on, patience doubles |
| Twice what the link to the clients carries: the longest wait | 2.5 s | 1.5 s | The library takes waits that keep growing for an overload |

**A real link that drops packets still breaks the 2 s.** In one run on a busy machine, `tc` held all traffic from the front ends to 1,500 clients to 5 Mbit/s, with a queue of 1,000 packets, while they offered 8,000 requests a second for 30 s.
The link stayed full, 5,200 a second were executed, no answer was wrong, and there were 0.8 moves for each session. But the queue dropped 63% of its packets, p99 was 8 s and the longest wait 32 s. It is [O36](bugs/O36-a-full-link-that-drops-packets.md).

**What it costs.** When all front ends have been down, a client is back within a second instead of 100 ms. One whose third front end in half a minute freezes waits 1.4 s to leave it, and longer at the fourth, which breaks the 2 s.

**Tried and dropped.** Keeping a login through an outage without TLS, as is done with it. Clients are promised `try_again` after 2 s, and only sessions that are not logged in gain.

**Standbys and scouts stay.** Moving without asking is simpler, but it cancels the orders of every session with cancel-on-disconnect whenever the whole venue pauses for 700 ms. Standbys are 84 lines of the library, and the front ends' part now serves plain scouts too.
They can go once a run shows that a lost front end's 16,000 handshakes fit in a second at peak. We had no such run.
