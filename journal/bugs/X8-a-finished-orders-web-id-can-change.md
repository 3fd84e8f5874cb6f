# X8: On a nearly full venue, a restart can change a finished order's web ID

Status: fixed.

Found by: the work that [journal 630](../630-request-ends-are-bounded.md) describes.

## How it showed

Once the footprint is past 31/32 of the room, a cold start makes each session forget the end of an earlier timeline. Its finished orders of that timeline then take a later one's name. No ID ever names two orders.

## Cause

Each start adds 32 bytes for each session that has traded, and none can be refused.

## Fix

Starts have no bound and memory has one, so the core must in the end forget. But every read of a finished order has the record that accepted it, either from the core or from the SQL history, and timelines themselves are never forgotten.
So where a session's ends have a gap, the web server now names an order by that record, and judges an `orderId` by it too. From cluster version 5 the core keeps each session's oldest end, without which a gap could not be told from the time before a migrated venue kept ends.

The answer to a duplicate must do without the history, which is optional. It was long thought to have only the session and the request's number. But its `detail` is the order's ID in the core, which is the number of the record that accepted it, so the web server names the order by that. Reads still accept the later name.

Refusing a session's orders when there is no room for its end would also end the bug, by stopping all trading at the 28th start of a full venue. That does more harm than a second name.

## Test

On real processes, a venue at 99.6% of its room was restarted three times. Before the fix two of four orders had changed their IDs, and could not be found by their first. After it none had.
The build has `IdsTest`, and `RequestEndsTest.aSessionsOldestEndStaysEvenIfItIsItsOnlyOne`. `IdsTest.theAnswerToADuplicateGivesItThatNameToo` has taken the place of a test that a full venue forgets no end, which no user could see.

## Cost

A session on a full venue can keep one more end of 32 bytes. A page of the history takes one more look-up for each order whose session has no end for the timeline before that order's.
