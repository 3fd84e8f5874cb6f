# 030: Netty's event loop runs inside the duty cycle

**Problem.** A gateway holds 10,000 mostly idle sockets and must also watch shared memory, where nothing wakes it. Netty's
usual threads would add two hand-offs to every order, and would keep the components out of a single-threaded simulation.

**Options.** Netty's own threads with queues (rejected by reasoning, as above); raw NIO (we would write TLS and buffer
pooling); Netty 4.2's `ManualIoEventLoop`, stepped by `Network.poll`. We built the last, on both transports
(`experiments/network`: 9,000 connections, 56-byte frames, both ends on one thread, Java 25, one run each on a machine
with a load average near 19, so the times are rough).

| | epoll | NIO |
|---|---|---|
| CPU for one write and one read | 6.3-6.4 µs | 7.4-7.7 µs |
| Garbage for the same, once warm | 0 bytes | 15 bytes |
| Heap for an idle link | 1,250 bytes | 1,672 bytes |
| A 50 µs wait takes (p50, p99) | 137, 353 µs | 132, 204 µs |

**Choice.** epoll on Linux x86-64, NIO elsewhere. A selector cannot wait less than a millisecond, so NIO parks for short
waits, during which a socket cannot wake it. A link holds a buffer only between `send` and `flush`, or while a frame is
incomplete. At 6.3 µs, a request and its response cost about 13 µs of socket work between client and gateway, which is
about four cores at 300,000 a second before anything else is done.

**Isolation** is simply not running the loop. The kernel still completes inbound handshakes and buffers bytes, so a peer
sees a connection that opens and says nothing. To the components that is the same silence as lost packets.

**Wrong guesses.**
- We gave the loop's tasks a time budget and used `ServerBootstrap`. It installs its acceptor in a *second* task, so when
  the budget ran out between the two, a connection was accepted and dropped without a word. A test hung in one run of
  twenty cases. We now install our own acceptor before registering the listener.
- We expected a 50 µs wait to take about that. It takes nearly three times as long. The kernel's default timer slack is
  50 µs; we have not looked into the rest.
