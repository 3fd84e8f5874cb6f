# 043: A lost price and an overflowing total both stop the core

**Problem.** Reading the core for ways to give a wrong answer found two. Neither was seen to happen.

1. The set of occupied prices had no seals. Had memory lost a bit of it, a view of the book would have skipped that level.
   Views are in no chain, so no witness would have disagreed, and a subscriber would have started from a wrong book.
2. Balances, the funding index and the funding owed were plain 64-bit sums. Every replica would have wrapped round alike.

**Options for prices** (reasoned; only the last was built).

| | Against |
|---|---|
| Count each side's levels, and compare after a walk | Most views walk only part of a side |
| Link the levels to each other under their seals | Two more cache misses whenever a level opens or closes |
| Keep two copies of the masks | Twice the work, and still not scrubbed |
| Make the masks sealed rows, and let the tiers check each other | Two more tiers, up to one root for all books |

**Choice.** The last. A damaged mask fails its seal and is scrubbed. A mask that the index has lost contradicts the bit above
it, and the root always holds one bit, so its loss shows too. A lost level contradicts its bit, both when a walk comes to it and
when an order would open it again. `LadderTest` loses each mask in turn. The cost was not measured apart from the rest of
[042](042-making-the-core-cheaper.md).

**Totals.** Rejecting the request would be kinder, but a funding or a maker's fill has no request to reject, and saturating
would create or destroy money. So the sums are exact or throw, which stops every replica at the same record. That trades
availability for a right answer, in a case that needs two million fundings at the highest rate on the largest position. A
venue that came near it should delist the instrument and list it afresh. Risk replicas now look for the largest total, and an
alert fires at a quarter of the range: deposits alone cannot reach that, and it leaves three times as long again to act.
