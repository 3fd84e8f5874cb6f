# 126: Paying for junk, and putting a session out

**Problem.** Only the sequence may reject a request, so junk is written to every disk before it is refused. A gateway counted
`RateLimit` rejections and nothing else, by the message, once their outcomes were back, and for one connection. A blocked account wrote
94 MB a second. There was no way to put a session out, and a changed password left its connection open.

## Junk

One session attacked `./meridian up` for 8 s, or until it had written 250 MB, while another placed an order every 20 ms. These are single runs on a
machine that was busy with other work. The rates count payloads only.

| Attack | Before | Now |
|---|---|---|
| A blocked account, requests of 1,024 bytes | 94 MB/s | 161 KB/s |
| The same, of 64 bytes | 52 MB/s | 164 KB/s |
| A session with a rate limit, 1,024 bytes | 106 MB/s | 162 KB/s |
| A session with none, 1,024 bytes | 117 MB/s | 161 KB/s |
| A burst, then a login at another gateway, 1,024 bytes | 67 MB/s | 2 KB/s |
| The same, 64 bytes | 33 MB/s | 32 KB/s |
| A burst on a connection that is being replaced, which reaches the Raft log but gets no number | 4.4 MB/s | 250 KB/s |

The other trader's worst wait was 43 ms before and is 25 ms now, so the harm was to disks and retention rather than to latency. Mass cancels of
nothing, from an account with 100,000 orders, got through at 83 KB/s and cost it 23 ms at worst. Really cancelling those orders cost it 40 ms.

| Option | Verdict |
|---|---|
| Count more kinds of rejection, by their bytes, when the outcome comes | Reasoned: 4,096 requests of 1 KB are in flight before the first outcome, and a client that leaves at once is never charged |
| Copy the core's allowance into the gateway | Reasoned: only the core knows whether a cancel is useful, and a session may have no limit |
| Start every connection with few requests in flight | Reasoned: a busy session needs five round trips to recover after each failover, when round trips are at their longest |
| Remember debts at each desk | Reasoned: an attacker multiplies its allowance by the number of desks |
| Charge padding when it is read, and refusals from the responses, which every gateway sees | Chosen. It needs no message between gateways. For each response the replica's thread reads one more field; that cost has not been measured |

**Wrong guesses.** We first counted `NotPermitted` as waste. `ConvoyTest` has a price feed that sends 4,000 orders a second, and it then waited 5.6 s. Such a
request is well formed and charged for, so it is no longer counted. We also thought that charging for logins had closed reconnecting. The last attack in the table
still ran at 4.5 MB/s, because a dropped request has no response to be charged by. Hence probation: from the fifth login in quick
succession, a connection may have only 128 requests in flight for its first 1.5 s.

**What it leaves.** A session with no rate limit can send cancels of nothing, or orders that are rejected, as fast as it could trade. Honest
sessions send those too, so the remedy is a rate limit or disabling it. Logins themselves are not limited. A request that a later
schema makes longer than 64 bytes counts as padding at an older gateway.

## Putting a session out

The core logs the session out, and the gateway closes on `LoggedOut`, as it always has. It now also sends nothing that follows that response.
A disabled session's login is refused with `not_authorized` rather than a new code, because every client, stock ones included, already gives up on that. It takes
the path of a wrong password, so a gateway that lags never gives the final verdict.

The console had no actions, and a node has no right to change the venue. A service message from the node would have let any node's key disable any
session, and would not have said which operator did it. So the node logs in with the operator's own session. Her password travels in a header, since an action's
parameters are logged and sequenced.
