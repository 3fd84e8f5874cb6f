# CE11: A switch of version gave a position its order's margin

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

An isolated position with 1,000 USD of margin and a far bid was 4.5% down when the venue went to version 7. It then lost 1,405 USD.

## Cause

The switch gave the position its initial margin and its loss so far, out of the order's reserve.

## Fix

It gets the initial margin of its cost, or what keeps it at maintenance margin if that is more.

## Cost

In a pool with orders that open, any margin beyond that counts as theirs, and goes back to the cross pool.

## Test

`IntoVersionSevenTest.oneThatHasLostGetsNoneOfItsOrdersMargin`.
