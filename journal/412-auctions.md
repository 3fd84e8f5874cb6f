# Auctions

**Problem.** An auction's price depends on every order that crosses, and no record may visit them all. [325](325-rules-for-stops-quotes-and-auctions.md) was the draft.

**The price.** The draft summed eligible quantities by price, which is state in proportion to the levels, and found the indicative price in a second way from the best 1,000 levels. After a halt those hold lapsed orders, so the indicative price would have been wrong just when it matters.
We instead walk down both sides in step, as the executions will. That needs two totals, two prices and two bookmarks. The same walk gives the indicative price twice a second, and cancels lapsed orders as it goes. It gives away the sum of icebergs' reserves that cross.

The draft also clamped the price to the band, and so needed a stage that cancels what is left crossed. Every order trades at its own limit or better and has not lapsed, so solvency needs no clamp. A book that is still crossed is simply counted again.

**Liquidity.** A new value, Auction, would have touched drop copy, the history's candles and every client. The older order is now an ordinary maker, and none of those changed.

**Self-trades.**

| Option | Flaw |
|---|---|
| Cancel the newer (the draft) | One lot on the other side lets a huge order set the price and never trade |
| Let them trade | The history's key for fills is account, time and execution, and the rules have never allowed it |
| Refuse at entry, or in the count | Needs a visit to all of an account's orders, or state for each account |
| Take the same quantity off both | Chosen. The price is what it would be without that pair |

**Rounding.** Both orders were resting, so neither has the slack that an incoming order brings. Writing the reference model showed that dust could then take a spot balance below 0. Spot now rounds down, and a perpetual rounds the running total.

**What remains.** A large auction takes many records, and an order that was counted can leave meanwhile by expiry, a timer, a disconnection or a mass cancel for all books. To hold those back would break the promises that each of them makes, so we left it, and [say so](../docs/auctions.md#limits).
[410](410-follow-up-work.md) has the times.
