# 560: The web API after a loss of history

## Problem

An `orderId` was a session's ID and the number of the request that placed the order. A restored or promoted venue uses the lost numbers again, so a program that cancelled a lost order cancelled another. An `execId`, a ledger entry's ID and a cursor had the same flaw. Nothing told the program of the loss.

## Naming an order

The name must contain the timeline in which the order was placed, and must not change when the venue restarts. But a fill, a cancel and a row of the history give only the session and the request's number.

| Option | Result |
|---|---|
| Let request numbers jump at a new timeline | Released clients require them to have no gaps. Not built |
| Put the acceptance's record number into the ID | A cancel by `orderLinkId` would need a query before it could answer, and a fill of a quote or of an order older than the history would have no name. Not built |
| Append the order's ID to every response about it | It costs every client eight bytes a message. Not built |
| End every ID in the present timeline | Each cold start would rename all orders and fills, so a program would count its fills twice. Not built |
| The core notes each trader's last request number when a timeline ends | Chosen. A name then follows from what every message has, and a server asks once for each key and timeline |

A note takes 32 bytes, and is made only if the session has made a request since its last one. Notes are never removed, and are not counted in the footprint: 120,000 busy sessions add 4 MB at each cold start. [630](630-request-ends-are-bounded.md) has since counted and bounded them.

A server judges an ID by the table of one timeline, so each request is sent only in that timeline. Each answer is also checked to come from one timeline, since listings, queries, feeds and the history reach a new one at different moments.

## Telling the client

A web client keeps no number to resume from, and ccxt passes on only results and errors. Its streams close after 8 s, long before the venue is back.

| Option | Result |
|---|---|
| A field in every answer | Built, as `retExtInfo`. It is exact, but an unchanged program never looks |
| Refuse a key's orders until it names the timeline in a header, or is replaced | It cannot be missed, but no unchanged program could trade after a promotion. Not built |
| Fail one request and one stream of each key that is older than the loss | Built. Cancels are never refused |

A server that restarts tells the keys again, so the telling ends after seven days.

## What went wrong

- ccxt keeps a failure of `loadMarkets` for every later call, so the requests that it makes by itself must not carry the notice.
- The server that lived through the restore kept its connection to the deleted SQLite file, and answered 503 for ever. It now drops a connection whose database is of another timeline.
- The table's first form could end in a row of zeros, for a session with no requests before the first timeline. Snapshots drop such a row, so a replica that had loaded one numbered later rows differently. `DifferentialTest` found that, and the column now holds the next timeline's number, which is never 0.
- The times of a server's latest orders were kept by record number, and would have been given to the orders that reused those numbers.

## What it costs

`frontend/web/measure 4000 100 15` was run in turns on 0e6e243c and 99e09de1, which also has the signatures of journal 530. The server used 1.00, 0.94 and 0.90 processors before, and 1.01, 0.85 and 0.83 after. The machine was overloaded, so the waits say nothing.

One full run at 99e09de1 added 7.4 ms at p99, where [443](443-orders-among-ten-thousand-subscribers.md) had 0.72, and so **missed the goal of 2 ms**. Its host withheld 5.4 processors, and direct orders were nearly three times as slow at p99 too. It was not repeated on a quiet host.
