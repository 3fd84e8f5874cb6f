# TC4: Recovery went on across lost history

Status: partly fixed.

Found by: the second outside test of the clients, at 24bad843.

## How it showed

A firm fetched by report number, and after a restore went on from its last. It kept four reports that were undone, and never got four real ones.

## Cause

A recovery session checked only the highest number.

## Fix

From cluster version 5 the core keeps each session's first lost report number, and the count of reports now carries it. A request that begins beyond that is rejected with the cause. No retry uses the notice up. A fetch from exactly that number clears it, since the firm then says that it has nothing later.

A request names no timeline, so the notice belongs to the session and not to a program. If the session's engine resumes first, or the operator fetches from that number, another program that shares the session is not told. A program that only fetches should have a session of its own.

## Test

`ReportRecoveryTest.aFirmCannotGoOnFromBeyondALossUntilItHasFetchedFromThere`, which failed before.

## Cost

Eight more bytes in an answer between nodes, which 0.4.0 ignores.
