# TC3: A reset in lost history hid the loss

Status: fixed.

Found by: the second outside test of the clients.

## How it showed

An engine reset its numbers after a backup, and traded. After the restore it resumed with numbers that were within the limit, and was not told that its fills were undone.

## Cause

A trader's numbers count from its last reset, of which the restored venue knew nothing.

## Fix

From cluster version 5, a trader's engine whose numbers are within the limit gets the same refusal as one that resets ([CL5](CL5-a-resetting-engine-was-not-told-of-a-loss.md)). Without TargetSubID `LOGOUTS` that is a Reject, which an engine may show only in its log.

## Test

`LostHistoryTest.soIsOneWhoseNumbersAreWithinTheLimit`.

## Cost

One refused Logon after a known loss.
