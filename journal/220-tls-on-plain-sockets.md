# 220: TLS is a layer of the link, with BoringSSL

## The problem

Under TLS every link was a Netty channel with the JDK's engine, while plain links had long used their sockets directly. `failover.toml` had never passed with TLS ([P3](bugs/P3-many-sessions-move-under-tls.md)).

## The design

`TlsLayer` stands between a link's frames and either kind of socket. It gives each whole step of a handshake to another thread, and decrypts into a buffer that a thread's links share. The engine is BoringSSL's where its library loads.
The admin port keeps Netty's handler and the JDK's engine.

## What each step gains

One thread echoed 64 bytes over 4,000 unevenly used links, taking turns at both ends. These are processor times from three rounds in turn, on a busy machine.

| | The server's µs for a message | Seconds to start and connect all, at both ends |
|---|---|---|
| No TLS | 12.8; 11.1; 7.9 | 2.6; 2.7; 1.8 |
| a8213a42: a channel and the JDK | 34.4; 15.6; 19.9 | 42.5; 40.7; 28.9 |
| The layer and the JDK | 20.4; 17.0; 16.0 | 45.5; 24.2; 28.9 |
| The layer and BoringSSL | 22.8; 15.8; 14.2 | 16.3; 11.5; 9.2 |

BoringSSL makes connecting about three times cheaper. The gain for a message is within the noise, and TLS still adds 40 to 80% to a bare echo.

## The goal is missed

It was for `peak.toml` and `failover.toml` to pass with TLS, at 1.15 times the processor time. One run of `failover.toml`'s load with nine faults and TLS failed with 11,041 late outcomes and no wrong one. The venue executed 272,000 requests a second
at 83 µs each, where two plain runs on other or noisier hosts took 62 and 70. The load generator was itself 20 s late, so it is still the limit. `peak.toml` was not run with TLS.
At 10,000 a second with 1,000 sessions the same faults passed with TLS, at 1.4 times the processor time, in one run each.

## What we got wrong

BoringSSL's engine says that a server's handshake has finished only at its next call. A link whose client waited for the server to speak therefore never opened, which `TlsLinkTest` showed.
