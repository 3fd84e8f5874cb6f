# M11, K18: Fills of an overdrawn account, and orders that just missed the margin, walked all of its books

Status: fixed.

Found by: a model's review of the rules and the liquidator, at c2afe8e.

## How it showed

Seventeen default sessions of overdrawn accounts could take the whole core. Bursts that just missed the margin delayed others by 157 ms. K18's other parts are not this file's.

## Cause

Whether an account was flat was found by a walk. An estimate of margin was made afresh for every order within its doubt, although nothing had moved since the last.

## Fix

Each account counts its positions. `Renewals` remembers that an estimate is exact until a mark moves. No rule changed.

## Test

Three cases of `WorkPerRequestTest` count the visits, and failed before. M11's reproduction says "gone": 4 ms in each second, as with a positive balance.

## Cost

None.
