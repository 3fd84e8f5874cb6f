# WB1: One order stopped the history for good

Status: fixed.

Found by: the outside test of the web API and the history, at 24bad843.

## How it showed

A trader sent a `NewOrder` as the cargo of a `Once`. The role never got past that record, even after a restart, and said only that its hash was not that of the witnesses.

## Cause

`Recorder` passed the request on still wrapped, so reading the order's terms threw. The role took any exception for a poisoned record, tried it as rejected, and then disagreed with the witnesses. The generator wrapped only the orders that the web API sends, whose responses have all their terms.

## Fix

`Recorder` unwraps a `Once` in one place, for all that reads a request. A `FixRequest` is not unwrapped, since a status request is answered with `Done` whatever its cargo is. A failure to make rows is reported as that, and no longer passes for a poisoned record. A database that is stuck goes on with this build, if its next record is still kept.

## Test

`EveryRequestTest.theRowsAddUpToTheCoresBalancesPositionsAndOpenOrders`, which failed before. It generates eight venues with every feature, and wraps every third request of a trader, whatever its kind. It reconciles the money and the open orders, and checks that each order begins once.

## Cost

None.
