# TC4: Recovery went on across lost history

Status: partly fixed. [Journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md) shows why no whole fix can exist.

Found by: the second outside test of the clients, at 24bad843.

## How it showed

A firm fetched by report number, and after a restore went on from its last. It kept four reports that were undone, and never got four real ones.

## Cause

A recovery session checked only the highest number.

## Fix

From cluster version 5 the core keeps each session's first lost report number, and the count of reports carries it. A request that begins beyond that is rejected with the cause. No retry uses the notice up. A fetch from exactly that number clears it, since the program then says that it has nothing later.

At first the notice belonged to the session. So the session's engine, or the operator's `meridian reports`, used it up for every other program. Now the core keeps a sum of each SenderCompID that has been told (`RecoveryNotices`). The command has a name of its own, and `ReportClient` can be given one.

A program that first comes long after the loss would void reports that it can no longer fetch. So once any program has been told, the notice ends with the retention period.

## Still open

Two programs with the same session and the same SenderCompID send the same bytes, so they share one notice. Two `ReportClient`s that are given no name are such a pair. Telling every connection instead would have each program void and fetch everything again at each Logon, for days.

## Test

`ReportRecoveryTest.aFirmCannotGoOnFromBeyondALossUntilItHasFetchedFromThere` and `eachProgramThatSharesASessionIsToldOfALoss`. `andSoIsEachThatSharesItsSenderCompId` is expected to fail.

The finder's script now stops earlier, since its trader is told of the loss too. With that trader logging on again, the firm got the rejection on real processes, even after the operator had fetched from that number.

## Cost

Up to 40 more bytes in an answer between nodes, which 0.4.0 ignores. A program that fetches under another SenderCompID than its engine's is told once more. After a loss, each Clearing session has a row of 64 bytes.
