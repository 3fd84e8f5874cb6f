# RV12: Spot and perpetual markets silenced an exchange

Status: fixed.

Found by: a model's review of release 0.6.0, from reading. A script then showed it.

## How it showed

With one spot market and one perpetual, Bybit gave no price for either.

## Cause

ccxt refuses a joint request for both kinds, and that ended the round.

## Fix

Markets are asked for by kind.

## Cost

One request for each kind.

## Test

`OutsidePricesTest.spotAndPerpetualMarketsCanBeMixed`.
