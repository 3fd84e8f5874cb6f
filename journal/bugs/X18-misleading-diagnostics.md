# X18: Some diagnostics mislead while disks are stalled or full

Status: fixed.

Found by: the work that [journal 670](../670-the-other-runbooks-followed.md) describes.

## How it showed

Orders got `Overloaded` while the gauges of overload stayed at 0, and `demo` passed with most of its orders rejected.

## Cause

1. The Java library refuses orders by itself once outcomes are late. A desk that is only stalled sheds nothing and warns nobody, so no figure moved below the 2 s of `outcomes_late`.
2. The demo sent at a fixed rate, so one stall had the rest of its burst refused. It then checked only that each order had an outcome.

The message `has not reached sequence number 0` had been mended already.

## Fix

1. `outcomes_stalled` counts waits over 750 ms, the shortest at which the library refuses without a warning. `OrdersShed` fires on it.
2. The demo keeps at most 500 orders unanswered, and waits for them after a refusal. It fails if most orders were rejected all the same.

## Test

`OutcomeTimerTest.aWaitThatFillsAClientsWindowIsCountedAlthoughItIsNotLate`, a case in `alerts.test.yml`, and `BurstTest`.

## Cost

There is one more comparison for each timed outcome. A failover that takes over 750 ms now pages.
