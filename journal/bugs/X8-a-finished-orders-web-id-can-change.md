# X8: On a nearly full venue, a restart can change a finished order's web ID

Status: open.

Found by: the work that [journal 630](../630-request-ends-are-bounded.md) describes.

## How it showed

Once the footprint is past 31/32 of the room, a cold start makes each session forget the end of an earlier timeline. Its finished orders of that timeline then take a later one's name. No ID ever names two orders.

## Cause

Each start adds 32 bytes for each session that has traded, and none can be refused.

## Fix

There is none. Journal 630 has the five designs that were weighed, of which two were built. Starts have no bound and memory has one, so the core must in the end forget, or else stop withdrawals.

The web server could name a finished order by its record instead. But it could then no longer tell a lost order's ID from a true one without the SQL history, which is optional. That was not built.
Traders cannot bring this about: it takes 27 starts with 60,000 busy sessions on a venue that is already full. A larger heap ends it.

## Test

`RequestEndsTest.aFullVenueForgetsNoEnd` is expected to fail.

## Cost

None.
