# TC4: Recovery went on across lost history

Status: partly fixed. It is mended for the library, and for every program that names its last report or has a name of its own.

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

Two programs that are given one name against the manual, and name no report, still share a notice, and [journal 802](../802-answers-that-depend-on-what-the-venue-cannot-see.md) shows that no venue can tell them apart. Demanding the ID would stop every program that follows the manual of 0.5.0. Telling every connection would have those void and fetch everything again at each Logon, for days.

## Test

`ReportRecoveryTest.aFirmCannotGoOnFromBeyondALossUntilItHasFetchedFromThere` and `eachProgramThatSharesASessionIsToldOfALoss`. For one name there are `andSoIsEachThatSharesItsSenderCompId`, `oneThatNamesItsLastReportIsToldOfALossWhateverOthersOfItsNameHaveDone` and `andOfNoneIfThatReportStands`.

The finder's script now stops earlier, since its trader is told of the loss too. With that trader logging on again, the firm got the rejection on real processes, even after the operator had fetched from that number.

## Cost

Up to 40 more bytes in an answer between nodes, which 0.4.0 ignores. A program that fetches under another SenderCompID than its engine's is told once more. After a loss, each Clearing session has a row of 64 bytes.
