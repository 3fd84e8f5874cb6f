# Attacking the front ends

An attack on the front ends' ports must not delay a trader by 100 ms, lock anybody out or use unbounded memory. A model that had written none
of the code read it, and then ran `testing/attack`, which is [now part of the outsider](1501-one-driver-from-outside.md), against `./meridian up`. The machine had 24 processors for this and a load
average of 50 to 120 from other work, so single worst waits are noisy. In calm they were 5 to 35 ms.

## What got through

| Attack | Before | Cause | Change | After |
|---|---|---|---|---|
| 128 subscribers read recent history | Every subscriber was dropped, with a gap in the output | Replays were limited by a rate, 8 million messages a second, which was more than the thread could read. The replicas closed both links at 32 MB | At most 32,768 messages on their way. Turns shrink as more connections wait | Live output 15 to 133 ms at worst, and nobody dropped |
| The same from the archive | A role's thread was 80% busy, and another's snapshot took 160 ms at the median | Each read strode back through all of the stream that was in memory | A table of milestones, searched by bisection | 28 to 59%, and 14 to 19 ms |
| Unfinished packets of 64 kB | The front end grew from 199 to 1,338 MB | Each of 18,000 strangers had a buffer | A client's packet has 2 kB at most | 131 to 314 MB |
| Debug packets before a login | Orders 177 ms, logins 1,376 ms | 1,000 packets of any size were tolerated | 64 units of 64 bytes | 30 and 46 ms |
| Wrong passwords from another address | Innocent logins took 500 ms | Pairs of address and session shared 16,384 places | An exact table | 90 to 430 ms, which is the last section's flood of connections |
| 18,000 sockets speak in one instant | Orders 150 to 219 ms | A desk deals with all that are ready before it reads the next order | 2,048 without a Login Request and 1,024 with a wrong password, for each desk | 63, 81, 111 and 112 ms |
| 64 connections ask for listings | Account queries 103 ms at the median | One queue, in which a listing takes 2 ms | A queue for each kind | 1 ms |
| Waiting off one's own waste (found by reading) | The session's orders were shed, which shortens a desk's patience with everybody | The wait counted from the last refusal, not from the end of the pause | It counts from the end | Nothing is shed |

A lower rate for replays was considered and not built: a thread or a link can be slower than any rate. Displacing order entry's strangers by address, as the
other ports do, was not built either. Under a flood from very many addresses it displaces first the firm that has two logins under way.

## What did not

Junk before and after a login ended no process. Sessions over their rate limits, their own `Shed` requests, storms of logins and resumes, and storms of
subscriptions moved no desk's clients. Four sessions without a rate limit, offering 776,000 orders a second, raised another's median from 3 to 24 ms, and its worst to 59. At a single desk the worst was 89 ms, and 118 for a burst of 200 orders.
Expired orders do get long turns and cheap credits, but a session still has only 4,096 in flight, and the worst wait beside them was 44 ms. No attack caused an election or fencing.

With a link held to 25 Mbit/s, at 4,000 to 40,000 orders a second, the worst waits of two runs were 0.1 to 1.8 s. Clients were sent away 1.0 to 2.2 s after the link narrowed. The first design's reached 4.6 s.

## What remains

- **More new connections than a thread can accept.** That is about 20,000 a second for each thread. The kernel's queue of 4,096 then fills, and an honest *new*
  connection waits 100 to 400 ms in it, or a second for its SYN to be sent again. Only a firewall can tell the two apart before the accept.
- **Handshakes.** Replaying one ClientHello 14,000 times a second delayed orders by 76 to 270 ms at worst, and logins by up to 1.8 s. The desks waited for
  safepoints and locks that descheduled threads held up, on a machine with a load average of 60 to 100. Giving the handshake threads the lowest priority did not help.
- **Volleys** are still at the limit. Room for only 1,024 would halve them, but would also turn away more of a dead front end's clients, who arrive by the thousand.
- **Subscribers beside 128 that ask for snapshots** of 40,000 orders waited 79 to 138 ms at worst.
- **By reading:** a desk that is nearly full of sessions has few places for strangers, so a flood displaces honest logins there. Somebody at a trader's own
  address can delay that trader's logins. A replay that the archive is slow to answer holds its share of the 32,768 for up to 2 s.
