# UQ7: The first reset under version 6 repeats every report

Status: open.

Found by: a tester, on release 0.6.0.

## How it showed

An engine logged out in good order, and version 6 was activated overnight. At its next reset all 6,000 reports of the day before came again, with PossResend, ahead of the answer to its first order.

## Cause

Version 5 keeps no receipts, and a session without one is taken to have confirmed nothing since its last reset.

## Fix

There is none yet, and none was tried.

## Test

There is none yet.
