# F21: One engine's receipts let the archive drop what another engine of the session lacked

Status: partly fixed.

Found by: a review of the drop copy's receipts, by reading.

## How it showed

A firm's primary and standby read one clearing session, as drop-copy.md allows. The standby was away, or behind, for longer than the whole archive lasts, which is minutes at peak. It was then told that its reports were no longer retained.
Alone, it would have had a day. The primary had every one of them.

## Cause

The archive kept one run of delivered numbers for each session, and took the newest from whichever engine.

## Fix

Each run names its engine, by a checksum of the SenderCompID, and a report is dropped early only if every engine of the session has it (`Engines`). A front end also reports an engine that has given no receipt, or has already left.
A snapshotter keeps the engines on its disk, so that a restart does not forget one that is away. `DropCopyClient` can be given a SenderCompID. A tester found that programs which gave none all had the same, and still lost reports, so each now makes up its own when it starts.

Connections with the same SenderCompID are one FIX session, and so one engine. An engine is reported as its Logon is answered, since a tester lost one whose front end died before the first round. A snapshotter knows only those
that it has heard of while it ran, and on this disk, while the other goes on keeping what the rest lack.

## Test

In `UndeliveredOutputTest`, `aReportStaysUntilEachOfTheFirmsEnginesHasIt` and the two cases after it failed while the archive took all engines for one.
`DropCopyTest.eachEngineSpeaksOnlyForItselfAndIsKnownThoughItHasGivenNoReceipt` has the front end's part, with the two cases after it. All failed before.

## Cost

After an engine has left for good, or has changed its SenderCompID, its session's reports are kept for a day as undelivered, which raises that alert once. That includes each restart of a `DropCopyClient` that has no name.
Each entry of a report of deliveries is four bytes longer, between front ends and replicas and on to the snapshotters.

## Still open

Replacing both snapshotters' disks in turn forgets an engine that is away, which can then lose reports; and engines with one SenderCompID count as one. No test shows either yet.
