# UL26: A stop-loss can cancel a large account's orders on both sides

Status: fixed from cluster version 7.

Found by: a list of known bugs, by reading.

## How it showed

If the orders that must make way are beyond an account's first 10,000 on the book, those 10,000 are cancelled, on both sides. A market close on a thin book can also spend all of its equity.

## Cause

An account's orders can be listed only by session and age, and one record may look at only 10,000.

## Fix

From version 7 the look passes over the other side, so all that a turn cancels had to go anyway.

| Way to keep that look bounded | Verdict |
|---|---|
| Skip the other side afresh each time | One account with a million bids could stall the venue with each of its stops |
| Keep a place between turns | It must be hashed, and survive the cancel of its order. Each new stop would still walk all the bids |
| A ring for each side | Every order of a large account pays for it, and every mass cancel must merge two rings |
| Lists that are brought up to date only when they are asked (`OrdersBySide`) | Chosen. New orders are always the newest of their ring, so each is visited once, and the order path does not change |

That a market close spends all that it can afford is promise 195. A limit keeps it nearer.

## Cost

The first such look visits all of the account's orders on the book, and so does the first after a restart. That was not timed. The lists take 12 bytes of heap for each order, and are dropped at a look that finds them twice as long as the venue has orders.

## Test

`MakingWayTest.bidsStayHoweverManyStandBeforeTheOffersThatMustGo` failed without the fix. `ManyOrdersTest` compares the core with the model.
