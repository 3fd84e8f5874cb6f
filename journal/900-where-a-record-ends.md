# 900: Where a record ends

## Problem

One record can cause many messages in a feed, and a book is true only between records. Nothing in the feed said where one ends, so the web server showed books that never existed ([PC1](bugs/PC1-the-web-showed-books-that-never-were.md)).

## Options

| Option | Result |
|---|---|
| Take views only after a read from the socket | Wrong. A front end sends 512 messages in a turn, and TCP cuts anywhere |
| Use the Conflated view | It has 20 levels and no trades, and is up to 100 ms late |
| Wait for the next record, or for `as_of` | Right, and needs no change of a front end. But a quiet book's last change waits for up to half a second. Kept for front ends of 0.5.0 |
| A flag on a record's last message | It changes the core's output, so it would need a cluster version, and the core would have to know that a message is its last |
| A message for each book after each record | It nearly doubles the messages of a subscriber that asks for it |
| **One notice whenever a connection has been sent all that there is** | Chosen. Front ends serve clients only between records, so they know this already. It is 11 bytes in a write that is made anyway |

Our first form of the notice covered all of a connection's books. That is wrong after a move: a subscriber may hold half of a record that the new front end has not reached, or whose subscription still waits there. So it covers only the books of which that connection has sent something.

The Java client holds messages only if it is asked to. Its listeners are promised each message as it comes, and the benchmark's 16,000 subscribers would each cost a copy and a notice. The web server, `meridian book` and the manual's example ask.

The web server no longer probes front ends of 0.4.0 for their age, since this release does not run beside those.

## Result

With a maker that moved ten levels a side a few hundred times a second, none of 1,408 streamed books and none of 3,771 fetched ones was torn. Before, 16 of 1,400 and 10 of 4,243 were.
