# F22: A report that a standby had rejected locked the primary out

Status: fixed.

Found by: a model's test of the clients, on real processes.

## How it showed

A firm's primary took three reports and stopped. Its standby rejected one of them, and took the repeat. Once the archive had been thinned, the primary was told at every Logon that messages were no longer retained, and got no more fills.
All the reports that it lacked had been kept.

## Cause

A repeat holds only the number of its report. Both engines had given a receipt for the report, so the archive dropped it, but the primary had yet to come to the repeat.

## Earlier fixes

Ahead of each receipt, a front end names the oldest report and the newest repeat among the repeats that the connection has come to. From that report on, nothing counts as delivered until every engine has passed that repeat (`Engines.allHave`).
A test of the fix lost a report that was rejected after its receipt, by an engine that then left. So a front end also says that at once, at each rejection and repeat.

## Their tests

`UndeliveredOutputTest.aReportStaysWhileAnEngineLacksItsRepeat` and `DropCopyTest.beforeAReceiptForRejectedReportsItIsToldOfTheirRepeats` with the case after it, which failed before.

## Their cost

While an engine is away and another rejects, the reports since the oldest rejected one are kept for their day too. A firm that rejects something every 40 s has all its reports kept. A connection that has come to a repeat has one more entry in each report of deliveries.

## Fix

A repeat belongs to the session of the engine that rejected the report, so no other meets it. A repeat whose original has expired is a gap fill, and counts as no report. See [journal 230](../230-a-fix-session-for-each-engine.md).

## Test

`DropCopyTest.aRepeatThatHasExpiredWithItsReportStopsNoEngine`, `norTheLibrary` and `aRepeatOfWhatIsNoLongerRetainedIsAGapFill`. Their predecessors expected the refusal, or were expected to fail.

## Cost

None beyond that of [F21](F21-one-engines-receipts-spoke-for-another.md).
