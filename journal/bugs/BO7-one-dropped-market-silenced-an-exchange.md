# BO7: One market that an exchange dropped silenced all its books

Status: fixed.

Found by: a model's test of the back office on real processes, at f7269d1f2.

## How it showed

A stand-in for Kraken refused any request that named a dropped market. The feed then got no price from it for any book.

## Cause

A failure of the joint request ended the round, and the list of markets was never read again.

## Fix

A joint request that is refused is halved until the market is found. That one is then asked for alone, at growing pauses, and nobody waits for it. Asking for every market singly would take a second each at Kraken's rate limit.

## Cost

The search takes about two requests for each halving, once.

## Test

`OutsidePricesTest.norDoesOneThatTheExchangeRefuses`.
