# 1623: Corrections that make no money

**Problem.** The fee balance paid whatever a side of a bust lacked, and never got it back ([MN3](bugs/MN3-a-leverage-of-one-made-a-bust-a-gift.md)).
A bust also refunded losses that the fund had borne ([CA1](bugs/CA1-a-bust-refunded-what-the-fund-paid.md)).

| For a side that lacks margin | What it costs |
|---|---|
| Lend it, and claw it back when the position goes | Every close and withdrawal must know of the loan |
| **Pay at most what the bust takes, and otherwise reject it** | Staff must sometimes deposit the margin first |

Before the venue pays anything, a correction gathers what the customer has in isolated pools and in related accounts. What the venue or others have lost on a
customer is remembered, and comes out of what a later bust gives. [The rule](../docs/rules/corrections.md) has the order.

**Wrong guesses.** A tester broke two designs of that memory within the hour.

- *A debt for each pool and each kind of correction.* Money went round it through a reversal, a change of margin mode, a relative, a hold and deleveraging
  ([CE16](bugs/CE16-a-bust-refunded-a-reversed-deposit.md), CE2 to [CE5](bugs/CE5-a-hold-hid-money-from-a-bust.md), and [CE7](bugs/CE7-a-bust-refunded-what-deleveraging-took.md)).
- *One debt for each customer.* Then a bust on any book collected an isolated position's shortfall ([CE14](bugs/CE14-a-bust-collected-another-books-isolated-loss.md)).
  That one is now kept by customer and book.

We also forgot that the history must book each new movement ([CE13](bugs/CE13-the-history-missed-a-repayment-to-the-fund.md),
[CE15](bugs/CE15-the-history-missed-what-a-correction-gathered.md)).

**The fund is promised only once.** Bankrupt accounts that kept a position each counted on the whole fund ([CA4](bugs/CA4-the-fund-was-counted-on-five-times.md)).
Working out the exact cover would visit every bankrupt account in each liquidation. Instead each one leaves an earmark, which may be out of date until its next liquidation.

**What remains.** What deleveraged traders gave up is repaid to the fund, and not to them. A bust of an isolated position's close can still cost the rest of the
account ([CE8](bugs/CE8-a-busted-close-makes-the-rest-pay.md)).
