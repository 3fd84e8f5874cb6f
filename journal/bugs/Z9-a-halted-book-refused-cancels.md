# Z9: A halted book refused single cancels

Status: partly fixed. An order that crosses cannot be cancelled while its auction uncrosses, and no position can be closed on a book that is not open.

Found by: comparing the promises with the manual.

## How it showed

A cancel on a halted book got `InstrumentNotOpen`. The trader could withdraw that order before the book reopened only by cancelling all its orders on every book.

## Cause

The status was defined so, although a disconnection, an expiry and a cancel of everything all took orders off such a book.

## Fix

From cluster version 5, a halted book takes cancels. So does an uncrossing one, for an order that waits or does not cross the best opposite price, unless its partner crosses. A bid below the best ask is below every price that the count can find, so it neither moves the price nor trades.

The rest cannot be had together with the other promises. A crossing order that could be withdrawn while its auction uncrosses could set the price without trading at it. And closing a position is a trade, which is the very thing that a halt forbids.

## Test

`AdmissionTest.aHaltedBookTakesOnlyCancelsAndABlockClearsTheAccount` and `FrozenBookTest.anOrderThatHasNoPartInThePriceCanBeCancelled`. `PerpetualTest.aPositionCanBeClosedDuringAHalt` is expected to fail.

## Cost

`halt` now differs from `cancel-only` only in the status that it shows, and in that `resume --all` leaves it alone.
