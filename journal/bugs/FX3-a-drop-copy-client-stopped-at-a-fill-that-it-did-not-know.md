# FX3: A `DropCopyClient` stopped for good at a kind of fill that it did not know

Status: fixed in this library.

Found by: a model's test of the client libraries on real processes, at f7269d1f2.

## How it showed

The client of 0.5.0 got no report after a bust or a takeover. It logged on up to 23 times a second, and never said that it had failed.

## Cause

The reader threw for a Text that it did not know. The client took that for damage, and asked the next front end for the same message. The library of 0.6.0 would have done the same at the next new kind.

## Fix

An unknown kind is passed on as unknown. Any other message that has a right CheckSum, and is unreadable five times in a row, ends the client with the reason.

## Cost

The library of 0.5.0 is as it was, so a firm that uses it must upgrade. We did not have the venue send it a Text that it knows, since that would call a bust something else.

## Test

`DropCopyClientTest.aKindOfFillThatItDoesNotKnowIsPassedOnAsUnknown` and `aReportThatItCanNeverReadEndsItWithTheReason`.
