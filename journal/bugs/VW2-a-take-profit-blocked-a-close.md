# VW2: A healthy trader's close was rejected beside a take-profit

Status: fixed.

Found by: the outside test of clients, at 70b1b11b.

## How it showed

A long at seven times leverage had a small plain ask. Its reduce-only market close got `InsufficientMargin`.

## Cause

Beside plain orders it was judged as an order that opens, and had the wide band of [VW1](VW1-a-take-profit-widened-a-stop-loss.md). Only stops had way made for them.

## Fix

From cluster version 5, plain orders also make way for a new reduce-only order that may not rest, if risk would refuse it beside them.
Simply calling it closing would have left those orders to open a position for an account with no margin.

## Test

`PerpetualTest.anOrderToTakeProfitMakesWayForACloseThatWouldBeRejected`.

## Cost

Those orders go even if the close then finds nothing to trade with. Looking through them is charged to the session's allowance.
