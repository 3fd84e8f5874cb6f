# CE2: A change of margin mode shed the debt to the fund

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

An account whose isolated shortfall the fund had paid chose Cross, and the busts refunded all of it.

## Cause

The debt was kept by pool.

## Fix

Each customer has one debt, which any correction adds to and any bust repays. [Journal 1623](../1623-corrections-that-make-no-money.md).

## Cost

A bust of an unrelated earlier trade repays it too.

## Test

`NoGiftsTest.aChangeOfMarginModeDoesNotShedWhatTheFundHasPaid`.
