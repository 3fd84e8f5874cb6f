# Z9: A halted book refused single cancels

Status: partly fixed. No order can be cancelled while its auction uncrosses, and no position can be closed on a book that is not open.

Found by: comparing the promises with the manual.

## How it showed

A cancel on a halted book got `InstrumentNotOpen`. The trader could withdraw that order before the book reopened only by cancelling all its orders on every book.

## Cause

The status was defined so, although a disconnection, an expiry and a cancel of everything all took orders off such a book.

## Fix

From cluster version 5, a halted book takes cancels.

The rest cannot be had together with the other promises. An order that could be withdrawn while its auction uncrosses could set the price without trading at it. And closing a position is a trade, which is the very thing that a halt forbids.

## Test

`AdmissionTest.aHaltedBookTakesOnlyCancelsAndABlockClearsTheAccount`. `PerpetualTest.aPositionCanBeClosedDuringAHalt` is expected to fail.

## Cost

`halt` now differs from `cancel-only` only in the status that it shows, and in that `resume --all` leaves it alone.
