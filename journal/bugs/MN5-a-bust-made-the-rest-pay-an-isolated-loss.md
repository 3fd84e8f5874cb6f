# MN5: A bust of one dollar made the rest of the account pay an isolated loss

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

A position with a margin of 1,000 USD was under water in a halt. The bust of a fill of 1 USD moved 2,350 USD more into it.

## Cause

A bust had to leave the pool healthy, whatever had made it unhealthy.

## Fix

It must only leave the pool no further below any margin than it was. [CE8](CE8-a-busted-close-makes-the-rest-pay.md) is what is left of the kind.

## Cost

A bust is rejected while an isolated side has orders that would open a position.

## Test

`OwnMarginTest.aBustOfOneFillDoesNotMakeTheRestOfTheAccountPayItsLoss`.
