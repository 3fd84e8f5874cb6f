# BO4: Another hold's key blocked an approval

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

After a hold with the key `end:000011:w1`, the approval of `w1` got 409 for good, and was called cancelled.

## Cause

A hold's key was not checked for the reserved forms, and any conflict was taken for the opposite decision.

## Fix

Such a key gets 400. A withdrawal counts as decided only if the transfer under its `end:` reference has the contents of a decision.

Once cluster version 7 is final, [the core](../../docs/rules/transfers.md#the-steps-of-a-hold) keeps a step's reference for its hold. It also keeps its number, which a customer could give in digits, and lets no lookalike hold it up.

## Cost

A hold's key can no longer begin with `hold:`.

## Test

`BackOfficeTest.noOtherTransferTakesTheReferenceOfAHoldsStep` and `BackOfficeTransfersTest.noOtherTransferTakesOrResemblesAStep`.
