# CD5: A partial stop that was resent during a stall closed twice

Status: fixed, but for one round trip.

Found by: an outside test of the fixes, at 680c42423.

## How it showed

Two sequencers stood still for 0.8 s. A program resent its stop-loss for 3 after 0.6 s. Both copies got 0, and 6 were sold.

## Cause

The fix of CB6 looked for the stops only before it placed them, and both copies looked before either had placed.

## Fix

A request looks again afterwards, and cancels its own partial stops if older ones have all the same terms. It answers 0, since the position has what it asked for.

Both stops wait for that one round trip. If the price reaches them meanwhile, or the server dies, they still close twice. Only an ID in the request would prevent that, and ccxt sends none.

## Test

`copiesOfAStopForAPartThatOverlapLeaveOne` in `testing/ccxt/requests.test.js`.

## Cost

One more query for a request in the mode `Partial`.
