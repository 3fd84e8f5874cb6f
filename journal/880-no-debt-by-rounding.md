# 880: No debt by rounding

## The problem

A liquidation left the insurance fund at -595 atoms, although the other side kept two million dollars of profit ([KN1](bugs/KN1-rounding-overdrew-an-empty-fund.md)). With no fees to cover that, every withdrawal was refused.

Reading every division in a liquidation gave four of that kind.

| Rounding | Could leave |
|---|---|
| The other side's price, rounded down | Almost a unit of price on the whole position |
| A position's share of the unpaid amount, rounded down | An atom for each position, until the last one made it up |
| Each execution on a fractional book, rounded for its maker, when the fund had just enough | Up to the book's slack |
| The same for a solvent account with almost no equity, when the fund was empty | The same |

Delisting, funding, fees and the penalty were read too. The first two are rounded just as equity already counts them, and the others are bounded by a hold or by the equity.

## The options

| Option | Verdict |
|---|---|
| Let withdrawals ignore a small debt | Not built. Money would leave that is not there, and on a coarse book a unit of price is not small |
| Round the price up, and no more | Not built. The bankrupt account would keep up to a unit of price on its whole position. A test of known attacks guards against that, and had pinned the fund at -1 |
| **Round up, and move what is left over to the fund** | Chosen. The other side pays less than a unit too much, and the fund is then no longer empty, so that cannot be repeated for a profit |

For the last two rows of the first table:

| Option | Verdict |
|---|---|
| Take the slack from the other side whenever the account and the fund have less | Built, and wrong. The search for theft stopped at seed 120013: winners paid 3,000 atoms for a solvent account while the marks stood still. We had loosened the judge of deleveraging to allow it, and a second judge objected. The first is as it was again |
| Round every liquidation for the account | Not built. A maker's hold does not cover an atom for each execution |
| **Skip the book, and round for the account wherever a counterparty's whole position closes** | Chosen. A whole position is already valued at the rounding that is against it. Only the last counterparty can be left with some, and that execution closes the account's whole remainder, of which the same is true. So neither loses an atom |

## What checks it

The reference model throws if a liquidation overdraws the fund although each counterparty gave what was asked, and the search for theft has the promise `NO_DEBT_BY_ROUNDING`. `debt-by-rounding.patch` puts the old division back for the search to find.
Ten million generated records had 92 liquidations in which concessions spared the fund, and 25 executions that were rounded for a tight account.

A counterparty still gives only whole units of price, rounded down. One whose profit is within a unit of the need therefore leaves a debt, as one with too little profit does.
