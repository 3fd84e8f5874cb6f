# Stops and pairs

**Problem.** Triggering must cost the same for one stop as for 100,000, a touched price must count, and a stop-loss must still be there when it is needed. [325](325-rules-for-stops-quotes-and-auctions.md) was the draft.

| Question | The draft | Chosen, and why |
|---|---|---|
| Where a waiting order lives | Open | In the table of orders, on no level. A table apart would have needed a second index, second rings and a merge in every mass cancel. A released stop also keeps its place in its session's ring, into which an old ID cannot be put back cheaply |
| The order of release | Four keys | The same, in one treap whose links lie in the sealed rows. A pairing heap's first removal takes time in proportion to its size, and a binary heap would lie outside the seals |
| A new stop inside an old extreme | It is parked until the next reset | It is refused with `WouldTrigger`. Unparking is work without a bound, and the refusal lasts only while that one queue has triggered orders |
| Prices during a halt | They count | They do not. Otherwise a wrong index, for which staff have halted the book, would fire every stop at the reopening |
| An index that is not trusted | It triggers nothing | It triggers. In a fast fall the newest price is suspect while liquidations go on, so the draft would have liquidated a trader before their stop |
| One of a pair is cancelled by the venue | The other goes too | The other stays. An order to take profit can lapse or be trimmed, and must not take the stop-loss with it. A mass cancel then also needs no special case |
| A reduce-only stop that may rest | It gives way to resting reduce-only orders | They give way to it |

We also considered judging a stop only by the price at its turn, which needs no state at all. A trader whose trigger had printed on the tape and who still had a position would not accept that.

Margin is checked at the release. To reserve it would charge a stop-loss for closing a position. The price is that waiting orders are free, so an account may have only 200 on a book.
