# TR3: A stop that was cut to a small position was refused

Status: fixed.

Found by: the second outside check of the record.

## How it showed

A trader closed most of a position. Its reduce-only stop-limit was cut to the rest, and then refused with `NotionalTooSmall`.

## Cause

Only a reduce-only order that may not rest was free of the minimum.

## Fix

From cluster version 5, so is a released stop that closes the whole position. An account can have only one such order resting on a book, so it cannot fill the book with dust.

## Test

`StopsTest.aStopLimitClosesWhatIsLeftEvenBelowTheMinimum`.
