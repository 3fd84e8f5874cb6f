# VW1: A take-profit let a stop-loss sell at the band's edge

Status: fixed.

Found by: the outside test of clients, at 70b1b11b.

## How it showed

A long had a reduce-only market stop and a small plain ask. At a mark of 99.00 the stop got the limit 89.10 instead of 96.53, and sold at 90.00.

## Cause

The narrow band was only for an order that would still close if all plain orders filled first. That test is for margin, and has nothing to do with the price.

## Fix

From cluster version 5, every market order that is no larger than the position which it opposes has the narrow band.

## Test

`StopsTest.inVersionFiveAnOrderToTakeProfitDoesNotWidenAStopLossesLimit`.

## Cost

Such an order no longer reaches bids beyond that band, like any other close.
