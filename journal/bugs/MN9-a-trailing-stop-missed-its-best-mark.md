# MN9: A trailing stop missed its best mark

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

A best mark of 110 came and went while others' stops were being released. A stop with a distance of 10 still waited at 99.

## Cause

Peaks stood still while their queue had a triggered order, since moving them would have untriggered some stops and put others under the old extreme.

## Fix

The triggered orders are fixed first, and the peaks then move. [Journal 1622](../1622-stops-that-outlast-a-record.md).

## Cost

As for [MN2](MN2-an-attached-stop-fired-on-an-earlier-price.md). A trailing stop that is fixed, and whose book then halts before its release, waits on at its last trigger and no longer trails.

## Test

`StopPricesTest.aTrailingStopSeesItsBestMarkWhileOthersAreReleased` and `oneThatIsPlacedMeanwhileBeginsAtTheMark`.
