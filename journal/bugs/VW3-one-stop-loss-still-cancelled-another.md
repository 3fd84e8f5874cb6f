# VW3: Beside a reduce-only take-profit, one stop-loss cancelled another

Status: fixed.

Found by: the outside test of clients, at 70b1b11b.

## How it showed

As [BC6](BC6-one-stop-loss-cancelled-another.md), but the order to take profit was reduce-only. Half of the position stayed open with no stop.

## Cause

Whenever reduce-only orders exceeded the position, all of them were cancelled.

## Fix

From cluster version 5, only as many go as must, and the furthest from the market first. That holds for a stop, for a new order and in a liquidation.
The last one is cancelled whole. Cutting it down would send clients a replace that they have not asked for, and could leave dust on the book.

## Test

`StopsTest.reduceOnlyOrdersGoFurthestFirstAndOnlyAsFarAsNeeded`.

## Cost

Each order that is trimmed takes a look at up to 100 others.
