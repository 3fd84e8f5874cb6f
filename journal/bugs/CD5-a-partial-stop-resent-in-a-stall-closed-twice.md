# CD5: A partial stop that was resent during a stall closed twice

Status: fixed, unless the same stops have been set four times before.

Found by: an outside test of the fixes, at 680c42423.

## How it showed

Two sequencers stood still for 0.8 s. A program resent its stop-loss for 3 after 0.6 s. Both copies got 0, and 6 were sold.

## Cause

The fix of CB6 looked for the stops only before it placed them, and both copies looked before either had placed.

## Fix

Requests of one key for the same partial stops share a nonce, which the venue takes only once. A request that finds it spent looks again. If the stops are there, it answers 0. If the position has changed or a stop has been released since its first look, it says that the outcome is unknown.
Otherwise an earlier request has spent the nonce, and it tries the next of four.

A tag could not serve, since a rejection takes it for good. A rule of the core could not either, since it sees only the last of a request's stops.

Copies through two keys share no nonce, and nor does a fifth request for the very same stops. Those look again afterwards, and the later one cancels its own. Both stops wait for that one round trip.

## Test

`copiesOfAStopForAPartThatOverlapLeaveOne` in `testing/ccxt/requests.test.js`.

## Cost

One more query for a request in the mode `Partial`, and a round trip and a query for each earlier request with the same terms, up to four.
