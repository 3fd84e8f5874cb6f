# CR1: A replace that would only have cancelled was rejected as too small

Status: fixed.

Found by: reading the core, and then a test.

## How it showed

An order for 10 had had 1 filled. A replace to a total of 1 got `NotionalTooSmall`, and the other 9 stayed on the book.

## Cause

The new total was held to a new order's terms before anything looked whether any of it would be open.

## Fix

From cluster version 5, a replace to a positive total that is already filled cancels the order, whatever its price and worth.

## Test

`MarketOrderMinimumTest.aReplaceDownToWhatIsFilledCancelsHoweverLittleThatIs`.

## Cost

None.
