# CE14: A bust collected another book's isolated loss

Status: fixed before any release had it.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

An isolated position with 1,000 USD of margin went bankrupt. A bust on another book then paid its refund of 1,800 USD to the fund.

## Cause

The mend of [CE2](CE2-a-change-of-mode-shed-a-debt.md) kept one borne loss for each customer, whatever the book.

## Fix

An isolated pool's is kept by customer and book, and only a bust on that book collects it. [Journal 1623](../1623-corrections-that-make-no-money.md).

## Cost

80 bytes for each book on which a customer has one.

## Test

`NoGiftsTest.aBustOnAnotherBookDoesNotCollectAnIsolatedShortfall`, which fails without the fix.
