# An order that sets an auction's price trades at it

**Problem.** A large auction takes many records, and [412](412-auctions.md) let an order leave meanwhile. So a trader could lift the price with a bid that is last in priority, let another account sell at that price, and then withdraw the bid
with a mass cancel, a disconnection, a timer or an expiry. In `FrozenBookTest` one such bid moves 600 trades from 100 to 104. On an exchange the uncrossing is one instant, and a cancel after it is too late.

| Option | Verdict |
|---|---|
| Count again when a counted order leaves | It mends nothing once the first pair has traded |
| Uncross in one record | 200 ms for 100,000 orders, for every book's traders ([410](410-follow-up-work.md)) |
| Judge expiry, timers, protection and the mark as of the close | Exact, but it needs four more fields of state, and lets orders trade that the count knew to be void |
| **Freeze the book, and judge each order once, when it is counted** | Chosen. It needs no state: frozen means Uncrossing and crossed |

Three things followed.

- At equal totals the count took the bid first, on the strength of an ask that might be void by the next record. It now takes both.
- What a held cancel leaves would have been open to continuous trading until the next tick. So while any cancel job is queued, the tick opens the book, after its cancels.
- An order on a frozen book would have put off its account's liquidation elsewhere. Such an account now counts as one that cannot wait for its orders.

**The price.** A fill can bear a time after its order's expiry, and the fund bears a move of the mark during the uncrossing, as it does one across a halt.
The limit on open interest can still cancel a counted order. That order could trade at no price, and its owner cannot choose it after the close.
