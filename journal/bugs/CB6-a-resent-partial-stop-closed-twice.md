# CB6: A resent stop for a part of a position closed twice as much

Status: fixed.

Found by: an outside test of the clients, at f7269d1f2.

## How it showed

ccxt sends an order with a stop-loss, a take-profit and an amount to `trading-stop`, and drops its ID. After one lost answer and the resend, a stop-loss for 3 sold 6.

## Cause

Stops in the mode `Partial` add up, and nothing told a copy from a new request.

## Fix

If the position has all of a request's partial stops already, they are left out. With nothing left it gets 110072, as the copy of an order does. A copy that comes after those stops have triggered still cannot be told from a new request. CD4 and CD5 were mistakes in this fix.

## Test

`aResentStopForAPartIsNotAddedAgain` in `testing/ccxt/requests.test.js`.

## Cost

One more query. A program that wants two like stops must give one of twice the size.
