# K5: Responses and reports that nobody had been sent were dropped with everything else, after minutes at peak

Status: fixed.

Found by: a model's review of what the project's own documents admit, at c2afe8e.

## How it showed
The archive was bounded by size alone. At peak its default 4 GB lasted under four minutes, so a trader that was away for longer never heard of its fills.

## Cause
Chunks were dropped whole, and no snapshotter knew what had been delivered.

## Fix
The orders and clearing front ends report what each owner has said that it has (`DeliveryReport`). A chunk that no longer fits is thinned down to the responses and reports that nobody has reported, and those are kept for
`undelivered_keep_s`, a day, while the disk has `output_reserve_mb` of room. `UndeliveredOutput` raises `undelivered_at_risk` before any goes, and under pressure gives up all else first. Thinned chunks are copied and mended like whole ones.
[stream.md](../../docs/storage.md#how-long-things-are-kept) has the rules.

The reports are not in the sequence, and a snapshotter forgets them when it stops. Each such loss only makes it keep more. Putting them in the sequence would have cost 3,000 records a second and a change to the core.

A review found two more ways to lose such output.
- Uncertified chunks were still dropped whole, with no alert, once they outgrew the archive. That takes four minutes at peak without a majority of witnesses, or a replay of as much, and none of it can have been delivered.
  They are now thinned too, and published once they are certified.
- Responses that a desk still held, because the client's socket would not take them, were reported as delivered.

A second review closed the rest.
- Bytes that lay unread in a socket counted as delivered, and so did all that came before the number at which a client resumed, even if it had once started from now. The venue no longer guesses.
  A trader sends a [receipt](../../docs/protocol.md#how-long-responses-are-kept), and a firm's engine answers a TestRequest (`Receipts`).
- A firm's rejected reports counted as delivered, and so did all between a short resend and its Logon.
- A front end that had been taken over could report numbers that did not exist yet, or go on reporting after the session's password had been changed. A replica now believes it only about numbers that exist,
  and about a trader only while it is logged in there. A front end that knows a session's password can still speak for it, as it could by logging in.
- While no snapshotter ran, the witnesses dropped history when a disk was nearly full, and its output was never archived. They now drop none unless the operator has set `drop_unarchived_history`. [K20](K20-the-stream-grows-without-snapshotters.md) has the reason.

A third review asked whether clients that send no receipts can fill a disk. Not while its snapshotter runs: `UndeliveredOutputTest.aClientThatSendsNoReceiptsDoesNotFillTheDisk`, and a run of twelve nodes on a small file system, in which dropping began at the reserve
and every node stayed ready. But they take all the room down to `output_reserve_mb`, which pushes out other owners' older output before its day is over, and leaves little for a time without snapshotters. In that run the disk was full 30 s after both were killed.
[sizing.md](../../docs/sizing.md#disk) now says how to allow for that. The benchmark's load uses the library, and so sends receipts.

## Test
`UndeliveredOutputTest`, whose first case failed before, `DeliveryReportTest` and `DropCopyTest`. `OutputArchiveTest`'s case for dropping the oldest output pinned the bug, and now first reports that output as delivered. There is no reproduction.
`itOutlastsMoreUncertifiedOutputThanTheArchiveHolds`, `whileItIsUncertifiedItStillRaisesTheAlertAndMakesWayOnAFullDisk` and `norDoesWhatTheSocketHasNotTaken` failed before the review's changes.
Before the second review's changes these failed: `DeliveryReportTest`'s cases for unread responses, a login that starts from now and forged reports; three in `DropCopyTest`, from `butNothingThatAFirmWhichOnlySendsHeartbeatsHasNotRead` on;
and `AbsentSnapshottersTest.norOnceTheyAreNearlyFull`.
`StockEnginesTest.itsAnswerToATestRequestIsAReceipt` shows that both engines give receipts as they are.

## Cost
A full archive reads each chunk once more, and a snapshotter's disk can hold more than `output_archive_mb`. The last 10 to 40 s of every connection count as undelivered, and so does everything for a client that sends no receipts, so on a large venue with a full archive the alert will often
be about traders who simply left. There is a new question from front ends to replicas, two settings and two alerts.
Protocol: the receipt, which is optional, and a TestRequest every 20 s to a firm that is being sent reports. Availability: with no snapshotter, the stream can again fill a disk and stop its node.
