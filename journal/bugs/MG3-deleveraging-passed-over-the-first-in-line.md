# MG3: Deleveraging passed over the account that was first in line

Status: fixed.

Found by: the outside test of margin.

## How it showed

The book filled one urgent liquidation. Two seconds later another account was deleveraged against an unleveraged short, although a short with ten times leverage and the same return was there.

## Cause

A ranking hands holders out to proposals, and never took back what the core had not used. It is kept for up to 5 s.

## Fix

The ranking notes each hand-out with its proposal (`HandOuts`). Once the account's count of liquidations has passed that proposal, or a second has gone by, the holder is back in line with what it then has.

From cluster version 5, the core keeps in a line the holders that a proposal was handed and did not use up. Later proposals take those in their places in the ranking, however many are on their way. [Journal 780](../780-lines-for-deleveraging.md) has the other designs.

## Test

`RiskTest.whoeverWasNamedForALiquidationThatTheBookTookIsStillFirstInLine`, `evenWhileThatLiquidationIsOnItsWay` and `howeverManyAreOnTheirWay` failed without the fix. `DeleveragingLinesTest` has the core's part.

## Cost

A risk replica goes through its open hand-outs at most every 5 ms, and only while it uses that ranking. A `Liquidate` that names holders is 140 bytes longer, and the lines take at most about 3 MB.
