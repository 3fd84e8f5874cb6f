# CL4: Two kinds of rejected report were not repeated

Status: fixed.

Found by: the outside test of FIX, at 24bad843.

## How it showed

An engine rejected an OrderCancelReject or an OrderMassCancelReport, and never got it again.

## Cause

`ReportWriter` knew only drop copy's types of report as a RefMsgType.

## Fix

It knows all four types that it writes.

## Test

`FixOrdersTest.everyKindOfReportThatIsRejectedIsRepeated`, which failed before.

## Cost

None.
