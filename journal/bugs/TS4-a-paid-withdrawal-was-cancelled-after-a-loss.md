# TS4: A paid withdrawal was cancelled after a loss

Status: fixed.

Found by: a tester, on real processes.

## How it showed

A restore lost the approval of a withdrawal that had been paid out. It looked held, a cancel succeeded, and the customer had both the payout and the balance.

## Cause

A cancel is a deposit, which unconfirmed access does not stop.

## Fix

A cancel of an undecided withdrawal that was held before a loss gets 410, unless the caller says that it is unpaid.

Refusing cancels until `confirm-access` was not enough. Approvals can be repeated only after it, so the two would still have raced.

## Test

`BackOfficeAfterALossTest`.

## Cost

A cancel takes three more queries.
