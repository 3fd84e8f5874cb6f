# 131: The admin port waits for no caller

**Problem.** The JDK's HTTP server gave each request one of eight threads, which wrote the reply and blocked if it was not read. Eight
sockets that asked and never read disabled the port, and with TLS a node could then not even stop. Without keys, a web page whose
name had been made to resolve to 127.0.0.1 could post actions.

**Options.** Only the last was built.

| | |
|---|---|
| Set the JDK server's limits on reply time and connections | It does the handshake and the writing on the request's thread, so a caller who keeps coming back keeps the threads |
| A thread for each connection | Strangers would decide how many threads a sequencer has |
| A servlet container | A large dependency, with limits of its own in place of those of [130](130-counting-from-the-accept.md) |
| **Netty's HTTP codec** | One more jar of a library that we have, and the same places and deadlines as on other ports |

A connection gets one reply and is closed, which leaves no queue of requests to bound. The console pays a handshake for each poll.
Pages, public views and operators' requests have separate threads, because a public view may wait for other nodes.

`Host` is checked on every request without keys, since a rebound name could read books too. With keys it is checked only on a
POST: a browser has already compared the name with the certificate, and a proxy may pass on its own.

**Result.** With eight callers that never read, `/status` answered each time over 30 s, with and without TLS. A trader's worst wait
was 14 to 41 ms, on a busy shared machine.
