# 750: An order that expires while its auction closes

A large auction takes many records to count and to uncross. An order that expires meanwhile is cancelled if the count has not reached it, and otherwise still trades. The outside checks judged its fill only as of the close, so they would have missed a count that let an expired order through.

| Option | |
|---|---|
| Cancel it whenever it is met | A bidder could set the price with an order that is timed to expire before its turn |
| Count again if a counted order has expired | Orders that expire one after another would keep the book frozen for ever |
| Cancel at the count whatever might expire before the end | That is sooner than the trader asked, and an outage leaves the end with no bound |
| Let time stand still from the close | It is the simplest to check, but more orders would fill after their time |
| **Keep the rule, and judge it exactly** | Chosen |

The first four were reasoned through, and not built. The drill `frozen_auction` has a hundred bids that expire 20 ms apart, placed so that the count reaches them in the record of the first trade. It now demands that exactly those which had expired by then are cancelled.
The reference model judges timers and expiries alike, byte for byte.
