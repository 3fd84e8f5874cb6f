# KL4: The notice of a loss stalled a resend in chunks

Status: fixed.

Found by: the second outside test of FIX Logons.

## How it showed

After a restore, QuickFIX/J 2.3.1 with `ResendRequestChunkSize=1` got the notice and then nothing, on every connection. Its orders were not placed. The fix of BC2 brought this, and no release had it.

## Cause

QuickFIX/J does not ask for its next chunk after one that ends in a Reject, and the venue sent nothing until it did.

## Fix

A range that ends at the notice, short of the end of the gap, is extended by one number. The engine asks for its next chunk when it has read that message.

## Test

`LostHistoryTest.itComesBeforeTheReportsThatWereMadeWhileTheEngineWasAway`. It used to expect the notice alone, which was the bug.

## Cost

An engine may get one message more than it has asked for, in turn.
