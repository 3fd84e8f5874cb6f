# CC3: A put-back lost records, and opened the books

Status: fixed.

Found by: a test of recoveries on real processes.

## How it showed

Two disks were lost in a power cut, which also took the last records of the relays. After `put-back` the timeline began as a cold start, and a lost withdrawal was paid again.

## Cause

A put-back counted as losing nothing, whatever the relays had said of themselves.

## Fix

If a relay may have forgotten records or is named as lost, the next timeline has the cause `RecordsGivenUp`.

## Test

`TimelineTest.aPutBackFromARelayThatMayHaveForgottenAdmitsALoss`.

## Cost

Such a put-back needs `confirm-access`, even if nothing was lost.
