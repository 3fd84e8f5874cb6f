# F6: When the venue's numbers went back, `DropCopyClient` climbed past the new reports and reported no failure

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

After the venue was put back to older disks, a client was answered too low 102 times, logged on, and got none of 100 new reports.

## Cause

The client only tried again, and each attempt reserved another number. It also went on calling a listener that had closed it.

## Fix

A Logon that is too low is final, and the client calls `onFailed`. A NextExpectedMsgSeqNum beyond the stream is refused, and further attempts with it reserve nothing. The operator is alerted to any engine that finds a Logon too low.
If the new fills have passed a firm's number before it first comes back, numbers cannot show the loss, so the runbook keeps the clearing front ends stopped until each firm has been put right. Neither library client calls a listener once it has been closed.

## Test

`DropCopyTest.theLibraryGivesUpWhenTheVenuesNumbersAreBehindItsOwn`, `aLogonThatExpectsMoreThanThereIsNeverClimbsThere` and `aListenerThatClosesTheLibraryIsNotCalledAgain`, all of which failed before. The reproduction says that the bug is gone.

## Cost

None.
