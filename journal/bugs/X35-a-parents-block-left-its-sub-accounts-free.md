# X35: A parent's block left its sub-accounts free

Status: partly fixed.

Found by: reading docs/solvency.md.

## How it showed

A blocked customer could go on trading through its sub-accounts. The same entry notes that the role Members can trade any account's money away, and that wash trades can set off stops.

## Cause

Every rule took a sub-account for an account by itself.

## Fix

From cluster version 5, a block is copied to the sub-accounts, and cancels their orders. Looking the parent up instead would have cost every request a cache miss. A parent that was blocked before that version must be blocked again.

From that version, the role Supervision can also no longer enable a revoked API key.

The other two points are unchanged. Members must be able to set a trader's password, and a stop goes by the last trade only if its owner asks for that.

## Test

`SubAccountsTest`, and `StaffRolesTest.supervisionRevokesAKeyButCannotBringItBack`.

## Cost

Beyond 100 for each sub-account, the orders are cancelled by the following ticks.
