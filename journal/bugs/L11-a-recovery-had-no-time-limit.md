# L11: An outage was excused for however long its nodes took to be ready

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed

Chaos seed 25 passed with a wait of 6 s, and would have with one of a minute.

## Cause

The benchmark, the audit and the outsider all excuse waits until the restarted nodes say that they are ready. The only limit was 90 s without progress.

## Fix

| | From when the last fault is undone, an outage must end within | Or else |
|---|---|---|
| `bench` and `chaos` | 15 s, and 15 s more for each million resting orders | `SLOW_RECOVERY` |
| The audit | 15 s | `slow recovery` |
| The outsider, whose nodes all warm up at once on shared processors | 30 s | `slow-recovery` |

The limits were chosen before any run was held to them. Waits within such an outage are still excused, since without a majority nothing may be answered.

## Test

`TimeLimitsTest.anOutageMayLastAsLongAsItsFaultButItsRecoveryMayNot`, and a forgery in the audit.

## Cost

None.
