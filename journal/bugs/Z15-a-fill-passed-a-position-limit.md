# Z15: A fill could take an account past its position limit

Status: fixed from cluster version 7.

Found by: a review of the promises, and a tester of the core.

## How it showed

After a deleveraging, a resting close opened a position of 30,000 the other way against a limit of 2,000. A bust was bound by no limit.

## Cause

The limit was checked only when an order was accepted.

## Fix

A resting order is cut to the limit when it is met, which a walk foresees, and an auction does not count orders that could pass it. A bust that would pass it is rejected. To cut at the deleveraging instead would have missed a lowered limit, and had no bound on its work.

A limit that is lowered while a book uncrosses does not bind the orders that have been counted.

## Cost

A meeting looks up the limit only if the maker's account has made some choice.

## Test

`PositionLimitsTest`.
