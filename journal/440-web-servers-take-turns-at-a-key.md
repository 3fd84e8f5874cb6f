# 440: Web servers take turns at a key's session

## Problem

A key must work at any web server, and at several at once. A session has one login, and numbers its requests for life.

## Options

| Option | Result |
|---|---|
| Each web server has a session of its own, and wraps each request with the key that it is for | All keys would share one place in the desks' fair turns, one window and one allowance. The core would need a second way to authorise. Not built |
| A key is several sessions, one for each server | No contention. But its rate limit is multiplied, and revoking it is no longer one record. Not built |
| A server forwards a request to the one that holds the key | The servers would need to know and trust each other, and would still need the next row for when they disagree. Not built |
| A server logs in when it has work, and gives way when it is displaced | Chosen. Nothing changes in the desks or the core |

A displaced server may have requests on their way. Every outcome precedes the next `LoggedIn`, so it resumes from its last response and learns for certain which executed. It sends the others again under new numbers.

A login costs 128 units of waste, of which a session has 2,500 a second, so twenty logins a second would stall it. Each server therefore logs in at most five times a second.
That makes a key slow while two servers trade for it at once, and the manual says to balance by address.

## Repeats

The core's tag makes one order of any number of requests. An order without an `orderLinkId` is tagged with its signature, which needs no memory in the servers and holds across them.
The price is that two like orders signed in the same millisecond count as one. They cannot be told from a replay, and the second gets a clear error.

Bybit's signature covers neither the path nor the method. A captured `create` has all the fields of a `cancel-all`, so each path refuses fields that it does not take.

The core checks the deadline and the rate before the tag. A repeat that fails one of those says nothing of the first copy, so those are answered as errors that pass, and never as a wrong order.

## What went wrong

- **Amending only a price first needed a query** for the quantity. A risk replica can be 2 s old, so that could have undone an amendment made through another server. The core now takes 0 for "keep", and checks the book, by which the decimals were scaled.
- **`cancel-all` by a list alone** has the same flaw, and fails when the risk replicas lag, which is in a crash. By a mass cancel alone it cannot name its orders. It does both, and waits only 300 ms for the list.
- **The amendment of a stop was answered as unknown**, because its outcome is a message of its own. The first run of ccxt found that, and also that a query by tag did not fit the client's buffer of 64 bytes.
