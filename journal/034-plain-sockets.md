# 034: Plain sockets go past Netty's channels

**Problem.** At peak, 60,000 sockets take 11 of the machine's 25 busy processors, counting both ends. A profile of the whole machine put
30% of a gateway's share and 40% of the load's outside the kernel. It had no hot spot: nearly every sample was the first touch of one of
the dozen objects behind a Netty channel, which among 10,000 channels is always a cache miss.

**Options.**

| | |
|---|---|
| io_uring | Reasoned. It would save epoll and the lookup of descriptors, about 12% of the thread, and add requests of its own. Netty's version has the same channels, and Java 17 has no other way in |
| Another congestion control | BBR, this kernel's default, was 0.5% of the samples. Not tried |
| Fewer bare acknowledgements | They are 284,000 of 917,000 packets a second. Most answer a response to a quiet session, and would only be sent later. Not tried |
| **Register the socket with Netty's event loop directly** | Chosen |

`SocketLink` is one object that reads into a buffer shared by its whole network and hands frames over where they lie. It writes from small
buffers that are reused last in, first out. TLS and systems without epoll keep a channel (`ChannelLink`); the framing, pausing and closing
of both are one class.

| Processors outside the kernel, one run each | Before | After |
|---|---|---|
| Six gateways' desks | 1.56 | 1.01 |
| The load generator | 2.38 | 2.11 |

Latency did not change (p50 9.5 and 9.8 ms), because each desk was still 78% busy: see [067](067-several-desks.md). The kernel's 7.4
processors are TCP itself, and are spread as thinly over misses as ours were.

**Even ports.** A killed gateway cost its clients 776 to 1,392 ms, of which journal 066 could explain a tenth. We logged every duty cycle
over 3 ms, expecting to find the gateways busy with logins. It was the *clients* that stood still, for up to 272 ms at a time, in `connect`.
Linux offers a connection every even local port before any odd one, and there are 14,116 even ones. Each survivor went from 12,000 sessions
to 15,000, all from one address, so the last thousand each searched the whole range. A socket that names a range of its own is spared the
rule, and the same kill then cost **309 ms** (one run each way).

Real clients come from many addresses, but a broker with thousands of sessions would meet it too. It is also the likeliest cause of the
late outcomes in journal 083, where drained sessions piled up to 18,000 on a gateway; we did not go back to prove that.
