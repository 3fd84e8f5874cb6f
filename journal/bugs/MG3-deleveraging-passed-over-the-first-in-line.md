# MG3: Deleveraging passed over the account that was first in line

Status: partly fixed.

Found by: the outside test of margin.

## How it showed

The book filled one urgent liquidation. Two seconds later another account was deleveraged against an unleveraged short, although a short with ten times leverage and the same return was there.

## Cause

A ranking hands holders out to proposals, and never took back what the core had not used. It is kept for up to 5 s.

## Fix

The ranking notes each hand-out with its proposal (`HandOuts`). Once the account's count of liquidations has passed that proposal, or a second has gone by, the holder is back in line with what it then has.

One case is left. Two proposals that are on their way together still name different holders, so if the book takes the first, the second passes over those that the first had named. Naming them in both would fill every proposal of a crash with the same few. A whole fix has the core keep the queue, which has not been tried.

## Test

`RiskTest.whoeverWasNamedForALiquidationThatTheBookTookIsStillFirstInLine` failed without the fix. `evenWhileThatLiquidationIsOnItsWay` shows the case that is left, and is expected to fail.

## Cost

A risk replica goes through its open hand-outs at most every 5 ms, and only while it uses that ranking.
