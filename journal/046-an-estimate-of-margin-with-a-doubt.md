# 046: Margin is estimated on both sides, and the doubt grows only as marks move

**Problem.** In a cluster at peak, 8% of a gateway's replica thread went to visiting every position of accounts near their
limit. The shortcut of [041](041-where-the-cores-time-goes.md) was a worst case over a 1% corridor, and could only say yes.
An account that trades up to its limit lives inside that 1%, and so paid for the exact sum with every order.

**How near they really are.** We weighed each such call by the positions that it visited, over six million messages of the
core's benchmark. In 88% of the visits the account was more than 0.1% of its gross from the line, and in 96% more than 0.03%.
In two visits of five the answer was no.

| Option | Why, or why not |
|---|---|
| Keep the exact figure until any mark changes | It would have spared 4% of the visits |
| A narrower corridor (reasoned) | It suits one speed of market. Every account must start again whenever any mark leaves it |
| Sum the moves of all marks, as a bound on any one (reasoned) | With 200 perpetuals it is 200 times too wide |
| An estimate around the last exact figure, with a doubt | Built |

**Choice.** An account keeps its requirement as last worked out, adjusted by each order and fill at the mark of that moment,
and a sum of how much those terms can swing. `Drift` bounds how far any one mark has moved since, in constant time for each
price. Their product is the doubt. Outside it the estimate decides, either way; inside it the positions are visited, and the
doubt starts again. There is no corridor to choose, and a rich account is visited only after marks have travelled a fifth of
their size, where it used to be at every 1%. Each visit checks that the estimate was within its doubt, and stops the core if not.
The figures are derived and lie in sealed rows, so outputs, hashes and snapshots are unchanged.

**Measured,** as in [047](047-a-third-round-on-the-core.md). The figures are the cost after, as a share of the cost before.

| Traffic | Warm | Cold |
|---|---|---|
| Peak, messages 4 to 6 million | 0.97 | 0.97 |
| Peak, messages 10 to 12 million, when accounts hold more positions | 0.96 | 0.95 |
| 15% of limit orders cross, as in a sell-off | 0.95 | 0.94 |
| 90% on one book | 1.00 | 1.01 |
| Five million orders, two sittings | **1.03, 1.02** | **1.03, 1.03** |

**So it is a trade.** Every order on a perpetual costs a little more, which shows where hardly any account is near its limit.
We took it because the dear case is the one that a falling market brings. A first version rounded the margin before and after
each change, and lost 3 to 4% on one book. The gain inside a whole cluster was not measured. In all this traffic the
index stays within 0.02% of one price; a moving market widens the doubt and so gives back some of the gain (reasoned).

**Limits.** An account whose gross is beyond 1.8 × 10^16 atoms always takes the exact path. So would every account, until its
replica restarts, once the marks had travelled 1.7 million times their size. Neither changes an answer.

`MarginEstimateTest` withdraws exactly what is free, and one atom more, after six kinds of market. We broke the bound in
seven ways. Its first version missed three of them, since its accounts were old and each new term was lost in their doubt; with new
accounts it catches all seven.
