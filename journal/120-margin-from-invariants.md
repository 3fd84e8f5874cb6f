# 120: Margin is rebuilt from invariants, and a fill asks the account nothing

**Problem.** Every replica agreed on every fill, and the rules that they agreed on could be robbed. Two accounts of $1,000 withdrew
$3,850,111, and conservation still held. The reference model saw nothing, because it was written from the same rules. We knew from a
review that attacked the rules instead of the code. It found these, each of which now has a test that fails on `57e8122`:

| What happened | Cause | Test |
|---|---|---|
| $1,000 became a position of 700 BTC | A reduce-only order raised exposure without margin, and an order that did not raise it skipped the check | `KnownAttacksTest` |
| $2,000 withdrew $3.85 million | That, and no limit on a reduce-only order's loss, no handling of a flat debt, and no check of solvency | `KnownAttacksTest` |
| $200,000 withdrew $291,386 | An order's loss was checked but not reserved, so slices passed where one order failed | `KnownAttacksTest` |
| A bystander was closed 50% off the mark | One price of deleveraging for all of an account's books | `KnownAttacksTest` |
| A solvent account was sold whole, at the fund's cost | The fund counted as room, and nothing was partial | `KnownAttacksTest` |
| Wrong funding; a $6 bid or one message moved the mark | Interest by interval, truncation, a mid without size, no guard | `PricesTest` |
| Dust stopped orders and liquidations; one order made 99,900 executions | Each slice of an iceberg was a meeting, and fill-or-kill had no bound | `KnownAttacksTest` |
| Totals overflowed; real sizes could not be listed; symbols and deposits could repeat | | `ListingsTest` |

Of the first 38 cases of those tests and `LimitsTest`, 36 failed on the old core, with the new terms left out of their listings. The other two
guard behaviour that was already right.

**What others do.** dYdX v4 checks both accounts at every match, and lets an account below its margin make only changes that leave it no
riskier. It takes its premium from the price at which a fixed notional would trade, deleverages only accounts with negative equity, and stops
withdrawals while it knows of one. Kraken Futures sends a liquidation to the book with a limit at which the account would be worth nothing, and
unwinds what is left against the other side before the account goes negative. We took the impact price, the gate on withdrawals, the limit and
the early unwinding. We could not take the check at each match: a core on several threads needs a book that never waits for an account.

The invariants that we chose are in [solvency.md](../docs/solvency.md). Four decisions were not obvious. The losing options were reasoned about, not
built, unless they have figures.

## What an order reserves when the mark moves under it

A hold fixed at acceptance is not enough. A bid left on a quiet book while the mark drifts down 20% is a 20% loss on 10% of margin, with no jump.

| Option | Verdict |
|---|---|
| Check the maker at each fill, and cancel if it fails | The usual way, and the one that a staged core cannot afford |
| Value each order's loss at the present mark | Needs a visit to every order, or a sorted tree for each position, on every request |
| Reserve again for the orders that a new mark has crossed | One index price could visit a million orders, and a trader could make it do so twice a second |
| Charge all bids for the highest price bid since there were none | Constant time, but a market maker always has bids, so after a fall it pays for prices that it no longer quotes |
| **The order lapses once the mark has passed it by half the maintenance rate** | Chosen. The book can tell from the order and the mark alone. It also makes resting orders harmless in a jump |

**A wrong guess.** We expected lapsing to cost few fills, since a seller who finds one stale bid gone would meet the next. At 30,000 requests a second
`selloff.toml` lost a quarter of its fills (582,707 became 444,085; [125](125-a-heap-for-the-capacity.md)). That is liquidity leaving when it is
needed, and it made the benchmark easier. So a session can now hold more in advance (`firmBps`), and its orders stand for that much longer. The
benchmark gives that to every account but the leveraged tenth, and at the full rate `selloff.toml` then has 1% fewer fills than before.

## What counts as exposure

The usual `max(|size + buys|, |size - sells|)` lets a long of 10 offer 20 for nothing. Each of those 20 can lose its tolerance, on margin for 10. We use the
larger of `buys + long` and `sells + short`. No fill can raise it, so a stale copy of it is always safe. The price is that reversing a position in one order
needs margin for the whole order.

## Reduce-only orders

They used to be trimmed after each fill, which asks the account in the middle of a sweep, and is why fill-or-kill could not count them. Now they may rest only
while all the orders on their side could do no more than close, and an order that would break that cancels them first. Rejecting that order instead would be
simpler, but a trader with a take-profit could then not close at market.

## Who pays, and when withdrawals stop

| Option | Verdict |
|---|---|
| Deleverage only bankrupt accounts | On an empty book a hedged pair waits for a slow drift to take one of them just past zero, and the fund pays the overshoot every time |
| **Deleverage at the mark once half of the maintenance margin is gone** | Chosen. Moves of up to two fifths of the maintenance rate cost the fund nothing |
| Let counterparties pay up to their equity | A market maker who sold after the jump, or on a book that never moved, would pay for somebody else's winnings |
| **Up to their profit on that book, and only where the bankrupt account lost** | Chosen. What is left is the venue's debt, in plain sight |
| Learn of bankrupt accounts from the risk replicas, or by a rolling audit in the ticks | Solvency would rest on another process being alive, or on a delicate argument about moves during the audit |
| **Visit every account at each withdrawal** | Chosen. It is exact, and only operators can cause it |

## What the checks found

The search for theft ([123](123-a-search-for-theft.md)) and writing the reference model ([124](124-a-model-for-the-new-rules.md)) found five mistakes in the first text,
none of them a theft of more than an atom: a healthy account that could not close a tiny position, a liquidation that took one record for each of 333,333 tiers, a
position too large for one order, a debt left by a spot sale, and a bound stated against the wrong mark. The independent attack is in
[127](127-robbing-the-new-rules.md).
