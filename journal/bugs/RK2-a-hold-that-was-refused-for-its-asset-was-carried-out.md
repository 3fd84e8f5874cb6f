# RK2: A hold that got 422 for its asset was carried out later

Status: fixed.

Found by: a model's record of clients' requests under faults, at f7269d1f2.

## How it showed

A hold was refused since its asset was not listed. After the listing, a stalled server's copy took the money.

## Cause

Only the venue's own refusals closed the reference, and this one was the server's.

## Fix

`FinalRefusals` surrounds the whole request, whoever refuses it.

## Cost

One more record for such a refusal.

## Test

`BackOfficeTest.aHoldThatWasRefusedForItsAssetStaysRefused`.
