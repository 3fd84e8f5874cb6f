# 125: A heap for the venue's capacity, and traffic for the new rules

## What a capacity costs

**Problem.** The venue now refuses orders beyond a capacity. That protects nobody unless the capacity fits every replica's heap, since all
hold the same orders and would run out of memory together. We knew one figure, about 400 bytes for an order at a hostile price.

**That was not the worst.** These are the core's bytes for each order, with about 2 million open:

| Books | Prices | Accounts | Bytes |
|---|---|---|---|
| 1 | 200 levels | 2,000 | 161 |
| 1 | 64 ticks apart | 2,000 | 322 |
| 1 | As far apart as they can be | 2,000 | 450 |
| 1,000 | 200 levels | 2,000 | 334 |
| 4 | As far apart as they can be | 500,000 | 557 |
| 1,000 | As far apart as they can be | 2,000 | 706 |

An order that is alone in its region of prices needs several masks of the ladder to itself, and one that is its account's first on a perpetual
needs a position. The first attempt showed 1,345 bytes, but it had only 200,000 orders, and mostly measured about 130 MB that 1,000 books
cost as soon as each has any. These are the worst shapes that we thought of, not a proved bound.

**The core is not all.** A fenced replica holds two cores while it saves the evidence. And a market data replica copies a book for each view
that is asked for. On a running cluster with 1.5 million orders at scattered prices on one book, two snapshots at once took its heap from 0.98 GB
to 2.85 GB, or 1,240 bytes an order, because each copied level had two lists with room for ten. With one array that starts at a single order
it reaches 1.89 GB, or 600 bytes an order. The replica still takes the growing copy for garbage, and stopped three times to collect it, for 0.3 to
0.6 s on a busy machine. That is not mended.

| How to judge a heap | Verdict |
|---|---|
| Use now, plus the worst for the orders still to come (reasoned) | The warning would come and go with the books, and cheap orders can be swapped for costly ones |
| Refuse `SetCapacity` in the core (reasoned) | The core must not know about heaps, and a replica can be restarted with a smaller one |
| **1 GB, and 1,500 bytes for each order of the capacity** | Chosen. An operator can work it out beforehand. The defaults need 3.8 of their 4 GB, and `CoreMemoryTest` fails if orders grow beyond it |

## Is the harness's traffic as hard as it was?

Margins, bands, fees, deposits and order flow are unchanged. These runs are of `selloff.toml` at 30,000 requests a second instead of 100,000, and of
the same with still prices for 25 s. Each passed. The machine was shared, so we give no timings.

| | Still, old rules | Still, new | Selloff, old rules | Selloff, new |
|---|---|---|---|---|
| Requests | 750,826 | 750,826 | 1,350,258 | 1,350,258 |
| Fills | 66,263 | 65,605 | 582,707 | 444,085 |
| Orders that lapsed | | 0 | | 65,361 |
| Rejected | 5,793 | 6,075 | 80,373 | 77,533 |
| Of those, for margin | 4,854 | 5,098 | 17,595 | 32,322 |
| Liquidations | 0 | 0 | 16,087 | 22,347 |
| Accounts liquidated | 0 | 0 | 499 | 499 |

With still prices the work is the same. **In the selloff there are a quarter fewer fills.** Bids that the mark has left behind now lapse instead
of trading, and at two fills each they account for nearly all of the difference. Only other margins or another order flow would bring those
fills back, so we left them. No order met the limits on open interest, positions or capacity, or found the index untrusted. As many accounts
are liquidated, in more and smaller steps.
