# WB1: A FIX order that got a session's Reject left its stops to the next order

Status: fixed. No release had it.

Found by: reading ([journal 1131](../1131-leads-after-the-new-consensus.md)).

## How it showed

An engine sent a stop for an order, and then the order with a blank in its ClOrdID. The stop stayed, and the engine's next order with as many stops took it for its own.

## Cause

The core cancels such stops at the session's next request. A message that the front end cannot read never reaches the core.

## Fix

If stops are waiting, the front end passes on an empty `FixRequest` in that message's place. Every version of the core rejects that without a report, and it counts as a request.

## Test

`FixOrdersTest.theStopsOfAnOrderThatGetsASessionsRejectGoToNoOtherOrder`.

## Cost

One more record for each such Reject.
