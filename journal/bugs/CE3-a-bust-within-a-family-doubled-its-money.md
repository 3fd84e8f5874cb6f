# CE3: A bust within a family doubled its money

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

A sub-account sold coins to its parent and moved the proceeds back. The venue paid for it in the bust, and the parent withdrew twice the sum.

## Cause

Nothing is gathered from the other side of a bust.

## Fix

The venue pays nothing in a bust between relatives.

## Cost

Such a bust is rejected until the money has been moved back.

## Test

`NoGiftsTest.theVenuePaysNothingForABustWithinAFamily`.
