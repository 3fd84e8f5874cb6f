# RV2: A failed handover was taken for a later move

Status: fixed.

Found by: a review of release 0.6.0.

## How it showed

From reading: a member that had been asked to take over in vain, and won the next term hours later, kept the lead at its site.

## Cause

The request was remembered whether or not the member stood.

## Fix

It is remembered only if the member stands at once.

## Test

`RulesTest.aSuccessorNeedsTheWholeLog`.

## Cost

None.
