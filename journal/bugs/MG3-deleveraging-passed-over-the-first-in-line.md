# MG3: Deleveraging passed over the account that was first in line

Status: partly fixed. In a wave of liquidations on one book, a later one can still pass over holders that an earlier one did not need.

Found by: the outside test of margin.

## How it showed

The book filled one urgent liquidation. Two seconds later another account was deleveraged against an unleveraged short, although a short with ten times leverage and the same return was there.

## Cause

A ranking hands holders out to proposals, and never took back what the core had not used. It is kept for up to 5 s.

## Fix

The ranking notes each hand-out with its proposal (`HandOuts`). Once the account's count of liquidations has passed that proposal, or a second has gone by, the holder is back in line with what it then has.

A proposal also names those again who are handed out to proposals on their way, in case the book takes those. The core passes over any who have nothing left.

That makes the names grow with the square of the proposals, so it stops when the proposals times their hand-outs pass 256. Beyond that, a whole fix has two forms. Each proposal could wait for the one before it, which is a few hundred liquidations a second where a crash needs tens of thousands, at the fund's cost.
Or the core could rank, which takes 60 ms for each million positions on the thread that every order waits for. Neither was built.

## Test

`RiskTest.whoeverWasNamedForALiquidationThatTheBookTookIsStillFirstInLine` and `evenWhileThatLiquidationIsOnItsWay` failed without the fix. `howeverManyAreOnTheirWay` shows what is left, and is expected to fail.

## Cost

A risk replica goes through its open hand-outs at most every 5 ms, and only while it uses that ranking. A proposal can take up to eight more messages.
