# S33: `DurabilityTest` failed whenever it traded for more than 30 s

Status: fixed.

Found by: failures of that test on a busy machine.

## How it showed

On full processors no order that the client heard accepted had relied on a reused segment, so the test failed for lack of evidence. No order was acknowledged early.

## Cause

The test was wrong. It traded as the example's market maker, which also quotes perpetuals, and it runs no price feed. Since [M1](M1-an-old-price-counted-as-fresh.md) such an account may spend nothing once those prices are 30 s old, so every later order was rejected with `StaleIndex`.

## Fix

It trades as an account with the same funds and no perpetuals. Its orders, limits and assertions are unchanged.

## Test

With a pause of 150 ms after each wave of orders, the old test had every order rejected from the 30th second on, and the new one passes.

## Cost

None.
