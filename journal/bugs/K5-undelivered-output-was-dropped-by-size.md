# K5: Responses and reports that nobody had been sent were dropped with everything else, after minutes at peak

Status: partly fixed.

## How it showed
The archive was bounded by size alone. At peak its default 4 GB lasted under four minutes, so a trader that was away for longer never heard of its fills.

## Cause
Chunks were dropped whole, and no snapshotter knew what had been delivered.

## Fix
The orders and clearing front ends report what has reached each owner (`DeliveryReport`). A chunk that no longer fits is thinned down to the responses and reports that nobody has reported, and those are kept for
`undelivered_keep_s`, a day, while the disk has `output_reserve_mb` of room. `UndeliveredOutput` raises `undelivered_at_risk` before any goes, and under pressure gives up all else first. Thinned chunks are copied and mended like whole ones.
[stream.md](../../docs/stream.md#what-is-dropped-first) has the rules.

A front end is believed only about sessions that it may read, which for a clearing front end is every firm's. The reports are not in the sequence, and a snapshotter forgets them when it stops. Each such loss only makes it keep more. Putting them in the sequence would have cost 3,000 records a second and a change to the core.

A review found two more ways to lose such output.
- Uncertified chunks were still dropped whole, with no alert, once they outgrew the archive. That takes four minutes at peak without a majority of witnesses, or a replay of as much, and none of it can have been delivered.
  They are now thinned too, and published once they are certified.
- Responses that a desk still held, because the client's socket would not take them, were reported as delivered. A connection's report now advances only while the desk holds nothing for it.

## Test
`UndeliveredOutputTest`, whose first case failed before, `DeliveryReportTest` and `DropCopyTest`. `OutputArchiveTest`'s case for dropping the oldest output pinned the bug, and now first reports that output as delivered. There is no reproduction.
`itOutlastsMoreUncertifiedOutputThanTheArchiveHolds`, `whileItIsUncertifiedItStillRaisesTheAlertAndMakesWayOnAFullDisk` and `norDoesWhatTheSocketHasNotTaken` failed before the review's changes.

## Cost
A full archive reads each chunk once more, and a snapshotter's disk can hold more than `output_archive_mb`. The last 20 to 40 s of every connection count as undelivered, so on a large venue with a full archive the alert will often
be about traders who simply left. There is a new question from front ends to replicas, two settings and two alerts.

## Still open
Clients acknowledge nothing, so responses and reports that a client has left unread in its socket for 40 s, while it goes on sending heartbeats, count as delivered and go when the archive is full.
Output is also never archived if a nearly full disk makes the witnesses drop its history while no snapshotter runs (K20). `DeliveryReportTest.norDoesWhatAClientThatStillSendsHeartbeatsHasNotRead`
