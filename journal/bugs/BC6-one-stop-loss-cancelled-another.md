# BC6: Beside a plain order, one stop-loss cancelled another

Status: fixed.

Found by: the outside test of the core's mends.

## How it showed

A position of 1000 had two reduce-only stop limits of 500, and a plain order to take profit on 500. The first stop rested, and the second cancelled it. Half of the position stayed open with no stop.

## Cause

A stop that fitted beside the plain orders alone was not obstructed, so the other reduce-only orders were cancelled to make room for it. And one that was obstructed cancelled every resting order on its side, reduce-only or not. [CO5](CO5-a-take-profit-blocked-a-stop-loss.md) had considered only one stop.

## Fix

From cluster version 5, plain orders also make way if the stop and the other reduce-only orders fit the position only without them. Making way cancels only plain orders.

Reduce-only orders that exceed the position together with the stop go [furthest first](VW3-one-stop-loss-still-cancelled-another.md).

## Test

`StopsTest.makingWayForOneStopLossSparesAnother`, `aPlainOrderMakesWayForTwoStopLossesThatFitOnlyWithoutIt` and `itAlsoDoesIfTheSecondIsAtMarket`. The reference model has the rule too.

## Cost

The release of a reduce-only stop makes three more comparisons.
