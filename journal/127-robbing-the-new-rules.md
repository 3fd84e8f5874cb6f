# 127: Robbing the new rules

**Problem.** The [search for theft](123-a-search-for-theft.md) found nothing in 100 million steps. But it judges by the rules' own invariants, and it
assumes that liquidation keeps up. So a model that had not written the rules attacked them case by case, with any number of accounts and perfect timing.

**Method.** Each attack ran against the real `Core`, and where time mattered with the real `Liquidator` on a simulated clock, as one risk replica with no
network delay. The terms were the command line's, in satoshis and cents, unless stated. *The fall* below is 0.5% a second for a minute, against a long of
$4.8 million at full leverage which an accomplice has hedged. Left alone, it earns the fund $21,569 in penalties.

## What was found in `51bc481`, and mended

| Attack | Result | Cause | Mended by | Afterwards |
|---|---|---|---|---|
| The fall, with 1,100 icebergs of $10 ahead of the real bids | Fund -$699,537, for $400 of fees | Dust used up each proposal's meetings, and an order left within the limit forbade deleveraging | Slices must be worth `minNotional`; the seventh stall lets deleveraging go on | +$21,631 |
| The same with reduce-only orders of one satoshi | Fund -$766,279 | They were exempt from `minNotional` | The same; the exemption is only for orders that may not rest | +$21,631 |
| The fall, with a larger position on a quiet book and 32 shorts of one satoshi | Fund -$276,998 | Risk stayed on the largest position while it shrank at all, and named holders whatever their size | Positions go in rounds; dust holders come last | +$18,415 |
| The fall, with 60,000 accounts of $1 | Fund -$316,360 | One queue for all sizes | Classes by size take turns | -$1,313, the small accounts' own |
| A third in a minute, with a price every 5 s and no attacker | Fund -$1,119,800 | Every message left a suspect price, which stopped liquidation | A confirmed jump sets a pace; a suspect price no longer stops liquidation | +$21,703 |
| Buy coins with unpaid winnings, and withdraw those | $360,000 left while the cover was -$238,544 | Only the margin asset was held back | No asset leaves | Refused |
| Be bankrupt by $0.12, on a coin whose price unit is 1%, with an empty fund | $40,000 from a bystander | The concession was rounded up, and the account kept the excess | It is rounded down | $0 |
| Be bankrupt by $60, and have the accomplice bid 1% under the mark | Fund -$43,258 | Slippage had no limit in money | It is at most the deficit | -$60; -$99 in slices |
| Lean the mark on a thin book, and bid 5% under it | A healthy account's $244,600 became $314 | A liquidation could give away all of the equity, and at that price it needed the whole position | At most two fifths of the maintenance rate | The thief gains $36,055 |
| 29 wash trades of $10 on a thin spot book | A market buy of $30,000 paid $476,131 | Trades moved the band | Not while the index is live | $33,017 |
| Swing the index across its whole range, with losers that are never flat | The core threw in round 93 | The guard looked only at the fund, which pays only flat accounts | It counts negative balances too | The price is refused |

## What the mending broke or left

| Attack | Result | Mended by | Afterwards |
|---|---|---|---|
| The fall with no bids, against 10,000 small shorts; no attacker | Fund -$334,621, where it had been +$16,184 | Risk had begun to rank afresh after every proposal that was not enough. Now it does so only if the ranked holders no longer add up to the position | +$16,184 |
| The fall with no bids, and positions of $10 on 397 other books | Fund -$84,753; -$230,764 among 60,000 idle accounts | A round has only one small position | +$21,699 |
| Be found while worth $1, and grow while waiting among 60,000 others | Fund -$158,848 | Each pass moves a grown account up | -$2,472 |
| Show a bid of $12,000 only as each index price arrives | $24,480 of funding in 8 hours, from a long of $4.8 million | An order counts towards the premium only if it has stood since the last index price. That understates the premium of a book whose quotes are all renewed faster, which errs towards the index | No premium (`PricesTest`) |

For the first we also considered ranking afresh only when a proposal closes nothing, but one dust holder defeats that. For the second we considered going back
to the largest position after each other one, but a decoy defeats that. Both were only reasoned about.

`LiquidatorTest` holds risk's part of all this. Six of its eight cases were seen to fail against `51bc481`, and three against the first mending. The one for small
positions guards against starving them, and has never failed. The one for many small holders first asked that the account end healthy, which no liquidator could
achieve without bids, since deleveraging stops at half of the maintenance margin. It asks for that half now, in the same time, and fails against the first mending.

## What was accepted

These still take money, and [solvency.md](../docs/solvency.md) says so.

| Way | Measured | Why it stays |
|---|---|---|
| A hedged pair waits for a gap | $138,700 from the fund, on $600,000 in a fall of a third | No rule can prevent it, and the bound holds |
| The fall, with the long split among 60,000 accounts | Fund -$177,117; nothing with 10,000 | It is the rate of proposals, and only an operator can open accounts |
| The fall with no bids, against 60,000 equal shorts | Fund -$487,690; nothing against 10,000 | It is the 32 counterparties of a proposal |
| With the fund empty, arrange a loss on a second book | $18,145 from a short on that book | It is within the rules for deleveraging. The only cure that we saw is to drop the concession, and make every such loss the venue's |
| Lean an account into liquidation on a thin book | $36,055 | A liquidation must be able to give something to reach real bids |
| One wild index price straight after a true jump | A healthy account's $457,600 became $10,969 | It is the price of following a steep fall, and no trader can cause it. A suspect price in a position's favour now stops its liquidation, but that saved nothing when the true price came a second later |
| Pass the other side among funded accounts | Not measured | It pays fees each time, unless the rebate equals the fee |

Two more only annoy. Five hundred bids of $10 hide a real premium from the mark, and $37,476 of fees fill the default limit on open interest.

## What held

By reading and reasoning, we found no way to hold exposure that equity had not paid for, or to bankrupt an account while the marks stood still. We tried replaces,
trimming, reduce-only with plain orders, orders that lapse and come back, tiers, rebates, rounding, delisting, halts and references. Nor did we find another
overflow, or a way to stop a healthy trader from closing. Firm orders were run in 128 cases, each with a move to the edge and a fill, and none ended bankrupt.

**The lesson.** The invariants of margin were sound. The large losses came from what the proof assumes, that liquidation keeps up, because an attacker could decide
whether it did.

## A second attack, on `55eb72d`

Somebody else then attacked the mendings, by the same method. The bid that is shown only as each price arrives now costs the long $480, which is the interest
alone, and an ask shown in the same way tips nobody into liquidation. The dust, the decoy and the swarm gave the figures above again.

**One more theft, mended.** After a round that closed nothing, risk only cancelled the orders of an account that had any, and began no new round. Even a bankrupt
account may offer a coin on spot, so it put back an order of $12 after each cancel, and no position of its was named again. The fall cost the fund $766,568, for
$400 of fees and 100 orders a second. The first fruitless round needed a moment without bids, or 10,001 open orders. Now an open order starts the next round, and the fund
earns the usual $21,569. The new case in `LiquidatorTest` was seen to fail first. Again the rules were sound, and the hole was in keeping up.

| Left as it is | Measured |
|---|---|
| A leaning order that really stands | As before: $24,479 of funding in 8 hours, or $36,055 from a liquidation. Taken every 10 s, the bid loses its owner $157,650 |
| Two index prices 1 ms apart, with a bid shown across both | The mark leans by 0.21%, at almost no risk. Funding is only $24 more in 8 hours |
| Lean the mark while an accomplice is deleveraged | A short who never traded with them lost $8,089 against the index, on $3.2 million. The group still lost $8,008 |
| Realise losses on one book against unrealised profits on another | The guard on debts refused index prices although nobody was bankrupt. It took $24 billion of margin at six decimals; the guard counts atoms, so the margin asset may no longer have more |
| A cancel job behind another of 500,000 orders | A blocked account's last 15,000 orders could trade for up to 50 ticks. They were margined, and the fund lost nothing |
| A million open orders | Liquidation's first fill came after 1.1 s |
| Seven stalls, and a recovery without a liquidation | The count stays. An hour later one stall led to deleveraging at the mark, past a real bid |
| 1,000 bids of $10 before a trader allowed 10 orders a second | The charge for meetings kept it from closing for 11.8 s. That charge is now at most one burst |
| Be bankrupt only through a spot order's hold, with an empty fund | Every withdrawal was refused until risk had cancelled the order |

Random trading also ran on 9,089 venues whose listings were at the legal extremes, with firm sessions, for 61 million records. The core never threw, and stayed
solvent. Of 272,670 moves none broke the bound, and the worst loss was 0.60 of it.
