# S25: A query that was refused was reported as "no front end answered"

Status: fixed.

Found by: a model that followed the runbooks.

## How it showed

In following the runbook for a misbehaving trader. `meridian order` with a disabled session said "no front end answered; the last was ...: the session is disabled".

## Cause

`QueryClient` had one message for a refusal and for a timeout.

## Fix

A refusal says "refused by", with the front end and its reason.

## Test

The case of a disabled session in `RiskTest`, which failed first.

## Cost

None.
