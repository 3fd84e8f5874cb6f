# R4, K9: A witness that was seconds behind said "ready", and `ready-to-stop` let another be stopped

Status: fixed.

Found by: a model's review of replicas and delivery, at c2afe8e.

## How it showed

A witness whose core was starved was 6.9 s behind and ready. Once another witness had been stopped on that word, an order had no outcome for 15 s.

## Cause

Being close to the head was a condition only for becoming live. Afterwards any certification within 2 s would do, however old the record. Nothing watched the replica's own thread, or that of a role with no output, such as risk.

## Fix

A replica is not ready once its core has been more than half a second, or 150,000 records, behind for a second. Nor is it while its own thread or a role's has been stuck for 2 s. It goes on attesting. K9's other half, two commands at once, is S14.

## Test

`ReplicaStatusTest.aReplicaThatKeepsFallingBehindIsNotReadyUntilItHasCaughtUp` and `RoleThreadsTest.aStalledRoleWithNoOutputIsNotReady`. The reproduction says that the bug is gone.

## Cost

A roll waits for a replica that lags, and an overloaded venue shows its replicas as not ready.
