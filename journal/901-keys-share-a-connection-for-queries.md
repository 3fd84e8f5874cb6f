# 901: Keys share a connection for queries

## Problem

Each key that read had a thread and a connection of its own, until it had been idle for 3 s. A server had 1,000 of those, about as many as a front end takes. Pollers filled them, and another key's cancel was then refused for want of the one read that it needed ([ST1](bugs/ST1-readers-kept-a-trader-from-cancelling.md)).

## Options

Only the last was built. The others were judged by reasoning.

| Option | Why not |
|---|---|
| Reserve places for the reads of orders | The front end's 1,024 connections are shared by all servers, so readers at another could still fill them. Streams would keep their limit of 1,000 |
| Give up idle places when they are needed | With more readers than places, each read would begin with a login, which waits up to a quarter of a second |
| Let the server's own session read every account | The server would then decide who may see what, and a revoked key would go on reading |
| A few connections that each change their session between queries | One key that waits for a record, or for a wrong password's second, would hold up all behind it |
| **Each query names its session and password, and many are under way at once** | Chosen |

Replicas checked the password with every query already, so only the front end changed. A password that comes with a query could have been a way around the limits on guessing. So the first query under each passes through the same check as a login, and an account still has at most 16 queries with the replicas.

`GuestQuery` has the ID 239, the last that a front end of 0.5.0 refuses without hanging up. The web server then logs in for that one read. Later queries have the IDs from 900 to 999.

A read still blocks a thread, since it can be several queries, and the product runs on Java 17. There are 128 threads for clients' reads, and as many for those that orders and cancels need. An account has four of each at a time, and a key one.
That bounds what an order's read finds ahead of it at the replica to a quarter of a second.

## Result

While 1,000 keys polled their balances once a second, with a p50 of 11 ms and a p99 of 67 ms on a busy machine, another key's first cancel was carried out. Before, all 75 tries were refused.

## What is left

A key's first order after a restart of the venue needs an `ApiKeysQuery`, of which a replica answers 500 a second. So 5,000 traders who all come at once wait for up to 10 s. Private streams and orders still have a connection for each key.
