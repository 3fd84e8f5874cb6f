# U7: A market order's minimum was judged at the band's edge

Status: fixed.

Found by: a trial of a8213a42 as a new user.

## How it showed

With a minimum of $10, a market sell worth $10.79 was refused, and a market buy worth $9.30 was filled.

## Cause

A market order takes the band's edge as its limit, 10% from the market, and every check used that price.

## Fix

The minimum is judged at the best opposite price, or at the reference price if the order would meet nothing. The reference alone would be simpler, but a spot book without an index can trade far from it. The maximum and the funds are still judged at the limit, which is the most that a buy can cost.

## Test

`MarketOrderMinimumTest` has both sides of spot and perpetual books, with the market inside the band, outside it and absent. All its cases failed without the fix.

## Cost

None.
