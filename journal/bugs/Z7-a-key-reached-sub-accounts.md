# Z7: An API key could read sub-accounts and move their funds

Status: fixed.

Found by: comparing the promises with the manual.

## How it showed

At the binary ports, a parent's key moved a sub-account's money to the parent, where it could trade it.

## Cause

A key is a Trader session, and any such session of a parent had those rights.

## Fix

Replicas refuse a key's queries about sub-accounts. From cluster version 5, the core refuses its `MoveFunds`.

## Test

`SubAccountsTest.aKeyOfTheParentCannotMoveTheirFunds`, and `TagsAndAmendmentsTest.aSubAccountIsFundedThroughAFailoverAndTradesInItsParentsTier`.

## Cost

A program that did either with a key needs an ordinary session of the parent.
