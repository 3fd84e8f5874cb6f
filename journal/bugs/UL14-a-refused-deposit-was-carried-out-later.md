# UL14: A change that got 422 was carried out later

Status: fixed once cluster version 7 is final.

Found by: a model's list of the bugs that were known but on no list. A script then showed it.

## How it showed

A deposit got 422, since its account was not open. After the account had been opened, a paused server's copy booked it.

## Cause

Only a hold's refusal was made final.

## Fix

Every copy of a deposit, a hold, a decision or a correction names one number, which a refusal closes. [Journal 1641](../1641-final-refusals-and-held-money.md) has the design. It needs cluster version 7 to be final.

## Cost

A new try after a 422 needs `"attempt": 2`. A refusal takes up to three records and 96 bytes of state. Until version 7 is active, each such change takes one more record.

## Test

`BackOfficeTest.soDoesAnyOtherChangeUntilANewAttempt` and `BackOfficeTransfersTest.aRequestIsRefusedOnceTheNumberThatItNamesIsClosed`.
