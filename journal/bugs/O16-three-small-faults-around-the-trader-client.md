# O16: `awaitOutcomes` believed the caller's future, permitted copies were waste, and a runbook promised too much of a drain

Status: fixed.

Found by: a model's review of order entry, at c2afe8e.

## How it showed

By reading. After `completeOnTimeout`, `awaitOutcomes` returned with requests unanswered. A client that resent everything after a login, as protocol.md allows, was held back for up to 1.5 s. A runbook implied that a drain spares the orders of a session with cancel-on-disconnect.

## Cause

The library waited on the very future that it had handed out. Every copy counted as waste. The runbook was wrong: every end of a connection cancels those orders, as promised.

## Fix

The library waits on a future of its own. One copy each of the last 4,096 requests from before a login is free, unless the session logs in often. The runbook says what happens.

## Test

`AwaitOutcomesTest` and `ComingBackTest.sendingOnceMoreAllThatMayHaveBeenLostDoesNotHoldBackTheNextOrder`, which failed before.

## Cost

None.
