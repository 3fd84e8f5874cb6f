# 343: What TLS costs, and why standbys stay

**Method.** [experiments/tls-records](../experiments/tls-records) times handshakes and records of 80 bytes among thousands of connections, with no sockets. These are processor times, three runs each in turns, on a busy machine.

| A handshake, µs | Server, before | After | Client, before | After |
|---|---|---|---|---|
| Netty compresses the certificate by default. Without that | 252; 315; 255 | 180; 281; 214 | 368; 429; 366 | 284; 436; 334 |
| Then our clients offer X25519 alone, and not with ML-KEM | 282; 255; 198 | 158; 154; 172 | 448; 395; 312 | 209; 202; 221 |

The second gives up protection from a future quantum computer for the Java library's connections, which release 0.2.0 did not have either. Ports accept the hybrid from any client that offers it, and nodes use it among themselves.

**A record** takes 1.8 to 2.6 µs to encrypt or decrypt among 4,000 to 8,000 connections. Little of that is arithmetic: the profile is first touches of BoringSSL's and Netty's objects. At two and a half records a request that is about 6 µs in the desks, a tenth of the venue's time.
A record layer of our own could keep a connection's keys in one cache line. We did not write one, since it would be our own cryptography on the venue's most exposed port.

**The goal is still missed.** Before the second change, a third of `failover.toml` with TLS took 1.39 times the processor time, in one profiled run beside one plain one. It failed with 13,495 late outcomes, and the load was itself 5 to 12 s late on a full machine.
Handshakes took 1.8 processors throughout, because 60,000 sessions were opening standbys, for which five front ends have room only in part.
After both changes, one pair of runs with 8,000 quiet sessions at 35,000 a second took 147 and 162 µs a request, which is 1.10 times. Desks took 29 and 37 µs, and the load 21 and 29, which filled its one thread and made it 3 s late.
At that rate the venue's fixed costs are a larger part, so this does not show the goal.

**Standbys stay.** Without them, the 12,000 sessions of a lost front end need 4.5 s of processor time at the best figures above, at the worst moment, from a machine with three processors idle. That is most of the 2 s before any login or resend.
They are 84 lines. Scouts stay for the reason in [291](291-storms-of-connections.md), which has nothing to do with TLS.
