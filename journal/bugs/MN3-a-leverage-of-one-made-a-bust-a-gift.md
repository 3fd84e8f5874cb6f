# MN3: A leverage of 1 made a bust a gift of the whole notional

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

Two accounts with 1,000 USD each made a wash trade and its reverse, chose a leverage of 1, and withdrew 19,800 USD after both trades were busted. The same choice hid a deposit from its reversal.

## Cause

The fee balance paid whatever a side lacked of its initial margin, at the chosen rate, and never got it back. At the listed rate it was a gift too, to an account that had withdrawn first.

## Fix

Corrections go by the listed rates. The venue pays at most what a bust takes from a side, and otherwise rejects it. [Journal 1623](../1623-corrections-that-make-no-money.md).

## Cost

To bust a trade of somebody who has closed and withdrawn, staff must first deposit the margin.

## Test

`NoGiftsTest.aLeverageOfOneMakesABustNoGift`, `norDoesWithdrawingTheMarginFirst` and `aLowLeverageHidesNoDepositFromItsReversal`.
