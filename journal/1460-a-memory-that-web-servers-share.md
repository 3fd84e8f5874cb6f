# 1460: The web servers share a memory at the ports for market data

## The problem

A web server remembered which address had first used each WebSocket `auth`, but no other server did ([X32](bugs/X32-an-auth-can-be-replayed.md)). For a minute, a copy opened a stream or a connection for orders at any other server, or at the same one after a restart.
The remedy must not stop a trader from signing in while there is no leader, since that is when she reconnects.

## The options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A nonce in the sequence | It needs a leader, and a login for orders, which a key that only reads lacks |
| The servers ask each other | It needs a list of servers and a new port with its own keys. A venue that forgot the list would be unprotected, and a restarted single server would still forget |
| The risk replicas remember | A front end asks only one of them, so two servers' claims need not meet |
| Each port remembers, and the key itself vouches for the claim | Every key would have its password checked at every front end, and a revoked key's attempts would count as wrong guesses from the server's address |
| **Each port remembers, and the server's own session vouches** | Chosen. No replica is asked, and nothing needs setting up. The token is a hash of the signature, so nobody else can claim it in advance |

The ports are those for market data. Those for queries take no login while the risk replicas are down, and allow an account only 16 connections, of which five servers may already need 15.

## Silence

To demand a majority of ports would stop all sign-ins whenever one of two front ends is down. So one objection refuses, and silence does not. The original goes to all ports, so any one that survives is enough.
A server waits 300 ms for a port. It then stops waiting for that port until it has answered promptly again, so a dead front end delays only the sign-ins of one such period. An objection that comes later closes the connection, though requests may have been carried out by then.

Requests that a client sends behind its `auth`, without waiting for the answer, used to be carried out at once. They now wait for the verdict, or the copy could have placed orders before it was refused.

## Floods

Any session may send the query, so the memory must be shared fairly, or [KN7](bugs/KN7-one-key-displaced-the-memory-of-auths.md) would be back. Fairness by account alone would let a few hundred keys of one server displace all its others. Fairness by key alone would trust a number that any sender can make up.
So the account with the most tokens loses one, and within it the key with the most. With 100,000 places, a server keeps at least 1,000 tokens against 99 hostile accounts.

## What was not measured

The rate of sign-ins was not timed again. Each costs two hashes, and one small query to each front end. The memory's 50 MB is a sum, and not a measurement.
