# LB5: A `LocalBook` threw at a new subscription to the conflated view

Status: fixed.

Found by: the outside test of the client libraries.

## How it showed

A program subscribed to a quiet book again, and `poll` threw "a message is out of order".

## Cause

The book demanded a higher number of each conflated message, and cannot know that a subscription has begun.

## Fix

The demand is gone. Each such message is a whole book, and `MarketDataClient` checks their order within a subscription.

## Test

`LocalBookTest`, which failed without the fix.

## Cost

None.
