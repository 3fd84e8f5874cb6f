# U1: Another transfer under a used reference got the answer of a true repeat

Status: fixed.

Found by: a trial of a8213a42 as a new user.

## How it showed

After a deposit of 1 BTC under reference 5001, a withdrawal of $400,000 from another account under 5001 got `DuplicateReference`. The library's README said that this means that it had been carried out, so custody would have paid out money that was never debited.

## Cause

The core kept only the reference.

## Fix

The core keeps each transfer's kind, account, asset and amount, and who made it when. `DuplicateReference` now means that all four are the same, and anything else gets `ReferenceConflict`. `TransferQuery` and `meridian reference` say what a reference did. [Journal 235](../235-what-makes-two-transfers-the-same.md) has the choices.

## Test

`TransfersTest.onlyTheSameTransferIsAnsweredAsARepeat` tries every pair of six transfers, and failed without the fix. `VenueCommandsTest` does so on a cluster, and `MigratedReferenceTest` on a snapshot of a8213a42.

## Cost

A transfer takes 96 bytes for good instead of 64.

## Limit

a8213a42 kept no contents, so a reference that was used under it gets `ReferenceContentsUnknown`.
