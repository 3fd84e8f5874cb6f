# RV3: An isolated loss narrowed a stop-loss

Status: fixed from cluster version 7.

Found by: a review of release 0.6.0, by reading.

## How it showed

Any loss put an isolated pool below its initial margin. Its stop-loss then went only the maintenance rate from the mark, and a stop-limit that went further was refused.

## Cause

As for [MN11](MN11-a-low-leverage-disarmed-a-stop-loss.md). A stop-limit also had to afford its whole limit, whatever the book offered.

## Fix

A close of the whole position can spend all of its equity. A stop-limit that cannot afford its limit takes what it can at once. [Journal 1620](../1620-what-a-close-may-spend.md).

## Cost

What such a stop-limit does not fill is cancelled.

## Test

`StopLossTest.aLowLeverageDoesNotNarrowIt` and `aLimitThatItCannotHoldOrThatIsBeyondTheBandDoesNotGetItRefused`.
