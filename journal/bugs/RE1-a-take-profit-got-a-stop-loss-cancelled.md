# RE1: A tiny released take-profit got one stop-loss cancelled by another

Status: fixed.

Found by: the outside check of the record, at a01667e2.

## How it showed

A long position of 1,000 had two stop-limits of 500. The first was resting, and so was a released take-profit of 10, nearer to the market. The second stop-loss cancelled the first and kept the 10.

## Cause

The fix of [KR3](KR3-a-near-order-got-a-stop-loss-cancelled.md) spared every released order, whatever its kind of trigger. Trimming for a new order spared none.

## Fix

The mark of a released order now says whether it is a stop-loss. Only those go last, and they do wherever reduce-only orders are cancelled to fit a position.

## Test

`StopsTest.soDoesATakeProfitThatHasBeenReleased` and `aNewOrderAlsoTrimsAStopLossLast` failed without the fix.

## Cost

None.
