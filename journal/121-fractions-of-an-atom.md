# 121: Real sizes in 64 bits, by rounding once in the maker's favour

**Problem.** A tick times a lot had to be a whole number of atoms, and a notional at most 9 × 10^14. With satoshi lots and a tick of a cent the largest
BTC-USD order was 0.057 BTC, and a dollar of six decimals could not list the pair at all. Meanwhile 26 accounts could overflow a total on legal listings,
which stops every replica.

| Option (all reasoned) | Verdict |
|---|---|
| A dollar of ten decimals | $1 billion is then 10^19 atoms, which does not fit |
| 128-bit money | Every balance, message and client would change, and rows would double, for the sake of the sixth decimal of a cent |
| Round the notional down | On a coin worth ten atoms a lot, a buyer of single lots gets up to 10% off, at the maker's cost |
| The buyer pays rounded up and the seller gets rounded down | A resting buy filled in dust would pay more than it holds, and could be bled |
| **One notional for both sides, rounded in the maker's favour** | Chosen. Money is conserved exactly. The taker chooses the size, and its loss is bounded by the bound on executions, which gives the slack of 3,000 atoms |

Values at the mark round against the account, so they no longer add up to zero. Conservation therefore leaves them out: longs and shorts are equal, and only
costs and unpaid funding remain.

**No overflow.** A limit for each instrument that is safe for 1,023 of them would be too small for BTC. So the venue has one budget, of 5 × 10^17 atoms, for the
worth of all open interest at the highest prices. The funding index stops at the highest price. That leaves one way to grow without limit, which is a run of
bankruptcies that the venue cannot pay, so marks stand still once it owes 10^17. The watch on running totals, its alert and its runbook are deleted.

**Cost.** A book whose multiplier is whole pays one branch. A fractional one pays a division for each value, and a product beyond 64 bits, which takes an order of
about $1 billion or a large funding payment, is divided a bit at a time.
