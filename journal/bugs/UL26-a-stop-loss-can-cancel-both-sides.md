# UL26: A stop-loss can cancel a large account's orders on both sides

Status: open.

Found by: a list of known bugs, by reading.

## How it showed

If the orders that must make way are beyond an account's first 10,000 on the book, those 10,000 are cancelled, on both sides. A market close on a thin book can also spend all of its equity.

## Cause

An account's orders can be listed only by session and age, and one record may look at only 10,000.

## Fix

None yet. We considered two ways and built neither. A look that skips the other side has no bound, since that side can have millions. A place that is kept between turns must be in the hashed state, and survive the cancel of the order that it names. A list for each side would do it, and costs every large account's orders another link.

That a market close spends all that it can afford is promise 195, and version 7 widens it. A limit keeps it nearer.

## Cost

The stop-loss itself always goes ahead, and no money is lost.

## Test

`MakingWayTest` has the present rule.
