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

## How much is taken over

The first rule took what the book would have: enough to go a quarter of the way from maintenance to initial margin. That was a wrong guess. In a fall such an account is under again within a second, so the venue made far more liquidations than it had without a backstop.

These are from [liquidation-lag](../experiments/liquidation-lag), which plays a workload in venue time with two real liquidators, at 7d292be5f with 16 makers enrolled. The counts and waits are deterministic, so each was run once. The thread's time is from full processors, side by side, and is only a guide.

| The first 18 s of the target's fall | Wait, p50 and p99, ms | Most accounts under | Proposals | Liquidations | Deciding thread on proposals, s |
|---|---|---|---|---|---|
| No backstop | 1,599 and 2,279 | 76,000 | 698,000 | 445,000 | 7.0 |
| To a quarter of the way | 399 and 679 | 40,000 | 1,118,000 | 772,000 | 7.6 |
| **To initial margin** | **299 and 439** | 14,000 | 585,000 | 444,000 | 5.2 |

In `liquidations.toml`, the first rule took p99 from 6,439 to 819 ms, and the proposals from 283,000 to 528,000.

The price of the rule that was chosen falls on an account that would have recovered: it loses about two thirds of its position, where the book would have taken two fifths. Large venues take all of it. The book still closes only what it did.

The wait of 250 ms was not varied. No run of a whole cluster has been timed with the backstop.

## What it costs

Nothing is added to an order's path or to a book. A liquidation on a venue without a backstop reads two rows more.
Risk replicas learn with the prices whether the backstop has room, from its estimates of margin. Otherwise every waiting account would try a full backstop five times in its first three seconds.

The bench enrols a workload's first 16 makers, since a venue that wants `max_liquidation_lag_ms` must have a backstop. No workload's file or mark has changed, and those without makers have none.

## A lead

On separate machines, risk replicas that were 3 to 10 s behind went on proposing after the prompt one had finished, and three quarters of all proposals were copies or stale. A replica that is behind could stay quiet while its state shows that another was prompt.
But it learns of that other's death only seconds later, and until then only roll calls would liquidate. That was not built.
