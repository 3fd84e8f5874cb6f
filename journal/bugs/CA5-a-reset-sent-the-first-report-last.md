# CA5: A reset sent a FIX session's first report last

Status: fixed, once cluster version 7 is final.

Found by: an outside test of the core, at f7269d1f2.

## How it showed

A session that had given no receipt yet reset its numbers. Its order was then reported as Filled, and afterwards as New.

## Cause

The Logon's answer and the test before a reset take MsgSeqNums 1 and 2. The origin could not go below 0, so number 2 of the stream had no place, and was repeated at the end.

## Fix

Once cluster version 7 is final the origin may be -1, which leaves room for both.

## Test

`ReceiptsTest.theSessionsVeryFirstReportComesInItsTurnToo`.

## Cost

None.
