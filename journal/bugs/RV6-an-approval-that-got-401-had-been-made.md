# RV6: An approval or a reversal that got 401 had been made

Status: fixed.

Found by: a model's review of release 0.6.0, from reading. A script then showed it.

## How it showed

Of 168 approvals and reversals that got 401 at a change of password, 15 had been carried out.

## Cause

It is that of [RK3](RK3-a-hold-that-got-401-had-been-made.md).

## Fix

`Errand` notes whether any step has been carried out, or has been sent and has had no outcome. From then on, a 400, 401, 403 or 404 becomes a 503. That is done in one place, for every path.

## Cost

None.

## Test

`BackOfficeTest.aRequestThatGets401HasDoneNothing` tests that place with holds.
