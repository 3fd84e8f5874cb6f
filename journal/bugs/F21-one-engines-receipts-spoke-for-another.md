# F21: One engine's receipts let the archive drop what another engine of the session lacked

Status: fixed.

Found by: a review of the drop copy's receipts, by reading.

## How it showed

A firm's primary and standby read one clearing session, as drop-copy.md allows. The standby was away, or behind, for longer than the whole archive lasts, which is minutes at peak. It was then told that its reports were no longer retained.
Alone, it would have had a day. The primary had every one of them.

## Cause

The archive kept one run of delivered numbers for each session, and took the newest from whichever engine.

## Earlier fixes

Each run names its engine, by a checksum of the SenderCompID, and a report is dropped early only if every engine of the session has it (`Engines`). A front end also reports an engine that has given no receipt, or has already left.
A snapshotter keeps the engines on its disk, so that a restart does not forget one that is away. `DropCopyClient` can be given a SenderCompID. A later test found that programs which gave none all had the same, and still lost reports, so each now makes up its own when it starts.

An engine is reported as its Logon is answered, since a test lost one whose front end died before the first round.

A test of the fix found, on real processes, that a replaced snapshotter copied its peer's chunks but not its engines, so replacing both disks in turn forgot a standby that was away.
A snapshotter now asks its peer for its engines whenever it looks for gaps (`ArchiveRefill`), and takes those that it does not know, unless it has forgotten them for their silence.

An engine that came and went while both snapshotters were away stayed unknown, and a later test found that losing both disks at once forgot those that had left. A replica now tells a snapshotter that returns of the last day's visits (`RecentVisits`).
The runbook for records that are lost for good left `output-engines/` behind, as a test of the operator's tools found. It now keeps it (`LostRecordsRunbookTest.itKeepsEachDirectoryThatTheArchiveCannotMakeAgain`, which failed before).

Engines with the same SenderCompID are told apart by what one engine seldom does: two of its connections are open at once, or it asks for a number that it has given a receipt for. Front ends report each connection's
span of numbers and what it lacked. On either sign the archive counts one more engine, which never has anything, and which is forgotten like any other. Refusing the second connection would lock out an engine whose old one is dead but not yet closed.
At first a span ended at the connection's last message, and a test lost the reports of an engine that was between two heartbeats.

Without either sign no fix is possible, short of never dropping a report early. If one engine leaves at number 4 and its namesake later logs on and asks for 5, the venue gets the very bytes that one engine sends when it reconnects.

## Their tests

In `UndeliveredOutputTest`, `aReportStaysUntilEachOfTheFirmsEnginesHasIt` and the two cases after it failed while the archive took all engines for one.
`DropCopyTest.eachEngineSpeaksOnlyForItselfAndIsKnownThoughItHasGivenNoReceipt` has the front end's part, with the two cases after it. All failed before.
`UndeliveredOutputTest.orSinceBeforeTheirDisksWereReplacedInTurn` failed until engines were copied.
`orThatCameAndWentWhileBothSnapshottersWereAway` and the cases after it, up to `orWhoseNameHasAskedForWhatItHadGivenAReceiptFor`, failed before, as did `DropCopyTest.theArchiveIsToldHowLongEachConnectionWasOpenAndWhatItLacked` and the case after it.

## Their cost

After an engine has left for good, or has changed its SenderCompID, its session's reports are kept for a day as undelivered, which raises that alert once. That includes each restart of a `DropCopyClient` that has no name.
Each entry of a report of deliveries is four bytes longer, between front ends and replicas and on to the snapshotters.
Each snapshotter asks the other for its engines every 2 s, at 24 bytes an engine. An older binary does not answer, so nothing is learnt from it.
One engine that winds its numbers back, or reconnects before its old connection is known to be dead, passes for two, and its reports are kept for a day. A snapshotter that restarts within a day of an engine's leaving counts its day afresh. A front end reports a connection as it begins and ends, besides each round.

## Fix

Receipts are gone, and every report is kept for the retention period. Each engine has a session of its own with a fixed SenderCompID, and a sequenced Logon ends the connection before it. See [journal 230](../230-a-fix-session-for-each-engine.md).

## Test

`FirmSessionsTest.eachEngineHasItsOwnNumbersAndRepeatsButTheFirmsReportNumbers`, `anotherNameIsRefusedAndEndsNothingUntilTheOperatorGivesItTheSession` and `DropCopyTest.aLogonEndsTheConnectionBeforeIt`.

## Cost

Engines that shared a session now each need one. The core writes a report once for each of the firm's sessions.
