# W2: A new private stream got an earlier fill without its `orderLinkId`

Status: fixed.

Found by: the outsider, on starved processors at a25f70d6 ([472](../472-runs-of-the-check-of-version-4.md)).

## Cause

A fill does not repeat its order's tag. So a stream first begins to follow the account, and then lists the open orders to learn their tags.
An order that was accepted before the first step and filled before the second is in neither. Its fill arrived after the list, and was passed on without a tag. Starvation only widened that gap.

## Fix

Since dcaa99af a stream passes on nothing up to the record as of which its list is complete. A subscription is confirmed only after that record, so nothing promised is left out.
After it no order can be unknown, because the list is asked for as of the record at which the following began, or a later one.

## Test

`WebTest.aNewStreamNamesTheOrderOfEveryFill` opens 60 streams with ccxt while resting orders are filled. With that rule taken out again, they got nine fills with an empty `orderLinkId`.
