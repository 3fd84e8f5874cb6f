# 1300: The web server on the sessions' threads, and what each interface now carries

## The problem

[Journal 1091](1091-the-web-and-fix-on-shared-connections.md) met none of its goals. An order crossed from a thread of Vert.x to a thread for sessions and back, a login took the JDK's TLS, and BoringSSL brought back bug RD1.

## Method and figures

`experiments/many-clients/rows` ran 908eb3d2 and this work in turns, three times each, on a virtual EPYC with 32 processors. The measured process had eight, and all was under TLS. Each rate was measured for 4 s, after 8 to 11 s of warming.
The host withheld 1 to 2 s from the old runs, and 3 to 11 s from the new. Release 0.5.0 cannot take 18,000 clients, so it had fewer. The load counts rejections, and checks nothing else.

| Scene | Goal | 908eb3d2, with 4,000 keys or 1,000 FIX sessions | Now, with 18,000 |
|---|---|---|---|
| WebSocket orders a second | 100,000: met | 24,600, 28,500, 26,600, and others were refused | 145,000, 154,000, 156,000 |
| µs for each of those | 35: missed | 245, 198, 217 | 55, 52, 51 |
| p99 in ms and µs each, at 100,000 | | | 67, 55, 48; 70 to 72 |
| REST orders a second | 100,000: met | 32,500, 33,400, 33,600 at 94 to 102 µs | 144,000, 138,000, 155,000 at 52 to 58 µs |
| Logins a second at `/v5/trade`, on a cold server | 3,000: met | 695, 853, 905 | 5,624, 5,695, 6,181 |
| The same at `/v5/private`, on a warm one | 3,000: met | Not run | 7,103, 7,490, 7,689 |
| p99 in ms of `order` and `execution`, at 20,000 requests a second | 50,000 streams: not shown | Not run | 12, 15, 8, and all stayed |
| Most FIX orders a second, with `fix_threads = 8` now | 150,000: missed | 47,100, 49,500, 58,500 at 25 to 31 µs | 138,000, 144,000, 139,000 of 150,000 offered, at 55 to 57 µs |
| Their p99 in ms at 50,000; at 100,000 | 25 at 150,000: missed | Not run | 8, 8, 10; 29, 35, 29 |
| Depth and trades of ten books each | p99 of 100 ms | Not run | One run: p99 115 ms at 531,000 messages a second |

In that last scene the venue rejected over a quarter of the orders, and in the two scenes after it about one in a hundred. Streams of `wallet` and `position` were not timed.

## The floor

One request in each packet costs the server a `recv`, a `send`, a share of an `epoll_wait`, and two TLS records. It is about 270 bytes of JSON in and 130 out. REST adds about 200 bytes of headers each way, and an HMAC over about 200.
The load does just that much, in C, and spent 38 to 44 µs on each request. On loopback a sender also pays for the receiver's TCP.

A profile of WebSocket orders from 18,000 keys, on a crowded machine, gave these shares of the server. The last column applies them to 61 µs.

| Part | Share | µs |
|---|---|---|
| System calls, of which `send` has two thirds | 26% | 16 |
| BoringSSL and its engine | 8% | 5 |
| The rest of Netty's pipeline | 15% | 9 |
| Reading and writing JSON | 8% | 5 |
| Checks and translation | 13% | 8 |
| The key's session, and its channel | 15% | 9 |
| Following all books, which does not grow with the orders | 7% | 4 |
| The collector, the compilers and the rest | 8% | 5 |

So the floor is about 21 µs, and the server is at two and a half to three times that. No Java method has over 2.2% by itself. The largest are those that first touch one of a connection's objects, so the rest is mostly cache misses.
To reach 35 µs, HTTP and WebSockets would have to leave Netty's pipeline for the transport that the desks use, with parsers of our own. We did not want those in front of strangers.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where is a key's session? | On the thread that first checked its signature, whose event loop also serves connections. An address's first four connections go to one thread, so a key that comes back finds it | Vert.x owns its event loops, so it had to go. Its JSON and its reader of keys stay |
| How does BoringSSL answer before a close_notify? | While an answer is owed, the last record that has come stays unread | Telling an alert by its length, since the JDK pads it |
| Which collector? | ZGC, as before | See below |
| A proxy's word | `X-Forwarded-For` | The PROXY protocol needs another library, and balancers of TCP can keep the address |

These are single runs on one machine, with 18,000 keys and as fast as the answers came. The host withheld 91 to 115 s from each run of about 80 s. The threads and BoringSSL were not timed apart.

| Server | WebSocket orders a second, and µs each | REST | Logins a second |
|---|---|---|---|
| Before this work | 105,000; 72 | Not run | 1,884 |
| Now | 125,000; 61 | 95,000; 79 | 4,467 |
| With G1, huge pages and pauses of 10 ms | 100,000; 75 | 90,000; 84 | 5,501 |
| With generational Shenandoah and huge pages | 131,000; 60 | 96,000; 75 | 4,863 |

Two guesses were wrong. We expected much of huge pages, which ZGC does not get here. And the server before this work was twice as fast as journal 1091 says: those runs left the nodes and the load only four processors each, on a host that withheld more.

## FIX

Each connection had 33 kB in which it took messages apart. With 18,000 the heap passed its soft limit, and the collector had a quarter of the process. They now share one such space in each thread, and the writers of requests and reports.
A connection is also no longer served for an outcome that nothing waits for. Together these took an order from 126 to 80 µs, at 20,000 a second on a crowded machine, in one run each. The collector's share fell to 3%.

At 150,000 a second the process fills all eight processors, so orders queue. In that profile the kernel has 23% and TLS about 9%. Serving a connection for its request and again for its report has 26%, and visits for timers alone have 12%. Each of those reads some two dozen objects of a session that has left the cache.

## Private streams

Replicas were to push an account's responses. We did not build that. Each answer must still check the password at its own record, and only the core knows an account's sessions, so a push would need a look at the core for each batch too.
The waste was a second look, at each new question, which nearly always found nothing. `QuietAccounts` now spares it. In the stepped venue, 50 batches cost each replica 50 looks where they cost 100.

A look took about 6 µs in a profile, with its question, and is charged 20. So a replica allows 50,000 looks a second, and a quiet follower needs one in 2 s.
By that arithmetic 50,000 streams take half of the allowance, where they took it all. Much beyond that, one question must stand for all of a desk's quiet followers.

## Two leads of journal 1131

- The stops that a FIX Reject left were a bug, [WB1](bugs/WB1-a-rejected-fix-order-left-its-stops.md).
- A new web server refuses orders at a venue of 0.5.0 that has been restarted. We saw 87 refusals among 100 keys of a cold server on a crowded machine, all in the first seconds, and none from the web server of 0.5.0.
  They were status 503, "has not carried it out", and the cancels that followed found no order, so the answers were true. By reading, a key's first order needs a read, which takes a login of its own at such a venue, and 400 of those outlast the order's 1.5 s.

## The benchmark's web and FIX traders

They cannot be recorded as binary sessions are, since a web client sees neither the request's bytes nor most responses. So each side makes a list of digests for each session, of a request with its outcome, and the lists must be equal. Shed requests are in neither.
The first large run found 13 differences beyond the sessions that had given up. By reading, the check lacked the terms of a FIX replace that was shed and then rejected as unknown. It now leaves them out.

A later run, overloaded so that 89% were shed, found no difference. A copy of `web.toml` with 100,000 requests a second, a tenth of the resting orders and phases of 10 s passed once under TLS, with 60,000 sessions, nothing shed and a p99 of 57 ms.
`web.toml` itself has not been run. A copy at 150,000 a second without the gentle first phase shed half, on a host that withheld 267 s.

## What is left

- A web server does not rehearse, so it is slow in its first ten seconds. `web.toml` begins at the average rate for that reason.
- No scene has more than 18,000 clients, since a process here can open only 20,000 files.
