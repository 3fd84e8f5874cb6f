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

No rule can mend the other two points.

A clerk who gives a locked-out trader a new password sends the same request as one who keeps it, since the venue knows traders only by their passwords. Leaving funded accounts to the role Treasury would not help, since the clerk could open a session before the first deposit and keep it. Only a second person's approval, or a secret that the trader alone has, would end it, and the venue has neither.

A wash trade between two accounts is the same two orders as a trade between strangers. A stop that goes by the last trade must follow the second, and so follows the first. One that goes by a perpetual's mark cannot be set off so.

## Test

`SubAccountsTest`, and `StaffRolesTest.supervisionRevokesAKeyButCannotBringItBack`. `StaffRolesTest.membersCannotGiveItselfASessionOfAFundedAccount` and `StopsTest.aWashTradeSetsOffNoStop` are expected to fail.

## Cost

Beyond 100 for each sub-account, the orders are cancelled by the following ticks.
