# MN1: A stop-loss was used up on orders that it could only cancel

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

Behind 1,500 lapsed bids, or 1,000 of its owner's, a stop-loss was cancelled with `MatchLimit` and no fill, although a real bid stood 0.1% below the mark.

## Cause

A released stop was an incoming order like any other, and had one record of 1,000 meetings.

## Fix

It waits again after 1,000 meetings, and goes on in its next turn. A reduce-only stop-loss cancels its owner's orders that it meets, whatever its self-trade rule. [Journal 1622](../1622-stops-that-outlast-a-record.md) has the options.

## Cost

Stops behind it wait for those turns. The venue cannot go back to version 6 while one is unfinished.

## Test

`StopLossTest.lapsedBidsDoNotUseItUp`, `norDoesDustAndItIsReleasedOnlyOnce` and `itsOwnersBidsDoNotEndIt`.
