# 443: Orders among ten thousand subscribers

## Problem

One web server should carry 10,000 signed orders a second and 10,000 subscribers, and add under 2 ms at p99. Orders and subscribers share four threads, and each thread wrote to all its subscribers in one go.
A write costs the kernel about 10 µs, so 2,500 subscribers of two topics held a thread for 50 ms.

## Options

| Option | Result |
|---|---|
| Threads or a port of their own for subscribers | A connection's purpose is known only after Vert.x has given it a thread, and a second port is one more URL for every user. Not built |
| Write in slices of 100 µs, and read the sockets between them | Chosen |

With that came three smaller changes: each message is encoded once, a subscriber gets one write for all its topics, and Vert.x uses epoll. They were measured only together, by `frontend/web/measure`.

| | Added at p50 | Added at p99 | Processors | To subscribers |
|---|---|---|---|---|
| Before, on 7 overloaded processors with the venue and the clients | 5,656 ms | 7,915 ms | 2.7 | 141 MB/s |
| After, on the same, in two runs | 58 and 103 ms | 483 and 437 ms | 1.5 and 1.6 | 189 and 176 MB/s |
| After, on a quiet machine of 32 | 0.44 ms | 0.72 ms | 4.1 | 288 MB/s |

The writes are the limit. A round of 10,000 takes four threads at least 25 ms, and 20 ms of rest follow. So a trade reached a subscriber after 72 ms at the median.

## What went wrong

- **The first run failed its checks** of the streams, and some subscribers were closed. They sent no pings, and the server ends a connection after 60 s of silence. They now ping as ccxt does, and no later run has lost one.
- **`up` ran the server as a short command**, with the first compiler only and a young generation of 8 MB. It now has the same options as under the launcher.
