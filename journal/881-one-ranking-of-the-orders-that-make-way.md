# 881: One ranking of the orders that make way

## The problem

Version 5 took reduce-only orders in one pass and plain ones in two more, and cancelled each whole. So an excess of 10 cost a stop-loss of 500 ([RZ1](bugs/RZ1-a-plain-stop-cancelled-a-stop-loss.md)), a plain stop-loss went before an order to take profit ([CY1](bugs/CY1-a-plain-stop-loss-went-with-other-plain-orders.md)),
and orders beyond an account's first 10,000 could block a stop ([CO5](bugs/CO5-a-take-profit-blocked-a-stop-loss.md)).

The options that lost were weighed on paper, and were not built.

## Who may lose a plain order

| Option | Verdict |
|---|---|
| Any new order ranks them all | A maker with one reduce-only order would lose its offers to its own next offer, and an order that reverses the position would cancel them for nothing |
| Only a stop ranks them | A new offer, or deleveraging, would still cut a stop-loss while another offer stood |
| **A reduce-only order ranks them all. Anything else does only if that can spare a stop-loss** | Chosen |

Finding plain orders means looking at the account's orders on the book. A release counts that as paced work, and a close pays for it. Other requests and deleveraging have no such budget, so they rank plain orders only for an account with fewer than 100. A larger account's stop-loss loses just the excess there.

## More than 10,000 orders

An account can have a million, and cancelling them takes most of a second.

| Option | Verdict |
|---|---|
| Look at them all in one record | No bound on a record |
| Count the stop as closing, and cancel later | The plain orders keep the exposure, so the close would spend margin that it does not free |
| Keep a cursor for the stop | New state, whose order can go between turns |
| Cancel only the stop's side among the first 10,000, and look again | 9,999 bids in front would let each turn cancel one offer, and hold the book's other stops for an hour |
| **Cancel the plain orders among the first 10,000 on both sides, and look again** | Chosen. It needs no state, and each turn removes at least 9,500. The account can lose bids that it need not have lost, and is told so in the manual |

## Shrinking an order

The last order is reduced in place, and its session gets the `OrderReplaced` without a client order ID that another session's replace already sends. So no front end had anything to learn. A quote goes whole, since its session has no such message, and so does a plain order that would be left as dust.

## Older versions

`Ranking` replaces `FurthestReduceOnly`, and serves version 5 too, with only reduce-only orders in it. It is one heap, where the old class searched again for each order. What only versions 4 and 5 need is in `WayBeforeVersionSix`.
Ten million generated records of version 6 reduced 6,763 orders and set the excess aside 4,360 times, with the same bytes from the core and the model.
