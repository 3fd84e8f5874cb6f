# CM4: `upgrade` waited in silence on a halted venue

Status: fixed.

Found by: the work that [journal 670](../670-the-other-runbooks-followed.md) describes.

## How it showed

With trading halted at a poisoned record, it printed nothing until its two minutes were over.

## Cause

It waited for the other replicas to be ready, and no wait of a drain said what it was for.

## Fix

It refuses a halted venue at once, and names the record and the runbook. `upgrade`, `drain` and `await-ready` say after 10 s what they are waiting for.

## Test

`LostPoisonTest`.

## Cost

None.
