# TC4: Recovery went on across lost history

Status: fixed.

Found by: the second outside test of the clients, at 24bad843.

## How it showed

A firm fetched by report number, and after a restore went on from its last. It kept four reports that were undone, and never got four real ones.

## Cause

A recovery session checked only the highest number.

## Fix

From cluster version 5 the core keeps each session's first lost report number, and the count of reports carries it. A request that begins beyond that is rejected with the cause. No retry uses the notice up. A fetch from exactly that number clears it, since the program then says that it has nothing later.

At first the notice belonged to the session. So the session's engine, or the operator's `meridian reports`, used it up for every other program. Now the core keeps a sum of each SenderCompID that has been told (`RecoveryNotices`). The command has a name of its own, and `ReportClient` can be given one.

A program that first comes long after the loss would void reports that it can no longer fetch. So once any program has been told, the notice ends with the retention period.

## Programs with one name

Two programs with the same session and the same SenderCompID sent the same bytes, so they shared one notice. Two `ReportClient`s that were given no name were such a pair.

A request can now name the report before its first by ID. The front end reads that report (`LossCheck`), so the answer is exact and needs no memory of who asks. `ReportClient` names the last report that it has had, and `fetchAfter` takes one from an earlier run.
The library's default name, which is the session's ID, is no longer remembered beyond a connection.

Two programs that are given one name, and name no report, send the same bytes, and [journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md) shows that no venue can tell them apart. So every connection is now told, for as long as the reports can be fetched again.
That had been declined because of its cost, but a wrong answer is worse than a second fetch. Only the operator's command, which holds no reports, still goes by its name. [UL16](UL16-the-notice-of-lost-reports-expired.md) is about the time after the retention period.

## Test

`ReportRecoveryTest.aFirmCannotGoOnFromBeyondALossUntilItHasFetchedFromThere` and `eachProgramThatSharesASessionIsToldOfALoss`. For one name there are `andSoIsEachThatSharesItsSenderCompId`, `andSoIsEachThatSharesAGivenName`, `oneThatNamesItsLastReportIsToldOfALossWhateverOthersOfItsNameHaveDone` and `andOfNoneIfThatReportStands`.

The finder's script now stops earlier, since its trader is told of the loss too. With that trader logging on again, the firm got the rejection on real processes, even after the operator had fetched from that number.

## Cost

Up to 40 more bytes in an answer between nodes, which 0.4.0 ignores. A program that names no report fetches again from the loss at each Logon, for the retention period. After a loss, each Clearing session has a row of 64 bytes.
