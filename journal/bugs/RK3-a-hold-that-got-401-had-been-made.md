# RK3: A hold that got 401 had taken the customer's money

Status: fixed.

Found by: a model's record of clients' requests under faults, at f7269d1f2.

## How it showed

A caller's password was changed under load. Of 34 holds that got 401, 23 had been carried out.

## Cause

A hold asks queries after its transfers, and their 401 was passed on.

## Fix

`Errand` notes whether any step has been carried out, or has been sent and has had no outcome. From then on, a 400, 401, 403 or 404 becomes a 503.

## Cost

None.

## Test

`BackOfficeTest.aRequestThatGets401HasDoneNothing`.
