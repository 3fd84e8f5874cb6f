# U8: `trade.py` never showed its last order's fills

Status: fixed.

Found by: trying the venue as a new user would.

## How it showed

A buy that traded at once printed only `OrderAccepted`. The next run did not show the fill either.

## Cause

The client read its socket only while it waited for an outcome, and every run asked for responses from its own login on.

## Fix

It reads while it waits for input, and for 200 ms after the input has ended. It keeps the timeline and the number of its next response in a file, so a later run begins with whatever came after that.

A second login at the end would have been a sure mark of the last fill. It would also hang through an outage, and do nothing for an order that trades between two runs.

## Test

`PythonWireTest.aFillIsShownWithoutAFurtherRequestAndTheNextRunResumesAfterIt`.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

A run takes 200 ms longer. One that is killed between printing a response and saving its position prints that response again.
