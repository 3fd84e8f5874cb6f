# X26: Some state was not counted against the heap

Status: fixed.

Found by: the work that [journal 630](../630-request-ends-are-bounded.md) describes.

## How it showed

With a million sessions on FIX and the web API, up to 270 MB lay outside the footprint.

## Cause

A session's rows for FIX, its horizon of nonces and its newest request end were left out, and so was a sub-account's row.

## Fix

From cluster version 5, each session ID counts 544 bytes instead of 256, and each account ID 200 instead of 168. Counting those rows only once they are used would not do, since a Logon and a restart cannot be refused.
The activation [waits for room](CR3-version-5-could-shut-out-every-spot-bid.md). [X8](X8-a-finished-orders-web-id-can-change.md) has its own page.

## Test

`MemoryTest.theFootprintCoversSessionsThatSpeakFix`.

## Cost

A venue with 120,000 sessions and a million accounts has 67 MB less for orders, or 4% of the default room.
