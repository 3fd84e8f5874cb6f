# 1031: Stops that belong to an order or a position, and stops that trail

**Problem.** A stop-loss outlived its position and could act on the next one, and an order could not be given its stops in one step. All options were reasoned, and only the chosen ones were built.

## Placing an order with its stops

| Option | Verdict |
|---|---|
| One message that makes up to five orders | An order's ID is its record's number, and its `orderRef` is its request's. The stops would need made-up ones in the core, the history, FIX and the web API |
| The order first, and then its stops | The order can fill and be left bare if a stop is refused or lost |
| The stops first, and then the order with their number | Chosen. Each stop is an ordinary order. If one is missing the order is rejected, and any other request cancels those that are unclaimed |

It added two bytes to `ExtendedOrder`, which keeps that within two units of a session's rate. Its weakness is that a client must send all of the row or none, which the first clients did not: see [TT2](bugs/TT2-a-refused-order-left-its-stop.md).

A fill only changes the stages of attached orders. A review at the end of the record cancels and arms them, so matching never cancels anything on their account. The differential test found that the core took a parent that itself waits for a trigger as not armed.

## Trailing

| Option | Verdict |
|---|---|
| Move each trigger when the mark moves | A price would cost as much as the book has trailing stops |
| Work the trigger out when the stop is looked at | Nothing says which stop to look at |
| Stops with the same best mark share it, and runs of them merge when the mark passes | Chosen. Each run is a pairing heap by distance, so a price costs only its merges |

They follow only the mark. Following the last trade would put work on the books' stage.

## FIX

Leverage uses CollateralAssignment and its response, because a PositionMaintenanceRequest needs a position and a business date. Stops use the standard tags 1385 and 68, because the manual promises that tags from 5000 on mean nothing in an order.
