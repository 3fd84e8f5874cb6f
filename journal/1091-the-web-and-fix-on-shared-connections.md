# 1091: The web server and FIX on shared connections

## The goal, which was missed

One process on eight processors was to carry 100,000 web orders a second from 20,000 keys at under 35 µs, 3,000 logins a second, 50,000 private streams, and 20,000 FIX sessions at 150,000 orders a second. No row has been shown to be met.

## Method

`experiments/many-clients/both` ran 908eb3d2 and this work in turns, three times each, on a virtual EPYC with 32 processors. Two venues ran at once, each on 16. A rate was measured for 4 s, after 7 s of warming, so the JVMs were still compiling.
The host withheld 10, 59 and 84 s from the old runs, and 57, 81 and 136 s from the new, which were nearly twice as long. A process could open only 20,000 files, so no scene had more than 18,000 clients. The gains were not timed one by one.

| Scene | 908eb3d2 | Now |
|---|---|---|
| WebSocket orders a second, 4,000 keys | 12,300, 4,500, 5,700, and most were refused | 36,200, 37,900, 19,900 at 105 to 114 µs |
| The same with 18,000 keys | Not run | 52,900, 51,500, 61,000 at 98 to 114 µs |
| REST orders a second, 4,000 keys | 32,000, 23,600, 22,200 at 108 to 137 µs | 37,500, 45,000, 34,800 at 93 to 117 µs |
| The same with 18,000 keys | Not run | 36,700, 48,000, 41,600 at 121 to 126 µs |
| Logins a second at `/v5/trade`, 4,000 on a cold server | 515, 482, 485 | 777, 687, 725 |
| The same, 18,000 on a warm one | Not run | 1,241, 1,252, 1,238 |
| Private streams that opened, and that stayed through 20,000 requests a second, of 4,000 on a cold venue | About 2,250; 944, 705, 0 | 4,000; 3,404, 3,045, 487 |
| The same of 18,000, on a warm one | Not run | All, with p50 of 0.6 to 1.1 s and p99 of 1.2 to 4.0 s |
| FIX orders a second, 1,000 sessions, with `fix_threads = 6` now | 45,800, 38,800, 67,600 | 57,700, 75,800, 75,600 |
| p99 in ms and µs each, at 40,000 of those | 331, 1,812, 366; 35 to 52 µs | 255, 271, 104; 81 to 92 µs |
| FIX Logons a second, 18,000 sessions | It takes 1,024 | 2,536, 3,488, 2,952 |

Six threads cost over twice as much for each FIX order below their capacity, since each makes smaller batches. The figures for orders from 18,000 FIX sessions were void: some sessions had been used before, and the load took their repeated reports for answers.

## What was in the way

| Found by a profile | Change |
|---|---|
| One thread visited every key each 10 ms | `Timetable` gives a duty a turn only when it is due, and keys are spread over several threads |
| A key's first order in a restarted venue scanned all pending reads under a lock: 34% of the servers' threads | The read removes itself, and is made at `auth` |
| FIX looked at every engine in each cycle | Only at those that owe repeats |
| A front end looked at every standing question each 5 ms: 34% of the FIX threads with 4,000 sessions | Those that every replica has are looked at seldom, or when a link changes |
| Logins stopped at 1,240 a second in all three runs | A replica charged a key's first read as much as a whole listing. It now pays for its account's sessions. This came after the runs above |

## What is in the way now

- **Web orders.** The profile, taken on a crowded machine, is flat, and mostly cache misses among 18,000 connections. Of the servers' threads, the kernel has 28% and BoringSSL had about 10%. Checking and translating a request has about a fifth, and Vert.x and Netty most of the rest. The collector adds a fifth, since a request makes about 14 kB of garbage.
  The load, in C, spends 32 to 45 µs on each of the same requests. So 35 µs cannot be had on such a machine with one request in each packet.
- **Private streams.** A follower asks two replicas again after each answer, and each question is charged 20 µs twice. By that arithmetic, 18,000 followers and 20,000 requests a second are more than a replica allows them. Replicas should push an account's responses, as they do a session's.
- **FIX.** A request has its connection served up to three times, and each time reads some two dozen objects.

## What failed

- **BoringSSL in the web server.** Netty's engine closes both directions at a client's close_notify, so a request just before it loses its answer, which is bug RD1 again. The patch is in `experiments/many-clients`.
- **G1 with huge pages** in place of ZGC gave 40,600 REST orders a second against 42,800, in one run each on a crowded machine, with pauses of 45 ms.
