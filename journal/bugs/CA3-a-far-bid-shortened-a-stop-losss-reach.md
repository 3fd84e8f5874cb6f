# CA3: A far bid shortened a stop-loss's reach

Status: fixed from cluster version 7.

Found by: a tester of this round, on real processes.

## How it showed

An account with ten times its position's margin missed a bid 0.6% away, because a far bid used the rest.

## Cause

The stop's budget counted the margin of all open orders.

## Fix

If the book has more for it without them, those orders are cancelled first. [Journal 1620](../1620-what-a-close-may-spend.md).

## Cost

Two walks of the book, for a stop that cannot reach the band's edge.

## Test

`StopLossTest.thatBidGoesIfItsMarginIsNeededToReachTheBook`.
