# CB6: A resent stop for a part of a position closed twice as much

Status: fixed.

Found by: an outside test of the clients, at f7269d1f2.

## How it showed

ccxt sends an order with a stop-loss, a take-profit and an amount to `trading-stop`, and drops its ID. After one lost answer and the resend, a stop-loss for 3 sold 6.

## Cause

Stops in the mode `Partial` add up, and nothing told a copy from a new request.

## Fix

A request all of whose partial stops the position has already gets 110072, as the copy of an order does, and changes nothing. A copy that comes after those stops have triggered, or within milliseconds of the first, still cannot be told from a new request.

## Test

`aResentStopForAPartIsNotAddedAgain` in `testing/ccxt/requests.test.js`.

## Cost

One more query. A program that wants two like stops must give one of twice the size.
