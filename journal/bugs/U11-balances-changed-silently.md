# U11: Funding and transfers changed a balance, and no message said so

Status: fixed.

Found by: a trial of a8213a42 as a new user.

## How it showed

An account's responses did not add up to its balance, and nor did its drop copy. Nothing showed the venue's fee balance.

## Cause

A fill named only its fee, though it also settles funding and realises profit. Deposits and withdrawals were answered only to the operator. Clearing firms heard of neither those, nor penalties, nor the insurance fund's payments.

## Fix

A fill names its proceeds, its funding and the new balance. Every other change goes through `AccountUpdates.credit`, which tells the account's sessions and its clearing firm. `VenueQuery` and `meridian treasury` show the fees.

## Test

`ReconciliationTest` rebuilds every account from its responses alone, and from its firm's reports alone, over 2.4 million generated records.
[Journal 470](../470-taking-thirteen-fixes-out-again.md) has the failure without the fix.

## Cost

A fill's response and its report are each 24 bytes longer.
