# U4: A liquidation was reported only to the account's first session, even a disabled one

Status: fixed.

Found by: a trial of a8213a42 as a new user.

## How it showed

An account's first session had been disabled, and its second opened a position. That was liquidated, and the second was told nothing.

## Cause

Responses about an account had one fixed recipient.

## Fix

Every enabled session of the account gets `Liquidated`. The fills go to the first of those, and the others get one `PositionChanged` that sums them up. The same holds for an account that is deleveraged or settled.

## Test

`AccountUpdatesTest` failed without the fix.

## Cost

An account can have at most 64 enabled sessions that hear these messages. Further ones must be opened with `ordersOnly`.
