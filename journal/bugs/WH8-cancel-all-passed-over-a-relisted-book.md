# WH8: `cancel-all` passed over a symbol that had just been listed again

Status: fixed.

Found by: a lead from the outside test of the views of orders and markets.

## How it showed

A symbol was delisted and listed again, and an order was placed on it at once. `cancel-all` with that symbol succeeded, and the order stayed open.

## Cause

For up to a second the server knew only the delisted book, and a request with a symbol never waited for new listings.

## Fix

It waits for them if it knows no listed book of that symbol.

## Test

`evenUnderASymbolThatItKnowsAsDelisted` in `testing/ccxt/requests.test.js`, which failed before.

## Cost

`cancel-all` on a delisted symbol takes about 100 ms more.
