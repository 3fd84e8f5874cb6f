# CE5: A hold hid money from a bust

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

The proceeds of a sale were held for a withdrawal. The venue paid them in the bust, and the cancel of the hold gave them back.

## Cause

Only a reversal left a debt that holds must repay.

## Fix

Each customer has one debt, which any correction adds to and any bust repays. [Journal 1623](../1623-corrections-that-make-no-money.md).

## Cost

It holds only once version 7 is final.

## Test

`BackOfficeTransfersTest.orHasHiddenATradesProceedsFromItsBust` and `anApprovalWaitsForWhatTheVenueHasPaidInABust`.
