# MT2: The test of a planned move did not recognise a rejection

Status: fixed.

Found by: a full build.

## How it showed

`StandbyTest.aPlannedMoveThereAndBackLosesNothing` failed twice on full processors, because the library had refused orders with `Overloaded`.

## Cause

Unless it is timed, the test allows a `RejectedException`. But its traders kept each failure inside a `CompletionException`. Whether moves have also become slower was not measured.

## Fix

The traders keep the cause. The assertions are the same, and the timed test still allows no rejection.

## Cost

None.
