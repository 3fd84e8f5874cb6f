# CO5: A plain order to take profit got a stop-loss refused

Status: fixed.

Found by: the outside test of the core.

## How it showed

A healthy trader had a plain limit sell above the market and a reduce-only stop. At the trigger, a stop at market got `InsufficientMargin`, and one with a limit got `WouldNotReduce`.

## Cause

A release made way only past reduce-only orders. Beside a plain order the stop does not count as closing.

## Fix

From cluster version 5, a stop that plain orders would get cut or refused first cancels its account's resting orders on that side. A stop at market that passes as it is cancels nothing.

Counting the stop as closing without those cancels would be unsound. The plain order keeps the exposure, so the close would free none of the margin that it is allowed to spend.

A reduce-only order that a trader sends at once is judged as before. Its sender gets the rejection, and can cancel.

## Test

`StopsTest.aPlainOrderToTakeProfitMakesWayForAStopLimit` and `itMakesWayForAStopAtMarketOnlyIfThatWouldBeRefused`.

## Cost

Such a release looks at up to 10,000 of the account's orders on the book, which counts as follow-up work. In version 5, orders beyond those could still block it.
From version 6 the stop then cancels those 10,000 and has another turn ([journal 881](../881-one-ranking-of-the-orders-that-make-way.md)): `ManyOrdersTest.ordersBeyondTheFirstTenThousandDoNotBlockAStopLoss`, which failed before.
