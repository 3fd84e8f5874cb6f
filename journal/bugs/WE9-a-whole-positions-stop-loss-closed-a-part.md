# WE9: A stop-loss for the whole position closed a part

Status: fixed from cluster version 7.

Found by: a tester of the web API, on real processes.

## How it showed

After the book's largest quantity had been raised from 10 to 100, a stop-loss in the mode `Full` sold 10 of 30.

## Cause

Clients said "the whole position" by the book's largest quantity of that moment, and the core took it as a number.

## Fix

The core notes that a reduce-only stop has that quantity, and gives it the position's at its release. So every client that followed the manual is mended with no change, as are the stops that wait at the switch.

## Cost

`OrderTriggered` can name a larger quantity than was accepted.

## Test

`StopLossTest.oneForTheWholePositionClosesItAfterTheBooksLimitHasRisen` and `IntoVersionSevenTest`.
