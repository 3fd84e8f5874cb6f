# F8: A Logon with NextExpectedMsgSeqNum was accepted, and then no report reached the firm

Status: fixed.

Found by: a model's review of market data, queries and drop copy, at c2afe8e.

## How it showed

QuickFIX/J with `EnableNextExpectedMsgSeqNum=Y` stayed logged on with none of 288 reports.

## Cause

The tag was ignored, and the engine sends no ResendRequest when it has sent the tag.

## Fix

What the firm lacks follows the answer to its Logon. A number that the stream has not reached is refused.

## Test

`StockEnginesTest.whenTheLogonSaysWhatIsExpected`, which failed before. The reproduction says that the bug is gone.

## Cost

None.
