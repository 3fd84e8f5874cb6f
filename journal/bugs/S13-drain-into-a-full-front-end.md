# S13: `drain` said that a front end could stop when the others were full

Status: fixed.

Found by: a model's review of security and the operator's tools, at c2afe8e.

## How it showed

With the only other front end full, `drain` succeeded, its sessions could log in nowhere, and neither could an operator.

## Cause

A full front end counted as ready, and it stopped listening to everybody.

## Fix

Front ends report `free_places`. A front end may stop only if the others have places for its sessions, and for those of any other that is not ready. A full desk still leaves newcomers to a desk with room, but when all are full they listen, refuse traders with `try_again`, and admit operators. A review found that price feeds were refused with the traders, so that a feed which lost its connection to a full venue left perpetuals without prices. They are admitted too.

## Test

`StopSafetyTest.aFrontEndStaysWhileTheOthersHaveNoRoomForItsSessions`, `FrontEndFaultTest.aFullFrontEndSaysSoAndStillTakesAnOperator` and `aFullFrontEndStillTakesAPriceFeed`, seen to fail first. The reproduction says "gone".

## Cost

A trader learns that a front end is full only after its password has been checked.
