# CE9: An order that met nothing cancelled a stop-loss

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

A long's released stop-loss rested at 95. An ImmediateOrCancel sell at 130 filled nothing, and the stop-loss was cancelled.

## Cause

Only an order that may rest was checked for sparing stop-losses, but every order trimmed.

## Fix

An order that meets nothing and may not rest trims nothing, and makes nothing give way.

One that meets only a little still trims for its whole quantity.

## Cost

One look at the best price.

## Test

`StopLossTest.norDoesAnOrderThatMeetsNothing`.
