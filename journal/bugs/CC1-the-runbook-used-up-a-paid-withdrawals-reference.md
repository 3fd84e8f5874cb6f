# CC1: After a restore, the runbook used up a paid withdrawal's reference

Status: fixed once cluster version 7 is final.

Found by: a model's test of the runbooks on real processes.

## How it showed

A withdrawal that had been paid was booked again after a restore, and was refused for an order or a freeze that stood in its way. Neither the API nor `meridian withdraw` then took its reference, so the customer kept the money.

## Cause

A refused hold closed its own reference.

## Fix

A refusal now closes only that attempt, so the reference can still be booked. The runbook says to take the cause away, and not to go on until then. [Journal 1641](../1641-final-refusals-and-held-money.md) has the design.

## Cost

A reference that was closed before version 7 was final stays closed. Book that withdrawal under another.

## Test

`BackOfficeTest.soDoesAnyOtherChangeUntilANewAttempt`.
