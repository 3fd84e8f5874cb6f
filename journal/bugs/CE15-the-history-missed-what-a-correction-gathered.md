# CE15: The history missed what a correction gathered

Status: fixed before any release had it.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

A reversal took 10,000 USD back from a sub-account. The history left it there, with the parent at -10,000.

## Cause

Moves between relatives were booked only from `MoveFunds`.

## Fix

In any other record they are booked from the receiver's `BalanceChanged`.

## Cost

None.

## Test

`CorrectionRowsTest`. Four generated venues of version 7 in `EveryRequestTest` pass with the bug too, so they do not guard against it.
