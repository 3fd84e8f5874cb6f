# CE16: A bust refunded a deposit that had been reversed

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

A bad deposit bought coins, the venue paid its reversal, and the bust of that trade gave the account the dollars back.

## Cause

Reversals and busts kept separate debts.

## Fix

Each customer has one debt, which any correction adds to and any bust repays. [Journal 1623](../1623-corrections-that-make-no-money.md).

## Cost

It holds only once version 7 is final.

## Test

`NoGiftsTest.norDoesSpendingItAndHavingThatTradeBusted`.
