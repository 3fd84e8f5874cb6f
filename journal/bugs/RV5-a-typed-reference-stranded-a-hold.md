# RV5: A typed reference stranded a hold

Status: fixed.

Found by: a model's review of release 0.6.0, from reading. A script then showed it.

## How it showed

After `meridian deposit` under the reference `end:000011:w1`, both the approval and the cancel of `w1` got 409. Its state was `cancelling`, although the customer had got nothing.

## Cause

Only the API and the files refused those forms.

## Fix

The commands refuse them too, and a foreign transfer no longer counts as a decision.

## Cost

A hold that was stranded before this release now shows as `held`, but stays stranded. Its money must be moved by hand.

## Test

`BackOfficeTest.noOtherTransferTakesTheReferenceOfAHoldsStep`.
