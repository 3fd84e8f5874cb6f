# 902: Totals of an order's fills

## Problem

A page of a maker's orders read every fill of the account during each order's life ([ST2](bugs/ST2-a-makers-history-held-up-other-accounts.md)). It should cost the same with a thousand fills as with ten million. Release 0.5.0 must still be able to write, rewind and mend the database after a rollback.

## Options

| Option | Result |
|---|---|
| An index by order | The page still reads all fills of its own orders. See the table below |
| Running sums in each fill, or in an order's last row | The core keeps no fees of an order, so the role would need state of its own. New columns also wait behind a dump ([KD2](bugs/KD2-the-new-column-waited-behind-a-dump.md)) |
| A trigger that adds each fill to its order's total | It would work under 0.5.0 too, but costs an update for each fill in the one process that limits the writer |
| **The index, and a total up to some recent fill** | Chosen. A reader adds the rest, so a total that is old or missing costs only time |

The writer adds an order up when one of its fills' IDs hashes to 0 of 128. So it remembers nothing, and an order with one fill costs it nothing. A total names its last fill, and counts only while that row is there, which makes it safe under any release's rewind.
A mending can change earlier rows, so a trigger on `mendings` deletes the totals that it may touch.

A second index has each order's last fill. Without it, the search for filled orders went through all partial fills.

## Measured

In [the experiment](../experiments/order-pages/run), 400 orders of one account share the fills, and a page has 50 of them. These are the median and the range of seven reads in PostgreSQL 15, in ms, on eight processors that others also used.

| Fills | Neither | The indexes alone | With totals | The migration |
|---|---|---|---|---|
| 1,000 | 32 (27 to 42) | 27 (20 to 30) | 52 (41 to 69) | 0.2 s |
| 100,000 | 1,296 (1,175 to 2,187) | 59 (47 to 74) | 56 (48 to 60) | 0.2 s |
| 1 million | Over 5,000 | 611 (548 to 623) | 34 (29 to 87) | 1.6 s |
| 10 million | Over 5,000 | Over 5,000 | 112 (93 to 141) | 12 s |

Inserting 200,000 fills took 1.40, 1.49 and 1.50 s with the two indexes, and 1.22, 1.28 and 1.15 s without, so a fill costs the writer about a fifth more. The role's whole rate was not measured again.

Our first index began with the account, like the primary key. On a real venue with 1.5 million fills a page then took 197 ms, nearly all of it in PostgreSQL, which we put down to the planner choosing the primary key. The index now begins with the session, and the statement keeps the planner from using the account.

## What is left

An order's amendments are still read one by one. Fills on perpetuals from before cluster version 5 have no totals, since only the web server can work out their value. An order that ended while 0.5.0 was writing is read from its last total on.
