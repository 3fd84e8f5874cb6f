# CD4: A request that repeated a partial stop did nothing else

Status: fixed.

Found by: an outside test of the fixes, at 680c42423.

## How it showed

A `trading-stop` named the position's partial stop-loss again, and added a trailing stop or took the take-profit away. It got 110072, and changed nothing.

## Cause

The fix of CB6 refused the whole request if its partial stops were all there.

## Fix

Only those stops are left out. The request is refused if that leaves nothing.

## Test

`aRequestThatRepeatsAStopForAPartDoesTheRest` in `testing/ccxt/requests.test.js`.

## Cost

None.
