# 882: The widest price that an account can afford

## The problem

On a book with 1% of initial and 0.5% of maintenance margin, three things failed ([HL1](bugs/HL1-market-orders-failed-at-high-leverage.md)). A market order reserved its loss to the band's edge, so 1,000 dollars could not open 9,600.
A market close stayed within 0.25% of the mark, so a stop-loss missed bids 0.4% away. Liquidation stayed within 0.2%, and missed them too.

The options that lost were weighed on paper, unless it says otherwise.

## The limit of a market order

| Option | Verdict |
|---|---|
| Check the margin at each level while matching | The books are to run on a thread that knows no money |
| Let the trader name a slippage | A limit order that may not rest is that already, and stock clients send none |
| Search for the widest price that passes risk | A sell's hold is not monotonic in the last atom, so the core and the model would have to search alike |
| **Divide a budget by the quantity** | Chosen. It reads the account and the mark. An account that can afford the band's edge is known by its estimate of margin, so only the others visit their positions |

## What a close may spend

| Option | Verdict |
|---|---|
| The maintenance margin that it frees | That is the old rule for limit orders. An account at 100x could not use half of its equity |
| Whatever leaves the account healthy | Built, as `overspent-close.patch`, and the search for theft must catch it. Closing a twentieth to an accomplice at the band's edge takes the rest of the position down to maintenance margin, which doubles the leverage of a bet on a gap |
| The closed part's share of the equity | Between books with different ratios of the two margins, it takes one book's initial margin out through another |
| **Whatever leaves it healthy and no further below initial margin** | Chosen. A whole position gets all of the equity. [solvency.md](../docs/solvency.md#how-far-a-market-order-goes) has the argument |

The price is that a market close on a thin book can now go as far as the band, as an opening order always could, where it used to stop at half of the maintenance rate.

## Liquidation

The first plan was to drop the cap of two fifths of the maintenance rate, since the fund's bound does not need it. [Journal 127](127-robbing-the-new-rules.md) had added it for another reason: without it, a low bid took $244,600 from an account that was barely unhealthy.
So the cap stays, but is never less than 1%. That changes no book with a maintenance rate of 2.5% or more, and a low bid gains at most half as much of a position's value as the default terms allow. At 100x it can be all of the account's equity.

The share now goes by the position's own tier, and not by the listed rate. The penalty is still counted from the old cap. Otherwise the wider limit would have raised it from 0.2% to 0.5% on a liquid book of 100x, which is all that the account has.

## What checks it

The search for theft has a new promise, `KEEPS_INITIAL`, and seeds from 360,000 close positions to an accomplice. The older seeds met such a close in only 14 episodes of the short search, which was too few to count as an attack.
A longer search of 7.2 million steps, on 72 seeds from 360,100, found nothing. It had 614 episodes in which a close spent more than the maintenance margin that it freed, and 552 with a liquidation beyond two fifths.
