# KN5: A FIX reset dropped unread fills

Status: fixed.

Found by: a second look at the known bugs, at 908eb3d2.

## How it showed

A trader's bid was filled while its engine was away. The engine came back with ResetSeqNumFlag, and never got the report.

## Cause

A reset made MsgSeqNums count from the end of the session's stream. The venue did not know what the engine had read.

## Fix

From cluster version 6 the core keeps receipts, and the new numbers count from just before the first report that has none. See [journal 890](../890-fix-delivery-by-receipts.md).

## Test

`ReceiptsTest`, from `aTraderThatResetsGetsWhatHappenedWhileItWasAwayInItsTurnAndNothingThatItHasConfirmed` on, and `FixOrdersTest.quickFixThatResetsAtEachLogonGetsWhatHappenedWhileItWasAway`.

## Cost

An engine that resets after a broken connection gets some reports twice, with PossResend.
