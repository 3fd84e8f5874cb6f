# FD1: With one replica dead, reports that were kept could not be fetched

Status: fixed.

Found by: the outside test of readers, on a venue older than its retention period.

## How it showed

With one `dropcopy` replica or one snapshotter killed, a fetch of a firm's ten newest reports got no answer.

## Cause

The search for the first report looks at older numbers. It could step over an expired one only on a final `gone`, which needs the word of every replica and snapshotter.

## Fix

A replay now has a third ending: all who answered have dropped the message, an archive among them, and one node is out of reach. The search steps over such numbers. If it then finds that the report itself is missing, it calls nothing expired, and begins again after 250 ms.
A front end marks its questions, so that a replica gives that answer only to one that understands it.

## Test

`ReportRecoveryTest.whatIsKeptIsFetchedWhileANodeIsAwayAndNothingIsCalledExpired`.

## Cost

With a replica down, each such step takes half a second. With a snapshotter down, replicas of release 0.4.0 still keep the fetch waiting.
