# KD1: A line for deleveraging passed over the first in the ranking

Status: fixed.

Found by: the outside test of the core's last mends.

## How it showed

A large and a small long went under in one fall. The small one was closed against an unleveraged short, although a small short with ten times leverage ranked first.

## Cause

That short was too small for the large position, whose proposal put the other in line. The fix of [MG3](MG3-deleveraging-passed-over-the-first-in-line.md) then took the whole line before the second proposal's own names.

## Fix

A proposal gives each name's place in the ranking. Lines are sorted by that, and the core takes a line and the names together in that order.

## Test

`DeleveragingLinesTest.aNameThatRanksAheadOfThemDoesNotWait`, and `RiskTest.norIsOneWhoWasTooSmallForAnEarlierLiquidationPassedOver`, which failed without the fix.

## Cost

A proposal that names holders is 128 bytes longer. The others are now as short as in 0.4.0.
