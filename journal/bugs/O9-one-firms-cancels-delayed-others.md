# O9, L5: One firm's cancels of nothing made other sessions wait

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

Eight sessions that sent cancels as fast as they were read made others wait 5.5 s. And a cancel always had to wait for a credit.

## Cause

Late requests went oldest first, and whoever floods has the oldest.

## Fix

A quarter of the late requests go in equal turns (`LateSessions`). A session with nothing else on its way cancels on a reserve of credits.

## Test

`BoundedWaitTest.besideAFirmThatSendsCancelsOfNothingAsFastAsTheyAreRead`, and `RequestTest.floodsAreHeldBackWhileACancelGoesStraightIn`, which has its old assertion back. Both failed before. The reproduction says that the bug is gone.

## Cost

None.
