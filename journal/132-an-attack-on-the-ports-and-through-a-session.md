# 132: An attack on the ports, and through a session

**Problem.** The defences of [126](126-paying-for-junk.md), [130](130-counting-from-the-accept.md) and [131](131-the-admin-port-on-netty.md) had been tried only by
those who built them. Somebody else read them and tried to stop `./meridian up`, as a stranger on the cluster and admin ports and through a trader's session.

A second trader placed an order every 10 or 20 ms, and the figures are its worst wait. Each is one run on a shared machine of 32 processors, with a load average
of 20 to 100, so they are noisy. Just before each new attack, the same trader's worst wait was 4 to 31 ms. No process stopped, nobody was fenced, and the TLS clusters' logs show no election after the first.

## The known attacks

| | Worst wait |
|---|---|
| Mass cancels of nothing, from an account with 100,000 orders | 19 ms |
| Junk from a blocked account, which got through at 0.16 MB/s | 8 ms; 22 ms with TLS |
| Callers who never read an admin port, and a foreign `Host`, which got 403 | 13 ms; 31 ms with TLS |
| Empty connections to two Raft ports, for 25 s | 17 ms |
| An operator's old connection after a change of password, which was closed | 12 ms; 13 ms with TLS |

## What was found

| Attack | Before | Now | Remedy |
|---|---|---|---|
| **A stranger sends TLS warnings in place of a ClientHello**, for 6 s, to the Raft ports | **19 s** | 31 ms | A ration of records without data |
| A stranger sends a ClientHello of 32 KB, one byte to a record | 965 ms | 16 ms | The same |
| A trader sends TLS key updates | 1.7 s | 23 ms | The same |
| A trader sends valid orders, one byte to a record | 305 ms | 16 ms | Smaller reads from TLS clients |
| The same with debug packets | 150 ms | 12 ms | That, and they are charged by length |
| **A trader rests 100,000 orders under IDs that hash close together**, and cancels them | **14.5 s** | 27 ms | Each process salts its hashes |
| 3,400 prices that share a bucket, and 4,000 replaces | 273 ms | 77 ms | The same |
| 100 mass cancels at once, with a million orders | 831 ms | 93 ms | A session waits for its unfinished mass cancel |
| 100 orders that each cancel 1,000 of the trader's own | 277 ms | 56 ms | Meetings are charged |
| Two accounts trade icebergs, 10,000 executions for 200 requests | 4.2 million executions in 5 s; 64 ms, and 145 ms with three pairs | 154,000; 117 ms once, on a new cluster | The same |
| Bursts of 9,000 orders that just miss the margin, with 400 positions | 157 ms | Not mended | A smaller `burst` |
| A stranger's ClientHellos of 30 KB, at a gateway's admin and peer ports and the sequencers' | 177 ms | Not mended | These are the collections of journal 130 |

The TLS attacks have one cause. Only a handshake's arithmetic had been moved off a port's thread, and every limit counted connections or requests. The JDK's
engine works through any number of records that yield neither. The hashes were public, and a trader picks its IDs by spending the unwanted ones on cancels of nothing.

| Option for the records | Verdict |
|---|---|
| Limit the bytes of a handshake | Reasoned: 32 KB must be allowed, which is 4,700 warnings, and it does nothing afterwards |
| Count record headers until the handshake ends | Reasoned: a peer's first frames can arrive before its certificate has been checked |
| Let data pay for empty records | Reasoned: a byte of data would buy a key update |
| **32 records without data at once, and then one a second** | Chosen. It is judged after the engine, by whether anything came out |

**A wrong guess.** Charging debug packets looked like the cure for records of one byte. Valid orders can be cut up just as finely, and were worse.
A client's link now gives a poll at most 32 KB. What that costs one very busy TLS session has not been measured.

## What held

| | Worst wait |
|---|---|
| Fill-or-kills that walk 1,000 orders | 86 ms |
| 200 to 500 logins a second to one session, with orders and cancel-on-disconnect | 23 ms |
| Reference queries for 404 books on all of an account's 32 connections | 24 ms |
| At admin ports: endless chunks, oversized bodies, blank lines, bad escapes, key updates, and posts to `disable-session` without a certificate | 29 ms |
| Floods of `/status` and `/view/cluster` | 43 and 84 ms |

None of the strangers' attacks wrote to a log, except through the collections that they caused. The queries kept both risk replicas collecting once a second for about 25 s
after the client had gone, probably working through its backlog; that was not traced.

**What it leaves.** A burst is still worth eight meetings for each unit, and the sessions of one account add up. A session with no rate limit is trusted not to abuse
any of this. Strangers on the client ports, and attacks from many machines, were not tried.
