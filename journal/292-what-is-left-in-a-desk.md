# 292: What is left in a desk's processor time

**Problem.** The front ends for orders take a third or more of the venue's processor time, and with the load's own sockets they are what limits `flood.toml` on 32 processors.

**Method.** One profile of the desks, with 14,000 sessions at 25,000 requests a second on a busy shared machine. A bare echo in C, with the same sessions and rate, ran straight after it.

| | µs a request |
|---|---|
| The echo's server, with epoll | 12.7, and 11.6 at 40,000 a second |
| The same with io_uring | 14.4, and 11.0 |
| Desks | 24.8 |
| In the kernel | 16.0 |
| Visits for heartbeats and timeouts, which follow the sessions and not the rate | 1.4 |
| The six dearest other methods, each of which is the first to touch a session's objects | 3.2 |
| Sums | 0.5 |

**Nothing was changed.** A desk costs twice the echo, and two thirds of it is the kernel's. Removing all visits and all first touches would save a fifth, and [068](068-what-a-socket-costs.md) got only about 4% from attacking them.
io_uring gains nothing that these runs can show. Only fewer packets would gain much, and quiet sessions have no two responses that could share one.

**Sessions apart from their protocol.** Logins, numbering, admission and replay now know a connection only as a `Client`. It is an abstract class and not a wrapper, so a response touches no further object.
Only `OtherProtocolTest` has a second kind. Drains, limits on strangers and the round of visits are still SoupBinTCP's own.
