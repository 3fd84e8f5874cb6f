# TS8: `price-feed` reports every rejected price

Status: fixed.

Found by: a tester, in two runs under load.

## How it showed

While the venue rejects a book's prices, the command prints a line for each. The manual says that it tells only when a trouble begins and ends.

## Cause

The rejection's text has the request's number, so `PriceRelay` takes each for a new trouble.

## Fix

It compares the reasons, at no cost.

## Test

`PriceRelayTest`.
