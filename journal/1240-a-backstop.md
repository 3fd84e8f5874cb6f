# 1240: A backstop between the book and deleveraging

## The problem

In the target's fall, up to 77,000 accounts were below maintenance at once, and they waited 2 s for bids ([journal 650](650-liquidation-waits-for-bids.md), [X36](bugs/X36-liquidation-waits-for-bids.md)). Somebody has to take those positions, and no invariant may give less for it.
The options that lost were weighed on paper.

## Where the fund's positions live

| Option | Verdict |
|---|---|
| The venue holds positions of its own, up to a notional | A cap on the notional bounds no loss on a short. Conservation, the cover, the ledger, queries and deleveraging would each need a new kind of holder |
| An ordinary account, which each takeover tops up from the fund | The fund's balance would change in the middle of a liquidation, after the limit had been worked out from it |
| **An ordinary account, into which the operator moves the cap** | Chosen. The fund is then one more firm, whose turn comes last. Its loss is the cap by construction, and the old bound holds for the rest |

The price is that the cap cannot pay shortfalls, and that staff must close the positions.

## Who knows that an account has waited

| Option | Verdict |
|---|---|
| The core keeps a time for each pool | It learns of distress only from a proposal, so each account would cost an empty one, which [journal 322](322-proposing-only-what-can-close.md) removed. It also widens the account's row |
| A new field of `Liquidate` | It would follow the 140 bytes of lines, which most proposals leave off |
| **The risk replica names -2** | Chosen. It costs no byte and no state, and older versions ignore it |

The core cannot check the wait, and need not. It checks that the account is unhealthy, tries the book first, and keeps the price within the limit. The search for theft lets the thieves name -2 whenever they like.

## The price

A firm needs a reason to enrol, so it gets up to a fifth of the maintenance rate. That is half of what a bid on the book may get, so the bound on the fund needed no new term.
A bankrupt account gives no discount. The fund could have paid one within the bound, but a takeover would then cost it more than deleveraging, and a firm could collect that from an accomplice.

## How much a taker can take

Tiers make the largest affordable quantity awkward to solve for, and the core and the model would have to round alike. Halving until it fits uses the check of an opening order as it is. A taker gets at least half of what it could, and the next proposal gets more.

## What it costs

Nothing is added to an order's path or to a book. A liquidation on a venue without a backstop reads two rows more.
Risk replicas learn with the prices whether the backstop has room, from its estimates of margin. Otherwise every waiting account would try a full backstop five times in its first three seconds.
