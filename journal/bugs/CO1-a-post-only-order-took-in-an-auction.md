# CO1: A post-only order took in an auction

Status: fixed.

Found by: the outside test of the core.

## How it showed

On rules 1, a post-only bid was crossed by a later sell, and was then reduced. It was filled as the taker.

## Cause

Rules 1 send a reduced order to the back of its level, and the uncrossing takes the order that joined last for the taker.

## Fix

From cluster version 5, a post-only order that is crossed keeps its place when it is reduced. Refusing the replace would have kept a trader from lowering its risk.

## Test

`AuctionsTest.aPostOnlyOrderThatIsReducedUnderRulesOneIsStillTheMaker`.
