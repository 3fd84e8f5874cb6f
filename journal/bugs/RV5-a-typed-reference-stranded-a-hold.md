# RV5: A typed reference stranded a hold

Status: fixed.

Found by: a model's review of release 0.6.0, from reading. A script then showed it.

## How it showed

After `meridian deposit` under the reference `end:000011:w1`, both the approval and the cancel of `w1` got 409. Its state was `cancelling`, although the customer had got nothing.

## Cause

Only the API and the files refused those forms.

## Fix

The commands refuse them too, and a foreign transfer no longer counts as a decision.

Once cluster version 7 is final, [the core](../../docs/rules/transfers.md#the-steps-of-a-hold) keeps a step's reference for its hold. It also keeps its number, which a customer could give in digits, and lets no lookalike hold it up.

## Cost

A hold that was stranded before this release now shows as `held`, but stays stranded. Its money must be moved by hand.

## Test

`BackOfficeTest.noOtherTransferTakesTheReferenceOfAHoldsStep` and `BackOfficeTransfersTest.noOtherTransferTakesOrResemblesAStep`.
