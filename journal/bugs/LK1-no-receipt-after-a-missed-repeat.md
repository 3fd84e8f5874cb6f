# LK1: No FIX receipt was kept for a minute after a repeat that was missed live

Status: fixed.

Found by: reading, after a starved run of the outsider had reported `wrong-repeat` 45,314 times for one firm. That run kept no record, so it is not proved to have had this cause.

## How it showed

A firm that began its numbers again was sent reports that it had confirmed. They had PossResend and the right contents, but the manual allows only those since the last receipt.

## Cause

A front end keeps no receipt while a repeat that it has asked for has yet to be seen in the stream. It looked only at live output, which has holes when its replicas change or fall behind. It gave such a repeat up after a minute.

## Fix

A repeat also counts as seen when it is first sent from a replay.

## Test

`ReceiptsTest.aReceiptIsKeptAfterARepeatThatItsFrontEndHasSeenOnlyInAReplay`, which failed without the fix.

## Cost

None. The outsider still takes a receipt for kept once its next heartbeat has come, which is not so while repeats are really owed.
