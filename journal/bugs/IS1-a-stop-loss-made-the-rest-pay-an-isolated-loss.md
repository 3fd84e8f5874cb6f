# IS1: A stop-loss made the rest of the balance pay an isolated loss

Status: fixed.

Found by: the outsider's check `wrong-isolation`, on real processes.

## How it showed

An isolated position with 50 USD of margin had a plain limit order to take profit, and a reduce-only stop-loss. The index gapped by a fifth, and the account lost 201 USD. Without the limit order it lost 50.

## Cause

The limit order kept the stop-loss from being a closing order. So the pool was topped up as for an order that opens, and that includes the loss which the position already has.
The core and the reference model agreed, because the written rule was wrong.

## Fix

A reduce-only order gets nothing from the cross pool. It then fails the check of margin, so the plain orders make way for it, and it is judged as a close.

An order that is not reduce-only can really open a position beside those others, so it still takes margin.

## Test

`LeverageTest.aStopLossBesideAPlainTakeProfitTakesNothingFromTheRestAfterAGap` and `aCloseBesideAPlainTakeProfitTakesItsPlace`.

## Cost

On an isolated book, a reduce-only close now nearly always cancels or reduces the plain orders that would otherwise reverse the position. The reference model got the rule from the same hand as the core.
