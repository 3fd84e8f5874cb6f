# CO2: A buy by amount overspent against icebergs

Status: fixed.

Found by: the outside test of the core.

## How it showed

A buy for 360,018,080 atoms took ten icebergs of a fractional book, and spent ten atoms more.

## Cause

The walk priced an iceberg's reserve as one execution. Matching makes two of it, and rounds each up.

## Fix

From cluster version 5, the walk prices the refill and the hidden rest apart.

## Test

`BuyByAmountTest.itSpendsNoMoreThanItsAmountOnIcebergsOfAFractionalBook`.
